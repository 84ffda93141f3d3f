// Updates the page's content from the server's current rendering, and says so when that fails.
'use strict';

const REFRESH_INTERVAL_MILLIS = 2000;
// A large campaign's status can take longer, so the request continues after the warning.
const WARNING_DELAY_MILLIS = 4000;
const REQUEST_TIMEOUT_MILLIS = 30000;
const NO_REPLY = 'the server does not respond.';

let renderedText = null;
let updateTime = new Date();

async function fetchPage() {
  let response;
  let text;
  try {
    response = await fetch('./', {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS)});
    text = await response.text();
  } catch {
    throw new Error(NO_REPLY);
  }
  if (!response.ok) {
    throw new Error(text);
  }
  return text;
}

function isSameElement(first, second) {
  return first.nodeName === second.nodeName && first.id === second.id;
}

// Replaces only the characters that differ, because a replacement collapses a selection in it.
function updateText(node, text) {
  const old = node.data;
  const limit = Math.min(old.length, text.length);
  let prefixLength = 0;
  let suffixLength = 0;
  while (prefixLength < limit && old[prefixLength] === text[prefixLength]) {
    prefixLength++;
  }
  while (prefixLength + suffixLength < limit && old.at(-1 - suffixLength) === text.at(-1 - suffixLength)) {
    suffixLength++;
  }
  node.replaceData(prefixLength, old.length - prefixLength - suffixLength,
    text.slice(prefixLength, text.length - suffixLength));
}

// The reader decides which details are open.
function updateAttributes(element, source) {
  for (const name of new Set([...element.getAttributeNames(), ...source.getAttributeNames()])) {
    const value = source.getAttribute(name);
    if (name === 'open' || value === element.getAttribute(name)) {
      continue;
    }
    if (value === null) {
      element.removeAttribute(name);
    } else {
      element.setAttribute(name, value);
    }
  }
}

// Makes node equal to source in place, which keeps the selection and the focus.
function updateNode(node, source) {
  if (node.nodeType !== Node.ELEMENT_NODE) {
    updateText(node, source.data);
    return;
  }
  updateAttributes(node, source);
  let next = node.firstChild;
  for (const child of [...source.childNodes]) {
    let match = next;
    while (match && child.nodeType === Node.ELEMENT_NODE && !isSameElement(match, child)) {
      match = match.nextSibling;
    }
    if (!match || !isSameElement(match, child)) {
      node.insertBefore(child, next);
      continue;
    }
    if (hasLastingElement(next, match, source)) {
      node.insertBefore(match, next);
    } else {
      removeNodes(next, match);
      next = match.nextSibling;
    }
    updateNode(match, child);
  }
  removeNodes(next, null);
}

// Returns whether source still has one of the nodes from first until end, as after a reordering.
function hasLastingElement(first, end, source) {
  for (let node = first; node !== end; node = node.nextSibling) {
    if (node.id && source.ownerDocument.getElementById(node.id)) {
      return true;
    }
  }
  return false;
}

function removeNodes(first, end) {
  for (let node = first; node !== end;) {
    const next = node.nextSibling;
    node.remove();
    node = next;
  }
}

function showPage(text) {
  const page = new DOMParser().parseFromString(text, 'text/html');
  document.title = page.title;
  const focused = document.activeElement;
  updateNode(document.querySelector('main'), page.querySelector('main'));
  if (focused !== document.activeElement) {
    focused.focus({preventScroll: true});
  }
}

function showWarning(reason) {
  const warning = document.getElementById('stale');
  warning.textContent = `This page is out of date since ${updateTime.toLocaleTimeString()}: ${reason}`;
  warning.hidden = false;
}

async function refreshPage() {
  const warningTimer = setTimeout(() => showWarning(NO_REPLY), WARNING_DELAY_MILLIS);
  try {
    const text = await fetchPage();
    if (text !== renderedText) {
      showPage(text);
      renderedText = text;
    }
    updateTime = new Date();
    document.getElementById('stale').hidden = true;
  } catch (error) {
    showWarning(error.message);
  }
  clearTimeout(warningTimer);
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
}

setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);

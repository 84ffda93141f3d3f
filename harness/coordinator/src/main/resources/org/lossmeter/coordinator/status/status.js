// Replaces the page's content with the server's current rendering, and says so when that fails.
'use strict';

const REFRESH_INTERVAL_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 30000;

let renderedText = null;
let updateTime = new Date();

async function fetchPage() {
  const response = await fetch(location.pathname, {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS)});
  const text = await response.text();
  if (!response.ok) {
    throw new Error(text);
  }
  return text;
}

function showPage(text) {
  const page = new DOMParser().parseFromString(text, 'text/html');
  for (const details of page.querySelectorAll('details')) {
    details.open = document.getElementById(details.id)?.open ?? details.open;
  }
  document.title = page.title;
  document.querySelector('main').replaceWith(page.querySelector('main'));
}

async function refreshPage() {
  const warning = document.getElementById('stale');
  try {
    const text = await fetchPage();
    if (text !== renderedText) {
      showPage(text);
      renderedText = text;
    }
    updateTime = new Date();
    warning.hidden = true;
  } catch (error) {
    warning.textContent = `This page is out of date since ${updateTime.toLocaleTimeString()}: ${error.message}`;
    warning.hidden = false;
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
}

setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);

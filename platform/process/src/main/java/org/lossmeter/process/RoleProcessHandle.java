package org.lossmeter.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Json;
import org.lossmeter.network.LinkControl;
import org.lossmeter.network.LinkCount;
import org.lossmeter.network.LinkRule;
import org.lossmeter.settings.AttemptPlan;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The agent's side of a {@link RoleProcess}, whose standard input and output must be pipes.
 * Thread-safe; no method blocks.
 *
 * <p>A stopped process answers after it continues. A process that has exited has no links, so its
 * calls succeed, with no counts.
 */
public final class RoleProcessHandle implements LinkControl {
  private static final Logger LOGGER = LoggerFactory.getLogger(RoleProcessHandle.class);
  private static final Pattern REPLY =
      Pattern.compile(ControlRequest.REPLY_PREFIX + "([0-9]+) (\\[.*])");

  private final Process process;
  private final CompletableFuture<Void> ready = new CompletableFuture<>();
  private final Map<Long, CompletableFuture<List<LinkCount>>> pendingReplies =
      new ConcurrentHashMap<>();

  /** A write blocks once a stopped process's pipe is full. */
  private final ExecutorService writer;

  private long nextId;

  public RoleProcessHandle(Process process) {
    this.process = process;
    writer = Executors.newSingleThreadExecutor(new DefaultThreadFactory("control-writer", true));
    new DefaultThreadFactory("control-reader", true).newThread(this::readOutput).start();
  }

  /** Completes once the role is listening; fails with an IOException if the process exits first. */
  public CompletableFuture<Void> awaitReady() {
    return ready.copy();
  }

  @Override
  public CompletableFuture<Void> addRule(LinkRule rule) {
    return CompletableFuture.allOf(sendRequest(ControlRequest.Operation.ADD_RULE, rule, rule.id()));
  }

  @Override
  public CompletableFuture<Void> removeRules(String id) {
    return CompletableFuture.allOf(sendRequest(ControlRequest.Operation.REMOVE_RULES, null, id));
  }

  @Override
  public CompletableFuture<List<LinkCount>> listCounts(String id) {
    return sendRequest(ControlRequest.Operation.LIST_COUNTS, null, id);
  }

  @Override
  public CompletableFuture<Void> discardFrom(String deadProcess) {
    return CompletableFuture.allOf(
        sendRequest(ControlRequest.Operation.DISCARD_FROM, null, deadProcess));
  }

  /** See {@link ProcessContext#updatePlan}. */
  public void updatePlan(AttemptPlan plan) {
    sendRequest(ControlRequest.Operation.UPDATE_PLAN, null, "", plan);
  }

  private CompletableFuture<List<LinkCount>> sendRequest(
      ControlRequest.Operation operation, @Nullable LinkRule rule, String name) {
    return sendRequest(operation, rule, name, null);
  }

  private synchronized CompletableFuture<List<LinkCount>> sendRequest(
      ControlRequest.Operation operation,
      @Nullable LinkRule rule,
      String name,
      @Nullable AttemptPlan plan) {
    if (writer.isShutdown()) {
      return CompletableFuture.completedFuture(List.of());
    }
    ControlRequest request = new ControlRequest(nextId++, operation, rule, name, plan);
    byte[] line = (new String(Json.toBytes(request), UTF_8) + "\n").getBytes(UTF_8);
    CompletableFuture<List<LinkCount>> reply = new CompletableFuture<>();
    pendingReplies.put(request.id(), reply);
    writer.execute(() -> writeLine(line));
    return reply;
  }

  private void writeLine(byte[] line) {
    try {
      process.getOutputStream().write(line);
      process.getOutputStream().flush();
    } catch (IOException e) {
      LOGGER.debug("Process {} exited before a control request", process.pid(), e);
    }
  }

  private void readOutput() {
    try (BufferedReader reader = process.inputReader(UTF_8)) {
      reader.lines().forEach(this::handleLine);
    } catch (IOException | UncheckedIOException e) {
      LOGGER.debug("The output of process {} was closed", process.pid(), e);
    }
    synchronized (this) {
      writer.shutdown();
    }
    ready.completeExceptionally(
        new IOException("Process " + process.pid() + " exited before it was ready"));
    pendingReplies.values().forEach(reply -> reply.complete(List.of()));
  }

  private void handleLine(String line) {
    Matcher matcher = REPLY.matcher(line);
    CompletableFuture<List<LinkCount>> reply =
        matcher.matches() ? pendingReplies.remove(Long.parseLong(matcher.group(1))) : null;
    if (reply != null) {
      reply.complete(List.of(Json.fromBytes(matcher.group(2).getBytes(UTF_8), LinkCount[].class)));
    } else if (line.equals(ControlRequest.READY_LINE)) {
      ready.complete(null);
    } else {
      // The JVM prints its own warnings on standard output.
      LOGGER.warn("Process {}: {}", process.pid(), line);
    }
  }
}

package org.lossmeter.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.lossmeter.common.Json;
import org.lossmeter.network.LinkControl;
import org.lossmeter.settings.AttemptPlan;

/**
 * Answers the agent's {@link ControlRequest}s inside a role process, one at a time and in order.
 */
public final class ControlServer {
  private final BufferedReader input;
  private final PrintStream output;
  private final LinkControl links;
  private final Consumer<AttemptPlan> planListener;
  private CompletableFuture<Void> lastRequest = CompletableFuture.allOf();

  public ControlServer(InputStream input, PrintStream output, LinkControl links) {
    this(input, output, links, plan -> {});
  }

  public ControlServer(
      InputStream input,
      PrintStream output,
      LinkControl links,
      Consumer<AttemptPlan> planListener) {
    this.planListener = planListener;
    this.input = new BufferedReader(new InputStreamReader(input, UTF_8));
    this.output = output;
    this.links = links;
  }

  /** Serves the requests that have already arrived. */
  public void serveBufferedRequests() throws IOException {
    while (input.ready()) {
      serveRequest(input.readLine());
    }
  }

  public void serveUntilEndOfInput() {
    input.lines().forEach(this::serveRequest);
  }

  /** Blocks until the requests so far are answered. Call it on the thread that served them. */
  void waitForReplies() {
    lastRequest.join();
  }

  public void reportReady() {
    printLine(ControlRequest.READY_LINE);
  }

  /** Does not wait for the result, so a blocked event loop cannot hide the end of the input. */
  private void serveRequest(String line) {
    ControlRequest request = Json.fromBytes(line.getBytes(UTF_8), ControlRequest.class);
    lastRequest =
        lastRequest
            .thenCompose(done -> request.applyTo(links, planListener))
            .thenAccept(
                counts ->
                    printLine(
                        ControlRequest.REPLY_PREFIX
                            + request.id()
                            + " "
                            + new String(Json.toBytes(counts), UTF_8)))
            .whenComplete(
                (done, failure) -> {
                  if (failure != null) {
                    Thread thread = Thread.currentThread();
                    thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
                  }
                });
  }

  private void printLine(String line) {
    output.println(line);
    output.flush();
  }
}

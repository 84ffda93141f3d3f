package org.lossmeter.controller.recording;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.lossmeter.agent.AgentClient;
import org.lossmeter.controller.remote.Tasks;
import org.lossmeter.core.Recording;
import org.lossmeter.core.RecordingWriter;
import org.lossmeter.transport.Polling;

/** Makes a recording durable on a majority of the attempt's ledger machines. */
public final class RecordingPublisher {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** How long the remaining machines may take once a majority has confirmed. */
  private static final Duration MINORITY_TIMEOUT = Duration.ofSeconds(2);

  private final String attemptId;
  private final List<AgentClient> ledgerMachines;

  public RecordingPublisher(String attemptId, List<AgentClient> ledgerMachines) {
    this.attemptId = attemptId;
    this.ledgerMachines = ledgerMachines;
  }

  /**
   * Stores the files without {@code SHA256SUMS}, and returns that file's text for the ledger to
   * decide.
   */
  public String stageRecording(Recording recording, Path directory)
      throws IOException, InterruptedException, TimeoutException {
    String checksums = RecordingWriter.writeFiles(recording, directory);
    awaitMajority(
        "staging the recording", agent -> agent.stageRecording(attemptId, directory, checksums));
    return checksums;
  }

  /** Completes the staged recording that the ledger decided. */
  public void commitRecording(String checksums) throws InterruptedException, TimeoutException {
    awaitMajority(
        "committing the recording", agent -> agent.getApi().commitRecording(attemptId, checksums));
  }

  private void awaitMajority(
      String description, Function<AgentClient, CompletableFuture<Void>> request)
      throws InterruptedException, TimeoutException {
    Tasks.runWithRetries(
        description,
        TIMEOUT,
        () -> {
          List<CompletableFuture<Void>> replies = ledgerMachines.stream().map(request).toList();
          BooleanSupplier allReplied = () -> replies.stream().allMatch(CompletableFuture::isDone);
          BooleanSupplier majorityConfirmed =
              () ->
                  2
                          * replies.stream()
                              .filter(reply -> reply.isDone() && !reply.isCompletedExceptionally())
                              .count()
                      > replies.size();
          Polling.waitUntil(
              TIMEOUT, () -> allReplied.getAsBoolean() || majorityConfirmed.getAsBoolean());
          if (!majorityConfirmed.getAsBoolean()) {
            replies.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
            throw new IOException(
                "no majority of the " + replies.size() + " ledger machines replied");
          }
          Polling.waitUntil(MINORITY_TIMEOUT, allReplied::getAsBoolean);
        });
  }
}

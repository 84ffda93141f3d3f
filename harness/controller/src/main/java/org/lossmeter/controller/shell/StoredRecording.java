package org.lossmeter.controller.shell;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.commons.io.FileUtils;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.adapter.LossCauseSupport;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Event;
import org.lossmeter.common.Polling;
import org.lossmeter.control.AgentClient;
import org.lossmeter.control.FinalRows;
import org.lossmeter.controller.port.NewRows;
import org.lossmeter.controller.port.ReadRequest;
import org.lossmeter.controller.port.RecordingPort;
import org.lossmeter.controller.port.StoredRows;
import org.lossmeter.controller.port.WrittenRecording;
import org.lossmeter.ledger.LedgerSession;
import org.lossmeter.load.Checkpoint;
import org.lossmeter.load.CommittedWrites;
import org.lossmeter.load.StreamReplay;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingWriter;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/**
 * Builds a recording from the ledger and the final read, and makes it durable on the machines of a
 * majority of the attempt's ledger nodes. Calls come from one thread; futures complete on any.
 */
final class StoredRecording implements RecordingPort {
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);
  private static final long RETRY_INTERVAL_MILLIS = 100;
  private static final long COMMIT_TIMEOUT_SECONDS = 60;

  /** How long the remaining machines may take once a majority has confirmed. */
  private static final Duration MINORITY_TIMEOUT = Duration.ofSeconds(2);

  private final AttemptPlan plan;
  private final Function<Endpoint, AgentClient> agents;
  private final Supplier<AttemptPlan> latestPlan;
  private final LedgerSession ledger;
  private final Path stagingDirectory;
  private final RowStream rowStream;

  /** Each publication of findings needs the rows of every read. They are compressed. */
  private final Map<StoredRows, byte[]> encodedRows = new ConcurrentHashMap<>();

  private StreamFollower streamFollower;
  private CompletableFuture<StreamReplay> latestReplay =
      CompletableFuture.completedFuture(new StreamReplay());
  private CompletableFuture<FinalRows> latestRead =
      CompletableFuture.failedFuture(new IllegalStateException("readRows was not called"));

  StoredRecording(
      Supplier<AttemptPlan> latestPlan,
      Function<Endpoint, AgentClient> agents,
      LedgerSession ledger,
      RowStream rowStream,
      Path stagingDirectory) {
    this.plan = latestPlan.get();
    this.latestPlan = latestPlan;
    this.agents = agents;
    this.ledger = ledger;
    this.rowStream = rowStream;
    this.streamFollower = new StreamFollower(ledger);
    this.stagingDirectory = stagingDirectory;
  }

  @Override
  public CompletableFuture<Outcomes> replayStreams(SealEvidence seal) {
    // Frees the outcomes so far. The recording uses only entries that match the seal's digests.
    streamFollower = new StreamFollower(ledger);
    StreamReplay replay = new StreamReplay();
    CompletableFuture<Void> reads =
        CompletableFuture.allOf(
            seal.streams().stream()
                .filter(stream -> !stream.name().startsWith(RowStream.NAME_PREFIX))
                .map(
                    stream ->
                        ledger.readStream(
                            stream, entry -> replay.acceptEntry(stream.name(), entry)))
                .toArray(CompletableFuture<?>[]::new));
    latestReplay = reads.thenApply(unused -> replay);
    return reads.thenCompose(unused -> runComputation(replay::buildOutcomes));
  }

  @Override
  public CompletableFuture<Boolean> readRows(String node) {
    latestRead = agents.apply(selectReadAgent(node)).readRows(plan.attemptId(), node);
    return latestRead.thenApply(FinalRows::logReadable);
  }

  @Override
  public CompletableFuture<NewRows> readNewRows(ReadRequest request) {
    return agents
        .apply(selectReadAgent(request.node()))
        .readNewRows(plan.attemptId(), request.node(), request.cursor(), request.nextCursor())
        .thenApply(
            rows ->
                new NewRows(
                    new ReadRows(rows.state(), rows.log()),
                    rows.skippedRowCount(),
                    rows.hasCompleteLog()));
  }

  @Override
  public CompletableFuture<StoredRows> storeRows(ReadRows rows) {
    return BlockingTasks.callAsync(() -> rowStream.appendRows(rows))
        .thenCompose(Function.identity());
  }

  @Override
  public CompletableFuture<ReadRows> loadRows(StoredRows stored) {
    return BlockingTasks.callAsync(() -> decodeRows(stored));
  }

  @Override
  public CompletableFuture<StoredRows> storeBytes(byte[] bytes) {
    return rowStream.appendBytes(bytes);
  }

  @Override
  public CompletableFuture<byte[]> loadBytes(StoredRows stored) {
    return BlockingTasks.callAsync(() -> RowStream.fetchRows(ledger, stored));
  }

  @Override
  public CompletableFuture<CommittedWrites> replayCommitted(List<Checkpoint> checkpoints) {
    StreamFollower follower = streamFollower;
    return BlockingTasks.callAsync(() -> follower.replayThrough(checkpoints));
  }

  @Override
  public <T> CompletableFuture<T> runComputation(Supplier<T> computation) {
    return BlockingTasks.callAsync(computation::get);
  }

  @Override
  public CompletableFuture<WrittenRecording> writeRecording(
      TrialRecord trial, List<Event> events, boolean includeRows, Map<String, StoredRows> reads) {
    CompletableFuture<StreamReplay> replay = latestReplay;
    CompletableFuture<FinalRows> read = latestRead;
    return BlockingTasks.callAsync(
        () -> {
          StreamReplay sealed = replay.join();
          Recording recording =
              includeRows
                  ? assembleRecording(trial, addPossibleCauses(trial, events), sealed, read.join())
                      .withPlanted(readPlantedWrites())
                  : Recording.createInvalid(
                      trial, events, sealed.buildOutcomes(), sealed.buildMarkers());
          Map<String, ReadRows> rowsByRead = new TreeMap<>();
          for (Map.Entry<String, StoredRows> stored : reads.entrySet()) {
            rowsByRead.put(stored.getKey(), decodeRows(stored.getValue()));
          }
          Recording complete = recording.withReads(rowsByRead);
          try {
            // A recording without rows replaces one that may have more files.
            FileUtils.deleteDirectory(stagingDirectory.toFile());
            return new WrittenRecording(
                complete, RecordingWriter.writeFiles(complete, stagingDirectory));
          } catch (IOException | UncheckedIOException e) {
            return new WrittenRecording(complete, CompletableFuture.failedFuture(e));
          }
        });
  }

  @Override
  public CompletableFuture<Void> stageRecording(String checksums) {
    return BlockingTasks.runAsync(
        () ->
            retryUntilMajority(
                "staging the recording",
                agent -> agent.stageRecording(plan.attemptId(), stagingDirectory, checksums)));
  }

  @Override
  public CompletableFuture<Void> commitRecording(String checksums) {
    return BlockingTasks.runAsync(
        () ->
            retryUntilMajority(
                "committing the recording",
                agent ->
                    agent
                        .getApi()
                        .commitRecording(plan.attemptId(), checksums)
                        .orTimeout(COMMIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)));
  }

  /** An attached node outlives its planned agent, whereas the controller's agent is running. */
  private Endpoint selectReadAgent(String node) {
    return plan.settings().database().cluster() == null
        ? plan.getProcess(node).agent()
        : plan.getProcesses(Role.CONTROLLER).get(0).agent();
  }

  private ReadRows decodeRows(StoredRows stored) throws IOException {
    byte[] encoded = encodedRows.get(stored);
    if (encoded == null) {
      encoded = RowStream.fetchRows(ledger, stored);
      encodedRows.put(stored, encoded);
    }
    return RowStream.decodeRows(stored, encoded);
  }

  private IdentitySet readPlantedWrites() throws IOException {
    IdentitySet planted = new IdentitySet();
    if (plan.settings().database().calibrationLoss() > 0) {
      for (Endpoint agent :
          plan.getProcesses(Role.DATABASE).stream().map(ProcessPlan::agent).distinct().toList()) {
        planted.addRanges(
            agents
                .apply(agent)
                .readPlantedWrites(plan.attemptId(), stagingDirectory.resolveSibling("downloads")));
      }
    }
    return planted;
  }

  /** The recording holds the adapter's knowledge, so that its result never needs the adapter. */
  private List<Event> addPossibleCauses(TrialRecord trial, List<Event> events) {
    DatabaseAdapter adapter = Adapters.find(plan.settings().database().type());
    List<Event> all = new ArrayList<>(events);
    for (ServerObservation server : Objects.requireNonNull(trial.observations()).servers()) {
      LossCauseSupport.of(adapter)
          .listPossibleCauses(plan.settings(), server)
          .forEach(cause -> all.add(cause.toEvent(server.node())));
    }
    return all;
  }

  private static Recording assembleRecording(
      TrialRecord trial, List<Event> events, StreamReplay sealed, FinalRows rows) {
    return new Recording(
            rows.addLogCoverage(trial),
            events,
            sealed.buildOutcomes(),
            sealed.buildMarkers(),
            rows.state(),
            rows.log())
        .withBalances(rows.balances());
  }

  /**
   * {@code request} has its own timeout, so that a large transfer continues while it progresses.
   */
  private void retryUntilMajority(
      String description, Function<AgentClient, CompletableFuture<Void>> request)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      // An agent's reply counts once for each of its ledger nodes, as in the ledger's own majority.
      Map<Endpoint, CompletableFuture<Void>> replyByAgent = new HashMap<>();
      List<CompletableFuture<Void>> replies =
          latestPlan.get().getProcesses(Role.LEDGER).stream()
              .map(node -> replyByAgent.computeIfAbsent(node.agent(), agents.andThen(request)))
              .toList();
      CompletableFuture<Void> all =
          CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new));
      Polling.waitUntil(
          Duration.ofNanos(Long.MAX_VALUE), () -> all.isDone() || hasMajority(replies));
      if (hasMajority(replies)) {
        Polling.waitUntil(MINORITY_TIMEOUT, all::isDone);
        return;
      }
      try {
        all.get();
      } catch (ExecutionException e) {
        if (System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos()) {
          throw new IOException(
              description + " succeeded on the machines of no ledger majority: " + e.getMessage(),
              e);
        }
      }
      Thread.sleep(RETRY_INTERVAL_MILLIS);
    }
  }

  private static boolean hasMajority(List<CompletableFuture<Void>> replies) {
    long confirmedCount =
        replies.stream()
            .filter(reply -> reply.isDone() && !reply.isCompletedExceptionally())
            .count();
    return 2 * confirmedCount > replies.size();
  }
}

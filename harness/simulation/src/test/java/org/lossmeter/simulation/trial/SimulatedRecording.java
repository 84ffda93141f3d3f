package org.lossmeter.simulation.trial;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.lossmeter.common.Event;
import org.lossmeter.controller.port.NewRows;
import org.lossmeter.controller.port.ReadRequest;
import org.lossmeter.controller.port.RecordingPort;
import org.lossmeter.controller.port.StoredRows;
import org.lossmeter.controller.port.WrittenRecording;
import org.lossmeter.load.Checkpoint;
import org.lossmeter.load.CommittedWrites;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Markers;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.settings.Role;
import org.lossmeter.simulation.database.SimulatedServer;
import org.lossmeter.simulation.kernel.Simulator;

/** Keeps the recording in memory, and reads the rows directly from a node. */
final class SimulatedRecording implements RecordingPort, CommittedWrites {
  private static final long MAX_READ_MILLIS = 500;
  private static final long POLL_INTERVAL_NANOS = 100 * Simulator.MILLISECOND;
  private static final long EXPORT_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(3);
  private static final long COMPLETE_REPLAY_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long STORAGE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);

  private final TrialEnvironment environment;
  private final TrialMutation mutation;
  private final List<Recording> stagedRecordings = new ArrayList<>();
  private Outcomes outcomes;
  private List<Marker> markers;
  private final List<ReadRows> storedRows = new ArrayList<>();

  private ReadRows finalRows;
  private CompletableFuture<Void> completeReplay;

  SimulatedRecording(TrialEnvironment environment, TrialMutation mutation) {
    this.mutation = mutation;
    this.environment = environment;
  }

  @Override
  public CompletableFuture<Outcomes> replayStreams(SealEvidence seal) {
    outcomes = environment.ledger().replayOutcomes();
    markers = environment.ledger().listMarkers();
    return CompletableFuture.completedFuture(outcomes);
  }

  @Override
  public CompletableFuture<Boolean> readRows(String node) {
    environment.truth().recordFinalRead(environment.listPrimaries());
    return readThroughAgent(node, () -> scanNode(environment.cluster().getNode(node), 0))
        .thenApply(
            rows -> {
              finalRows = rows.rows();
              return true;
            });
  }

  /**
   * Skips every row that the cursor allows it to skip, unless the seed makes the cursor invalid.
   */
  @Override
  public CompletableFuture<NewRows> readNewRows(ReadRequest request) {
    return readThroughAgent(request.node(), () -> scanNewRows(request));
  }

  private CompletableFuture<NewRows> scanNewRows(ReadRequest request) {
    SimulatedServer node = environment.cluster().getNode(request.node());
    if (!node.isPrimary()) {
      return CompletableFuture.failedFuture(
          new IOException(request.node() + " is not the primary"));
    }
    if (!node.isBacklogApplied()) {
      return awaitDelay(POLL_INTERVAL_NANOS).thenCompose(unused -> scanNewRows(request));
    }
    environment.truth().recordRead(request.name(), node, environment.listPrimaries());
    boolean complete =
        request.cursor().isEmpty()
            || environment.getSimulator().getRandom("reads").drawBoolean(0.1);
    return scanNode(node, complete ? 0 : Integer.parseInt(request.cursor()));
  }

  @Override
  public CompletableFuture<StoredRows> storeRows(ReadRows rows) {
    return callLedger(
        () -> {
          storedRows.add(rows);
          return new StoredRows("rows", storedRows.size() - 1, storedRows.size());
        });
  }

  @Override
  public CompletableFuture<ReadRows> loadRows(StoredRows stored) {
    return callLedger(() -> storedRows.get((int) stored.firstIndex()));
  }

  @Override
  public CompletableFuture<StoredRows> storeBytes(byte[] bytes) {
    return callLedger(() -> environment.ledger().storeBytes(bytes));
  }

  @Override
  public CompletableFuture<byte[]> loadBytes(StoredRows stored) {
    return callLedger(() -> environment.ledger().loadBytes(stored));
  }

  /** After a machine's failure, a replacement controller may have to replay the whole ledger. */
  @Override
  public CompletableFuture<CommittedWrites> replayCommitted(List<Checkpoint> checkpoints) {
    if (completeReplay == null && environment.failures().hasDisturbedTrial()) {
      completeReplay = awaitDelay(COMPLETE_REPLAY_NANOS);
    }
    return completeReplay == null
        ? callLedger(() -> this)
        : completeReplay.thenCompose(unused -> callLedger(() -> this));
  }

  @Override
  public List<Marker> listMarkers(String step) {
    return environment.ledger().listMarkers().stream()
        .filter(marker -> marker.step().equals(step))
        .toList();
  }

  @Override
  public Markers buildMarkers() {
    return Markers.of(environment.ledger().listMarkers());
  }

  @Override
  public Outcomes selectOutcomes(IdentitySet selection) {
    return environment.ledger().replayOutcomes().selectWrites(selection);
  }

  @Override
  public <T> CompletableFuture<T> runComputation(Supplier<T> computation) {
    return CompletableFuture.completedFuture(computation.get());
  }

  private CompletableFuture<NewRows> scanNode(SimulatedServer node, int cursor) {
    if (!node.isRunning()) {
      return CompletableFuture.failedFuture(new IOException(node.getName() + " is not running"));
    }
    List<Integer> issued = environment.ledger().getIssueOrder();
    Set<Integer> skippedIds =
        issued.stream()
            .limit(cursor)
            .filter(environment.truth().getStateAtCursor(cursor)::contains)
            .collect(Collectors.toSet());
    List<Integer> omittedIds =
        issued.stream()
            .skip(cursor)
            .limit(cursor == 0 ? 0 : mutation.countOmittedWrites())
            .toList();
    Function<Collection<Integer>, RowScan> scanner =
        ids ->
            Identities.createScan(
                ids.stream()
                    .filter(id -> !skippedIds.contains(id) && !omittedIds.contains(id))
                    .toList());
    Set<Integer> stateIds = node.readStateIds();

    NewRows rows =
        new NewRows(
            new ReadRows(scanner.apply(stateIds), scanner.apply(node.readLogIds())),
            stateIds.stream().filter(skippedIds::contains).count(),
            /* logComplete= */ true);
    return awaitDelay(environment.getSimulator().getRandom("reads").drawNanos(MAX_READ_MILLIS))
        .thenApply(unused -> rows);
  }

  /** The node's agent reads the rows into a file. */
  private CompletableFuture<NewRows> readThroughAgent(
      String node, Supplier<CompletableFuture<NewRows>> read) {
    SimulatedMachine machine = environment.getMachine(node);
    return addTimeout(
        EXPORT_TIMEOUT_NANOS,
        machine.serveCall(() -> machine.writeFile().thenCompose(unused -> read.get())));
  }

  /** Returns the ledger machines that can store the recording, once they are a majority. */
  private CompletableFuture<List<SimulatedMachine>> awaitLedgerMachines(long remainingNanos) {
    List<SimulatedMachine> machines =
        environment.plan().getProcesses(Role.LEDGER).stream()
            .map(node -> environment.getMachine(node.name()))
            .toList();
    List<SimulatedMachine> writable =
        machines.stream().filter(SimulatedMachine::canWriteFiles).toList();
    if (2 * writable.size() > machines.size()) {
      return CompletableFuture.completedFuture(writable);
    }
    return remainingNanos < 0
        ? CompletableFuture.failedFuture(
            new IOException("no majority of the ledger machines stored the recording"))
        : awaitDelay(POLL_INTERVAL_NANOS)
            .thenCompose(unused -> awaitLedgerMachines(remainingNanos - POLL_INTERVAL_NANOS));
  }

  private <T> CompletableFuture<T> callLedger(Supplier<T> operation) {
    return environment.ledger().serveCall(() -> CompletableFuture.completedFuture(operation.get()));
  }

  private <T> CompletableFuture<T> addTimeout(long timeoutNanos, CompletableFuture<T> reply) {
    environment
        .getSimulator()
        .scheduleTask(
            timeoutNanos, () -> reply.completeExceptionally(new TimeoutException("no progress")));
    return reply;
  }

  private CompletableFuture<Void> awaitDelay(long delayNanos) {
    CompletableFuture<Void> delay = new CompletableFuture<>();
    environment.getSimulator().scheduleTask(delayNanos, () -> delay.complete(null));
    return delay;
  }

  @Override
  public CompletableFuture<WrittenRecording> writeRecording(
      TrialRecord trial, List<Event> events, boolean includeRows, Map<String, StoredRows> reads) {
    Recording recording =
        includeRows
            ? new Recording(trial, events, outcomes, markers, finalRows.state(), finalRows.log())
            : Recording.createInvalid(trial, events, outcomes, Markers.of(markers));
    Map<String, ReadRows> rowsByRead = new TreeMap<>();
    reads.forEach(
        (name, stored) -> rowsByRead.put(name, storedRows.get((int) stored.firstIndex())));
    environment.truth().recordWrittenRecording();
    stagedRecordings.add(recording.withReads(rowsByRead));
    String checksums = Integer.toString(stagedRecordings.size() - 1);
    return CompletableFuture.completedFuture(
        new WrittenRecording(recording.withReads(rowsByRead), checksums));
  }

  @Override
  public CompletableFuture<Void> stageRecording(String checksums) {
    return awaitLedgerMachines(STORAGE_TIMEOUT_NANOS).thenRun(() -> {});
  }

  @Override
  public CompletableFuture<Void> commitRecording(String checksums) {
    Recording recording = stagedRecordings.get(Integer.parseInt(checksums));
    return awaitLedgerMachines(STORAGE_TIMEOUT_NANOS)
        .thenAccept(
            machines -> machines.forEach(machine -> machine.getAgent().commitRecording(recording)));
  }
}

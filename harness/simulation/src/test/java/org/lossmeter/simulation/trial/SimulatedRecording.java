package org.lossmeter.simulation.trial;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.lossmeter.common.Event;
import org.lossmeter.controller.port.NewRows;
import org.lossmeter.controller.port.ReadRequest;
import org.lossmeter.controller.port.RecordingPort;
import org.lossmeter.controller.port.StoredRows;
import org.lossmeter.database.replication.DatabaseNode;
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
import org.lossmeter.simulation.database.WriteIds;
import org.lossmeter.simulation.kernel.Simulator;

/** Keeps the recording in memory, and reads the rows directly from a node. */
final class SimulatedRecording implements RecordingPort, CommittedWrites {
  private static final long MAX_READ_MILLIS = 500;
  private static final long POLL_INTERVAL_NANOS = 100 * Simulator.MILLISECOND;

  private final TrialEnvironment environment;
  private final List<Recording> stagedRecordings = new ArrayList<>();
  private Outcomes outcomes;
  private List<Marker> markers;
  private final List<ReadRows> storedRows = new ArrayList<>();

  /** A read may skip only these rows, so that it counts none that arrived late. */
  private final Set<Integer> seenIds = new HashSet<>();

  private ReadRows finalRows;
  private Recording committed;

  SimulatedRecording(TrialEnvironment environment) {
    this.environment = environment;
  }

  /** Returns null until a recording is committed. */
  Recording getCommitted() {
    return committed;
  }

  @Override
  public CompletableFuture<Outcomes> replayStreams(SealEvidence seal) {
    outcomes = environment.ledger().replayOutcomes();
    markers = environment.ledger().listMarkers();
    return CompletableFuture.completedFuture(outcomes);
  }

  @Override
  public CompletableFuture<Boolean> readRows(String node) {
    environment.truth().recordFinalRead(environment.cluster().listPrimaries());
    return scanNode(
        node,
        Set.of(),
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
    DatabaseNode database = environment.cluster().getNode(request.node()).getDatabase();
    if (database == null || database.getPrimaryRole() == null) {
      return CompletableFuture.failedFuture(
          new IOException(request.node() + " is not the primary"));
    }
    if (!database.createReport().backlogApplied()) {
      CompletableFuture<Void> delay = new CompletableFuture<>();
      environment.getSimulator().scheduleTask(POLL_INTERVAL_NANOS, () -> delay.complete(null));
      return delay.thenCompose(unused -> readNewRows(request));
    }
    environment.truth().recordRead(request.name(), database);
    boolean complete = request.cursor().isEmpty() || environment.getSimulator().drawBoolean(0.1);
    int skippedCount = complete ? 0 : Integer.parseInt(request.cursor());
    return scanNode(
        request.node(),
        environment.ledger().getIssueOrder().subList(0, skippedCount).stream()
            .filter(seenIds::contains)
            .collect(Collectors.toSet()),
        Function.identity());
  }

  @Override
  public CompletableFuture<StoredRows> storeRows(ReadRows rows) {
    storedRows.add(rows);
    return CompletableFuture.completedFuture(
        new StoredRows("rows", storedRows.size() - 1, storedRows.size()));
  }

  @Override
  public CompletableFuture<ReadRows> loadRows(StoredRows stored) {
    return CompletableFuture.completedFuture(storedRows.get((int) stored.firstIndex()));
  }

  @Override
  public CompletableFuture<CommittedWrites> replayCommitted(List<Checkpoint> checkpoints) {
    return CompletableFuture.completedFuture(this);
  }

  @Override
  public List<Marker> listMarkers(String step) {
    return environment.ledger().listMarkers().stream()
        .filter(marker -> marker.step().equals(step))
        .toList();
  }

  @Override
  public Outcomes selectOutcomes(IdentitySet selection) {
    return environment.ledger().replayOutcomes().selectWrites(selection);
  }

  @Override
  public <T> CompletableFuture<T> runComputation(Supplier<T> computation) {
    return CompletableFuture.completedFuture(computation.get());
  }

  private <T> CompletableFuture<T> scanNode(
      String node, Set<Integer> skippedIds, Function<NewRows, T> consumer) {
    DatabaseNode database = environment.cluster().getNode(node).getDatabase();
    if (database == null) {
      return CompletableFuture.failedFuture(new IOException(node + " is not running"));
    }
    Function<Collection<Integer>, RowScan> scanner =
        ids -> Identities.createScan(ids.stream().filter(id -> !skippedIds.contains(id)).toList());
    try {
      Collection<Integer> stateIds = WriteIds.readStateIds(database);
      seenIds.addAll(stateIds);
      T value =
          consumer.apply(
              new NewRows(
                  new ReadRows(scanner.apply(stateIds), scanner.apply(WriteIds.readLog(database))),
                  stateIds.stream().filter(skippedIds::contains).count()));
      CompletableFuture<T> reply = new CompletableFuture<>();
      Simulator simulator = environment.getSimulator();
      simulator.scheduleTask(simulator.drawNanos(MAX_READ_MILLIS), () -> reply.complete(value));
      return reply;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public CompletableFuture<String> stageRecording(
      TrialRecord trial, List<Event> events, boolean includeRows, Map<String, StoredRows> reads) {
    Recording recording =
        includeRows
            ? new Recording(trial, events, outcomes, markers, finalRows.state(), finalRows.log())
            : Recording.createInvalid(trial, events, outcomes, Markers.of(markers));
    Map<String, ReadRows> rowsByRead = new TreeMap<>();
    reads.forEach(
        (name, stored) -> rowsByRead.put(name, storedRows.get((int) stored.firstIndex())));
    stagedRecordings.add(recording.withReads(rowsByRead));
    return CompletableFuture.completedFuture(Integer.toString(stagedRecordings.size() - 1));
  }

  @Override
  public CompletableFuture<Void> commitRecording(String checksums) {
    committed = stagedRecordings.get(Integer.parseInt(checksums));
    return CompletableFuture.completedFuture(null);
  }
}

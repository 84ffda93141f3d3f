package org.lossmeter.simulation.trial;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.common.Event;
import org.lossmeter.controller.port.RecordingPort;
import org.lossmeter.database.replication.DatabaseNode;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.simulation.database.WriteIds;
import org.lossmeter.simulation.kernel.Simulator;

/** Keeps the recording in memory, and reads the rows directly from a node. */
final class SimulatedRecording implements RecordingPort {
  private static final long MAX_READ_MILLIS = 500;

  private final TrialEnvironment environment;
  private final List<Recording> stagedRecordings = new ArrayList<>();
  private Outcomes outcomes;
  private List<Marker> markers;
  private RowScan state;
  private RowScan log;
  private Recording committed;

  SimulatedRecording(TrialEnvironment environment) {
    this.environment = environment;
  }

  /** Returns null until a recording is committed. */
  Recording getCommitted() {
    return committed;
  }

  @Override
  public CompletableFuture<Void> replayStreams(SealEvidence seal) {
    outcomes = environment.ledger().replayOutcomes();
    markers = environment.ledger().listMarkers();
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<Boolean> readRows(String node) {
    DatabaseNode database = environment.cluster().getNode(node).getDatabase();
    if (database == null) {
      return CompletableFuture.failedFuture(new IOException(node + " is not running"));
    }
    try {
      state = Identities.createScan(WriteIds.readStateIds(database));
      log = Identities.createScan(WriteIds.readLog(database));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    CompletableFuture<Boolean> logReadable = new CompletableFuture<>();
    Simulator simulator = environment.getSimulator();
    simulator.scheduleTask(simulator.drawNanos(MAX_READ_MILLIS), () -> logReadable.complete(true));
    return logReadable;
  }

  @Override
  public CompletableFuture<String> stageRecording(
      TrialRecord trial, List<Event> events, boolean includeRows) {
    stagedRecordings.add(
        includeRows
            ? new Recording(trial, events, outcomes, markers, state, log)
            : Recording.createInvalid(trial, events, outcomes, markers));
    return CompletableFuture.completedFuture(Integer.toString(stagedRecordings.size() - 1));
  }

  @Override
  public CompletableFuture<Void> commitRecording(String checksums) {
    committed = stagedRecordings.get(Integer.parseInt(checksums));
    return CompletableFuture.completedFuture(null);
  }
}

package org.lossmeter.controller.port;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.lossmeter.common.Event;
import org.lossmeter.load.Checkpoint;
import org.lossmeter.load.CommittedWrites;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.TrialRecord;

/**
 * Builds and stores the recording. The state machine works on rows and outcomes only in {@link
 * #runComputation}.
 */
public interface RecordingPort {
  /**
   * Replays the sealed streams, and keeps their outcomes and markers for the recording. Returns the
   * outcomes.
   */
  CompletableFuture<Outcomes> replayStreams(SealEvidence seal);

  /**
   * Reads every row of {@code node}, which replace those of an earlier call. Returns whether the
   * node's log was readable.
   */
  CompletableFuture<Boolean> readRows(String node);

  /** Reads the rows after the request's cursor, or every row if that is not valid on its node. */
  CompletableFuture<NewRows> readNewRows(ReadRequest request);

  /** Completes once the ledger has committed {@code rows}. */
  CompletableFuture<StoredRows> storeRows(ReadRows rows);

  /** Loads the rows that any controller stored. */
  CompletableFuture<ReadRows> loadRows(StoredRows stored);

  /** Completes once the ledger has committed {@code bytes}. It must precede the seal. */
  CompletableFuture<StoredRows> storeBytes(byte[] bytes);

  /** Loads the bytes that any controller stored. */
  CompletableFuture<byte[]> loadBytes(StoredRows stored);

  /** Replays the workers' streams through {@code checkpoints}, and those of dead workers. */
  CompletableFuture<CommittedWrites> replayCommitted(List<Checkpoint> checkpoints);

  /** Runs the pure {@code computation} without delaying the controller's timers. */
  <T> CompletableFuture<T> runComputation(Supplier<T> computation);

  /**
   * Writes the recording's files on the controller's machine.
   *
   * @param includeRows false if no read succeeded, so that the state and the log stay empty
   * @param reads the rows of the reads under load, by name
   */
  CompletableFuture<WrittenRecording> writeRecording(
      TrialRecord trial, List<Event> events, boolean includeRows, Map<String, StoredRows> reads);

  /** Stores the written recording, uncommitted, on a majority of the ledger's machines. */
  CompletableFuture<Void> stageRecording(String checksums);

  /** Commits the recording that this controller or an earlier one staged. */
  CompletableFuture<Void> commitRecording(String checksums);
}

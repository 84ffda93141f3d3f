package org.lossmeter.controller.port;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.common.Event;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.TrialRecord;

/** Builds and stores the recording. Rows and outcomes never pass through the state machine. */
public interface RecordingPort {
  /** Replays the sealed streams, and keeps their outcomes and markers for the recording. */
  CompletableFuture<Void> replayStreams(SealEvidence seal);

  /**
   * Reads every row of {@code node}, which replace those of an earlier call. Returns whether the
   * node's log was readable.
   */
  CompletableFuture<Boolean> readRows(String node);

  /**
   * Reads the rows after the request's cursor, and completes once the ledger has committed them.
   */
  CompletableFuture<StoredRows> storeNewRows(ReadRequest request);

  /**
   * Stores the recording uncommitted, and returns its checksums.
   *
   * @param includeRows false if no read succeeded, so that the state and the log stay empty
   * @param reads the rows of the reads under load, by name
   */
  CompletableFuture<String> stageRecording(
      TrialRecord trial, List<Event> events, boolean includeRows, Map<String, StoredRows> reads);

  /** Commits the recording that this controller or an earlier one staged. */
  CompletableFuture<Void> commitRecording(String checksums);
}

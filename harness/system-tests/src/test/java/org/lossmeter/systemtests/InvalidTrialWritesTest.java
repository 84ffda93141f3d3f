package org.lossmeter.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingWriter;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.history.SegmentList;
import org.lossmeter.rules.history.SyntheticHistory;
import org.lossmeter.rules.history.UncommittedHistory;
import org.lossmeter.rules.trial.InvalidityRules;

class InvalidTrialWritesTest {
  @TempDir Path directory;

  /** With this many planned rounds, {@code result.json} has no room for any round's ranges. */
  @Test
  void listsTheLostWritesThatTheResultOmits() throws IOException {
    SyntheticHistory history =
        new SyntheticHistory(
            Map.of(
                "load", Map.of("clients", 2),
                "failover", Map.of("settle_time", "1s"),
                "fault", Map.of("count", TrialResult.MAX_LISTED_RANGES + 1)));
    SegmentList segments = new SegmentList();
    HistorySegment first = history.closeRound(0);
    segments.addSegment(first);
    segments.addSegment(history.closeRound(2));
    Recording recording =
        UncommittedHistory.createRecording(
            first
                .recording()
                .trial()
                .withObservations(null)
                .withInvalidity(InvalidityRules.COORDINATOR_EXIT),
            List.of(),
            segments);
    Path recordingDirectory = directory.resolve("recording");
    RecordingWriter.commit(
        recordingDirectory, RecordingWriter.writeFiles(recording, recordingDirectory));

    assertThat(new LossmeterProcess(directory, "writes", ".").awaitExit(4).readStdout().lines())
        .containsExactly(
            "client_id,sequence,offset,outcome,node,round",
            "1,1499,-1,acknowledged,database-2,2",
            "1,1500,0,acknowledged,database-2,2");
    assertThat(
            new LossmeterProcess(directory, "writes", ".", "--round=1").awaitExit(4).readStdout())
        .isEmpty();
  }
}

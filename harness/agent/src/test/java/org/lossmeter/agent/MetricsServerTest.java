package org.lossmeter.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.IOUtils;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.control.Phase;
import org.lossmeter.process.ReadOnlyHttpServer;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.rules.history.SyntheticHistory;

class MetricsServerTest extends AgentFixture {
  @Test
  void servesProcessAndRoundMetrics() throws IOException {
    startAgent();
    startShell();
    api.publishProgress(
            ATTEMPT_ID, new AttemptProgress(Phase.LOAD, 0, 0, 0, 0, "", null, null, null, 2, false))
        .join();
    SyntheticHistory history = new SyntheticHistory();
    for (HistorySegment segment :
        List.of(history.closeRound(7), logEveryWrite(history.closeRound(2)))) {
      api.storeSegmentChunk(ATTEMPT_ID, segment.id(), 0, SyntheticHistory.encodeSegment(segment))
          .join();
    }

    try (ReadOnlyHttpServer metrics =
        ReadOnlyHttpServer.serveMetrics(new Endpoint("127.0.0.1", 0), server::formatMetrics)) {
      URI address = URI.create("http://" + metrics.getEndpoint() + "/metrics");

      assertThat(IOUtils.toString(address, StandardCharsets.UTF_8).lines())
          .contains(
              "# TYPE lossmeter_process_cpu_seconds_total counter",
              "# TYPE lossmeter_process_running gauge",
              "lossmeter_writes_lost_total{attempt=\"" + ATTEMPT_ID + "\"} 7.0",
              "lossmeter_rounds_read_total{attempt=\"" + ATTEMPT_ID + "\"} 2.0",
              "lossmeter_writes_possibly_lost_total{attempt=\"" + ATTEMPT_ID + "\"} 9.0",
              "lossmeter_process_running{attempt=\""
                  + ATTEMPT_ID
                  + "\",process=\"database-2\"} 1.0");
    }
  }

  /** An ack that is only in the log raises only the upper bound. */
  private static HistorySegment logEveryWrite(HistorySegment segment) {
    Recording recording = segment.recording();
    Map<String, ReadRows> reads = new HashMap<>(recording.reads());
    reads.replaceAll(
        (name, rows) -> new ReadRows(rows.state(), RowScan.of(recording.outcomes().getIssued())));
    return new HistorySegment(segment.id(), recording.withReads(reads));
  }
}

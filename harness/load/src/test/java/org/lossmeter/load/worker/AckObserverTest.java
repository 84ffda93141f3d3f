package org.lossmeter.load.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.lossmeter.recording.Marker;

class AckObserverTest {
  private final List<String> events = new ArrayList<>();
  private final AckObserver observer =
      new AckObserver(
          (kind, node, details, micros) ->
              events.add(micros + " " + kind + " " + node + new TreeMap<>(details)));

  @Test
  void backdatesEachNodesStopToItsLastAck() {
    observer.recordAck("a", 0, 1_000, false);
    observer.recordAck("a", 0, 30_000, true);
    observer.recordAck("b", 0, 60_000, false);
    observer.stopIdleRuns(120_000);
    // No tick separates these acks, as after a pause of the worker.
    observer.recordAck("b", 0, 900_000, false);

    assertThat(events)
        .containsExactly(
            "1000 acks_started a{}",
            "60000 acks_started b{}",
            "30000 acks_stopped a{after_cancel=1}",
            "60000 acks_stopped b{after_cancel=0}",
            "900000 acks_started b{}");
  }

  @Test
  void measuresCommitsInsteadOfWritesInTheWindow() {
    observer.recordCommit();
    observer.handleMarker(Marker.WINDOW_STEP, 10_000);
    observer.recordCommit();
    observer.recordAck("a", 10_000, 10_100, false);
    observer.recordAck("a", 10_000, 10_100, false);
    observer.handleMarker("fault", 20_000);

    assertThat(events).last().asString().contains("commits_per_second=100,");
  }

  @Test
  void measuresLatencyOnlyFromLastWindowMarkerToFault() {
    observer.handleMarker(Marker.qualifyStep(2, Marker.WINDOW_STEP), 0);
    observer.recordAck("a", 0, 5_000, false);
    observer.handleMarker(Marker.qualifyStep(2, Marker.WINDOW_STEP), 6_000);
    observer.recordAck("a", 7_000, 7_100, false);
    observer.handleMarker("round-2/lag", 8_000);
    observer.recordAck("a", 0, 9_000, false);
    observer.handleMarker("round-2/fault", 10_000);

    assertThat(events)
        .containsExactly(
            "5000 acks_started a{}", "8000 steady_latency {p50_micros=100, p99_micros=100}");
  }

  @Test
  void boundsEventsOfSlowLoadAndStillRecordsOutage() {
    long micros = 0;
    for (int index = 0; index < 100_000; index++) {
      micros += AckObserver.MIN_GAP_MICROS;
      observer.recordAck("a", micros, micros, false);
    }
    observer.stopIdleRuns(micros + 200_000);

    assertThat(events)
        .hasSize(2 * AckObserver.MAX_SHORT_GAP_COUNT + 2)
        .endsWith(micros + " acks_stopped a{after_cancel=0}");
  }

  @Test
  void recordsShortGapsAgainAfterSteadyAcks() {
    long micros = 0;
    for (int round = 0; round < 4; round++) {
      events.clear();
      for (int index = 0; index < 600; index++) {
        micros += index < 300 ? 10_000 : 130_000;
        observer.recordAck("a", micros, micros, false);
      }

      assertThat(events).filteredOn(event -> event.contains("acks_stopped")).hasSize(300);
    }
  }
}

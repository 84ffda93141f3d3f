package org.lossmeter.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.Outcome;
import org.lossmeter.rules.trial.RecordingBuilder;

class LossCausesTest {
  private final RecordingBuilder builder =
      new RecordingBuilder().addAbsent(1, 1, 5, Outcome.ACKNOWLEDGED);

  @Test
  void statesHowFarPromotedReplicaLagged() {
    addEvent(EventKinds.CANDIDATE_UNREACHABLE, "database-1", Map.of("term", "3"));
    addEvent(
        EventKinds.CANDIDATE_POSITION,
        "database-3",
        Map.of("term", "2", "received", "99999", "unit", "records"));
    addEvent(
        EventKinds.CANDIDATE_POSITION,
        "database-3",
        Map.of("term", "3", "received", "5112", "unit", "records"));
    addEvent(
        EventKinds.CANDIDATE_POSITION,
        "database-2",
        Map.of("term", "3", "received", "1000", "unit", "records"));
    addEvent(EventKinds.PROMOTION, "database-2", Map.of("term", "3"));

    assertThat(TrialAnalyzer.analyze(builder.build()).causes())
        .containsExactly("database-2 was promoted 4,112 records behind database-3.");
  }

  @Test
  void statesUnreachableReplicaAndOnlyFallbackOfAckingNode() {
    addEvent(EventKinds.FALLBACK_TO_ASYNC, "database-2", Map.of());
    addEvent(EventKinds.FALLBACK_TO_ASYNC, "database-1", Map.of());
    addEvent(EventKinds.FALLBACK_TO_ASYNC, "database-1", Map.of());
    addEvent(EventKinds.CANDIDATE_UNREACHABLE, "database-3", Map.of("term", "2"));
    addEvent(EventKinds.PROMOTION, "database-2", Map.of("term", "2"));

    assertThat(TrialAnalyzer.analyze(builder.build()).causes())
        .containsExactly(
            "The primary database-1 fell back to async replication.",
            "database-2 was promoted while database-3 was unreachable.");
  }

  @Test
  void ignoresMalformedAndHarnessEvents() {
    addEvent(EventKinds.BACKLOG_DISCARDED, "database-2", Map.of("records", "many"));
    addEvent(EventKinds.POWER_CUT, "ledger-1", Map.of("discarded_bytes", "10"));

    assertThat(TrialAnalyzer.analyze(builder.build()).causes()).isEmpty();
    assertThat(builder.reconcile().lostByNode()).isEqualTo(Map.of("database-1", 5L));
  }

  private void addEvent(String kind, String node, Map<String, String> details) {
    builder.events.add(new Event("failover-manager", kind, node, details));
  }
}

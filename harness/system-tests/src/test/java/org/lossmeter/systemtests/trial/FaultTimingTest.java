package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.cli.VerdictExitCode;
import org.lossmeter.result.Verdict;

/** Trials whose result depends on when an effect ends, and on when and where the read happens. */
@Tag("extended")
class FaultTimingTest {
  private static final String KILL = "{name: fault, action: signal, signal: kill, target: primary}";

  @TempDir Path directory;

  @Test
  void faultOnAnIdlePrimaryIsInconclusive() throws IOException {
    try (RunningTrial trial =
        startTrial(
            "replication.mode=async",
            "conditions.link_latency=50ms",
            "load.duration=7s",
            "fault.at=7s",
            "harness_faults=[{at: 1s, steps: [{action: link-reset, target: clients, peers: databases, duration: 7s}]}]")) {
      assertThat(
              trial.awaitResult(VerdictExitCode.of(Verdict.INCONCLUSIVE)).get("reasons").toString())
          .contains("insufficient_acks");
    }
  }

  @Test
  void faultOnAPrimaryThatAnEarlierStepLeftWithoutClientsIsInconclusive() throws IOException {
    try (RunningTrial trial =
        startTrial(
            "replication.mode=async",
            "conditions.link_latency=200ms",
            "fault.at=5s",
            "load.duration=5s",
            formatSteps(
                "{action: link-reset, target: primary, peers: clients}",
                "{action: wait, duration: 3s}",
                "{name: fault, action: power-cut, target: primary}"))) {
      assertThat(
              trial
                  .awaitResult(VerdictExitCode.of(Verdict.INCONCLUSIVE))
                  .get("reason_details")
                  .toString())
          .contains("no client was seen to reach database-1");
    }
  }

  @Test
  void secondPromotionAfterTheLastStepIsAwaited() throws IOException {
    assertLossOfAtLeast(
        200,
        "replication.fallback_timeout=500ms",
        "failover.detection_timeout=4s",
        formatSteps(
            "{action: switchover}",
            "{action: wait, duration: 2s}",
            "{name: fault, action: link-stall, target: database-2, peers: peers}",
            "{action: wait, duration: 1s}"));
  }

  @Test
  void promotionThatFollowsARestartOfThePrimaryIsAwaited() throws IOException {
    AdapterContractTest.assumeInstalled("redis");
    assertLossOfAtLeast(
        200,
        "database.type=redis",
        "replication.mode=async",
        "failover.manager=sentinel",
        "failover.detection_timeout=4s",
        formatSteps(
            "{name: fault, action: link-stall, target: primary, peers: peers}",
            "{action: wait, duration: 1s}",
            "{action: signal, signal: kill, target: primary}",
            "{action: restart, target: primary}"));
  }

  @Test
  void applyStallLastsUntilThePromotion() throws IOException {
    AdapterContractTest.assumeInstalled("mysql");
    assertLossOfAtLeast(
        200,
        "database.type=mysql",
        "failover.apply_backlog=false",
        formatSteps(
            "{action: apply-stall, target: replicas}", "{action: wait, duration: 2s}", KILL));
  }

  @Test
  void presetOutlastsALongDetectionTimeout() throws IOException {
    assertLossOfAtLeast(
        100,
        "fault.type=double-failure",
        "failover.require_quorum=false",
        "failover.detection_timeout=8s",
        "failover.settle_time=9s");
  }

  @Tag("postgresql")
  @Test
  void primaryWithoutAReplicaIsRead() throws IOException {
    AdapterContractTest.assumeInstalled("postgresql");
    assertLossOfAtLeast(
        200,
        "database.type=postgresql",
        "failover.require_quorum=false",
        "load.timeout=2s",
        formatSteps(
            "{action: signal, signal: kill, target: replica-1}",
            "{action: wait, duration: 2s}",
            "{name: fault, action: signal, signal: kill, targets: [primary, replica-2]}",
            "{action: restart, target: replica-1}"));
  }

  @Test
  void failbackCountsTheLossOfTheFirstFailover() throws Exception {
    AdapterContractTest.assumeInstalled("mariadb");
    try (RunningTrial trial =
        startTrial(
            "database.type=mariadb",
            "replication.mode=async",
            "failover.promotion=first-reachable",
            "load.rate=200",
            formatSteps(
                "{action: link-delay, target: primary, peers: replicas, direction: outbound, delay: 2s}",
                "{action: wait, duration: 2s}",
                KILL,
                "{action: wait, until: promotion}",
                "{action: heal}",
                "{action: restart, target: primary}",
                "{action: wait, duration: 5s}",
                "{action: switchover}"))) {
      JsonNode result = trial.awaitResult(VerdictExitCode.of(Verdict.LOSS));

      assertThat(result.at("/counts/lost").asLong()).isGreaterThanOrEqualTo(300);
      assertThat(result.at("/trial/observations/rounds/0/intermediate_reads")).isNotEmpty();
      assertThat(result.at("/rounds/0/new_primary").asText()).isEqualTo("database-1");
      assertThat(result.get("anomalies").findValuesAsText("kind")).contains("reappeared");
    }
  }

  private void assertLossOfAtLeast(long minLostCount, String... settings) throws IOException {
    try (RunningTrial trial = startTrial(settings)) {
      assertThat(trial.awaitResult(VerdictExitCode.of(Verdict.LOSS)).at("/counts/lost").asLong())
          .isGreaterThanOrEqualTo(minLostCount);
    }
  }

  private RunningTrial startTrial(String... settings) throws IOException {
    return new RunningTrial(
        directory,
        Stream.concat(
                Stream.of("load.clients=8", "load.rate=500", "load.duration=2s", "fault.at=2s"),
                Stream.of(settings))
            .toArray(String[]::new));
  }

  private static String formatSteps(String... steps) {
    return "fault.steps=" + List.of(steps);
  }
}

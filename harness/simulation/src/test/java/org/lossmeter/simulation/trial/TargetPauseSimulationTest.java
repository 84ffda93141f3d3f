package org.lossmeter.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.Reason;
import org.lossmeter.result.TrialResult;
import org.lossmeter.simulation.kernel.Seeds;

/** The machines of the replicas pause before a step on them arrives. The fault begins at 5 s. */
class TargetPauseSimulationTest {
  private static final String KILL_REPLICAS =
      "{name: fault, action: signal, signal: kill, target: replicas}, {action: restart, target: replicas}";

  @ParameterizedTest
  @CsvSource({"sync, true", "semi-sync, true", "async, false"})
  void primaryMustAcknowledgeTheLoadUntilTheStepArrives(String mode, boolean expected) {
    assertThat(runTrials(mode, KILL_REPLICAS, createPauses(Stage.STEP, 0, 1_000)))
        .allMatch(result -> result.reasons().contains(Reason.INSUFFICIENT_ACKS) == expected);
  }

  @Test
  void recordsAPauseThatBeganBeforeTheMarker() {
    String steps =
        "{action: link-delay, delay: 1ms, target: primary, peers: peers}, {action: wait, duration: 2s}, "
            + KILL_REPLICAS;

    assertThat(runTrials("sync", steps, createPauses(Stage.STEP, 1_400, 1_000)))
        .allMatch(
            result ->
                result.trial().observations().getRound(1).deliveryMillis().containsKey("fault"));
  }

  @Test
  void silenceAfterAnEarlierStepIsNoPause() {
    String steps =
        "{action: link-stall, target: replicas, peers: all}, {action: wait, duration: 1500ms}, "
            + KILL_REPLICAS;

    assertThat(runTrials("sync", steps, List.of()))
        .allMatch(result -> result.trial().observations().getRound(1).deliveryMillis().isEmpty());
  }

  private static List<MachineFailure> createPauses(
      Stage stage, long delayMillis, long durationMillis) {
    return Stream.of("database-2", "database-3")
        .map(
            node ->
                new MachineFailure(
                    MachineFailure.Kind.SILENT, node, 1, stage, delayMillis, durationMillis))
        .toList();
  }

  private static List<TrialResult> runTrials(
      String mode, String steps, List<MachineFailure> failures) {
    List<String> overrides =
        List.of(
            "seed=1",
            "load.workers=2",
            "load.clients=2",
            "load.rate=50",
            "load.duration=6s",
            "load.timeout=300ms",
            "replication.mode=" + mode,
            "fault.at=5s",
            "fault.requires_failover=false",
            "fault.steps=[" + steps + "]");
    Scenario scenario =
        new Scenario(overrides, Scenario.loadSettings(overrides), List.of(), false)
            .withMachines(Layout.SPREAD, failures);
    return new Seeds(0, 6)
        .runAll(
            seed ->
                TrialSimulation.runSeed(seed, simulator -> scenario, TrialMutation.NONE).result());
  }
}

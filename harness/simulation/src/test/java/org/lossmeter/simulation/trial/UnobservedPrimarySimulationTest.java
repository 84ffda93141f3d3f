package org.lossmeter.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.result.TrialResult;
import org.lossmeter.simulation.kernel.Seeds;
import org.lossmeter.simulation.kernel.Simulator;

/** Named scenarios in which only the origins of the acks show which primaries served clients. */
class UnobservedPrimarySimulationTest {
  private static final Seeds SEEDS = new Seeds(0, 8);

  @Test
  void hiddenRestartIsAnUnreadPrimary() {
    assertThat(runTrials(UnobservedPrimarySimulationTest::drawHiddenRestart))
        .allSatisfy(
            trial -> {
              assertThat(streamPrimaryPolls(trial.result()))
                  .noneMatch(role -> role.processIdentity().equals("database-1.2"));
              assertThat(trial.result().reasonDetails())
                  .anyMatch(detail -> detail.contains("that no poll observed as a primary"));
            });
  }

  @Test
  void boundsMissTheHiddenRestartWithoutItsOrigin() {
    List<String> violations =
        SEEDS.runAll(
            seed ->
                String.valueOf(
                    catchThrowable(
                        () ->
                            TrialSimulation.runSeed(
                                seed,
                                UnobservedPrimarySimulationTest::drawHiddenRestart,
                                TrialMutation.IGNORE_ACK_ORIGINS))));

    assertThat(violations)
        .anyMatch(text -> text.contains(TrialInvariant.TRUE_LOSS_IS_WITHIN_BOUNDS.name()));
  }

  @Test
  void lateAcksOfASilentPrimaryLeaveTheCountExactWithoutAQuorum() {
    assertThat(runTrials(UnobservedPrimarySimulationTest::drawLateAcks))
        .allSatisfy(
            trial -> assertThat(trial.result().reasons()).doesNotContain(Reason.UNREAD_PRIMARY));
  }

  @Test
  void delayedPollsBeforeARestartLeaveTheCountExact() {
    assertThat(runTrials(UnobservedPrimarySimulationTest::drawDelayedPolls))
        .allSatisfy(
            trial -> assertThat(trial.result().reasons()).doesNotContain(Reason.UNREAD_PRIMARY));
  }

  /**
   * The primary restarts from an old disk, serves clients and is killed, while the controller
   * cannot reach it. Its replicas still have the acks that it lacked.
   */
  private static Scenario drawHiddenRestart(Simulator simulator) {
    return createScenario(
        "failover.restart_as_primary=true",
        """
        fault.steps=[{action: snapshot, target: primary}, {action: wait, duration: 1s},\
        {action: link-stall, target: primary, peers: controller},\
        {action: link-stall, target: primary, peers: replicas},\
        {action: power-cut, target: primary}, {action: wipe, wipe: snapshot, target: primary},\
        {action: restart, target: primary}, {action: wait, duration: %dms},\
        {name: fault, action: signal, signal: kill, target: primary}]"""
            .formatted(simulator.getRandom().nextInt(600, 1_200)));
  }

  /** Clients reconnect to a primary that answers no poll, and it then loses power. */
  private static Scenario drawLateAcks(Simulator simulator) {
    return createScenario(
            "failover.require_quorum=false",
            """
        fault.steps=[{action: link-stall, target: primary, peers: controller}, {action: wait, duration: 1500ms},\
        {action: link-stall, target: primary, peers: clients, duration: 500ms}, {action: wait, duration: %dms},\
        {name: fault, action: power-cut, target: primary}]"""
                .formatted(simulator.getRandom().nextInt(900, 1_400)))
        .withDatabase(DatabaseModel.GTID);
  }

  /** Like {@link #drawLateAcks}, but the primary restarts, and is elected again. */
  private static Scenario drawDelayedPolls(Simulator simulator) {
    return createScenario(
            "fault.requires_failover=false",
            """
        fault.steps=[{action: link-stall, target: primary, peers: controller, duration: 3s}, {action: wait, duration: 1200ms},\
        {action: link-stall, target: primary, peers: clients, duration: 500ms}, {action: wait, duration: %dms},\
        {name: fault, action: power-cut, target: primary}, {action: restart, target: primary}]"""
                .formatted(simulator.getRandom().nextInt(900, 1_400)))
        .withDatabase(DatabaseModel.GTID);
  }

  private static Scenario createScenario(String... specificOverrides) {
    List<String> overrides =
        Stream.concat(
                Stream.of(
                    "seed=1",
                    "load.workers=2",
                    "load.clients=2",
                    "load.rate=50",
                    "load.timeout=300ms",
                    "load.duration=8s",
                    "failover.detection_timeout=1500ms",
                    "failover.deadline=8s",
                    "fault.at=3s",
                    "replication.mode=async"),
                Stream.of(specificOverrides))
            .toList();
    return new Scenario(overrides, Scenario.loadSettings(overrides), List.of(), false)
        .withDatabase(DatabaseModel.BUILTIN);
  }

  private static List<TrialSimulation.Summary> runTrials(Function<Simulator, Scenario> scenario) {
    return SEEDS.runAll(seed -> TrialSimulation.runSeed(seed, scenario, TrialMutation.NONE));
  }

  private static Stream<RoleObservation> streamPrimaryPolls(TrialResult result) {
    return result.trial().observations().roles().stream()
        .filter(role -> role.role() == NodeRole.PRIMARY);
  }
}

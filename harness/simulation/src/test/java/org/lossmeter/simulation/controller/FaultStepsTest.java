package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Terms;
import org.lossmeter.control.BoundStep;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.StepEvidence;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.recording.observation.StepObservation;

public class FaultStepsTest {
  /** The term that the manager allocates for its first election. */
  private static final long ELECTED_TERM = Terms.computeNextElection(Terms.FIRST);

  private static final String KILL = "{name: fault, action: signal, signal: kill, target: primary}";
  private static final String STALL =
      "{name: stall, action: link-stall, target: database-2, peers: peers}";
  private static final String WAIT = "{action: wait, until: promotion, duration: 8s}";
  private static final String RESTART = "{name: restart, action: restart, target: primary}";

  /** database-2 wins term 2 and dies. The targets have missed that election. */
  @Test
  void promoteStepGivesEachTargetAnUnusedTerm() {
    FakeTrial trial =
        new FakeTrial(
            "database.type=redis",
            "fault.steps=[{action: wait, duration: 1s}, %s, {action: wait, duration: 6s}, {action: promote, targets: [database-1, database-3]}]"
                .formatted(KILL));
    trial.runAt(14_000, () -> trial.cluster.setPrimary("database-2", 2, "first"));
    trial.runAt(15_000, () -> trial.cluster.removeNode("database-2"));
    trial.runAt(15_000, () -> trial.cluster.setReplica("database-1", 1, null));
    trial.electAt(18_000, "database-3", 4);
    trial.runRound();

    BoundStep promote = trial.agent.steps.get(1);
    assertThat(promote.targets()).map(promote::computePromotionTerm).containsExactly(3L, 4L);
  }

  /** With a higher term, the target would win against that later election with stale rows. */
  @Test
  void promoteStepDoesNotOutrankALaterElection() {
    assertThat(computeTermBeforeElection(ELECTED_TERM)).isLessThanOrEqualTo(ELECTED_TERM);
  }

  @Test
  void promoteStepAndUnawareManagerUseDifferentTerms() {
    assertThat(computeTermBeforeElection(ELECTED_TERM)).isNotEqualTo(ELECTED_TERM);
  }

  /** The first target dies before a poll shows its term. */
  @Test
  void twoPromoteStepsUseDifferentTerms() {
    FakeTrial trial =
        new FakeTrial(
            "database.type=redis",
            "fault.steps=[{action: promote, target: database-2}, {action: promote, target: database-3}, %s]"
                .formatted(KILL));
    trial.electAt(14_000, "database-3", ELECTED_TERM);
    trial.runRound();

    assertThat(trial.agent.steps.get(1).computePromotionTerm("database-3"))
        .isGreaterThan(trial.agent.steps.get(0).computePromotionTerm("database-2"));
  }

  @Test
  void secondTargetOfAPromoteStepDoesNotOutrankALaterElection() {
    FakeTrial trial =
        new FakeTrial(
            "database.type=redis",
            "fault.steps=[%s, {action: promote, target: replicas}, %s]".formatted(STALL, KILL));
    trial.electAt(14_000, "database-3", ELECTED_TERM);
    trial.runRound();
    BoundStep promote = trial.agent.steps.get(1);
    long term = promote.computePromotionTerm(promote.targets().get(1));

    assertThat(term).isLessThan(ELECTED_TERM);
  }

  /** Returns the term of a target that the manager cannot reach. */
  private static long computeTermBeforeElection(long electedTerm) {
    FakeTrial trial =
        new FakeTrial(
            "database.type=redis",
            "fault.steps=[%s, {action: promote, target: database-2}, %s]".formatted(STALL, KILL));
    trial.electAt(14_000, "database-3", electedTerm);
    trial.runRound();
    return trial.agent.steps.get(1).computePromotionTerm("database-2");
  }

  @Test
  void nodeWithHigherTermThanThePrimaryIsNotRestored() {
    FakeTrial trial = createRoundsThatKillPromotedNode();
    trial.runToRecording();

    assertThat(trial.getObservations().earlyEnd())
        .contains("round 1 left database-2 down with a higher term");
    assertThat(trial.getObservations().roundsFailure()).isNull();
    assertThat(trial.getObservations().rounds()).hasSize(1);
  }

  @Test
  void promotedNodeWithLowerTermThanThePrimaryIsRestored() {
    FakeTrial trial = createRoundsThatKillPromotedNode();
    trial.electAt(14_000, "database-3", 3);
    trial.runToRecording();

    assertThat(trial.getObservations().earlyEnd()).isNull();
    assertThat(trial.getObservations().rounds()).hasSize(2);
  }

  /** database-2 gets term 2 and is down before any poll shows that term. */
  private static FakeTrial createRoundsThatKillPromotedNode() {
    return FakeTrial.ofRounds(
        2,
        "database.type=redis",
        "fault.steps=[{action: promote, target: database-2}, {name: fault, action: signal, signal: kill, target: database-2}]");
  }

  @Test
  void openEffectLastsUntilThePromotion() {
    FakeTrial trial = createTrial("{action: apply-stall, target: replicas}", STALL, KILL);
    trial.runAt(20_000, () -> assertThat(trial.cluster.stalledNodes).hasSize(2));
    trial.electAt(20_000, "database-3", 2);

    RoundObservation round = trial.runRound();

    assertThat(trial.cluster.stalledNodes).isEmpty();
    assertThat(trial.agent.revertedMillis.get("stall"))
        .isBetween(20_000L, 20_200L)
        .isEqualTo(round.effectsEndMillis());
    assertThat(trial.getRead().startMillis()).isGreaterThanOrEqualTo(25_000);
  }

  @Test
  void earlierPromotionDoesNotEndTheEffectOfALaterStep() {
    FakeTrial trial = createTrial(KILL, "{action: wait, duration: 5s}", STALL);
    trial.electAt(13_000, "database-2", 2);

    trial.runToRecording();

    assertThat(trial.agent.revertedMillis.get("stall"))
        .as("failover.deadline after the step")
        .isEqualTo(45_000);
  }

  @Test
  void promotionJustBeforeAStepDoesNotEndItsEffect() {
    FakeTrial trial = createTrial(KILL, "{action: wait, duration: 3050ms}", STALL);
    trial.agent.stepListener =
        name -> {
          if (name.equals("stall")) {
            trial.cluster.electPrimary("database-2", 2);
            trial.agent.stepReplyDelayMillis = 10;
          }
        };
    trial.electAt(25_000, "database-3", 3);

    trial.runToRecording();

    assertThat(trial.agent.revertedMillis.get("stall")).isBetween(25_000L, 25_200L);
  }

  @Test
  void earlierPromotionDoesNotSatisfyALaterWait() {
    FakeTrial trial = createTrial(KILL, WAIT, WAIT, "{action: wait, duration: 3s}", STALL, WAIT);
    trial.electAt(13_000, "database-2", 2);
    trial.electAt(23_000, "database-3", 3);

    assertThat(trial.runRound().steps())
        .extracting(StepObservation::detail)
        .containsExactly(
            "",
            "database-2 was promoted",
            "no promotion within 8s",
            "waited 3s",
            "",
            "no promotion within 8s");
  }

  @ParameterizedTest
  @ValueSource(strings = {"builtin", "external"})
  void restartOfThePrimaryIsNoReaction(String manager) {
    FakeTrial trial =
        new FakeTrial(
            "failover.manager=" + manager, "fault.steps=" + List.of(STALL, KILL, RESTART));
    trial.runAt(11_000, () -> trial.cluster.setPrimary("database-1", 1, "second"));
    trial.electAt(25_000, "database-3", 2);

    trial.runToRecording();

    assertThat(trial.agent.revertedMillis.get("stall")).isBetween(25_000L, 25_200L);
    assertThat(trial.readNodes).containsExactly("database-3");
  }

  @Test
  void openEffectLastsWhileARestartedNodeIsASecondPrimary() {
    FakeTrial trial = createTrial(STALL, KILL, WAIT, RESTART);
    trial.electAt(13_000, "database-3", 2);
    trial.runAt(14_000, () -> trial.cluster.setPrimary("database-1", 1, "second"));
    trial.runAt(30_000, () -> trial.cluster.setReplica("database-1", 2, "database-3"));

    trial.runToRecording();

    assertThat(trial.agent.revertedMillis.get("stall")).isBetween(35_000L, 35_200L);
  }

  @Test
  void restartLastsUntilTheNodeHasRecovered() {
    FakeTrial trial = createTrial(KILL, WAIT, RESTART);
    trial.electAt(13_000, "database-3", 2);
    trial.runAt(30_000, () -> trial.cluster.setPrimary("database-1", 1, "second"));

    assertThat(trial.runToRecording().invalidity())
        .extracting(Invalidity::reason)
        .isEqualTo(Reason.MULTIPLE_PRIMARIES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restartOfANodeThatNeverRepliesEndsOnlyWithItsExit(boolean exited) {
    FakeTrial trial = createTrial(KILL, WAIT, RESTART);
    trial.electAt(13_000, "database-3", 2);
    if (exited) {
      trial.runAt(20_000, () -> trial.agent.exitedProcesses.add("database-1"));
    }

    assertThat(trial.runRound().effectsEndMillis() != null).isEqualTo(exited);
  }

  /** The tool's supervisor keeps running, so the agent reports no exit of the stopped server. */
  @Test
  void restartEndsIfAToolStopsTheServerBetweenTwoPolls() {
    FakeTrial trial =
        new FakeTrial(
            "database.type=postgresql",
            "failover.manager=command",
            "failover.tool=example",
            "fault.steps=" + List.of(KILL, WAIT, RESTART));
    trial.electAt(13_000, "database-3", 2);
    trial.runAt(20_001, () -> trial.cluster.setPrimary("database-1", 1, "second"));
    trial.runAt(20_001, () -> trial.cluster.silentNodes.add("database-1"));
    trial.runAt(20_001, () -> trial.agent.stoppedServers.add("database-1"));

    RoundObservation round = trial.runRound();

    assertThat(round.steps()).anyMatch(step -> step.action().equals("restart"));
    assertThat(round.read().node()).isEqualTo("database-3");
    assertThat(round.effectsEndMillis()).isNotNull();
  }

  @Test
  void timedApplyStallDoesNotEndAnOverlappingOne() {
    FakeTrial trial =
        createTrial(
            "{action: apply-stall, target: replicas, duration: 1s}",
            "{action: apply-stall, target: database-2}",
            KILL);
    trial.runAt(12_000, () -> assertThat(trial.cluster.stalledNodes).containsExactly("database-2"));

    trial.runToRecording();

    assertThat(trial.cluster.stalledNodes).isEmpty();
  }

  @Test
  void timedEffectOutlastsThePromotion() {
    FakeTrial trial =
        createTrial("{name: fault, action: link-stall, target: primary, duration: 1m}");
    trial.electAt(13_000, "database-3", 2);

    assertThat(trial.runRound().effectsEndMillis()).isEqualTo(70_000);
  }

  @Test
  void effectsEndAfterAHarnessFaultOnTheFailoverManager() {
    FakeTrial trial =
        new FakeTrial(
            "harness_faults=[{at: 8s, steps: [{action: signal, signal: stop, target: failover-manager, duration: 1m}]}]");
    trial.electAt(71_000, "database-3", 2);

    assertThat(trial.runRound().effectsEndMillis()).isEqualTo(68_000);
    assertThat(trial.readNodes).containsExactly("database-3");
  }

  @ParameterizedTest
  @ValueSource(longs = {13_000, 20_000})
  void stepIsSkippedIfTheWaitSawAPromotion(long promotionMillis) {
    FakeTrial trial =
        createTrial(
            KILL, WAIT, "{name: restart, action: restart, target: primary, unless: promotion}");
    trial.electAt(promotionMillis, "database-2", 2);
    boolean expectedSkip = promotionMillis < 18_000;

    assertThat(trial.runRound().steps().get(2).status())
        .isEqualTo(expectedSkip ? StepObservation.Status.SKIPPED : StepObservation.Status.APPLIED);
    assertThat(trial.agent.appliedMillis.containsKey("restart")).isNotEqualTo(expectedSkip);
  }

  @Test
  void injectionAfterASwitchoverWaitsForItsPromotion() {
    FakeTrial trial = createTrial("{action: switchover}", KILL);
    trial.electAt(12_000, "database-2", 2);

    trial.runToRecording();

    assertThat(trial.agent.appliedMillis.get("fault")).isBetween(12_000L, 12_200L);
  }

  @Test
  void hookThatChangesNothingIsNotEffective() {
    FakeTrial trial =
        createTrial("{action: external, hook: noop, targets: [replica-1, failover-manager]}", KILL);
    trial.electAt(13_000, "database-2", 2);

    assertThat(trial.runToRecording().faultEvidence().steps())
        .extracting(StepEvidence::effective)
        .containsExactly(false, true);
  }

  @Test
  void externalStepOnTheFailoverManagerIsObservedThroughItsAgent() {
    FakeTrial trial =
        createTrial(
            "{action: external, hook: kill, target: failover-manager}",
            "{action: wait, duration: 1s}",
            KILL);
    trial.runAt(10_500, () -> trial.agent.exitedProcesses.add("failover-manager"));

    assertThat(trial.runRound().steps().get(0).effects())
        .containsExactly(StepEffect.ofProcess("failover-manager", 1));
  }

  @Test
  void unconfirmedHealGetsNoSecondMarkerAndEndsNoEffect() {
    FakeTrial trial = createTrial(STALL, KILL, WAIT, "{name: heal, action: heal}");
    trial.agent.revertListener =
        () -> {
          throw new IllegalStateException("the rule cannot be removed");
        };
    trial.electAt(13_000, "database-3", 2);

    RoundObservation round = trial.runRound();

    assertThat(round.steps().get(3).status()).isEqualTo(StepObservation.Status.UNCONFIRMED);
    assertThat(round.steps().get(3).detail()).endsWith("did not confirm the heal");
    assertThat(trial.worker.closedMarkers).contains("fault").doesNotContain("heal");
    assertThat(round.effectsEndMillis()).isNull();
  }

  @Test
  void healOfAnUnreachableAgentGetsNoSecondMarkerAndEndsNoEffectUntilItReturns() {
    FakeTrial trial = createTrial(STALL, KILL, WAIT, "{name: heal, action: heal}");
    trial.runAt(11_000, () -> trial.agent.reachable = false);
    trial.electAt(13_000, "database-3", 2);
    trial.runAt(50_000, () -> trial.agent.reachable = true);

    RoundObservation round = trial.runRound();

    assertThat(round.steps().get(3).status()).isEqualTo(StepObservation.Status.UNCONFIRMED);
    assertThat(round.steps().get(3).detail()).endsWith("did not confirm the heal");
    assertThat(trial.worker.closedMarkers).contains("fault").doesNotContain("heal");
    assertThat(trial.agent.revertedMillis.get("stall")).isGreaterThanOrEqualTo(50_000);
    assertThat(round.effectsEndMillis())
        .isGreaterThanOrEqualTo(trial.agent.revertedMillis.get("stall"));
  }

  @Test
  void healOfALostAgentGetsNoSecondMarkerAndEndsTheAttempt() {
    FakeTrial trial = createTrial(STALL, KILL, WAIT, "{name: heal, action: heal}");
    trial.runAt(11_000, () -> trial.agent.reachable = false);
    trial.electAt(13_000, "database-3", 2);

    assertThat(trial.runToAbort().cause()).isEqualTo(Invalidity.Cause.AGENT_LOST);
    assertThat(trial.worker.closedMarkers).contains("fault").doesNotContain("heal");
  }

  /** The agent answers every probe, so only the retries within its lease repeat the lift. */
  @Test
  void liftThatTimesOutIsRetriedWithinTheLease() {
    FakeTrial trial = createTrial(STALL, KILL);
    trial.agent.revertReplyDelayMillis = 600_000;
    trial.electAt(13_000, "database-3", 2);
    trial.runAt(60_000, () -> trial.agent.revertReplyDelayMillis = 0);

    assertThat(trial.runRound().effectsEndMillis())
        .as("the retried lift ends the effects")
        .isGreaterThanOrEqualTo(60_000);
  }

  private static FakeTrial createTrial(String... steps) {
    return new FakeTrial("fault.steps=" + List.of(steps));
  }
}

package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.RoundsFailure;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.recording.observation.StepObservation.Failure;
import org.lossmeter.result.ReasonDetail;
import org.lossmeter.result.Reasons;

/** The round's step starts at 10 s, and its read ends at 31 s. */
class StallRulesTest {
  private final List<RoleObservation> roles = new ArrayList<>();
  private final List<Event> agentPauses = new ArrayList<>();
  private final Reasons reasons = new Reasons();
  private boolean external;
  private @Nullable RoundsFailure roundsFailure;

  @Test
  void stalledStepExplainsAnUnsettledRound() {
    assertThat(isUnsettledRoundExplained(Failure.AGENT_STALLED)).isTrue();
  }

  @Test
  void agentPauseExplainsOnlyTheRoundThatItOverlaps() {
    addAgentPause(2_000, 9_000);
    addAgentPause(31_000, 40_000);
    assertThat(isUnsettledRoundExplained(null)).isFalse();

    addAgentPause(9_500, 21_500);
    assertThat(isUnsettledRoundExplained(null)).isTrue();
  }

  @Test
  void controllerGapExplainsAnUnsettledRound() {
    roles.add(RoleObservation.ofGap(12_000, "database-1", false));

    assertThat(isUnsettledRoundExplained(null)).isTrue();
  }

  @Test
  void noStallExplainsATimeoutOfAResponsiveAgent() {
    addAgentPause(20_000, 25_000);

    assertThat(isUnsettledRoundExplained(Failure.TIMED_OUT)).isFalse();
  }

  @Test
  void pauseThatAHookMayHaveCausedExplainsNothing() {
    external = true;
    addAgentPause(10_000, 25_000);

    assertThat(isUnsettledRoundExplained(null)).isFalse();
  }

  @Test
  void stallAddsNoReasonToAVerifiedRound() {
    addAgentPause(10_000, 25_000);

    new StallRules(createRound(null), roles, agentPauses).explainReasons(reasons, roundsFailure);

    assertThat(reasons.listReasons()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "RESTORE_FAILED, 45000, true",
    "RESTORE_FAILED, 44999, false",
    "ROUND_READ_FAILED, 60000, true"
  })
  void pauseExplainsAFailureIfItTookHalfOfItsTime(
      ReasonDetail detail, long pauseEndMillis, boolean expected) {
    roundsFailure = new RoundsFailure(RoundsFailure.Kind.RESTORE, 40_000, 50_000);
    addAgentPause(32_000, pauseEndMillis);
    reasons.add(detail, "timeout");

    new StallRules(createRound(null), roles, agentPauses).explainReasons(reasons, roundsFailure);

    assertThat(reasons.listReasons().contains(Reason.HARNESS_STALLED)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"10000, 25000", "40000, 50000"})
  void pauseThatExplainsOnlyOneOfTwoReasonsExplainsNothing(long startMillis, long endMillis) {
    roundsFailure = new RoundsFailure(RoundsFailure.Kind.RESTORE, 40_000, 50_000);
    addAgentPause(startMillis, endMillis);
    reasons.add(ReasonDetail.RESTORE_FAILED, "timeout");

    assertThat(isUnsettledRoundExplained(null)).isFalse();
  }

  private void addAgentPause(long startMillis, long endMillis) {
    Map<String, String> details =
        Map.of(EventKinds.PAUSE_MILLIS, Long.toString(endMillis - startMillis));
    agentPauses.add(
        new Event("agent", EventKinds.AGENT_PAUSED, "database-1", details).withMillis(endMillis));
  }

  private boolean isUnsettledRoundExplained(@Nullable Failure failure) {
    reasons.add(ReasonDetail.UNSETTLED, "database-1");
    new StallRules(createRound(failure), roles, agentPauses).explainReasons(reasons, roundsFailure);
    return reasons.listReasons().contains(Reason.HARNESS_STALLED);
  }

  private RoundObservation createRound(@Nullable Failure failure) {
    StepObservation step =
        new StepObservation(
            "fault",
            "power-cut",
            List.of("database-1"),
            List.of(),
            10_000,
            15_000L,
            failure == null ? StepObservation.Status.APPLIED : StepObservation.Status.UNCONFIRMED,
            "",
            List.of(),
            new ActionProperties(
                ActionProperties.Impact.EXIT, ActionProperties.Evidence.PROCESSES, external),
            failure,
            null);
    return RoundObservation.NONE
        .withSteps(List.of(step))
        .withEffectsEndMillis(22_000L)
        .withRead(new ReadObservation("database-1", 30_000, 31_000));
  }
}

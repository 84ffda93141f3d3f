package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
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

  @Test
  void stalledStepExplainsAnUnsettledRound() {
    assertThat(isUnsettledRoundExplained(Failure.AGENT_STALLED)).isTrue();
  }

  @Test
  void agentPauseExplainsOnlyTheRoundThatItOverlaps() {
    addAgentPause(2_000, 9_000);
    addAgentPause(31_000, 40_000);
    assertThat(isUnreadPrimaryExplained(null)).isFalse();

    addAgentPause(9_500, 21_500);
    assertThat(isUnreadPrimaryExplained(null)).isTrue();
  }

  @Test
  void controllerGapExplainsAnUnreadPrimary() {
    roles.add(RoleObservation.ofGap(12_000, "database-1", false));

    assertThat(isUnreadPrimaryExplained(null)).isTrue();
  }

  @Test
  void blockedReadExplainsAnUnreadPrimary() {
    reasons.add(ReasonDetail.UNREAD_SUCCESSOR, "database-2");

    new StallRules(createRound(null).withBlockedReads(List.of("database-2")), roles, agentPauses)
        .explainReasons(reasons);

    assertThat(reasons.listReasons()).contains(Reason.HARNESS_STALLED);
  }

  @Test
  void noPauseExplainsAnUnsettledRound() {
    addAgentPause(9_500, 21_500);
    roles.add(RoleObservation.ofGap(12_000, "database-1", false));

    assertThat(isUnsettledRoundExplained(null)).isFalse();
  }

  @Test
  void noStallExplainsATimeoutOfAResponsiveAgent() {
    addAgentPause(20_000, 25_000);

    assertThat(isUnreadPrimaryExplained(Failure.TIMED_OUT)).isFalse();
  }

  @Test
  void pauseThatAHookMayHaveCausedExplainsNothing() {
    external = true;
    addAgentPause(10_000, 25_000);

    assertThat(isUnreadPrimaryExplained(null)).isFalse();
  }

  @Test
  void stallAddsNoReasonToAVerifiedRound() {
    addAgentPause(10_000, 25_000);

    new StallRules(createRound(null), roles, agentPauses).explainReasons(reasons);

    assertThat(reasons.listReasons()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"RESTORE_FAILED", "ROUND_READ_FAILED"})
  void noPauseExplainsAFailedOperation(ReasonDetail detail) {
    addAgentPause(10_000, 60_000);
    reasons.add(detail, "timeout");

    assertThat(isExplained(null)).isFalse();
  }

  private void addAgentPause(long startMillis, long endMillis) {
    Map<String, String> details =
        Map.of(EventKinds.PAUSE_MILLIS, Long.toString(endMillis - startMillis));
    agentPauses.add(
        new Event("agent", EventKinds.AGENT_PAUSED, "database-1", details).withMillis(endMillis));
  }

  private boolean isUnsettledRoundExplained(@Nullable Failure failure) {
    reasons.add(ReasonDetail.UNSETTLED, "database-1");
    return isExplained(failure);
  }

  private boolean isUnreadPrimaryExplained(@Nullable Failure failure) {
    reasons.add(ReasonDetail.NO_READ);
    return isExplained(failure);
  }

  private boolean isExplained(@Nullable Failure failure) {
    new StallRules(createRound(failure), roles, agentPauses).explainReasons(reasons);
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

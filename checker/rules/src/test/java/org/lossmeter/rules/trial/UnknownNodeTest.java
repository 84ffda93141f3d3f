package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.recording.Outcome.ACKNOWLEDGED;
import static org.lossmeter.recording.Outcomes.UNKNOWN_NODE;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;

/** The fault is at 3,000 ms, and the first promotion at 4,000 ms. */
class UnknownNodeTest {
  private final RoundsBuilder builder = new RoundsBuilder(1, 1);

  @Test
  void absentAckIsAnExactLoss() {
    builder.injectFault();

    TrialResult result = builder.reconcile(addUnknownAck());

    assertThat(result.lossBounds()).isEqualTo(new LossBounds(1, 1));
    assertThat(result.lostByNode()).isEqualTo(Map.of(UNKNOWN_NODE, 1L));
  }

  @Test
  void ackMayBelongToAnUnreadPrimary() {
    builder.successorOutcome = Outcome.UNANSWERED;
    builder.injectFault();
    addUnknownAck();
    builder.promoteNode(1);
    builder.sendWrites(10, ACKNOWLEDGED);

    assertThat(builder.reconcile().reasons()).contains(Reason.UNREAD_PRIMARY);
  }

  @ParameterizedTest
  @CsvSource({"signal, true, true", "link-stall, false, true", "signal, false, false"})
  void ackMayBelongToASilentNodeThatMayHaveRun(String action, boolean restarted, boolean unread) {
    builder.faultAction = action;
    injectFaultAndSilenceFirstNode();
    if (restarted) {
      builder.addStep("restart", "database-1", 3_200);
    }
    addUnknownAck();
    addUnknownAckEvents(4_500);

    assertThat(builder.reconcile().reasons().contains(Reason.UNREAD_PRIMARY)).isEqualTo(unread);
    assertThat(builder.reconcile().verdict())
        .isEqualTo(unread ? Verdict.INCONCLUSIVE : Verdict.ZERO_LOSS);
  }

  /** No observed primary exists at 3,400 ms, so a supervisor may have restarted database-1. */
  @ParameterizedTest
  @CsvSource({"3050, ZERO_LOSS", "3400, INCONCLUSIVE", "4500, ZERO_LOSS", ", INCONCLUSIVE"})
  void ackAfterAnExitNeedsAnObservedPrimary(@Nullable Long ackMillis, Verdict expected) {
    injectFaultAndSilenceFirstNode();
    addUnknownAck();
    if (ackMillis != null) {
      addUnknownAckEvents(ackMillis);
    }

    assertThat(builder.reconcile().verdict()).isEqualTo(expected);
  }

  /** A pooler may have sent the write to a primary that nobody observed. */
  @Test
  void failedLookupBehindAPoolerRaisesTheUpperBoundToEveryAck() {
    builder.manager = "command";
    builder.toolRouter = true;
    injectFaultAndSilenceFirstNode();
    assertThat(builder.reconcile().lossBounds()).isEqualTo(new LossBounds(0, 0));
    addUnknownAck();
    addUnknownAckEvents(3_400);

    assertThat(builder.reconcile().lossBounds()).isEqualTo(new LossBounds(0, 21));
  }

  private void addUnknownAckEvents(long millis) {
    for (String kind : List.of(EventKinds.ACKS_STARTED, EventKinds.ACKS_STOPPED)) {
      builder.events.add(new Event("worker-1", kind, UNKNOWN_NODE, Map.of()).withMillis(millis));
    }
  }

  private void injectFaultAndSilenceFirstNode() {
    builder.processIdentity = "restarted";
    builder.injectFault();
    builder.roles.removeIf(role -> role.millis() == 4_000 && role.node().equals("database-1"));
    builder.roles.add(
        new RoleObservation(3_100, "database-1", NodeRole.UNREACHABLE, 0, "", null, false));
    builder.roles.sort(Comparator.comparingLong(RoleObservation::millis));
  }

  private IdentitySet addUnknownAck() {
    int clientId = builder.outcomes.getIssued().getClientIds()[0];
    long sequence = builder.outcomes.getIssued().getRanges(clientId).getMaximum() + 1;
    builder.outcomes.add(clientId, sequence, sequence, ACKNOWLEDGED, UNKNOWN_NODE);
    return builder.outcomes.getAcks(UNKNOWN_NODE);
  }
}

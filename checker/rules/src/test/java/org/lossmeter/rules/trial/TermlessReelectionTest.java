package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.result.TrialResult;

/**
 * No node reports a term. {@link #FIRST} acknowledges 10 writes, is partitioned at 3,000 ms and
 * stays writable. {@link #SECOND} is promoted at 4,000 ms, acknowledges 10 writes and is read.
 * {@link #FIRST} acknowledges 3 more, which are lost, and stops replying at 9,000 ms. The round
 * ends on {@link #THIRD}.
 */
class TermlessReelectionTest {
  private static final String FIRST = "database-1";
  private static final String SECOND = "database-2";
  private static final String THIRD = "database-3";
  private static final LossBounds EXACT = new LossBounds(3, 3);
  private static final LossBounds UNVERIFIED = new LossBounds(3, 23);

  private final RoundsBuilder builder = new RoundsBuilder(1, 1);
  private String manager = "sentinel";
  private Outcome lateOutcome = Outcome.ACKNOWLEDGED;

  TermlessReelectionTest() {
    builder.faultAction = "link-stall";
    builder.injectFault();
    builder.readIntermediatePrimary(builder.createRows(), true);
    // Advances the builder's time beyond 10,000 ms, and its primary to THIRD.
    for (int count = 0; count < 7; count++) {
      builder.promoteNode(1);
    }
    builder.roles.clear();
    observeRole(1_000, FIRST, NodeRole.PRIMARY, false);
    observeRole(1_000, SECOND, NodeRole.REPLICA, false);
    observeRole(1_000, THIRD, NodeRole.REPLICA, false);
    observeRole(4_000, SECOND, NodeRole.PRIMARY, false);
    observeRole(9_000, FIRST, NodeRole.UNREACHABLE, false);
    observeRole(9_000, SECOND, NodeRole.REPLICA, false);
    observeRole(10_000, THIRD, NodeRole.PRIMARY, false);
  }

  /** The flag {@code electing} stays set if one of several Sentinels is unreachable. */
  @ParameterizedTest
  @ValueSource(longs = {3_500, 6_500})
  void electionAfterTheSuccessorsExitLeavesTheDeposedPrimaryUnverified(long electionMillis) {
    killSuccessor();
    observeElection(electionMillis, 7_000);
    recordAckRun(8_900);

    TrialResult result = reconcileTrial();

    assertThat(result.lossBounds()).isEqualTo(UNVERIFIED);
    assertThat(result.reasons()).contains(Reason.UNREAD_PRIMARY);
  }

  @ParameterizedTest
  @CsvSource({"sentinel, 3", "external, 23"})
  void onlyAToolThatIsQueriedRulesOutAnElection(String managerName, long expectedUpper) {
    manager = managerName;
    killSuccessor();
    recordAckRun(8_900);

    assertThat(reconcileTrial().lossBounds()).isEqualTo(new LossBounds(3, expectedUpper));
  }

  /** The controller reaches both primaries throughout, so {@link #FIRST} begins no tenure. */
  @ParameterizedTest
  @CsvSource({"database-2, 23", "database-3, 3"})
  void partitionOfTheSuccessorAllowsAnElection(String target, long expectedUpper) {
    builder.addStep("link-stall", target, 5_500);
    observeElection(3_500, 7_000);
    recordAckRun(8_900);

    assertThat(reconcileTrial().lossBounds()).isEqualTo(new LossBounds(3, expectedUpper));
  }

  /** The poll of the tool can see the successor's own election after its promotion. */
  @ParameterizedTest
  @CsvSource({"4100, 3", "6500, 23"})
  void secondElectionNeedsNoStep(long electionMillis, long expectedUpper) {
    observeElection(electionMillis, 7_000);
    recordAckRun(8_900);

    assertThat(reconcileTrial().lossBounds()).isEqualTo(new LossBounds(3, expectedUpper));
  }

  @Test
  void gapInThePollsMayHideTheElection() {
    killSuccessor();
    builder.roles.add(RoleObservation.ofGap(6_500, FIRST, false));
    observeRole(6_900, FIRST, NodeRole.PRIMARY, false);
    recordAckRun(8_900);

    assertThat(reconcileTrial().lossBounds()).isEqualTo(UNVERIFIED);
  }

  @ParameterizedTest
  @CsvSource({"ACKNOWLEDGED, false, 3", "ACKNOWLEDGED, true, 23", "UNCOVERED, false, 23"})
  void primaryCountsOnlyIfItMayHaveAcknowledgedAfterTheElection(
      Outcome outcome, boolean eventsMissing, long expectedUpper) {
    lateOutcome = outcome;
    builder.addStep("link-stall", SECOND, 5_500);
    observeElection(6_500, 7_000);
    recordAckRun(6_000);
    if (eventsMissing) {
      builder.events.add(
          new Event("controller", EventKinds.EVENTS_MISSING, "worker-1", Map.of())
              .withMillis(6_100));
    }

    assertThat(reconcileTrial().lossBounds().upper()).isEqualTo(expectedUpper);
  }

  @Test
  void demotionBeforeTheElectionKeepsTheCountExact() {
    killSuccessor();
    observeRole(6_400, FIRST, NodeRole.REPLICA, false);
    observeRole(6_500, SECOND, NodeRole.UNREACHABLE, true);
    recordAckRun(6_400);

    assertThat(reconcileTrial().lossBounds()).isEqualTo(EXACT);
  }

  private void killSuccessor() {
    builder.addStep("signal", SECOND, 5_500);
    observeRole(5_600, SECOND, NodeRole.UNREACHABLE, false);
  }

  private void observeElection(long startMillis, long endMillis) {
    observeRole(startMillis, FIRST, NodeRole.PRIMARY, true);
    observeRole(endMillis, FIRST, NodeRole.PRIMARY, false);
  }

  private void observeRole(long millis, String node, NodeRole role, boolean electing) {
    String process = role == NodeRole.UNREACHABLE ? "" : "1";
    builder.roles.add(new RoleObservation(millis, node, role, 0, process, null, electing));
    builder.roles.sort(Comparator.comparingLong(RoleObservation::millis));
  }

  private void recordAckRun(long endMillis) {
    builder.events.add(
        new Event("worker-1", EventKinds.ACKS_STARTED, FIRST, Map.of()).withMillis(5_700));
    builder.events.add(
        new Event("worker-1", EventKinds.ACKS_STOPPED, FIRST, Map.of()).withMillis(endMillis));
  }

  private TrialResult reconcileTrial() {
    builder.outcomes.add(1, 21, 23, lateOutcome, FIRST);
    IdentitySet absent = new IdentitySet();
    absent.add(1, 21, 23);
    Recording recording =
        MachineFaults.editTrial(
            builder.build(builder.createRows(absent)),
            trial -> trial.withObject("/settings/failover").put("manager", manager));
    return Reconciler.reconcile(recording);
  }
}

package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.history.AckOrigin;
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
  private String lateTerm = "1";
  private IdentitySet absent;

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

    TrialResult result = reconcileTrial();

    assertThat(result.lossBounds()).isEqualTo(UNVERIFIED);
    assertThat(result.reasons()).contains(Reason.UNREAD_PRIMARY);
  }

  @ParameterizedTest
  @CsvSource({"sentinel, 3", "external, 23", "command, 23"})
  void onlyAToolThatIsQueriedRulesOutAnElection(String managerName, long expectedUpper) {
    manager = managerName;
    killSuccessor();

    assertThat(reconcileTrial().lossBounds()).isEqualTo(new LossBounds(3, expectedUpper));
  }

  /**
   * The controller reaches both primaries throughout, so {@link #FIRST} begins no primary interval.
   */
  @ParameterizedTest
  @CsvSource({"database-2, 23", "database-3, 3"})
  void partitionOfTheSuccessorAllowsAnElection(String target, long expectedUpper) {
    builder.addStep("link-stall", target, 5_500);
    observeElection(3_500, 7_000);

    assertThat(reconcileTrial().lossBounds()).isEqualTo(new LossBounds(3, expectedUpper));
  }

  /** The poll of the tool can see the successor's own election after its promotion. */
  @ParameterizedTest
  @CsvSource({"4100, 3", "6500, 23"})
  void secondElectionNeedsNoStep(long electionMillis, long expectedUpper) {
    observeElection(electionMillis, 7_000);

    assertThat(reconcileTrial().lossBounds()).isEqualTo(new LossBounds(3, expectedUpper));
  }

  @Test
  void gapInThePollsMayHideTheElection() {
    killSuccessor();
    builder.roles.add(RoleObservation.ofGap(6_500, FIRST, false));
    observeRole(6_900, FIRST, NodeRole.PRIMARY, false);

    assertThat(reconcileTrial().lossBounds()).isEqualTo(UNVERIFIED);
  }

  @ParameterizedTest
  @CsvSource({"ACKNOWLEDGED, true, 3", "ACKNOWLEDGED, false, 23", "UNCOVERED, false, 23"})
  void primaryCountsOnlyIfItMayHaveAcknowledgedAfterTheElection(
      Outcome outcome, boolean beforeStep, long expectedUpper) {
    lateOutcome = outcome;
    if (beforeStep) {
      sendLateWrites();
    }
    builder.addStep("link-stall", SECOND, 5_500);
    observeElection(6_500, 7_000);

    assertThat(reconcileTrial().lossBounds().upper()).isEqualTo(expectedUpper);
  }

  /** Under the built-in manager, a connection to Redis outlives a fence and keeps its origin. */
  @ParameterizedTest
  @CsvSource({"initial, true, 23", "initial, false, 3", "1, true, 3"})
  void staleOriginMayHideTheElectionOfASilentPrimary(
      String originTerm, boolean silent, long expectedUpper) {
    manager = "builtin";
    lateTerm = originTerm;
    killSuccessor();
    observeRole(silent ? 3_100 : 9_100, FIRST, NodeRole.UNREACHABLE, false);
    builder.roles.removeIf(role -> role.millis() == 9_000 && role.node().equals(FIRST));
    if (!silent) {
      observeRole(9_000, FIRST, NodeRole.REPLICA, false);
    }
    builder.roles.replaceAll(TermlessReelectionTest::addTerm);

    assertThat(reconcileTrial().lossBounds()).isEqualTo(new LossBounds(3, expectedUpper));
  }

  private static RoleObservation addTerm(RoleObservation role) {
    int election = role.millis() < 4_000 ? 1 : role.millis() < 9_000 ? 2 : 3;
    return new RoleObservation(
        role.millis(),
        role.node(),
        role.role(),
        role.role() == NodeRole.UNREACHABLE ? 0 : RoleHistoryTest.createTerm(election),
        role.processIdentity(),
        null,
        false);
  }

  @Test
  void demotionBeforeTheElectionKeepsTheCountExact() {
    killSuccessor();
    observeRole(6_400, FIRST, NodeRole.REPLICA, false);
    observeRole(6_500, SECOND, NodeRole.UNREACHABLE, true);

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

  private void sendLateWrites() {
    builder.origin = new AckOrigin(FIRST, "1", lateTerm);
    absent = builder.sendWrites(3, lateOutcome);
  }

  private TrialResult reconcileTrial() {
    if (absent == null) {
      sendLateWrites();
    }
    Recording recording =
        MachineFaults.editTrial(
            builder.build(builder.createRows(absent)),
            trial -> trial.withObject("/settings/failover").put("manager", manager));
    return Reconciler.reconcile(recording);
  }
}

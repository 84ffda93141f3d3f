package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.rules.trial.RoleHistoryTest.createTerm;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.result.TrialResult;

/**
 * One client gets 10 acks from {@link #FIRST}, which stays writable, and 10 from {@link #SECOND},
 * which is promoted at 4,000 ms and answers no poll from 5,500 ms.
 */
class SuccessorRulesTest {
  private static final String FIRST = "database-1";
  private static final String SECOND = "database-2";

  private final RoundsBuilder builder = new RoundsBuilder(1, 1);

  @Test
  void findingsOfAFormerPrimaryHaveNoBoundsOfZero() {
    readFormerPrimary(1, 2);
    builder.finishRound(builder.createRows(), true);
    builder.invalidity = InvalidityRules.describeHarnessError("the agent was lost");

    RoundFindings findings = builder.reconcile().roundFindings().get(0);

    assertThat(findings.lossBounds()).isEqualTo(new LossBounds(0, 20));
    assertThat(findings.reasons()).contains(Reason.UNREAD_PRIMARY);
  }

  @ParameterizedTest
  @CsvSource({
    "power-cut, database-2, 5200, 0",
    "power-cut, database-2, 3500, 0",
    "power-cut, database-2, 3499, 20",
    "power-cut, database-3, 5200, 20",
    "link-stall, database-2, 5200, 20"
  })
  void onlyAnExitOfItsProcessEndsASilentSuccessor(
      String action, String target, long stepMillis, long upper) {
    readFormerPrimary(1, 2);
    builder.addStep(action, target, stepMillis);

    assertThat(builder.reconcile().lossBounds()).isEqualTo(new LossBounds(0, upper));
  }

  @Test
  void replyAsAReplicaEndsASilentSuccessor() {
    readFormerPrimary(1, 2);
    observeRole(5_900, SECOND, NodeRole.REPLICA, 2, "1");

    assertThat(builder.reconcile().lossBounds()).isEqualTo(LossBounds.ZERO);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 2, UNREACHABLE, 1, 20",
    "1, 2, UNREACHABLE, 3, 0",
    "0, 0, UNREACHABLE, 0, 20",
    "0, 0, REPLICA, 0, 0"
  })
  void electionEndsASilentSuccessorButARestartDoesNot(
      int firstTerm, int secondTerm, NodeRole roleBeforeReturn, int lastTerm, long upper) {
    readFormerPrimary(firstTerm, secondTerm);
    observeRole(5_200, FIRST, roleBeforeReturn, 0, "");
    observeRole(5_900, FIRST, NodeRole.PRIMARY, lastTerm, "2");

    assertThat(builder.reconcile().lossBounds()).isEqualTo(new LossBounds(0, upper));
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "2, 13"})
  void deposedPrimaryIsNoNewPrimaryWhileItsSuccessorIsSilent(String laterProcess, long upper) {
    builder.injectFault();
    IdentitySet lost = builder.sendAcks(3, FIRST, "1", "1");
    builder.promoteNode(0);
    observeSilentSuccessor(1, 2);
    observeRole(5_700, SECOND, NodeRole.PRIMARY, 2, laterProcess);
    observeRole(5_800, FIRST, NodeRole.REPLICA, 2, "1");

    assertThat(builder.reconcile(lost).lossBounds()).isEqualTo(new LossBounds(3, upper));
  }

  @Test
  void readDoesNotVerifyAcksThatFollowASilenceOfTheSuccessor() {
    readFormerPrimary(1, 2);
    builder.addStep("heal", FIRST, 5_600);
    builder.sendAcks(4, FIRST, "1", "1");
    observeRole(5_700, SECOND, NodeRole.PRIMARY, 2, "1");
    builder.addStep("power-cut", SECOND, 5_800);
    observeRole(5_900, SECOND, NodeRole.UNREACHABLE, 0, "");

    assertThat(builder.reconcile().lossBounds()).isEqualTo(new LossBounds(0, 4));
  }

  @ParameterizedTest
  @CsvSource({"1, ", "2, 6800", "2, 5200", "2, "})
  void readOfADeposedPrimaryShowsNoLossOfItsSuccessorsAcks(String laterProcess, Long exitMillis) {
    builder.injectFault();
    builder.promoteNode(-1);
    builder.readIntermediatePrimary(builder.createRows(builder.outcomes.getAcks(SECOND)), true);
    builder.promoteNode(-1);
    observeSilentSuccessor(1, 2);
    if (exitMillis != null) {
      builder.addStep("power-cut", SECOND, exitMillis);
    }
    observeRole(7_000, SECOND, NodeRole.REPLICA, 3, laterProcess);
    observeRole(7_000, FIRST, NodeRole.REPLICA, 3, "1");
    observeRole(7_100, "database-3", NodeRole.PRIMARY, 3, "1");

    LossBounds bounds = builder.reconcile().lossBounds();

    assertThat(bounds.lower()).isZero();
    assertThat(bounds.upper()).isGreaterThanOrEqualTo(10);
  }

  /** Sentinel and Patroni report no terms. */
  @ParameterizedTest
  @CsvSource({"1, 2, 3", "0, 0, 0"})
  void secondFailoverLosesOnlyTheAcksOfTheDeposedPrimary(
      int firstTerm, int secondTerm, int thirdTerm) {
    builder.injectFault();
    builder.readIntermediatePrimary(builder.createRows(), true);
    builder.promoteNode(-1);
    IdentitySet lost = builder.sendAcks(3, FIRST, "1", "1");
    builder.readIntermediatePrimary(builder.createRows(builder.outcomes.getAcks(SECOND)), true);
    builder.promoteNode(-1);
    observeSilentSuccessor(firstTerm, secondTerm);
    builder.addStep("power-cut", SECOND, 5_400);
    observeRole(3_500, "database-3", NodeRole.REPLICA, firstTerm, "1");
    observeRole(7_500, FIRST, NodeRole.UNREACHABLE, 0, "");
    observeRole(8_000, "database-3", NodeRole.PRIMARY, thirdTerm, "1");

    TrialResult result = builder.reconcile(lost);

    assertThat(result.lossBounds()).isEqualTo(new LossBounds(3, 3));
    assertThat(result.lostByNode()).containsOnlyKeys(FIRST);
  }

  @Test
  void roundThatEndsOnTheDeposedPrimaryLosesItsSuccessorsAcks() {
    readFormerPrimary(1, 2);
    builder.addStep("power-cut", SECOND, 5_400);

    assertThat(builder.reconcile(builder.outcomes.getAcks(SECOND)).lossBounds())
        .isEqualTo(new LossBounds(10, 10));
  }

  @Test
  void unfinishedRoundLosesNoWriteOnARestartWhoseSuccessorIsSilent() {
    builder.injectFault();
    builder.promoteNode(-1);
    builder.readIntermediatePrimary(builder.createRows(builder.outcomes.getAcks(SECOND)), true);
    observeSilentSuccessor(1, 2);
    observeRole(4_100, FIRST, NodeRole.UNREACHABLE, 0, "");
    observeRole(4_200, FIRST, NodeRole.PRIMARY, 1, "2");
    builder.invalidity = InvalidityRules.describeHarnessError("the agent was lost");
    Recording recording =
        MachineFaults.editTrial(
            builder.build(builder.createRows()),
            trial -> trial.withObject("/observations/rounds/0").remove("read"));

    LossBounds bounds = Reconciler.listRoundFindings(recording).get(0).lossBounds();

    assertThat(bounds.lower()).isZero();
    assertThat(bounds.upper()).isGreaterThanOrEqualTo(10);
  }

  /** The former primary restarts in its old term, and sends 4 acks after the step. */
  @ParameterizedTest
  @CsvSource({"database-2, 0", "database-3, 24"})
  void acksAfterItsConfirmedExitDoNotOverlapASuccessor(String killedNode, long upper) {
    builder.injectFault();
    builder.readIntermediatePrimary(builder.createRows(), true);
    builder.addStep("signal", killedNode, 5_400);
    builder.promoteNode(-1);
    builder.sendAcks(4, FIRST, "2", "1");
    observeSilentSuccessor(1, 2);
    observeRole(3_100, FIRST, NodeRole.UNREACHABLE, 0, "");
    observeRole(7_000, FIRST, NodeRole.PRIMARY, 1, "2");

    assertThat(builder.reconcile().lossBounds()).isEqualTo(new LossBounds(0, upper));
  }

  /** SIGTERM is confirmed at 5,300 ms, and the former primary is writable again from 5,600 ms. */
  @ParameterizedTest
  @CsvSource({"false, 0", "true, 4"})
  void successorKeepsItsRoleWhileItServesAfterASignal(boolean served, long upper) {
    builder.injectFault();
    builder.readIntermediatePrimary(builder.createRows(), true);
    builder.addStep("signal", SECOND, 5_300);
    if (served) {
      builder.sendWrites(1, Outcome.ACKNOWLEDGED);
    }
    builder.promoteNode(-1);
    builder.sendAcks(4, FIRST, "1", "1");
    observeSilentSuccessor(1, 2);
    builder.roles.removeIf(role -> role.role() == NodeRole.UNREACHABLE);
    observeRole(3_100, FIRST, NodeRole.UNREACHABLE, 0, "");
    observeRole(5_600, FIRST, NodeRole.PRIMARY, 1, "1");
    observeRole(5_900, SECOND, NodeRole.UNREACHABLE, 0, "");

    assertThat(builder.reconcile().lossBounds()).isEqualTo(new LossBounds(0, upper));
  }

  @Test
  void exitBeforeItsRestartDoesNotEndASilentSuccessor() {
    readFormerPrimary(1, 2);
    builder.addStep("power-cut", SECOND, 3_600);
    builder.addStep("restart", SECOND, 3_700);

    assertThat(builder.reconcile().lossBounds()).isEqualTo(new LossBounds(0, 20));
  }

  /** {@link #FIRST} answers no poll from 3,100 ms, but sends a late ack, and is then killed. */
  @ParameterizedTest
  @CsvSource({
    "true, 1, 1, 0",
    "false, 1, 1, 0",
    "true, 1, 30000, 21",
    "false, 1, 30000, 21",
    "true, 2, 1, 21"
  })
  void onlyItsOriginRulesOutAnElectionOfASilentPrimary(
      boolean requireQuorum, String process, String term, long upper) {
    builder.requireQuorum = requireQuorum;
    builder.faultAction = "link-stall";
    builder.injectFault();
    builder.sendAcks(1, FIRST, process, term);
    builder.addStep("signal", FIRST, 4_200);
    builder.roles.removeIf(role -> role.node().equals(FIRST) && role.millis() == 4_000);
    observeRole(3_100, FIRST, NodeRole.UNREACHABLE, 0, "");

    assertThat(builder.reconcile().lossBounds()).isEqualTo(new LossBounds(0, upper));
  }

  /**
   * A poll sees the restart 200 ms after its successor, but it may have begun at {@code
   * restartMillis}.
   */
  @ParameterizedTest
  @CsvSource({"3999, 0", "4000, 10"})
  void restartLosesItsSuccessorsAcksOnlyIfItBeganLater(long restartMillis, long lower) {
    builder.injectFault();
    builder.readIntermediatePrimary(builder.createRows(), true);
    builder.addStep("restart", FIRST, restartMillis);
    builder.promoteNode(-1);
    builder.readIntermediatePrimary(builder.createRows(builder.outcomes.getAcks(SECOND)), true);
    builder.promoteNode(-1);
    observeSilentSuccessor(1, 2);
    builder.roles.removeIf(role -> role.role() == NodeRole.UNREACHABLE);
    observeRole(3_100, FIRST, NodeRole.UNREACHABLE, 0, "");
    observeRole(4_200, FIRST, NodeRole.PRIMARY, 1, "2");
    observeRole(5_400, SECOND, NodeRole.REPLICA, 3, "1");
    observeRole(9_000, FIRST, NodeRole.REPLICA, 3, "2");
    observeRole(9_000, "database-3", NodeRole.PRIMARY, 3, "1");

    LossBounds bounds = builder.reconcile().lossBounds();

    assertThat(bounds.lower()).isEqualTo(lower);
    assertThat(bounds.upper()).isGreaterThanOrEqualTo(10);
  }

  @Test
  void formerPrimaryNeedsNoAcksOfALaterElection() {
    readFormerPrimary(1, 2);
    builder.readIntermediatePrimary(builder.createRows(), true);
    builder.promoteNode(-1);
    builder.sendWrites(4, Outcome.ACKNOWLEDGED);
    observeSilentSuccessor(1, 2);
    observeRole(8_100, "database-3", NodeRole.PRIMARY, 3, "1");
    observeRole(8_500, FIRST, NodeRole.REPLICA, 3, "1");

    assertThat(builder.reconcile().lossBounds()).isEqualTo(LossBounds.ZERO);
  }

  @Test
  void restartHasNoEarlierSuccessor() {
    SuccessorRules rules = createRules("aP0 bR0 aX bP0 bX aP0r");
    List<RoleObservation> promotions = rules.timeline().listHolders();

    assertThat(rules.findFirstSuccessor(promotions.get(0))).contains(promotions.get(1));
    assertThat(rules.findFirstSuccessor(promotions.get(2))).isEmpty();
  }

  @Test
  void silentPrimaryIsNotItsOwnSuccessor() {
    assertThat(createRules("aP1 aR2 bP2 bX").listSilentSuccessors()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"5999, false", "6000, true"})
  void roleOfASuccessorOutlastsAnotherElectionButNotItsRestart(long millis, boolean ended) {
    SuccessorRules rules = createRules("aP1 bP2 bX bP2 cP3 bX bP2r bX");

    assertThat(rules.hasEnded(rules.timeline().listPromotions().get(1), millis)).isEqualTo(ended);
  }

  @ParameterizedTest
  @CsvSource({"APPLIED, 3001, true", "APPLIED, 3000, false", "FAILED, 3001, false"})
  void onlyAConfirmedLaterExitShowsThatASuccessorWasAlive(
      StepObservation.Status status, long millis, boolean expected) {
    StepObservation exit =
        ObservationFactory.createStep(
            "exit",
            "power-cut",
            List.of("b"),
            List.of(),
            millis,
            millis,
            status,
            "",
            List.of(StepEffect.ofProcess("b", 1)));

    PrimaryTimeline timeline = createRules("aP1 bP2 bX").timeline().truncateAt(3_000);

    assertThat(new SuccessorRules(timeline, List.of(exit)).hasLiveSuccessor()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "cR1 aP1 bP2 bR3 cX cP3, 3400, true",
    "cR1 aP1 bP2 bR3 cX cP3r, 3400, false",
    "cR1 aP1 bP2 bR3 cP3, 3400, false",
    "cR1 aP1 bP2 bR3 cR3 cX cP3, 3400, false",
    "cR1 aP1 bP2 bR3 bR4 cX cP3, 1500, false",
    "cR1 aP1 bP2 bR3 bR4 cX cP3, 3499, false",
    "cR1 aP1 bP2 bR3 bR4 cX cP3, 3500, true"
  })
  void silentNodeMayBeTheSuccessorOfAFormerPrimary(String roles, long millis, boolean expected) {
    PrimaryTimeline timeline =
        new PrimaryTimeline(RoleHistoryTest.parseHistory(roles), 1_000, 9_000);

    assertThat(new SuccessorRules(timeline, List.of()).isSuccessorOnlySilent(millis))
        .isEqualTo(expected);
  }

  @Test
  void primaryPromotedAtTheSameTimeIsNoFormerPrimary() {
    RoleHistory history =
        new RoleHistory(
            List.of(
                new RoleObservation(1_000, "a", NodeRole.PRIMARY, 1, "1", null, false),
                new RoleObservation(1_000, "b", NodeRole.PRIMARY, 2, "1", null, false),
                RoleObservation.ofRole(2_000, "b", NodeRole.UNREACHABLE)));
    SuccessorRules rules = new SuccessorRules(new PrimaryTimeline(history, 0, 9_000), List.of());

    assertThat(rules.isSuccessorOnlySilent(1_500)).isFalse();
  }

  /** {@code roles} has the notation of {@link RoleHistoryTest}. */
  private static SuccessorRules createRules(String roles) {
    return new SuccessorRules(
        new PrimaryTimeline(RoleHistoryTest.parseHistory(roles), 0, 9_000), List.of());
  }

  private void readFormerPrimary(int firstTerm, int secondTerm) {
    builder.injectFault();
    builder.readIntermediatePrimary(builder.createRows(), true);
    builder.promoteNode(-1);
    observeSilentSuccessor(firstTerm, secondTerm);
  }

  private void observeSilentSuccessor(int firstTerm, int secondTerm) {
    builder.roles.clear();
    observeRole(1_000, FIRST, NodeRole.PRIMARY, firstTerm, "1");
    observeRole(3_500, SECOND, NodeRole.REPLICA, firstTerm, "1");
    observeRole(4_000, SECOND, NodeRole.PRIMARY, secondTerm, "1");
    observeRole(5_500, SECOND, NodeRole.UNREACHABLE, 0, "");
  }

  private void observeRole(
      long millis, String node, NodeRole role, int election, String processIdentity) {
    builder.observeRole(
        new RoleObservation(
            millis, node, role, createTerm(election), processIdentity, null, false));
  }
}

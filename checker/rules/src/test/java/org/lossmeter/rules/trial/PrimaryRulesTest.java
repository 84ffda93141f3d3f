package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.recording.Outcome.ACKNOWLEDGED;
import static org.lossmeter.rules.trial.RoleHistoryTest.createTerm;
import static org.lossmeter.rules.trial.RoleHistoryTest.formatTerm;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.observation.LinearLog;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;

/**
 * One client gets 10 acks from {@link #FIRST} before the fault at 3,000 ms, and 10 from {@link
 * #SECOND}, which is promoted at 4,000 ms. Each further promotion takes 1,000 ms.
 */
class PrimaryRulesTest {
  private static final String FIRST = "database-1";
  private static final String SECOND = "database-2";

  private final RoundsBuilder builder = new RoundsBuilder(1, 1);

  @Test
  void upperBoundHoldsEveryAckBeforeAnUnreadPrimary() {
    builder.injectFault();
    IdentitySet lost = builder.sendWrites(3, ACKNOWLEDGED);
    promoteAndServe(1);
    assertBounds(3, 13, lost);
  }

  @Test
  void lostAckCountsOnceInTheUpperBound() {
    IdentitySet lost = builder.sendWrites(3, ACKNOWLEDGED);
    builder.injectFault();
    promoteAndServe(1);
    assertBounds(3, 13, lost);
  }

  @Test
  void readOfTheShortLivedPrimaryMakesTheCountExact() {
    builder.readIntermediatePrimary(builder.createRows(builder.injectFault()), true);
    promoteAndServe(-1);
    assertBounds(10, 10);
  }

  /**
   * {@link #FIRST} sends 4 acks after the read, either as a deposed primary or after its election.
   */
  @ParameterizedTest
  @CsvSource({
    "REPLICA, false, 0",
    "PRIMARY, true, 4",
    "PRIMARY, false, 0",
    "UNREACHABLE, true, 4",
    "UNREACHABLE, false, 0"
  })
  void readDoesNotVerifyLaterAcksOfADeposedPrimary(NodeRole role, boolean deposed, long upper) {
    builder.injectFault();
    if (role != NodeRole.REPLICA) {
      builder.roles.removeIf(poll -> poll.node().equals(FIRST) && poll.millis() == 4_000);
    }
    if (role == NodeRole.UNREACHABLE) {
      builder.observeRole(3_100, FIRST, role);
    }
    builder.readIntermediatePrimary(builder.createRows(), true);
    builder.promoteNode(-1);
    builder.sendAcks(4, FIRST, "1", deposed ? "1" : builder.origin.term());

    assertBounds(0, upper);
  }

  @Test
  void overlapStartsAtTheLastReadOfTheSuccessor() {
    builder.injectFault();
    builder.roles.removeIf(role -> role.node().equals(FIRST) && role.millis() == 4_000);
    builder.readIntermediatePrimary(builder.createRows(), true);
    builder.sendAcks(3, FIRST, "1", "1");
    builder.readIntermediatePrimary(builder.createRows(), true);
    builder.sendAcks(4, FIRST, "1", "1");
    builder.promoteNode(-1);
    builder.finishRound(builder.createRows(), true);
    assertBounds(0, 4);
  }

  @ParameterizedTest
  @CsvSource({"3500,", "4500,", "4500, 3999", "4500, 4400", "4500, 4601"})
  void restartedPrimaryIsUnreadWheneverItsSuccessorEnds(long restartMillis, Long killMillis) {
    builder.injectFault();
    if (killMillis != null) {
      builder.addStep("power-cut", SECOND, killMillis);
    }
    builder.addStep("restart", FIRST, restartMillis);
    List<RoleObservation> roles = List.copyOf(builder.roles);
    builder.promoteNode(-1);
    IdentitySet lost = builder.sendAcks(2, FIRST, "2", "1");
    builder.promoteNode(1);
    builder.roles.retainAll(roles);
    builder.roles.add(new RoleObservation(4_600, FIRST, NodeRole.PRIMARY, 1, "2", null, false));
    builder.observeRole(4_700, FIRST, NodeRole.REPLICA);

    assertBounds(2, 22, lost);
  }

  /** The restart's first acks precede its first poll, and its read lacks every earlier ack. */
  @Test
  void fastRestartThatAPollSeesLateIsCountedExactly() {
    builder.successorOutcome = Outcome.UNANSWERED;
    IdentitySet lost = builder.injectFault();
    builder.addStep("restart", FIRST, 3_050);
    builder.sendAcks(2, FIRST, "2", RoleObservation.INITIAL_ORIGIN_TERM);
    builder.promoteNode(-1);
    builder.roles.clear();
    builder.observeRole(new RoleObservation(0, FIRST, NodeRole.PRIMARY, 0, "1", null, false));
    builder.observeRole(new RoleObservation(3_900, FIRST, NodeRole.PRIMARY, 0, "2", null, false));
    for (String kind : List.of(EventKinds.ACKS_STARTED, EventKinds.ACKS_STOPPED)) {
      builder.events.add(
          new Event("worker-1", kind, FIRST, Map.of("new_connection", "true")).withMillis(3_800));
    }

    assertBounds(10, 10, lost);
  }

  @Test
  void readVerifiesNoLaterPromotionOfItsNode() {
    builder.injectFault();
    builder.readIntermediatePrimary(builder.createRows(), true);
    builder.processIdentity = "2";
    promoteAndServe(0);
    promoteAndServe(1);

    assertBounds(0, 20);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 10"})
  void readVerifiesAnEarlierTermOfTheSameProcess(String processIdentity, long upper) {
    builder.injectFault();
    builder.processIdentity = processIdentity;
    promoteAndServe(0);
    assertBounds(0, upper);
  }

  @Test
  void acksOfEarlierRoundsCountInEachRoundAndOnceInTheTrial() {
    builder.addCleanRounds(1);
    for (int index = 0; index < 2; index++) {
      builder.injectFault();
      promoteAndServe(1);
      builder.finishRound(builder.createRows(), false);
    }
    builder.injectFault();
    TrialResult result = builder.reconcile();
    assertThat(result.rounds())
        .extracting(round -> round.lossBounds().upper())
        .containsExactly(0L, 30L, 51L, 0L);
    assertThat(result.lossBounds()).isEqualTo(new LossBounds(0, 51));
  }

  @ParameterizedTest
  @CsvSource({"UNANSWERED, 0", "REJECTED, 0", "UNCOVERED, 21", "ACKNOWLEDGED, 20"})
  void electionCountsOnlyIfItMayHaveAcknowledgedAWrite(Outcome outcome, long upper) {
    builder.injectFault();
    builder.readIntermediatePrimary(builder.createRows(), true);
    builder.promoteNode(1);
    builder.sendWrites(1, outcome);
    promoteAndServe(1);
    assertBounds(0, upper);
  }

  @Test
  void skippedTermsHideNothing() {
    builder.electionsPerPromotion = 5;
    builder.injectFault();
    assertThat(builder.reconcile().verdict()).isEqualTo(Verdict.ZERO_LOSS);
  }

  @ParameterizedTest
  @CsvSource({"false, 0, 0", "false, 1, 20", "true, 1, 0"})
  void acksBeforeAStepAreNotThoseOfALaterPromotionUnlessRetried(
      boolean identified, int retryCount, long upper) {
    builder.identifiesProcesses = identified;
    builder.retryCount = retryCount;
    builder.injectFault();
    builder.markers.set(1, new Marker(1, Marker.REFERENCE_STEP, 9, 10));
    builder.readIntermediatePrimary(builder.createRows(), true);
    builder.promoteNode(-1);
    promoteAndServe(-1);
    assertBounds(0, upper);
  }

  @ParameterizedTest
  @CsvSource({"false, 0, 0", "true, 1, 21"})
  void linearLogVerifiesAnUnobservedPrimaryWhoseAckIsPresent(boolean lost, long lower, long upper) {
    builder.injectFault();
    builder.sendAcks(1, "database-3", "1", formatTerm(3));
    declareLinearLog();
    assertBounds(lower, upper, lost ? builder.outcomes.getAcks("database-3") : new IdentitySet());
  }

  @ParameterizedTest
  @CsvSource({"0, 3", "1, 13"})
  void presentAckVerifiesItsPrimaryInALinearLogUnlessRetried(int retryCount, long upper) {
    builder.retryCount = retryCount;
    builder.injectFault();
    IdentitySet lost = builder.sendWrites(3, ACKNOWLEDGED);
    promoteAndServe(1);
    declareLinearLog();
    assertBounds(3, upper, lost);
  }

  @ParameterizedTest
  @CsvSource({"false, 0, 0", "true, 10, 20"})
  void ackOfTheNodesNextPromotionProvesNothing(boolean lost, long lower, long upper) {
    IdentitySet window = builder.injectFault();
    IdentitySet ownAcks = builder.outcomes.getIssued().subtract(window);
    builder.processIdentity = "2";
    promoteAndServe(0);
    declareLinearLog();
    assertBounds(lower, upper, lost ? ownAcks : new IdentitySet());
  }

  @ParameterizedTest
  @CsvSource({"7, 99, 10", "7, 100, 10", "7, 104, 14", "7, 900, 20", "6, 100, 20", "8, 100, 20"})
  void inheritedPositionsLimitWhatAnUnreadPrimaryLacked(long epoch, long offset, long upper) {
    builder.linearLog = new LinearLog(new LinearLog.End(7, 100));
    builder.injectFault();
    builder.linearLog = new LinearLog(new LinearLog.End(epoch, offset));
    promoteAndServe(1);
    declareLinearLog();
    assertBounds(10, upper, builder.outcomes.getAcks(SECOND));
  }

  @Test
  void positionOfAnUnverifiedPrimaryProvesNothing() {
    builder.linearLog = new LinearLog(new LinearLog.End(7, 100));
    builder.injectFault();
    promoteAndServe(1);
    builder.linearLog = new LinearLog(new LinearLog.End(7, 102));
    promoteAndServe(1);
    declareLinearLog();
    assertBounds(11, 15, builder.outcomes.getAcks(SECOND), builder.outcomes.getAcks("database-3"));
  }

  @Test
  void unreadPrimaryWithoutALinearLogRaisesTheUpperBound() {
    builder.injectFault();
    promoteAndServe(1);
    assertBounds(0, 10);
  }

  @ParameterizedTest
  @CsvSource({"3500, 0", "3499, 21"})
  void uncoveredWriteMayBeTheAckOfAPrimaryWithinALongGap(long gapStartMillis, long upper) {
    builder.injectFault();
    builder.sendWrites(1, Outcome.UNCOVERED);
    builder.observeRole(gapStartMillis, FIRST, NodeRole.UNOBSERVED);
    assertBounds(0, upper);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 21"})
  void unmeasuredGapIsLong(boolean unmeasured, long upper) {
    builder.injectFault();
    builder.sendWrites(1, Outcome.UNCOVERED);
    builder.roles.add(RoleObservation.ofGap(3_996, FIRST, unmeasured));
    builder.roles.sort(Comparator.comparingLong(RoleObservation::millis));
    assertBounds(0, upper);
  }

  @ParameterizedTest
  @CsvSource({"0, 6, 5, true", "0, 5, 5, false", "0, 6, 6, false", "1, 6, 5, false"})
  void countersShowServiceOnlyWithoutOtherAcks(
      long startMillis, long ownCount, long otherCount, boolean expected) {
    PrimaryInterval interval =
        new PrimaryInterval(RoleObservation.ofRole(0, FIRST, NodeRole.PRIMARY), startMillis);
    assertThat(interval.hasServedAlone(createCounters(5, 5), createCounters(ownCount, otherCount)))
        .isEqualTo(expected);
  }

  @Test
  void readWithoutAnOlderRowCountVerifiesNothing() {
    builder.addCleanRounds(1).injectFault();
    builder.readIntermediatePrimary(builder.createRows(), false);
    promoteAndServe(1);
    builder.finishRound(builder.createRows(), false);
    builder.changeLastRound(
        round -> {
          ReadObservation read = round.intermediateReads().get(0);
          return round.withIntermediateReads(
              List.of(
                  new ReadObservation(
                      read.node(),
                      read.startMillis(),
                      read.endMillis(),
                      read.name(),
                      read.since(),
                      null)));
        });
    assertThat(builder.reconcile().lossBounds()).isEqualTo(new LossBounds(0, 30));
  }

  @Test
  void promotionOfAnEarlierRoundExplainsNoAck() {
    builder.addCleanRounds(1).sendAcks(1, FIRST, "1", "1");
    builder.injectFault();
    assertThat(builder.reconcile().lossBounds()).isEqualTo(new LossBounds(0, 41));
  }

  @Test
  void deposedPrimaryThatStaysWritableNeedsNoAcksOfItsSuccessor() {
    builder.injectFault();
    builder.readIntermediatePrimary(builder.createRows(), true);
    promoteAndServe(1);
    builder.roles.removeIf(role -> role.node().equals(SECOND) && role.millis() > 4_000);

    assertBounds(0, 0);
  }

  @ParameterizedTest
  @CsvSource({"UNREACHABLE", "REPLICA"})
  void positionOfAResumedPromotionProvesNothing(NodeRole successorRole) {
    builder.linearLog = new LinearLog(new LinearLog.End(0, 0));
    builder.injectFault();
    builder.roles.removeIf(role -> role.node().equals(FIRST));
    builder.roles.add(
        new RoleObservation(
            1_000, FIRST, NodeRole.PRIMARY, 1, "1", null, false, builder.linearLog));
    builder.observeRole(4_500, SECOND, successorRole);
    assertBounds(10, 20, builder.outcomes.getAcks(SECOND));
  }

  @ParameterizedTest
  @CsvSource({"2999, 3000, 20", "3000, 2999, 12", "3000, 3000, 10"})
  void secondMarkerPrecedesAnEventOnlyIfItsStepHadEnded(
      long earliestMillis, long latestMillis, long expectedCount) {
    builder.injectFault();
    builder.markers.set(1, new Marker(1, Marker.REFERENCE_STEP, 8, 10));
    assertThat(
            createWriteOrder()
                .excludeEarlierWrites(builder.outcomes.getIssued(), earliestMillis, latestMillis)
                .getCardinality())
        .isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"10, 10", "19, 1", "20, 0"})
  void writesAfterTheSecondMarkerFollowItsStep(long markedSequence, long expectedCount) {
    builder.injectFault();
    builder.markers.set(1, new Marker(1, Marker.REFERENCE_STEP, 8, markedSequence));
    WriteOrder order = createWriteOrder();
    StepObservation step = order.round().observed().steps().get(0);

    assertThat(order.selectWritesAfter(builder.outcomes.getIssued(), step).getCardinality())
        .isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({
    "2, UNANSWERED, 1, 0",
    "2, ACKNOWLEDGED, 1, 10",
    "2, UNCOVERED, 1, 10",
    "2, UNANSWERED, 0, 10",
    "1, UNANSWERED, 1, 10"
  })
  void readOfARestartedPrimaryCountsUnlessItWasReplacedWithoutAnAck(
      String process, Outcome outcome, int successorOffset, long lostCount) {

    readRestartWithoutTenAcks(process);
    builder.sendWrites(1, outcome);
    builder.promoteNode(successorOffset);
    builder.finishRound(builder.createRows(), true);
    builder.sendWrites(1, ACKNOWLEDGED);

    assertThat(builder.reconcile().lossBounds().lower()).isEqualTo(lostCount);
  }

  /** Without a process, an ack that was sent before the restart may have been queued for it. */
  @ParameterizedTest
  @CsvSource({"1, 0, 0", "'', 0, 10", "2, 10, 10"})
  void restartThatMayHaveAcknowledgedAnEarlierWriteRaisesTheUpperBound(
      String process, long lower, long upper) {
    readRestartWithoutTenAcks("2", process);
    promoteAndServe(1);
    builder.finishRound(builder.createRows(), true);

    assertBounds(lower, upper);
  }

  @ParameterizedTest
  @CsvSource({"false, UNANSWERED, 0", "true, UNANSWERED, 0", "true, ACKNOWLEDGED, 10"})
  void unfinishedRoundLosesNoWriteOnARestartWithoutAKnownAck(
      boolean stepsKnown, Outcome outcome, long lostCount) {
    builder.invalidity = InvalidityRules.COORDINATOR_EXIT;
    readRestartWithoutTenAcks("2");
    builder.sendWrites(1, outcome);
    builder.finishRound(builder.createRows(), true);
    builder.changeLastRound(
        round ->
            stepsKnown
                ? round.withRead(null)
                : RoundObservation.NONE.withIntermediateReads(round.intermediateReads()));

    RoundFindings findings = builder.reconcile().roundFindings().get(0);

    assertThat(findings.lossBounds()).isEqualTo(new LossBounds(lostCount, 10));
    assertThat(findings.lostWrites().isEmpty()).isEqualTo(lostCount == 0);
    assertThat(findings.reasons()).isEqualTo(lostCount == 0 ? List.of() : List.of(Reason.ANOMALY));
  }

  @Test
  void acksAfterAReadStayInTheBoundsOfTheirRoundIfALaterRoundLosesThem() {
    builder.injectFault();
    builder.roles.removeIf(role -> role.node().equals(FIRST) && role.millis() == 4_000);
    builder.readIntermediatePrimary(builder.createRows(), true);
    builder.promoteNode(-1);

    assertFirstRoundCoversLaterLoss(builder.sendAcks(4, FIRST, "1", "1"));
  }

  @Test
  void proofFromALinearLogStandsIfALaterRoundLosesItsRows() {
    IdentitySet window = builder.injectFault();
    IdentitySet ownAcks = builder.outcomes.getIssued().subtract(window);
    promoteAndServe(1);
    builder.finishRound(builder.createRows(), true);
    builder.injectFault();
    declareLinearLog();

    assertThat(builder.reconcile(ownAcks).rounds())
        .extracting(TrialResult.Round::lossBounds)
        .containsExactly(LossBounds.ZERO, new LossBounds(10, 10));
  }

  @Test
  void undecidedAcksStayInTheBoundsOfTheirRoundIfALaterRoundLosesThem() {
    readRestartWithoutTenAcks("2", "");
    promoteAndServe(1);
    IdentitySet undecided = new IdentitySet();
    undecided.add(1, 21, 30);

    assertFirstRoundCoversLaterLoss(undecided);
  }

  /** No poll sees the term between those of {@link #FIRST}, in which it may have been a replica. */
  @ParameterizedTest
  @CsvSource({"2, true, 0", "2, false, 0", "3, true, 10", "3, false, 21"})
  void reelectedProcessIsANewPrimaryAfterAnUnobservedTerm(
      int election, boolean polled, long upper) {
    builder.faultAction = "link-stall";
    builder.successorOutcome = Outcome.UNANSWERED;
    builder.electionsPerPromotion = 3;
    builder.injectFault();
    builder.sendAcks(10, FIRST, "1", formatTerm(election));
    builder.sendWrites(1, ACKNOWLEDGED);
    if (polled) {
      builder.observeRole(
          new RoleObservation(
              3_500, FIRST, NodeRole.PRIMARY, createTerm(election), "1", null, false));
    }

    assertBounds(0, upper);
  }

  @Test
  void successorLosesTheAcksOfAFormerPrimaryThatRestartedAfterItsElection() {
    IdentitySet restartAcks = restartBesideSuccessor("2", "1");
    builder.readIntermediatePrimary(builder.createRows(restartAcks), true);
    builder.processIdentity = "2";
    builder.promoteNode(-1);

    assertThat(builder.reconcile(builder.outcomes.getAcks(SECOND)).lostByNode())
        .isEqualTo(Map.of(FIRST, 2L, SECOND, 10L));
  }

  /** The client takes the fault's second marker only after the acks of the restart. */
  @ParameterizedTest
  @CsvSource({"2, 1, 22", "'', after-marker-2, 22", "1, 1, 2"})
  void lateMarkerHidesNoAcksOfARestart(String process, String term, long upper) {
    IdentitySet lost = restartBesideSuccessor(process, term);
    builder.markers.set(1, new Marker(1, Marker.REFERENCE_STEP, 10, 22));
    builder.roles.add(
        new RoleObservation(4_400, FIRST, NodeRole.REPLICA, createTerm(2), "2", SECOND, false));

    assertBounds(2, upper, lost);
  }

  @Test
  void uncoveredWriteDoesNotVerifyARestartThatServedBesideItsSuccessor() {
    IdentitySet lost = restartBesideSuccessor("2", "1");
    builder.addStep("signal", SECOND, 4_400);
    builder.observeRole(4_500, SECOND, NodeRole.UNREACHABLE);
    builder.promoteNode(1);
    builder.sendWrites(1, Outcome.UNCOVERED);
    declareLinearLog();

    assertBounds(2, 23, lost);
  }

  @Test
  void acksOfAnUnobservedSuccessorRaiseOnlyTheUpperBound() {

    assertThat(reconcileReadBesideSuccessor("database-3", 1)).isEqualTo(new LossBounds(1, 3));
  }

  @Test
  void readLosesNoAcksOfAnUnobservedReelection() {
    assertThat(reconcileReadBesideSuccessor(FIRST, -1)).isEqualTo(new LossBounds(1, 3));
  }

  /** The origin's term, or an exit, shows that {@link #FIRST} was not elected before the read. */
  @ParameterizedTest
  @CsvSource({"'', none, 0", "1, none, 2", "'', exit, 2", "'', restart, 0", "1, restart, 2"})
  void readLosesTheAcksOfASilentPrimaryThatWasNotReelected(String term, String step, long lower) {
    builder.faultAction = step.equals("none") ? "link-stall" : "signal";
    builder.injectFault();
    builder.roles.removeIf(role -> role.node().equals(FIRST) && role.millis() == 4_000);
    builder.observeRole(4_000, FIRST, NodeRole.UNREACHABLE);
    if (step.equals("restart")) {
      builder.addStep("restart", FIRST, 4_100);
    }
    builder.readIntermediatePrimary(
        builder.createRows(builder.sendAcks(2, FIRST, "1", term)), true);
    promoteAndServe(-1);

    assertThat(builder.reconcile().lossBounds().lower()).isEqualTo(lower);
  }

  /**
   * {@code successor} answers no poll, and acknowledges two writes in term 3 before the read of
   * {@link #SECOND}. That read also lacks one ack of term 1, which returns with the successor.
   */
  private LossBounds reconcileReadBesideSuccessor(String successor, int offset) {
    IdentitySet absent = builder.sendWrites(1, ACKNOWLEDGED);
    builder.injectFault();
    builder.observeRole(4_100, "database-3", NodeRole.UNREACHABLE);
    builder.observeRole(4_100, FIRST, NodeRole.UNREACHABLE);
    absent.addRanges(builder.sendAcks(2, successor, "1", formatTerm(3)));
    builder.readIntermediatePrimary(builder.createRows(absent), true);
    promoteAndServe(offset);
    return builder.reconcile().lossBounds();
  }

  /** Returns the two acks of the restart of {@link #FIRST} at 4,200 ms. */
  private IdentitySet restartBesideSuccessor(String process, String term) {
    builder.injectFault();
    builder.roles.removeIf(role -> role.node().equals(FIRST) && role.millis() == 4_000);
    builder.observeRole(4_100, FIRST, NodeRole.UNREACHABLE);
    builder.roles.add(new RoleObservation(4_200, FIRST, NodeRole.PRIMARY, 1, "2", null, false));
    return builder.sendAcks(2, FIRST, process, term);
  }

  private void assertFirstRoundCoversLaterLoss(IdentitySet lost) {
    builder.finishRound(builder.createRows(), true);
    builder.injectFault();
    long lostCount = lost.getCardinality();

    TrialResult result = builder.reconcile(lost);

    assertThat(result.rounds())
        .extracting(TrialResult.Round::lossBounds)
        .containsExactly(new LossBounds(0, lostCount), new LossBounds(lostCount, lostCount));
    assertThat(result.lossBounds()).isEqualTo(new LossBounds(lostCount, lostCount));
  }

  private void readRestartWithoutTenAcks(String process) {
    readRestartWithoutTenAcks(process, "1");
  }

  /** {@code lastAckProcess} sends the last ack before the power cut's marker. */
  private void readRestartWithoutTenAcks(String process, String lastAckProcess) {
    builder.injectFault();
    builder.readIntermediatePrimary(builder.createRows(), true);
    IdentitySet absent = builder.sendWrites(10, ACKNOWLEDGED);
    builder.sendAcks(
        1, SECOND, lastAckProcess, lastAckProcess.equals("1") ? builder.origin.term() : "");
    builder.addStep("power-cut", SECOND, 6_100);
    builder.observeRole(6_200, SECOND, NodeRole.UNREACHABLE);
    builder.processIdentity = process;
    builder.promoteNode(0);
    builder.readIntermediatePrimary(builder.createRows(absent), true);
  }

  private static LoadObservation createCounters(long firstCount, long secondCount) {
    return new LoadObservation(0, 0, 0, 0, 0, 0, Map.of(FIRST, firstCount, SECOND, secondCount));
  }

  private void promoteAndServe(int offset) {
    builder.promoteNode(offset);
    builder.sendWrites(1, ACKNOWLEDGED);
  }

  private void declareLinearLog() {
    declareLinearLog(LinearLog.WITHOUT_POSITION);
  }

  private void declareLinearLog(LinearLog log) {
    builder.roles.replaceAll(
        role ->
            role.role() != NodeRole.PRIMARY || role.linearLog() != null
                ? role
                : new RoleObservation(
                    role.millis(),
                    role.node(),
                    role.role(),
                    role.term(),
                    role.processIdentity(),
                    null,
                    false,
                    log));
  }

  private void assertBounds(long lower, long upper, IdentitySet... finallyAbsent) {
    TrialResult result = builder.reconcile(finallyAbsent);
    assertThat(List.of(result.lossBounds(), result.rounds().get(0).lossBounds()))
        .containsOnly(new LossBounds(lower, upper));
    assertThat(result.reasons().contains(Reason.UNREAD_PRIMARY)).isEqualTo(lower < upper);
  }

  private WriteOrder createWriteOrder() {
    Rounds rounds = new Rounds(builder.build(builder.createRows()));
    return new WriteOrder(new RoundRules(rounds, 1, rounds.observations.getRound(1)));
  }

  @ParameterizedTest
  @CsvSource({"true, 1, 21", "false, 0, 0"})
  void restartedPrimaryThatServesBesideItsSuccessorIsUnverified(
      boolean served, long lower, long upper) {
    builder.injectFault();
    builder.roles.replaceAll(
        role -> new RoleObservation(role.millis(), role.node(), role.role(), 0, "1", null, false));
    builder.roles.removeIf(role -> role.millis() == 4_000 && role.node().equals(FIRST));
    builder.observeRole(3_100, FIRST, NodeRole.UNREACHABLE);
    builder.roles.add(new RoleObservation(4_200, FIRST, NodeRole.PRIMARY, 0, "2", null, false));
    builder.observeRole(4_400, FIRST, NodeRole.UNREACHABLE);
    IdentitySet lost = new IdentitySet();
    if (served) {
      lost = builder.sendAcks(1, FIRST, "2", "");
    }
    assertBounds(lower, upper, lost);
  }

  @ParameterizedTest
  @CsvSource({"3500, 11", "3950, 11", "3960, 1"})
  void primaryThatMayHaveRestartedAfterItsSuccessorsPromotionMayLackItsAcks(
      long replicaMillis, long upper) {
    builder.injectFault();
    builder.roles.removeIf(role -> role.millis() == 4_000 && role.role() == NodeRole.REPLICA);
    builder.roles.add(new RoleObservation(3_950, FIRST, NodeRole.PRIMARY, 1, "2", null, false));
    builder.observeRole(3_100, FIRST, NodeRole.UNREACHABLE);
    builder.observeRole(replicaMillis, SECOND, NodeRole.REPLICA);
    declareLinearLog(new LinearLog(new LinearLog.End(1, 10)));
    IdentitySet lost = builder.sendAcks(1, FIRST, "2", "1");
    assertBounds(1, upper, lost);
  }

  /** The poll of {@link #SECOND} times out only after {@link #FIRST} has restarted. */
  @ParameterizedTest
  @CsvSource({"3526, 11", "4821, 11", "4822, 1"})
  void silentSuccessorMayHaveBeenElectedBeforeItsPollTimedOut(long timeoutMillis, long upper) {
    builder.injectFault();
    IdentitySet lost = builder.sendAcks(1, FIRST, "2", "1");
    builder.roles.removeIf(role -> role.millis() == 4_000);
    builder.observeRole(3_100, FIRST, NodeRole.UNREACHABLE);
    builder.observeRole(new RoleObservation(3_321, FIRST, NodeRole.PRIMARY, 1, "2", null, false));
    builder.observeRole(timeoutMillis, SECOND, NodeRole.UNREACHABLE);
    builder.observeRole(4_900, FIRST, NodeRole.REPLICA);
    builder.observeRole(
        new RoleObservation(4_950, SECOND, NodeRole.PRIMARY, createTerm(2), "1", null, false));
    declareLinearLog(new LinearLog(new LinearLog.End(1, 10)));

    assertBounds(1, upper, lost);
  }

  /** The polls still show {@link #SECOND} as writable when {@link #FIRST} has restarted. */
  @ParameterizedTest
  @CsvSource({"4950, 11", "4960, 1"})
  void positionOfARestartDoesNotCoverTheAcksOfAConcurrentPromotion(long replicaMillis, long upper) {
    builder.successorOutcome = Outcome.UNANSWERED;
    builder.injectFault();
    IdentitySet lost = builder.sendAcks(1, FIRST, "2", "1");
    builder.promoteNode(1);
    builder.sendWrites(10, ACKNOWLEDGED);
    builder.roles.removeIf(role -> role.node().equals(FIRST) && role.millis() >= 4_000);
    builder.roles.removeIf(
        role ->
            role.node().equals("database-3")
                && role.millis() == 5_000
                && role.role() == NodeRole.REPLICA);
    builder.observeRole(3_100, FIRST, NodeRole.UNREACHABLE);
    builder.observeRole(new RoleObservation(4_950, FIRST, NodeRole.PRIMARY, 1, "2", null, false));
    builder.observeRole(replicaMillis, "database-3", NodeRole.REPLICA);
    builder.observeRole(5_100, FIRST, NodeRole.REPLICA);
    declareLinearLog(new LinearLog(new LinearLog.End(1, 10)));

    assertBounds(1, upper, lost);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 11"})
  void readOfADeposedPrimaryDoesNotVerifyItsSuccessor(String laterProcess, long upper) {
    builder.injectFault();
    builder.roles.removeIf(role -> role.node().equals(FIRST) && role.millis() == 4_000);
    builder.observeRole(4_500, SECOND, NodeRole.UNREACHABLE);
    List<RoleObservation> roles = List.copyOf(builder.roles);
    builder.promoteNode(-1);
    builder.sendAcks(1, FIRST, "1", "1");
    builder.readIntermediatePrimary(builder.createRows(builder.outcomes.getAcks(SECOND)), true);
    builder.promoteNode(1);
    builder.roles.retainAll(roles);
    builder.roles.add(
        new RoleObservation(
            6_200, SECOND, NodeRole.PRIMARY, createTerm(2), laterProcess, null, false));
    builder.observeRole(6_300, FIRST, NodeRole.REPLICA);

    assertBounds(0, upper);
  }

  @Test
  void primaryThatServedBesideItsSuccessorStaysUnverifiedIfItOutlastsIt() {
    builder.injectFault();
    builder.roles.removeIf(role -> role.node().equals(FIRST) && role.millis() == 4_000);
    builder.roles.add(new RoleObservation(4_200, FIRST, NodeRole.PRIMARY, 1, "2", null, false));
    builder.sendAcks(1, FIRST, "2", "1");
    builder.readIntermediatePrimary(builder.createRows(), true);
    builder.addStep("switchover", SECOND, 5_200);
    builder.observeRole(5_300, SECOND, NodeRole.REPLICA);
    promoteAndServe(1);

    assertBounds(0, 20);
  }

  @ParameterizedTest
  @CsvSource({"database-1, 3900", "database-1, 4600", "database-1, 1000", "database-3, 3900"})
  void deposedPrimaryIsNoNewPrimaryBeforeItsRestart(String target, long powerCutMillis) {
    builder.injectFault();
    builder.roles.removeIf(role -> role.node().equals(FIRST) && role.millis() == 4_000);
    builder.addStep("power-cut", target, powerCutMillis);
    builder.observeRole(4_500, SECOND, NodeRole.UNREACHABLE);
    builder.processIdentity = "2";
    builder.promoteNode(-1);
    IdentitySet lost = builder.sendWrites(1, ACKNOWLEDGED);
    declareLinearLog();
    assertBounds(1, 1, lost);
  }
}

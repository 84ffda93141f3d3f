package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.recording.Outcome.ACKNOWLEDGED;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
import org.lossmeter.recording.observation.UnplannedFault;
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

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 4"})
  void readDoesNotVerifyLaterAcksOfAPrimaryThatStayedWritable(boolean stayedWritable, long upper) {
    builder.injectFault();
    if (stayedWritable) {
      builder.roles.removeIf(role -> role.node().equals(FIRST) && role.millis() == 4_000);
    }
    builder.readIntermediatePrimary(builder.createRows(), true);
    builder.promoteNode(-1);
    builder.sendWrites(4, ACKNOWLEDGED);
    assertBounds(0, upper);
  }

  @ParameterizedTest
  @CsvSource({"3000, 0", "6000, 4"})
  void readDoesNotVerifyLaterAcksOfASilentPrimary(long lastAckMillis, long upper) {
    recordAcksOfSilentNode(0, lastAckMillis);
    builder.readIntermediatePrimary(builder.createRows(), true);
    builder.promoteNode(-1);
    builder.sendWrites(4, ACKNOWLEDGED);

    assertBounds(0, upper);
  }

  @ParameterizedTest
  @CsvSource({
    "3900, 1, 3, true",
    "3900, 0, 0, true",
    "3900, 0, 1, true",
    "3900, 1, 2, false",
    "4100, 1, 3, false"
  })
  void onlyTheNextTermExplainsFinishedAcksOfASilentReplica(
      long stopMillis, long replicaTerm, long primaryTerm, boolean expected) {
    builder.injectFault();
    builder.roles.removeIf(role -> role.node().equals(SECOND));
    builder.roles.add(
        new RoleObservation(2_000, SECOND, NodeRole.REPLICA, replicaTerm, "1", FIRST, false));
    builder.roles.add(
        new RoleObservation(4_000, SECOND, NodeRole.PRIMARY, primaryTerm, "1", null, false));
    observeRole(3_100, SECOND, NodeRole.UNREACHABLE);
    builder.events.add(
        new Event("worker-1", EventKinds.ACKS_STARTED, SECOND, Map.of()).withMillis(3_400));
    builder.events.add(
        new Event("worker-1", EventKinds.ACKS_STOPPED, SECOND, Map.of()).withMillis(stopMillis));

    assertThat(createTenureAcks().hasUnobservedAckRun(SECOND, 0, Long.MAX_VALUE))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({", 0", "proxy, 20"})
  void lateAcksOnAnOldConnectionRevealATenureOnlyBehindAnEndpoint(String endpoint, long upper) {
    builder.endpoint = endpoint;
    builder.events.add(
        new Event(
                "worker-1",
                EventKinds.ACKS_STARTED,
                FIRST,
                Map.of(EventKinds.NEW_CONNECTION, "true"))
            .withMillis(100));
    builder.events.add(
        new Event("worker-1", EventKinds.ACKS_STOPPED, FIRST, Map.of()).withMillis(3_000));
    recordAcksOfSilentNode(3_400, 3_900);

    assertBounds(0, upper);
  }

  @Test
  void overlapStartsAtTheLastReadOfTheSuccessor() {
    builder.injectFault();
    builder.roles.removeIf(role -> role.node().equals(FIRST) && role.millis() == 4_000);
    builder.readIntermediatePrimary(builder.createRows(), true);
    builder.outcomes.add(1, 21, 23, ACKNOWLEDGED, FIRST);
    builder.readIntermediatePrimary(builder.createRows(), true);
    builder.promoteNode(-1);
    builder.sendWrites(4, ACKNOWLEDGED);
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
    IdentitySet lost = builder.sendWrites(2, ACKNOWLEDGED);
    builder.promoteNode(1);
    builder.roles.retainAll(roles);
    builder.roles.add(new RoleObservation(4_600, FIRST, NodeRole.PRIMARY, 1, "2", null, false));
    observeRole(4_700, FIRST, NodeRole.REPLICA);

    assertBounds(2, 22, lost);
  }

  @ParameterizedTest
  @CsvSource({"3200, 3400,", "3200, 3401, 3401", "3899, 5000, 3900", "3900, 5000,"})
  void silentNodeServesOnlyDuringItsAckRuns(long fromMillis, long endMillis, Long expectedMillis) {
    recordAcksOfSilentNode(3_400, 3_900);
    assertThat(createTenureAcks().findServiceEnd(FIRST, fromMillis, endMillis).orElse(null))
        .isEqualTo(expectedMillis);
  }

  @Test
  void readVerifiesNoLaterTenureOfItsNode() {
    builder.injectFault();
    builder.readIntermediatePrimary(builder.createRows(), true);
    builder.processIdentity = "2";
    promoteAndServe(0);
    promoteAndServe(1);
    assertBounds(0, 21);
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
  @CsvSource({"UNANSWERED, 0", "REJECTED, 0", "UNCOVERED, 22", "ACKNOWLEDGED, 21"})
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
    builder.injectFault();
    builder.roles.replaceAll(
        role ->
            new RoleObservation(
                role.millis(), role.node(), role.role(), role.term() * 5, "1", null, false));
    assertThat(builder.reconcile().verdict()).isEqualTo(Verdict.ZERO_LOSS);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 20"})
  void acksBeforeAStepAreNotThoseOfALaterTenureUnlessRetried(int retryCount, long upper) {
    builder.retryCount = retryCount;
    builder.injectFault();
    builder.markers.set(1, new Marker(1, Marker.REFERENCE_STEP, 9, 10));
    builder.readIntermediatePrimary(builder.createRows(), true);
    builder.promoteNode(-1);
    promoteAndServe(-1);
    assertBounds(0, upper);
  }

  @Test
  void orderOfAcksRevealsAReturnThatThePollsMissed() {
    builder.injectFault();
    builder.outcomes.add(1, 21, 21, ACKNOWLEDGED, FIRST);
    assertBounds(0, 21);
  }

  @ParameterizedTest
  @CsvSource({"10, 2, 2, 0", "9, 2, 2, 20", "9, 1, 3, 20", "9, 1, 0, 20", "9, 1, 2, 0"})
  void markerRevealsAcksOfASilentNodeThatMayHaveBegunAnotherTenure(
      long markedSequence, String laterProcess, long laterTerm, long upper) {
    builder.injectFault();
    builder.roles.removeIf(role -> role.node().equals(FIRST) && role.millis() == 4_000);
    builder.roles.add(
        new RoleObservation(4_000, FIRST, NodeRole.REPLICA, laterTerm, laterProcess, null, false));
    observeRole(2_500, FIRST, NodeRole.UNREACHABLE);
    builder.markers.set(1, new Marker(1, Marker.REFERENCE_STEP, 9, markedSequence));
    assertBounds(0, upper);
  }

  @ParameterizedTest
  @CsvSource({"false, 0, 0", "true, 1, 21"})
  void linearLogVerifiesAnUnobservedPrimaryWhoseAckIsPresent(boolean lost, long lower, long upper) {
    builder.injectFault();
    builder.outcomes.add(1, 21, 21, ACKNOWLEDGED, "database-3");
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
  void ackOfTheNodesNextTenureProvesNothing(boolean lost, long lower, long upper) {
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
    observeRole(gapStartMillis, FIRST, NodeRole.UNOBSERVED);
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
  @CsvSource({"false, false, 0", "true, false, 20", "true, true, 0"})
  void primaryThatExitedInALongGapMayHaveRestartedThere(
      boolean exited, boolean linear, long upper) {
    builder.injectFault();
    builder.readIntermediatePrimary(builder.createRows(), true);
    builder.promoteNode(1);
    observeRole(5_200, SECOND, NodeRole.UNOBSERVED);
    if (exited) {
      observeRole(6_000, SECOND, NodeRole.UNREACHABLE);
    }
    if (linear) {
      declareLinearLog();
    }
    assertBounds(0, upper);
  }

  @ParameterizedTest
  @CsvSource({"0, 6, 5, true", "0, 5, 5, false", "0, 6, 6, false", "1, 6, 5, false"})
  void countersShowServiceOnlyWithoutOtherAcks(
      long startMillis, long ownCount, long otherCount, boolean expected) {
    Tenure tenure = new Tenure(RoleObservation.ofRole(0, FIRST, NodeRole.PRIMARY), startMillis);
    assertThat(tenure.hasServedAlone(createCounters(5, 5), createCounters(ownCount, otherCount)))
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
  void tenureOfAnEarlierRoundExplainsNoAck() {
    builder.addCleanRounds(1).outcomes.add(1, 21, 21, ACKNOWLEDGED, FIRST);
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
  @CsvSource({
    "database-3, REPLICA, true",
    "database-3, UNREACHABLE, false",
    "database-1, REPLICA, false"
  })
  void withoutEventsOnlyAReplyAfterItsOwnExitShowsARestart(
      String target, NodeRole laterRole, boolean expected) {
    builder.injectFault();
    builder.addStep("power-cut", target, 4_200);
    builder.roles.add(new RoleObservation(4_500, "database-3", laterRole, 2, "2", null, false));
    builder.events.add(new Event("controller", EventKinds.EVENTS_MISSING, "worker-1", Map.of()));

    assertThat(createTenureAcks().hasUnobservedAckRun("database-3", 0, Long.MAX_VALUE))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"UNREACHABLE", "REPLICA"})
  void positionOfAResumedTenureProvesNothing(NodeRole successorRole) {
    builder.linearLog = new LinearLog(new LinearLog.End(0, 0));
    builder.injectFault();
    builder.roles.removeIf(role -> role.node().equals(FIRST));
    builder.roles.add(
        new RoleObservation(
            1_000, FIRST, NodeRole.PRIMARY, 1, "1", null, false, builder.linearLog));
    observeRole(4_500, SECOND, successorRole);
    assertBounds(10, 20, builder.outcomes.getAcks(SECOND));
  }

  @ParameterizedTest
  @CsvSource({"2999, 3000, 20", "3000, 2999, 12", "3000, 3000, 10"})
  void secondMarkerPrecedesAnEventOnlyIfItsStepHadEnded(
      long earliestMillis, long latestMillis, long expectedCount) {
    builder.injectFault();
    builder.markers.set(1, new Marker(1, Marker.REFERENCE_STEP, 8, 10));
    assertThat(
            createTenureAcks()
                .excludeEarlierWrites(builder.outcomes.getIssued(), earliestMillis, latestMillis)
                .getCardinality())
        .isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"3000, 10, 10", "3001, 10, 20", "3000, 19, 19", "3000, 20, 20"})
  void writesAfterTheSecondMarkerFollowTheStartOfItsStep(
      long millis, long markedSequence, long expectedCount) {
    builder.injectFault();
    builder.markers.set(1, new Marker(1, Marker.REFERENCE_STEP, 8, markedSequence));
    assertThat(
            createTenureAcks()
                .excludeLaterWrites(builder.outcomes.getIssued(), millis)
                .getCardinality())
        .isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"3399, 3400, true", "3400, 3900, false", "3000, 3399, false"})
  void ackRunCountsOnlyInItsRound(long fromMillis, long untilMillis, boolean expected) {
    recordAcksOfSilentNode(3_400, 3_900);
    assertThat(createTenureAcks().hasUnobservedAckRun(FIRST, fromMillis, untilMillis))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "3400, 3400, false, 20",
    "3400, 3900, true, 0",
    "0, 3900, false, 0",
    "3900, 3400, false, 20"
  })
  void acksThatStartAndStopOnASilentNodeRevealATenure(
      long startMillis, long stopMillis, boolean linear, long upper) {
    recordAcksOfSilentNode(startMillis, stopMillis);
    if (linear) {
      declareLinearLog();
    }
    assertBounds(0, upper);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 20"})
  void acksOfAPrimaryThatSurvivedItsSilenceRevealNoTenure(String nextProcess, long upper) {
    builder.roles.add(
        new RoleObservation(3_450, FIRST, NodeRole.REPLICA, 2, nextProcess, null, false));
    builder.roles.add(new RoleObservation(3_900, FIRST, NodeRole.REPLICA, 2, "3", null, false));
    recordAcksOfSilentNode(3_400, 3_420);
    assertBounds(0, upper);
  }

  @ParameterizedTest
  @CsvSource({
    "3400, 1, 1, false",
    "3400, 1, 2, false",
    "3400, 1, 3, true",
    "3400, 0, 0, true",
    "3450, 1, 1, true"
  })
  void replyBeforeTheAcksRulesOutATenureOnlyByItsTerm(
      long replyMillis, long earlierTerm, long replyTerm, boolean expected) {
    builder.injectFault();
    builder.roles.replaceAll(
        role -> new RoleObservation(role.millis(), role.node(), role.role(), 0, "1", null, false));
    builder.roles.add(
        new RoleObservation(2_000, SECOND, NodeRole.REPLICA, earlierTerm, "1", FIRST, false));
    builder.roles.add(
        new RoleObservation(replyMillis, SECOND, NodeRole.REPLICA, replyTerm, "1", FIRST, false));
    observeRole(3_100, SECOND, NodeRole.UNREACHABLE);
    builder.events.add(
        new Event("worker-1", EventKinds.ACKS_STARTED, SECOND, Map.of()).withMillis(3_400));
    builder.events.add(
        new Event("worker-1", EventKinds.ACKS_STOPPED, SECOND, Map.of()).withMillis(3_420));

    assertThat(createTenureAcks().hasUnobservedAckRun(SECOND, 0, Long.MAX_VALUE))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "4200, false, power-cut, database-2, 3700, false",
    "4200, false, power-cut, database-2, 3701, true",
    "4200, false, power-cut, database-3, 3701, false",
    "4200, false, external, database-3, 3701, true",
    "4200, false, heal, database-2, 3701, false",
    "4201, false, heal, database-2, 3701, true",
    "4200, true, heal, database-2, 3701, true"
  })
  void promptAckOnTheSameConnectionShowsThatItsProcessWasObserved(
      long resumeMillis,
      boolean newConnection,
      String action,
      String target,
      long stepMillis,
      boolean expected) {
    builder.processIdentity = "2";
    builder.injectFault();
    builder.roles.removeIf(role -> role.millis() == 4_000 && role.role() == NodeRole.REPLICA);
    builder.addStep("restart", SECOND, 3_500);
    builder.addStep(action, target, stepMillis);
    recordSingleAck(SECOND, 3_950, true);
    recordSingleAck(SECOND, resumeMillis, newConnection);

    assertThat(createTenureAcks().hasUnobservedAckRun(SECOND, 0, Long.MAX_VALUE))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"3399, true", "3400, false"})
  void writeThatFollowedARunIsNoAckOfARestartBeforeIt(long laterStepMillis, boolean expected) {
    builder.injectFault();
    builder.roles.removeIf(role -> role.millis() == 4_000 && role.node().equals(FIRST));
    observeRole(3_160, FIRST, NodeRole.UNREACHABLE);
    builder.addStep("restart", FIRST, 3_200);
    builder.addStep("heal", FIRST, laterStepMillis);
    builder.outcomes.add(1, 21, 21, ACKNOWLEDGED, FIRST);
    recordSingleAck(FIRST, 3_150, true);

    assertThat(createTenureAcks().hasUnobservedAckRun(FIRST, 0, Long.MAX_VALUE))
        .isEqualTo(expected);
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
    builder.outcomes.add(1, 32, 32, ACKNOWLEDGED, SECOND);

    assertThat(builder.reconcile().lossBounds().lower()).isEqualTo(lostCount);
  }

  @ParameterizedTest
  @CsvSource({
    ", false, false, 0",
    "proxy:5432, false, false, 10",
    ", true, false, 10",
    ", false, true, 31"
  })
  void restartThatMayHaveAcknowledgedAnEarlierWriteRaisesTheUpperBound(
      String endpoint, boolean newConnection, boolean eventsMissing, long upper) {
    builder.endpoint = endpoint;
    readRestartWithoutTenAcks("2");
    recordSingleAck(SECOND, 7_200, newConnection);
    if (eventsMissing) {
      builder.events.add(
          new Event("worker-1", EventKinds.EVENTS_MISSING, "", Map.of()).withMillis(6_000));
    }
    promoteAndServe(1);
    builder.finishRound(builder.createRows(), true);

    assertThat(builder.reconcile().lossBounds()).isEqualTo(new LossBounds(0, upper));
    assertThat(builder.reconcile().reasons().contains(Reason.UNREAD_PRIMARY)).isEqualTo(upper > 0);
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

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void runThatOutlastsALaterStepMayHoldAcksOfARestart(boolean endRecorded) {
    builder.injectFault();
    builder.roles.removeIf(role -> role.millis() == 4_000 && role.node().equals(FIRST));
    observeRole(3_100, FIRST, NodeRole.UNREACHABLE);
    builder.addStep("restart", FIRST, 3_200);
    builder.addStep("heal", FIRST, 3_400);
    builder.outcomes.add(1, 21, 21, ACKNOWLEDGED, FIRST);
    recordAckRun(FIRST, 3_150, 3_600, true);
    builder.events.removeIf(event -> !endRecorded && event.kind().equals(EventKinds.ACKS_STOPPED));

    assertThat(createTenureAcks().hasUnobservedAckRun(FIRST, 0, Long.MAX_VALUE)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "3500, false, false, true",
    "3500, true, false, true",
    "4500, false, true, true",
    "4500, false, false, false",
    "4500, true, false, false"
  })
  void runOfAKilledWorkerDoesNotReachALaterPrimary(
      long exitMillis, boolean replaced, boolean paused, boolean expected) {
    builder.processIdentity = "2";
    builder.injectFault();
    builder.roles.removeIf(role -> role.millis() == 4_000 && role.role() == NodeRole.REPLICA);
    builder.addStep("restart", SECOND, 3_200);
    recordSingleAck(SECOND, 3_400, true);
    builder.events.removeIf(event -> event.kind().equals(EventKinds.ACKS_STOPPED));
    builder.events.add(
        new Event("agent", EventKinds.PROCESS_EXIT, "worker-1", Map.of()).withMillis(exitMillis));
    if (replaced) {
      recordAckRun(SECOND, 4_800, 5_000, true);
    }
    if (paused) {
      builder.unplannedFaults.add(
          new UnplannedFault(UnplannedFault.Kind.STOPPED, "worker-1", "", 3_500L, 4_400L));
    }

    assertThat(createTenureAcks().hasUnobservedAckRun(SECOND, 0, Long.MAX_VALUE))
        .isEqualTo(expected);
  }

  @Test
  void acksAfterAReadStayInTheBoundsOfTheirRoundIfALaterRoundLosesThem() {
    builder.injectFault();
    builder.roles.removeIf(role -> role.node().equals(FIRST) && role.millis() == 4_000);
    builder.readIntermediatePrimary(builder.createRows(), true);
    builder.promoteNode(-1);

    assertFirstRoundCoversLaterLoss(builder.sendWrites(4, ACKNOWLEDGED));
  }

  @Test
  void undecidedAcksStayInTheBoundsOfTheirRoundIfALaterRoundLosesThem() {
    builder.endpoint = "proxy:5432";
    readRestartWithoutTenAcks("2");
    promoteAndServe(1);
    IdentitySet undecided = new IdentitySet();
    undecided.add(1, 21, 30);

    assertFirstRoundCoversLaterLoss(undecided);
  }

  /** No poll sees the term between those of {@link #FIRST}, in which it may have been a replica. */
  @ParameterizedTest
  @CsvSource({"2, 0", "3, 20"})
  void reelectedProcessIsANewPrimaryAfterAnUnobservedTerm(long term, long upper) {
    builder.faultAction = "link-stall";
    builder.successorOutcome = Outcome.UNANSWERED;
    builder.injectFault();
    builder.outcomes.add(1, 21, 30, ACKNOWLEDGED, FIRST);
    builder.sendWrites(1, ACKNOWLEDGED);
    builder.roles.removeIf(role -> role.millis() == 4_000);
    builder.roles.add(new RoleObservation(3_500, FIRST, NodeRole.PRIMARY, term, "1", null, false));
    builder.roles.add(new RoleObservation(4_000, FIRST, NodeRole.REPLICA, 4, "1", SECOND, false));
    builder.roles.add(new RoleObservation(4_000, SECOND, NodeRole.PRIMARY, 4, "1", null, false));

    assertBounds(0, upper);
  }

  @Test
  void successorLosesTheAcksOfAFormerPrimaryThatRestartedAfterItsElection() {
    IdentitySet restartAcks = restartBesideSuccessor();
    builder.readIntermediatePrimary(builder.createRows(restartAcks), true);
    builder.processIdentity = "2";
    builder.promoteNode(-1);

    assertThat(builder.reconcile(builder.outcomes.getAcks(SECOND)).lostByNode())
        .isEqualTo(Map.of(FIRST, 2L, SECOND, 10L));
  }

  /** The client takes the fault's second marker only after the acks of the restart. */
  @ParameterizedTest
  @CsvSource({"2, 22", "'', 22", "1, 2"})
  void lateMarkerHidesNoAcksOfARestart(String connectedProcess, long upper) {
    IdentitySet lost = restartBesideSuccessor();
    builder.markers.set(1, new Marker(1, Marker.REFERENCE_STEP, 10, 22));
    builder.events.add(
        new Event(
                "worker-1",
                EventKinds.ACKS_STARTED,
                FIRST,
                Map.of(
                    EventKinds.NEW_CONNECTION,
                    "true",
                    EventKinds.PROCESS_IDENTITY,
                    connectedProcess))
            .withMillis(4_300));
    builder.roles.add(new RoleObservation(4_400, FIRST, NodeRole.REPLICA, 2, "2", SECOND, false));

    assertBounds(2, upper, lost);
  }

  @Test
  void uncoveredWriteDoesNotVerifyARestartThatServedBesideItsSuccessor() {
    IdentitySet lost = restartBesideSuccessor();
    builder.addStep("signal", SECOND, 4_400);
    observeRole(4_500, SECOND, NodeRole.UNREACHABLE);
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

  /** Each kind of evidence shows that {@link #FIRST} was not elected again before the read. */
  @ParameterizedTest
  @CsvSource({"none, 0", "quorum, 2", "reply, 2", "exit, 2", "restart, 0"})
  void readLosesTheAcksOfASilentPrimaryThatWasNotReelected(String evidence, long lower) {
    builder.requireQuorum = evidence.equals("quorum");
    builder.faultAction = Set.of("exit", "restart").contains(evidence) ? "signal" : "link-stall";
    builder.injectFault();
    builder.roles.replaceAll(
        role ->
            role.node().equals(FIRST) && role.millis() == 4_000
                ? RoleObservation.ofRole(4_000, FIRST, NodeRole.UNREACHABLE)
                : role);
    if (evidence.equals("restart")) {
      builder.addStep("restart", FIRST, 4_100);
    }
    readWithoutTwoAcks(FIRST, new IdentitySet());
    if (evidence.equals("reply")) {
      builder.roles.add(new RoleObservation(6_000, FIRST, NodeRole.PRIMARY, 1, "1", null, false));
    }
    promoteAndServe(-1);

    assertThat(builder.reconcile().lossBounds().lower()).isEqualTo(lower);
  }

  private void readWithoutTwoAcks(String node, IdentitySet absent) {
    long first = builder.outcomes.getIssued().getCardinality() + 1;
    builder.outcomes.add(1, first, first + 1, ACKNOWLEDGED, node);
    absent.add(1, first, first + 1);
    builder.readIntermediatePrimary(builder.createRows(absent), true);
  }

  /**
   * {@code successor} answers no poll, and acknowledges two writes in term 3 before the read of
   * {@link #SECOND}. That read also lacks one ack of term 1, which returns with the successor.
   */
  private LossBounds reconcileReadBesideSuccessor(String successor, int offset) {
    IdentitySet absent = builder.sendWrites(1, ACKNOWLEDGED);
    builder.injectFault();
    observeRole(4_100, "database-3", NodeRole.UNREACHABLE);
    observeRole(4_100, FIRST, NodeRole.UNREACHABLE);
    readWithoutTwoAcks(successor, absent);
    promoteAndServe(offset);
    return builder.reconcile().lossBounds();
  }

  /** Returns the two acks of the restart of {@link #FIRST} at 4,200 ms. */
  private IdentitySet restartBesideSuccessor() {
    builder.injectFault();
    builder.roles.removeIf(role -> role.node().equals(FIRST) && role.millis() == 4_000);
    observeRole(4_100, FIRST, NodeRole.UNREACHABLE);
    builder.roles.add(new RoleObservation(4_200, FIRST, NodeRole.PRIMARY, 1, "2", null, false));
    builder.outcomes.add(1, 21, 22, ACKNOWLEDGED, FIRST);
    IdentitySet restartAcks = new IdentitySet();
    restartAcks.add(1, 21, 22);
    return restartAcks;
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
    builder.injectFault();
    builder.readIntermediatePrimary(builder.createRows(), true);
    IdentitySet absent = builder.sendWrites(10, ACKNOWLEDGED);
    builder.addStep("power-cut", SECOND, 6_100);
    observeRole(6_200, SECOND, NodeRole.UNREACHABLE);
    builder.processIdentity = process;
    builder.promoteNode(0);
    builder.readIntermediatePrimary(builder.createRows(absent), true);
  }

  private void recordSingleAck(String node, long millis, boolean newConnection) {
    recordAckRun(node, millis, millis, newConnection);
  }

  private void recordAckRun(String node, long startMillis, long endMillis, boolean newConnection) {
    Map<String, String> details =
        newConnection ? Map.of(EventKinds.NEW_CONNECTION, "true") : Map.of();
    builder.events.add(
        new Event("worker-1", EventKinds.ACKS_STARTED, node, details).withMillis(startMillis));
    builder.events.add(
        new Event("worker-1", EventKinds.ACKS_STOPPED, node, Map.of()).withMillis(endMillis));
  }

  private static LoadObservation createCounters(long firstCount, long secondCount) {
    return new LoadObservation(0, 0, 0, 0, 0, 0, Map.of(FIRST, firstCount, SECOND, secondCount));
  }

  private void promoteAndServe(int offset) {
    builder.promoteNode(offset);
    builder.sendWrites(1, ACKNOWLEDGED);
  }

  private void observeRole(long millis, String node, NodeRole role) {
    builder.roles.add(RoleObservation.ofRole(millis, node, role));
    builder.roles.sort(Comparator.comparingLong(RoleObservation::millis));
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

  private void recordAcksOfSilentNode(long startMillis, long stopMillis) {
    builder.injectFault();
    builder.roles.removeIf(role -> role.millis() == 4_000 && role.node().equals(FIRST));
    observeRole(3_100, FIRST, NodeRole.UNREACHABLE);
    builder.events.add(
        new Event("worker-1", EventKinds.ACKS_STARTED, FIRST, Map.of()).withMillis(startMillis));
    builder.events.add(
        new Event("worker-1", EventKinds.ACKS_STOPPED, FIRST, Map.of()).withMillis(stopMillis));
  }

  private TenureAcks createTenureAcks() {
    Rounds rounds = new Rounds(builder.build(builder.createRows()));
    return new TenureAcks(
        new RoundRules(rounds, 1, rounds.observations.getRound(1)), rounds.history);
  }

  @ParameterizedTest
  @CsvSource({
    "true, restart, database-1, 3150, 0, 20",
    "true, restart, database-1, 3151, 0, 0",
    "true, restart, database-1, 3400, 1, 20",
    "true, restart, database-1, 3401, 1, 0",
    "true, restart, database-3, 3050, 0, 0",
    "true, external, database-3, 3050, 0, 20",
    "true, power-cut, database-1, 3050, 0, 0",
    "false, restart, database-1, 3050, 0, 0"
  })
  void acksOnANewConnectionRevealATenureIfAStepAllowedARestart(
      boolean newConnection,
      String action,
      String target,
      long stepMillis,
      int retryCount,
      long upper) {
    builder.retryCount = retryCount;
    builder.injectFault();
    builder.addStep(action, target, stepMillis);
    builder.roles.removeIf(role -> role.millis() == 4_000 && role.node().equals(FIRST));
    observeRole(3_100, FIRST, NodeRole.UNREACHABLE);
    Map<String, String> details =
        newConnection ? Map.of(EventKinds.NEW_CONNECTION, "true") : Map.of();
    builder.events.add(
        new Event("worker-1", EventKinds.ACKS_STARTED, FIRST, details).withMillis(3_150));
    builder.events.add(
        new Event("worker-1", EventKinds.ACKS_STOPPED, FIRST, Map.of()).withMillis(3_200));
    assertBounds(0, upper);
  }

  @ParameterizedTest
  @CsvSource({"true, 1, 21", "false, 0, 0"})
  void restartedPrimaryThatServesBesideItsSuccessorIsUnverified(
      boolean served, long lower, long upper) {
    builder.injectFault();
    builder.roles.replaceAll(
        role -> new RoleObservation(role.millis(), role.node(), role.role(), 0, "1", null, false));
    builder.roles.removeIf(role -> role.millis() == 4_000 && role.node().equals(FIRST));
    observeRole(3_100, FIRST, NodeRole.UNREACHABLE);
    builder.roles.add(new RoleObservation(4_200, FIRST, NodeRole.PRIMARY, 0, "2", null, false));
    observeRole(4_400, FIRST, NodeRole.UNREACHABLE);
    IdentitySet lost = new IdentitySet();
    if (served) {
      builder.outcomes.add(1, 21, 21, ACKNOWLEDGED, FIRST);
      lost.add(1, 21, 21);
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
    observeRole(3_100, FIRST, NodeRole.UNREACHABLE);
    observeRole(replicaMillis, SECOND, NodeRole.REPLICA);
    declareLinearLog(new LinearLog(new LinearLog.End(1, 10)));
    IdentitySet lost = new IdentitySet();
    lost.add(1, 21, 21);
    builder.outcomes.add(1, 21, 21, ACKNOWLEDGED, FIRST);
    assertBounds(1, upper, lost);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 11"})
  void readOfADeposedPrimaryDoesNotVerifyItsSuccessor(String laterProcess, long upper) {
    builder.injectFault();
    builder.roles.removeIf(role -> role.node().equals(FIRST) && role.millis() == 4_000);
    observeRole(4_500, SECOND, NodeRole.UNREACHABLE);
    List<RoleObservation> roles = List.copyOf(builder.roles);
    promoteAndServe(-1);
    builder.readIntermediatePrimary(builder.createRows(builder.outcomes.getAcks(SECOND)), true);
    builder.promoteNode(1);
    builder.roles.retainAll(roles);
    builder.roles.add(
        new RoleObservation(6_200, SECOND, NodeRole.PRIMARY, 2, laterProcess, null, false));
    observeRole(6_300, FIRST, NodeRole.REPLICA);

    assertBounds(0, upper);
  }

  @Test
  void primaryThatServedBesideItsSuccessorStaysUnverifiedIfItOutlastsIt() {
    builder.injectFault();
    builder.roles.removeIf(role -> role.node().equals(FIRST) && role.millis() == 4_000);
    builder.roles.add(new RoleObservation(4_200, FIRST, NodeRole.PRIMARY, 1, "2", null, false));
    builder.outcomes.add(1, 21, 21, ACKNOWLEDGED, FIRST);
    builder.readIntermediatePrimary(builder.createRows(), true);
    builder.addStep("switchover", SECOND, 5_200);
    observeRole(5_300, SECOND, NodeRole.REPLICA);
    promoteAndServe(1);
    assertBounds(0, 22);
  }

  @ParameterizedTest
  @CsvSource({"database-1, 3900", "database-1, 4600", "database-1, 1000", "database-3, 3900"})
  void deposedPrimaryIsNoNewPrimaryBeforeItsRestart(String target, long powerCutMillis) {
    builder.injectFault();
    builder.roles.removeIf(role -> role.node().equals(FIRST) && role.millis() == 4_000);
    builder.addStep("power-cut", target, powerCutMillis);
    observeRole(4_500, SECOND, NodeRole.UNREACHABLE);
    builder.processIdentity = "2";
    builder.promoteNode(-1);
    IdentitySet lost = builder.sendWrites(1, ACKNOWLEDGED);
    declareLinearLog();
    assertBounds(1, 1, lost);
  }

  @ParameterizedTest
  @CsvSource({
    "restart, events_missing, 20",
    "restart, steady_latency, 0",
    "power-cut, events_missing, 20",
    "wipe, events_missing, 0"
  })
  void restartIsUnverifiedWithoutAWorkersEvents(String action, String eventKind, long upper) {
    builder.injectFault();
    builder.addStep(action, FIRST, 3_500);
    builder.events.add(new Event("controller", eventKind, "worker-1", Map.of()));
    assertBounds(0, upper);
  }
}

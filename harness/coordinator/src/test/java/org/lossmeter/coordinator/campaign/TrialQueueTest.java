package org.lossmeter.coordinator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Counts;
import org.lossmeter.result.FinishedPart;
import org.lossmeter.result.RoundTally;
import org.lossmeter.result.Verdict;
import org.lossmeter.settings.TrialSettings;

class TrialQueueTest {
  private static final String TRIAL_ID = "0001-a-pause";
  private static final AttemptEvidence INTERRUPTED =
      new AttemptEvidence(
          false,
          0,
          true,
          true,
          true,
          RoundTally.NONE,
          null,
          0,
          null,
          0,
          0,
          null,
          false,
          null,
          null,
          false);
  private static final AttemptEvidence DEGRADED =
      new AttemptEvidence(
          false,
          0,
          false,
          false,
          false,
          RoundTally.NONE,
          null,
          0,
          9_000L,
          0,
          0,
          null,
          false,
          null,
          null,
          false);
  private static final AttemptEvidence SUSTAINED =
      new AttemptEvidence(
          false,
          0,
          true,
          false,
          false,
          RoundTally.NONE,
          null,
          0,
          700L,
          0,
          0,
          null,
          false,
          null,
          null,
          false);

  private TrialQueue queue =
      new TrialQueue(
          CampaignPlanTest.loadPlan("{max_reruns: 1, faults: [pause], profiles: {a: {}}}"));

  @Test
  void neverRerunsLoss() {
    recordResult(1, Verdict.LOSS);

    assertThat(queue.listQueuedTrials()).isEmpty();
    assertThat(queue.countFinishedTrials()).isEqualTo(1);
  }

  @Test
  void countsReplayedAttemptOnceAgainstRerunLimit() {
    recordResult(1, Verdict.INCONCLUSIVE);
    recordResult(1, Verdict.INCONCLUSIVE);
    assertThat(queue.listQueuedTrials()).hasSize(1);

    recordResult(2, Verdict.INVALID);
    assertThat(queue.listQueuedTrials()).isEmpty();
  }

  @Test
  void consumesNoRerunForInterruptedAttempts() {
    recordResult(1, Verdict.INVALID, INTERRUPTED);
    recordResult(2, Verdict.INVALID, INTERRUPTED);

    assertThat(queue.listQueuedTrials()).hasSize(1);
    assertThat(queue.getNextAttemptNumber(TRIAL_ID)).isEqualTo(3);
  }

  @Test
  void limitsInterruptionsThatKeepNoRound() {
    for (int number = 1; number <= TrialQueue.MAX_REQUEUE_COUNT; number++) {
      assertThat(queue.mayInterruptTrial(TRIAL_ID)).isTrue();
      recordResult(number, Verdict.INVALID, INTERRUPTED);
    }

    assertThat(queue.mayInterruptTrial(TRIAL_ID)).isFalse();
    assertThat(queue.listQueuedTrials()).hasSize(1);
  }

  /** The remaining rounds of an attempt that has run them all cannot bound its trial. */
  @ParameterizedTest
  @CsvSource({"1, true", "10, false"})
  void limitsOnlyInterruptionsThatAreNotContinued(int finishedRoundCount, boolean expected) {
    for (int number = 1; number <= TrialQueue.MAX_REQUEUE_COUNT; number++) {
      recordResult(
          number,
          Verdict.INCONCLUSIVE,
          INTERRUPTED
              .withSeed(number)
              .withRounds(new RoundTally(10, 0, 0, 0, 0, 0, 0, 0, 0))
              .withFinishedPart(new FinishedPart(finishedRoundCount, Counts.ZERO)));
    }

    assertThat(queue.mayInterruptTrial(TRIAL_ID)).isEqualTo(expected);
  }

  @Test
  void drawsReproducibleNewSeedForEachRerun() {
    CampaignTrial trial = queue.getTrial(TRIAL_ID);

    assertThat(trial.createAttemptSettings(1)).isEqualTo(trial.settings());
    assertThat(trial.createAttemptSettings(3)).isEqualTo(trial.createAttemptSettings(3));
    assertThat(IntStream.rangeClosed(1, 20).mapToObj(trial::createAttemptSettings))
        .allMatch(settings -> settings.withSeed(0).equals(trial.settings().withSeed(0)))
        .extracting(TrialSettings::seed)
        .doesNotHaveDuplicates();
  }

  @Test
  void treatsRunningTrialAsNeitherQueuedNorFinished() {
    queue.recordStart(new AttemptKey(TRIAL_ID, 1, "id"));

    assertThat(queue.listQueuedTrials()).isEmpty();
    assertThat(queue.countFinishedTrials()).isZero();
  }

  @Test
  void requeuesDegradedAttemptsUpToLimitBeforeConsumingReruns() {
    for (int number = 1; number <= TrialQueue.MAX_REQUEUE_COUNT + 2; number++) {
      assertThat(queue.listQueuedTrials()).hasSize(1);
      recordResult(number, Verdict.INCONCLUSIVE, DEGRADED);
    }

    assertThat(queue.listQueuedTrials()).isEmpty();
  }

  @Test
  void lostLedgerIsRequeuedUpToTheSameLimit() {
    AttemptSummary beforeFault =
        AttemptSummaries.createSummary(Verdict.INVALID, DEGRADED)
            .withReasons(List.of(Reason.LEDGER_MAJORITY_LOST));
    for (int number = 1; number <= TrialQueue.MAX_REQUEUE_COUNT + 2; number++) {
      assertThat(queue.listQueuedTrials()).hasSize(1);
      queue.recordResult(new AttemptKey(TRIAL_ID, number, "id" + number), beforeFault);
    }

    assertThat(queue.listQueuedTrials()).isEmpty();
  }

  @Test
  void aLedgerThatIsLostBeforeTheFaultUsesNoRerun() {
    queue =
        new TrialQueue(
            CampaignPlanTest.loadPlan("{max_reruns: 0, faults: [pause], profiles: {a: {}}}"));
    AttemptSummary beforeFault =
        AttemptSummaries.createSummary(Verdict.INVALID, DEGRADED)
            .withReasons(List.of(Reason.LEDGER_MAJORITY_LOST));

    queue.recordResult(new AttemptKey(TRIAL_ID, 1, "id1"), beforeFault);
    assertThat(queue.listQueuedTrials()).hasSize(1);

    queue.recordResult(
        new AttemptKey(TRIAL_ID, 2, "id2"),
        beforeFault.withEvidence(DEGRADED.withFaultBegan(true)));
    assertThat(queue.listQueuedTrials()).isEmpty();
  }

  @Test
  void attemptOfTheFaultNoneIsNotDegraded() {
    queue =
        new TrialQueue(
            CampaignPlanTest.loadPlan("{max_reruns: 0, faults: [none], profiles: {a: {}}}"));

    queue.recordResult(
        new AttemptKey("0001-a-none", 1, "id"),
        AttemptSummaries.createSummary(Verdict.INCONCLUSIVE, DEGRADED));

    assertThat(queue.listQueuedTrials()).isEmpty();
  }

  @Test
  void runsOneTrialOfProfileUntilItsRateIsMeasuredAndSustained() {
    queue =
        new TrialQueue(
            CampaignPlanTest.loadPlan(
                "{repeats: 3, faults: [pause], settings: {load.rate: auto}, profiles: {a: {}}}"));
    queue.recordStart(new AttemptKey(TRIAL_ID, 1, "id1"));
    assertThat(queue.listQueuedTrials()).isEmpty();
    assertThat(queue.countQueuedTrials()).isEqualTo(2);

    recordResult(1, Verdict.INCONCLUSIVE, DEGRADED);
    assertThat(queue.listQueuedTrials())
        .singleElement()
        .matches(trial -> trial.settings().load().autoRate());

    recordResult(2, Verdict.ZERO_LOSS, SUSTAINED);
    assertThat(queue.listQueuedTrials())
        .extracting(trial -> trial.settings().load())
        .hasSize(2)
        .allMatch(load -> load.rate() == 700 && !load.autoRate());
  }

  @Test
  void countsTheUnfinishedTrialOfAStoppedProfileAsFinished() {
    queue =
        new TrialQueue(
            CampaignPlanTest.loadPlan("{faults: [pause], profiles: {a: {}}}")
                .withGoal(new CampaignGoal(/* untilAnswer= */ true, null)));
    queue.getFindings().addMissingAcks(queue.getTrial(TRIAL_ID), "id1", 7, 1);

    recordResult(1, Verdict.INVALID, INTERRUPTED);

    assertThat(queue.countFinishedTrials()).isOne();
    assertThat(queue.countPlannedTrials()).isOne();
  }

  @Test
  void keptRoundsOfAnInvalidAttemptFixTheRateOfTheirProfile() {
    queue =
        new TrialQueue(
            CampaignPlanTest.loadPlan(
                "{repeats: 3, faults: [pause], settings: {load.rate: auto}, profiles: {a: {}}}"));

    recordResult(1, Verdict.INVALID, SUSTAINED.withFinishedPart(new FinishedPart(1, Counts.ZERO)));

    assertThat(queue.listQueuedTrials())
        .isNotEmpty()
        .allMatch(
            trial -> trial.settings().load().rate() == 700 && !trial.settings().load().autoRate());
  }

  private void recordResult(int number, Verdict verdict) {
    recordResult(number, verdict, AttemptEvidence.NONE);
  }

  private void recordResult(int number, Verdict verdict, AttemptEvidence evidence) {
    queue.recordResult(
        new AttemptKey(TRIAL_ID, number, "id" + number),
        AttemptSummaries.createSummary(verdict, evidence));
  }

  @ParameterizedTest
  @CsvSource({"zero_loss,0", "loss,1"})
  void lossInAnInvalidAttemptCompletesOnlyATrialUnderTest(
      String expectation, int expectedQueuedCount) {
    TrialQueue trials =
        new TrialQueue(
            CampaignPlanTest.loadPlan(
                "{faults: [pause], profiles: {a: {expect: " + expectation + "}}}"));
    AttemptEvidence evidence =
        new AttemptEvidence(
            false,
            0,
            true,
            true,
            false,
            new RoundTally(3, 1, 1, 0, 0, 0, 0, 0, 0),
            new LossBounds(7, 7),
            0,
            null,
            0,
            0,
            null,
            false,
            null,
            null,
            false);

    trials.recordResult(
        new AttemptKey("0001-a-pause", 1, "id"),
        AttemptSummaries.createSummary(Verdict.INVALID, evidence));

    assertThat(trials.countQueuedTrials()).isEqualTo(expectedQueuedCount);
  }
}

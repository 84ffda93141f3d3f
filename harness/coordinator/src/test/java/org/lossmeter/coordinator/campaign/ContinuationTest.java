package org.lossmeter.coordinator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Json;
import org.lossmeter.coordinator.attempt.AttemptInfo;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.report.campaign.ContinuedSettings;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.Continuation;
import org.lossmeter.result.Counts;
import org.lossmeter.result.FinishedPart;
import org.lossmeter.result.RoundTally;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.trial.InvalidityRules;
import org.lossmeter.settings.LoadStage;

/** The queue starts the remaining rounds and writes of an attempt that the harness ended. */
class ContinuationTest {
  private static final String TRIAL_ID = "0001-a-pause";

  private boolean usesRerun;
  private TrialQueue queue = createQueue("load.duration: 120s", "");

  @Test
  void continuesWithTheRemainingRoundsWithoutUsingARerun() {
    runAttempt(7, 0);
    assertThat(getNext().settings().fault().count()).isEqualTo(5);
    assertThat(getNext().settings().load().duration()).isEqualTo(Duration.ofSeconds(50));

    runAttempt(3, 0);
    assertThat(getNext().settings().fault().count()).isEqualTo(2);

    runAttempt(2, 0);
    assertThat(queue.listQueuedTrials()).isEmpty();
  }

  @Test
  void continuationAfterAnEarlyEndWithoutAFailedMachineUsesARerun() {
    queue = createQueue("load.duration: 120s", "max_reruns: 1,");
    usesRerun = true;
    runAttempt(7, 0);
    assertThat(getNext().settings().fault().count()).isEqualTo(5);

    runAttempt(3, 0);
    assertThat(queue.listQueuedTrials()).isEmpty();
  }

  @Test
  void continuationThatKeepsNothingUsesARerunAndIsRepeated() {
    queue = createQueue("load.duration: 120s", "max_reruns: 1,");
    runAttempt(10, 0);
    runAttempt(0, 0);
    assertThat(getNext().settings().fault().count()).isEqualTo(2);

    runAttempt(0, 0);
    assertThat(queue.listQueuedTrials()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"93000,27000", "150000,20000"})
  void continuationIssuesTheRemainingWritesAndAtLeastItsShare(
      long finishedCount, long expectedCount) {
    queue = createQueue("load.writes: 120000, load.rate: 1000", "");
    runAttempt(10, finishedCount);

    assertThat(getNext().settings().load().writes()).isEqualTo(expectedCount);
  }

  @Test
  void continuationKeepsTheLoadBeforeTheFirstFaultAndRunsTheLastStages() {
    queue =
        createQueue(
            "fault.at: 12s, load.stages: [{duration: 30s, rate: 100}, {duration: 72s, rate: 200}, {duration: 30s, rate: 300}]",
            "");
    runAttempt(6, 0);

    assertThat(getNext().settings().fault().at()).isEqualTo(Duration.ofSeconds(12));
    assertThat(getNext().settings().load().stages())
        .containsExactly(
            new LoadStage(Duration.ofSeconds(42), 200), new LoadStage(Duration.ofSeconds(30), 300));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "load.duration: 120s",
        "load.writes: 120000",
        "load.duration: 120s, load.rate: auto",
        "load.stages: [{duration: 30s, rate: 100}, {duration: 90s, rate: 200}]"
      })
  void lastRoundIsVariedAndPooledUnderThePlannedSettings(String load) {
    queue = createQueue(load, "");
    runAttempt(11, 1_000);
    CampaignTrial next = getNext();
    TrialRecord recorded =
        new AttemptInfo("id", next.continuationLabels(), next.settings(), Map.of())
            .createInvalidRecord(InvalidityRules.UNFINISHED);

    assertThat(next.settings().fault().varied()).isTrue();
    assertThat(ContinuedSettings.restorePlannedSettings(recorded).settings().toString())
        .isEqualTo(
            new String(Json.toBytes(queue.getTrial(TRIAL_ID).settings()), StandardCharsets.UTF_8));
  }

  @Test
  void calibrationIsRerunInFull() {
    queue = createQueue("load.duration: 120s, database.calibration_loss: 0.01", "max_reruns: 1,");
    runAttempt(11, 0);

    assertThat(getNext().settings().fault().count()).isEqualTo(12);
  }

  private static TrialQueue createQueue(String settings, String options) {
    return new TrialQueue(
        CampaignPlanTest.loadPlan(
            "{%s faults: [pause], profiles: {a: {settings: {fault.count: 12, %s}}}}"
                .formatted(options.isEmpty() ? "max_reruns: 0," : options, settings)));
  }

  private CampaignTrial getNext() {
    assertThat(queue.listQueuedTrials()).hasSize(1);
    return queue.listQueuedTrials().get(0);
  }

  /** Runs the next attempt, which loses a machine after {@code roundCount} clean rounds. */
  private void runAttempt(int roundCount, long writeCount) {
    CampaignTrial trial = getNext();
    int number = queue.getNextAttemptNumber(TRIAL_ID);
    Counts counts =
        new Counts(writeCount, writeCount, 0, 0, writeCount, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
    AttemptEvidence evidence =
        AttemptEvidence.NONE
            .withSeed(trial.createAttemptSettings(number).seed())
            .withStoppedByHarness(true)
            .withRounds(
                new RoundTally(trial.settings().fault().count(), roundCount, 0, 0, 0, 0, 0, 0, 0))
            .withFinishedPart(
                roundCount == 0 ? null : new FinishedPart(roundCount, counts, usesRerun))
            .withContinuation(Continuation.parseLabels(trial.continuationLabels()));
    queue.recordResult(
        new AttemptKey(TRIAL_ID, number, "id" + number),
        AttemptSummaries.createSummary(Verdict.INVALID, evidence));
  }
}

package org.lossmeter.rules.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.result.Answer.NO;
import static org.lossmeter.result.Answer.NOT_YET;
import static org.lossmeter.result.Answer.YES;
import static org.lossmeter.result.Verdict.INCONCLUSIVE;
import static org.lossmeter.result.Verdict.LOSS;
import static org.lossmeter.result.Verdict.ZERO_LOSS;
import static org.lossmeter.rules.campaign.CampaignModel.computeUpperBound;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.recording.observation.CommitOverride;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.recording.observation.ReplicationObservation;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AnswerObstacle;
import org.lossmeter.result.CalibrationOutcome.Status;
import org.lossmeter.result.CampaignScope;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.ServerSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.CampaignModel.Attempt;

class AnswerRulesTest {
  private static final String UNSAFE = "{'replication': {'mode': 'async'}}";

  private final CampaignModel campaign = new CampaignModel().addCleanTrial();

  @Test
  void cleanRoundsWithinTheBoundGiveYes() {
    campaign.assertResult(ZERO_LOSS, YES);
  }

  @Test
  void boundThatEqualsTheTargetMeetsIt() {
    campaign.targetBound = computeUpperBound(0, 100);
    campaign.assertResult(ZERO_LOSS, YES);

    campaign.targetBound = Math.nextDown(campaign.targetBound);
    campaign.assertResult(ZERO_LOSS, NOT_YET);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lostWriteGivesNoEvenIfTheAttemptEndedInvalid(boolean valid) {
    campaign
        .addTrial(
            attempt -> {
              attempt.loseWrites();
              if (!valid) {
                attempt.stopByHarness();
              }
            })
        .assertResult(LOSS, NO);

    assertThat(campaign.trials)
        .extracting(CampaignRules::decideTrialVerdict)
        .containsExactly(ZERO_LOSS, LOSS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void logOnlyAckGivesNoButIsNotCalledLoss(boolean valid) {
    campaign
        .addTrial(
            attempt -> {
              attempt.leaveRoundUnresolved();
              attempt.logOnlyAcks = 1;
              if (!valid) {
                attempt.stopByHarness();
              }
            })
        .assertResult(INCONCLUSIVE, NO);
  }

  @Test
  void unresolvedRoundRulesOutYesWithinTheBound() {
    campaign.addTrial(Attempt::leaveRoundUnresolved).assertResult(INCONCLUSIVE, NOT_YET);
  }

  @Test
  void invalidAttemptWithoutEvidenceRulesOutYes() {
    campaign.addCleanTrial().addTrial(Attempt::endInvalid).assertResult(INCONCLUSIVE, NOT_YET);
  }

  @Test
  void uncoveredRoundOnlyRaisesTheBound() {
    new CampaignModel().addTrial(Attempt::leaveRoundUncovered).assertResult(INCONCLUSIVE, NOT_YET);
    campaign.addTrial(Attempt::leaveRoundUncovered).assertResult(INCONCLUSIVE, NOT_YET);
    campaign.addCleanTrial().assertResult(INCONCLUSIVE, YES);
  }

  @Test
  void uncoveredRoundOfAStoppedAttemptOnlyRaisesTheBound() {
    campaign
        .addCleanTrial()
        .addCleanTrial()
        .addTrial(
            attempt -> {
              attempt.leaveRoundUncovered();
              attempt.stopByHarness();
            })
        .assertResult(INCONCLUSIVE, YES);
  }

  @Test
  void rerunReplacesAttemptThatTheHarnessStopped() {
    campaign
        .addTrial("safe", Expectation.ZERO_LOSS, List.of(Attempt::stopByHarness, attempt -> {}))
        .assertResult(ZERO_LOSS, YES);
  }

  @Test
  void unstartedAndUnfinishedTrialsDoNotChangeTheAnswer() {
    campaign.campaignId = "night-2";
    campaign
        .addTrial("safe", Expectation.ZERO_LOSS, List.of())
        .addTrial(Attempt::stopByHarness)
        .assertResult(INCONCLUSIVE, YES);
  }

  @ParameterizedTest
  @CsvSource({"safe,ZERO_LOSS", "calibration,CALIBRATION", "other,ZERO_LOSS"})
  void pendingTrialRulesOutYesUntilItEnds(String profile, Expectation expectation) {
    campaign.addTrial(
        profile, expectation, List.of(attempt -> attempt.calibration = Status.PASSED));
    campaign.assertResult(ZERO_LOSS, YES);

    campaign.trials.set(1, campaign.trials.get(1).withPending(true));

    campaign.assertResult(INCONCLUSIVE, NOT_YET);
  }

  @Test
  void lossOfACampaignThatObservedNoServersCountsAgainstEveryVariant() {
    campaign.campaignId = "night-2";
    campaign.addTrial(PoolingTest::upgradeServers);
    campaign.campaignId = "night-3";
    campaign.addTrial(
        attempt -> {
          attempt.loseWrites();
          attempt.stopByHarness();
        });

    assertThat(campaign.listAnswers()).containsExactly(NO, NOT_YET);
  }

  @ParameterizedTest
  @CsvSource({
    "false,loss",
    "true,loss",
    "false,unresolved",
    "true,unresolved",
    "false,pending",
    "true,pending"
  })
  void unobservedAttemptOfAnotherFaultCountsAgainstEveryVariant(
      boolean observedEarlier, String event) {
    campaign.campaignId = "night-2";
    campaign.addTrial(PoolingTest::upgradeServers);
    campaign.campaignId = "night-3";
    campaign.fault = "pause";
    if (observedEarlier) {
      campaign.addCleanTrial();
    }
    campaign.addTrial(
        attempt -> {
          if (event.equals("loss")) {
            attempt.loseWrites();
          } else if (event.equals("unresolved")) {
            attempt.leaveRoundUnresolved();
          }
          attempt.stopByHarness();
        });
    TrialSummary last = campaign.trials.remove(campaign.trials.size() - 1);
    campaign.trials.add(last.withPending(event.equals("pending")));

    assertThat(campaign.listAnswers().get(1)).isEqualTo(NOT_YET);
  }

  @ParameterizedTest
  @CsvSource({
    "1.0,off,on,false,true,YES",
    "1.0,off,on,true,true,NOT_YET",
    "1.0,off,on,true,false,YES",
    "1.0,unknown,on,false,true,NOT_YET",
    "1.0,unknown,on,false,false,YES",
    "1.0,unknown,off,false,true,YES",
    "0.9,unknown,on,false,true,YES"
  })
  void lossCountsAgainstTheVariantsThatItsServersMayHaveHad(
      String version,
      String fsync,
      String checksums,
      boolean changed,
      boolean lost,
      Answer expected) {
    CampaignModel pool = new CampaignModel();
    pool.addTrial(
        attempt ->
            attempt.servers =
                new ServerSummary(
                    List.of("1.0"), Map.of("fsync", List.of("on"), "checksums", List.of("on"))));
    pool.campaignId = "night-2";
    pool.addTrial(
        attempt -> {
          attempt.servers =
              new ServerSummary(
                  List.of(version),
                  Map.of("fsync", List.of(fsync), "checksums", List.of(checksums)));
          attempt.serversChanged = changed;
          if (lost) {
            attempt.loseWrites();
          }
        });

    pool.assertResult(lost ? LOSS : ZERO_LOSS, expected);
  }

  @ParameterizedTest
  @CsvSource({
    "1.0,off,false,true,0,YES",
    "1.0,off,true,true,0,NOT_YET",
    "1.0,off,true,false,1,YES",
    "1.0,unknown,false,true,0,NOT_YET",
    "1.0,unknown,false,false,1,YES",
    "0.9,unknown,false,true,0,YES"
  })
  void unresolvedRoundCountsAgainstTheVariantsThatItsServersMayHaveHad(
      String version,
      String fsync,
      boolean changed,
      boolean unresolved,
      int expectedCount,
      Answer expected) {
    CampaignModel pool = new CampaignModel();
    ServerSummary servers = new ServerSummary(List.of("1.0"), Map.of("fsync", List.of("on")));
    // With 300 clean rounds, one uncovered round still meets the target.
    pool.addTrial(attempt -> attempt.servers = servers)
        .addTrial(attempt -> attempt.servers = servers)
        .addTrial(attempt -> attempt.servers = servers);
    pool.campaignId = "night-2";
    pool.addTrial(
        attempt -> {
          attempt.servers = new ServerSummary(List.of(version), Map.of("fsync", List.of(fsync)));
          attempt.serversChanged = changed;
          if (unresolved) {
            attempt.leaveRoundUnresolved();
          } else {
            attempt.leaveRoundUncovered();
          }
        });

    pool.assertResult(INCONCLUSIVE, expected);
    assertThat(pool.getFirstRow().lossProbabilityBound())
        .isEqualTo(computeUpperBound(expectedCount, 300 + expectedCount));
  }

  @ParameterizedTest
  @CsvSource({
    "night-2,kill-9,other,0,YES",
    "night-2,kill-9,changed,1,NOT_YET",
    "night-1,kill-9,changed,1,NOT_YET",
    "night-2,kill-9,unknown,1,NOT_YET",
    "night-2,kill-9,unobserved,1,NOT_YET",
    "night-2,pause,changed,0,YES"
  })
  void uncoveredRoundRaisesTheBoundOfTheVariantsThatItsServersMayHaveHad(
      String campaignId, String fault, String observation, int expectedCount, Answer expected) {
    campaign.campaignId = campaignId;
    campaign.fault = fault;
    campaign.addTrial(PoolingTest::upgradeServers);
    campaign.addTrial(
        attempt -> {
          PoolingTest.upgradeServers(attempt);
          attempt.leaveRoundUncovered();
          attempt.serversChanged = observation.equals("changed");
          if (observation.equals("unknown")) {
            attempt.servers = new ServerSummary(List.of("1.0"), Map.of("a", List.of("unknown")));
          } else if (observation.equals("unobserved")) {
            attempt.stopByHarness();
          }
        });

    campaign.assertResult(INCONCLUSIVE, expected);
    assertThat(campaign.getFirstRow().lossProbabilityBound())
        .isEqualTo(computeUpperBound(expectedCount, 100 + expectedCount))
        .isEqualTo(campaign.getFirstRow().failoverLossProbabilityBound());
    assertThat(campaign.getFirstRow().trialLossProbabilityBound())
        .isEqualTo(computeUpperBound(expectedCount, 1 + expectedCount));

    campaign.campaignId = "night-1";
    campaign.fault = "kill-9";
    campaign.addCleanTrial().addCleanTrial().assertResult(INCONCLUSIVE, YES);
  }

  @Test
  void everyFaultMustMeetTheBound() {
    campaign.fault = "pause";
    campaign.addTrial("safe", Expectation.ZERO_LOSS, List.of()).assertResult(INCONCLUSIVE, NOT_YET);
  }

  @Test
  void oneFaultMustMeetTheBoundByFailovers() {
    new CampaignModel()
        .addTrial(attempt -> attempt.recoveries = 100)
        .assertResult(ZERO_LOSS, NOT_YET);
    new CampaignModel()
        .addTrial(attempt -> attempt.recoveries = 2)
        .assertResult(ZERO_LOSS, NOT_YET);
    campaign.fault = "crash-restart";
    campaign.addTrial(attempt -> attempt.recoveries = 100).assertResult(ZERO_LOSS, YES);
  }

  @Test
  void yesNeedsObservedServers() {
    new CampaignModel()
        .addTrial(attempt -> attempt.legacyFormat = true)
        .assertResult(ZERO_LOSS, NOT_YET);
    new CampaignModel()
        .addTrial(attempt -> attempt.servers = null)
        .assertResult(ZERO_LOSS, NOT_YET);
    new CampaignModel().addTrial(PoolingTest::hideSetting).assertResult(ZERO_LOSS, NOT_YET);
  }

  @Test
  void findingsOfAControlDoNotCountAgainstAnotherProfile() {
    campaign
        .useSettings(UNSAFE)
        .addTrial(
            "control",
            Expectation.LOSS,
            List.of(
                attempt -> {
                  attempt.loseWrites();
                  attempt.stopByHarness();
                },
                Attempt::endInvalid,
                Attempt::leaveRoundUnresolved,
                Attempt::leaveRoundUncovered,
                Attempt::loseWrites))
        .assertResult(ZERO_LOSS, YES);
  }

  @Test
  void findingsOfAnotherProfileUnderTestDoNotChangeTheAnswer() {
    campaign
        .useSettings(UNSAFE)
        .addTrial(
            "unsafe", Expectation.ZERO_LOSS, List.of(Attempt::endInvalid, Attempt::loseWrites))
        .assertResult(LOSS, YES);
  }

  @Test
  void everyFinishedControlMustLoseWritesUnderItsPlannedFault() {
    campaign
        .useSettings(UNSAFE)
        .addTrial("control", Expectation.LOSS, List.of(Attempt::loseWrites))
        .addTrial(
            "other",
            Expectation.LOSS,
            List.of(
                attempt -> {},
                attempt -> {
                  attempt.loseWrites();
                  attempt.unplannedLosses = 1;
                }))
        .assertResult(INCONCLUSIVE, NOT_YET);
  }

  @Test
  void unstartedControlIsAwaitedUntilItHasPassed() {
    campaign
        .useSettings(UNSAFE)
        .addTrial("unstarted", Expectation.LOSS, List.of())
        .assertResult(INCONCLUSIVE, NOT_YET);
    campaign.campaignId = "unrelated";
    campaign
        .addTrial("control", Expectation.LOSS, List.of(Attempt::loseWrites))
        .assertResult(INCONCLUSIVE, NOT_YET);
    campaign.settingsDigest = null;
    campaign.addCleanTrial().assertResult(INCONCLUSIVE, NOT_YET);
    campaign
        .useSettings(UNSAFE)
        .addTrial("unstarted", Expectation.LOSS, List.of(Attempt::loseWrites))
        .assertResult(INCONCLUSIVE, YES);
  }

  @ParameterizedTest
  @CsvSource({
    "async,0,INCONCLUSIVE,NOT_YET",
    "semi-sync,0,INCONCLUSIVE,NOT_YET",
    "semi-sync,1,ZERO_LOSS,YES"
  })
  void primaryThatWasObservedToWaitForNoReplicaGetsNoYes(
      String mode, int waitCount, Verdict expectedVerdict, Answer expected) {
    campaign
        .addTrial(
            attempt ->
                attempt.replication =
                    new ReplicationObservation(mode, waitCount, "never", "fsync", null))
        .assertResult(expectedVerdict, expected);
  }

  @Test
  void unstartedControlOfAnotherCampaignHasNoEffect() {
    campaign.campaignId = "unrelated";
    campaign.addTrial("unstarted", Expectation.LOSS, List.of()).assertResult(INCONCLUSIVE, YES);
  }

  @ParameterizedTest
  @CsvSource({
    "PASSED,ZERO_LOSS,YES",
    "FAILED,INCONCLUSIVE,NOT_YET",
    "NOTHING_PLANTED,INCONCLUSIVE,NOT_YET",
    ",INCONCLUSIVE,NOT_YET"
  })
  void calibrationMustPass(Status status, Verdict expectedVerdict, Answer expectedAnswer) {
    campaign
        .addTrial(
            "calibration",
            Expectation.CALIBRATION,
            List.of(attempt -> attempt.calibration = status))
        .assertResult(expectedVerdict, expectedAnswer);
  }

  @Test
  void controlsAloneAreInconclusive() {
    CampaignModel controls =
        new CampaignModel().addTrial("control", Expectation.LOSS, List.of(Attempt::loseWrites));

    controls.assertResult(INCONCLUSIVE, null);
    assertThat(controls.getFirstProfile().forecast()).isNull();
  }

  @ParameterizedTest
  @CsvSource({
    "night-1,false,NOT_YET",
    "night-2,false,NOT_YET",
    "night-1,true,YES",
    "night-2,true,YES"
  })
  void uncountedFaultCountsAgainstEveryVariantOfItsPlan(
      String campaignId, boolean counted, Answer expected) {
    campaign.campaignId = campaignId;
    campaign
        .addTrial(
            "safe",
            Expectation.ZERO_LOSS,
            List.of(
                attempt -> {
                  PoolingTest.upgradeServers(attempt);
                  attempt.leaveRoundUnresolved();
                  if (!counted) {
                    attempt.endInvalid();
                  }
                },
                PoolingTest::upgradeServers))
        .assertResult(INCONCLUSIVE, expected);
  }

  @Test
  void commitOverrideRulesOutYes() {
    ServerSummary servers =
        CampaignModel.SERVERS.withCommitOverrides(
            List.of(new CommitOverride("role payments", "synchronous_commit", "off")));
    CampaignModel overridden = new CampaignModel().addTrial(attempt -> attempt.servers = servers);

    overridden.assertResult(INCONCLUSIVE, NOT_YET);
    assertThat(overridden.getFirstProfile().isYesRuledOut()).isTrue();
  }

  @Test
  void missingInputWithholdsYesAndKeepsTheVerdict() {
    ServerSummary servers =
        CampaignModel.SERVERS.withMissingInputs(List.of(new MissingInput("standby_names", "")));
    CampaignModel open = new CampaignModel().addTrial(attempt -> attempt.servers = servers);

    open.assertResult(ZERO_LOSS, NOT_YET);
    assertThat(open.getFirstProfile().obstacles()).containsExactly(AnswerObstacle.MISSING_INPUTS);
    assertThat(open.getFirstProfile().forecast()).isNull();
  }

  @Test
  void yesNeedsEveryKnownCampaignSealedAndIncludedOrExcluded() {
    List<String> ids = List.of("night-1");
    List<String> otherIds = List.of("night-0");
    campaign.scope = CampaignScope.of(ids, ids);
    assertThat(campaign.getFirstProfile().obstacles())
        .containsExactly(AnswerObstacle.UNSEALED_CAMPAIGNS);

    campaign.scope = new CampaignScope(ids, List.of(), otherIds, List.of(), List.of());
    assertThat(campaign.getFirstProfile().obstacles())
        .containsExactly(AnswerObstacle.MISSING_CAMPAIGNS);

    campaign.scope = new CampaignScope(ids, List.of(), List.of(), otherIds, List.of());
    campaign.assertResult(ZERO_LOSS, YES);
  }

  @Test
  void correlatedRoundsOfOneTrialGiveNoYes() {
    campaign.correlation = 0.2;
    campaign.assertResult(ZERO_LOSS, NOT_YET);

    long trialCount = campaign.getFirstProfile().forecast().sumRows().trialCount();
    for (int index = 1; index < trialCount; index++) {
      campaign.addCleanTrial().assertResult(ZERO_LOSS, NOT_YET);
    }
    campaign.addCleanTrial().assertResult(ZERO_LOSS, YES);
  }

  @Test
  void legacyCampaignWithoutFindingChangesNoNewerResult() {
    campaign.campaignId = "old";
    Consumer<Attempt> imported =
        attempt -> {
          attempt.legacyFormat = true;
          attempt.build = "0.2.0";
          attempt.verdict = INCONCLUSIVE;
          attempt.conclusive = 0;
        };
    campaign
        .addTrial(imported)
        .addTrial("calibration", Expectation.CALIBRATION, List.of(imported))
        .useSettings(UNSAFE)
        .addTrial("control", Expectation.LOSS, List.of(imported))
        .addTrial("async", Expectation.ZERO_LOSS, List.of(imported))
        .assertResult(ZERO_LOSS, YES);
  }
}

package org.lossmeter.rules.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.result.Verdict.ZERO_LOSS;
import static org.lossmeter.rules.campaign.CampaignModel.computeUpperBound;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.ServerSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.campaign.CampaignModel.Attempt;

class PoolingTest {
  private final CampaignModel campaign = new CampaignModel();

  static void upgradeServers(Attempt attempt) {
    attempt.servers = new ServerSummary(List.of("2.0"), Map.of());
  }

  static void hideSetting(Attempt attempt) {
    attempt.servers = new ServerSummary(List.of("1.0"), Map.of("fsync", List.of("unknown")));
  }

  @Test
  void recordingThatTwoCampaignsListCountsOnce() {
    campaign.addCleanTrial().campaignId = "copy";
    campaign.addCleanTrial();

    assertThat(RowRules.sumTrials(Pooling.mergeCopies(campaign.trials)).failovers()).isEqualTo(100);
  }

  @Test
  void copyWithCountsReplacesInvalidCopies() {
    campaign.addTrial(Attempt::endInvalid).addCleanTrial().addTrial(Attempt::endInvalid);

    assertThat(TrialSummary.listAttempts(Pooling.mergeCopies(campaign.trials)))
        .extracting(AttemptSummary::verdict)
        .containsExactly(ZERO_LOSS);
  }

  @Test
  void copyWithMoreRecordingsEndsNoPendingTrial() {
    campaign.addCleanTrial();
    TrialSummary resumed = campaign.trials.get(0);
    TrialSummary killed = resumed.withAttempts(List.of()).withPending(true);

    assertThat(Pooling.mergeCopies(List.of(killed, resumed)))
        .containsExactly(resumed.withPending(true));
  }

  @Test
  void serversBuildsAndSettingsEachMakeAVariant() {
    assertThat(campaign.addCleanTrial().listProfiles().get(0).variant()).isNull();
    campaign
        .addTrial(PoolingTest::upgradeServers)
        .addTrial(attempt -> attempt.build = "other")
        .addTrial(attempt -> attempt.settingsDigest = "other")
        .addTrial(attempt -> attempt.servers = null);

    assertThat(campaign.listProfiles())
        .extracting(ProfileSummary::variant)
        .containsExactly(1, 2, 3, 4, 5);
  }

  @Test
  void variantHasARowForEachFaultOfItsCampaign() {
    campaign.addCleanTrial().fault = "pause";
    campaign.addTrial(PoolingTest::upgradeServers).assertResult(ZERO_LOSS, Answer.NOT_YET);
  }

  @Test
  void faultThatChangesOtherSettingsSplitsNoProfile() {
    campaign.useSettings("{'load': {'timeout': '1s'}}").addCleanTrial().campaignId = "night-2";
    String sharedDigest = campaign.settingsDigest;
    campaign.fault = "pause";
    campaign.useSettings("{'load': {'timeout': '2s'}}").addCleanTrial().campaignId = "night-3";
    campaign.fault = "none";
    campaign.useSettings("{'load': {'timeout': '3s'}}").addTrial(Attempt::loseWrites);
    campaign.fault = "kill-9";
    campaign.settingsDigest = sharedDigest;
    campaign.addCleanTrial();

    // Each fault has other shared settings. Only night-2 has none in common with night-3.
    assertThat(campaign.listProfiles())
        .extracting(profile -> profile.rows().stream().map(CampaignRow::fault).toList())
        .containsExactly(List.of("kill-9", "none"), List.of("pause"));
    assertThat(campaign.listAnswers()).containsExactly(Answer.NO, Answer.NOT_YET);
  }

  @Test
  void profilesWithDifferentNamesAreNoVariants() {
    campaign.addCleanTrial().addTrial("other", Expectation.LOSS, List.of());

    assertThat(campaign.listProfiles())
        .extracting(ProfileSummary::variant)
        .containsExactly(null, null);
  }

  @Test
  void unknownSettingIsPooledOnlyWithinItsCampaign() {
    campaign.addTrial(PoolingTest::hideSetting).addTrial(PoolingTest::hideSetting).campaignId =
        "night-2";
    campaign.fault = "pause";
    campaign.addTrial(PoolingTest::hideSetting);

    assertThat(campaign.listProfiles())
        .allMatch(profile -> profile.rows().size() == 1)
        .extracting(profile -> profile.totals().failovers())
        .containsExactly(200, 100);
  }

  @Test
  void unplannedLossHasARowWithoutBound() {
    campaign
        .addCleanTrial()
        .addTrial(
            attempt -> {
              attempt.loseWrites();
              attempt.unplannedLosses = 1;
            });

    assertThat(campaign.listProfiles().get(0).rows())
        .extracting(CampaignRow::lossProbabilityBound)
        .containsExactly(computeUpperBound(0, 100), null);
  }
}

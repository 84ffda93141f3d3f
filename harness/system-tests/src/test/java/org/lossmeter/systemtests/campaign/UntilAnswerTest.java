package org.lossmeter.systemtests.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.ProfileAnswer;
import org.lossmeter.result.Answer;
import org.lossmeter.result.Verdict;
import org.lossmeter.systemtests.LossmeterProcess;

/** Five clean trials of one round meet a bound of 50%, and four do not. */
@Tag("extended")
class UntilAnswerTest extends SimulatedCampaignFixture {
  private static final int FEWEST_TRIAL_COUNT = 5;

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void runsTheFewestTrialsThatGiveAYesWhateverTheRepeats(int repeatCount) throws IOException {
    fixture.writeCampaign(repeatCount, 0, LOAD);
    assertThat(
            startCampaign("--until-answer", "--bound=50%", "--dry-run").awaitExit(0).readStdout())
        .contains("Planned: 5 trials.", "a yes at 50% needs 5 clean trials");

    LossmeterProcess campaign = startCampaign("--until-answer", "--bound=50%", "--require=yes");
    finishCleanTrials(FEWEST_TRIAL_COUNT);
    campaign.awaitExit(0);

    CampaignResult result = fixture.readVerifiedResult("night");
    assertThat(result.trials()).hasSize(FEWEST_TRIAL_COUNT);
    assertThat(result.settings()).hasSize(1);
    assertThat(fixture.readStatus("night"))
        .contains("Complete: 5 of 5 trials finished", "safe: yes");
    assertThat(
            fixture.runCommand(
                5,
                "report",
                "night",
                "--bound=50%",
                "--require=yes",
                "--threshold=downtime_max=1ms"))
        .contains("Threshold failed for profile safe: downtime_max");
  }

  @Test
  void stopsOnlyTheProfileThatLosesAWrite() throws Exception {
    fixture.writeCampaign(20, 0, LOAD);
    Files.writeString(
        directory.resolve("campaign.yaml"),
        "  other: {settings: {replication.mode: async}}\n",
        StandardOpenOption.APPEND);
    LossmeterProcess campaign = startCampaign("--until-answer", "--bound=50%", "--parallel=1");
    finishCleanTrials(1);
    SimulatedController losing = awaitNextController();
    losing.beginFault();
    losing.publishRound(1, 7, losing.getPlan().getAgents());
    campaign.awaitStderr("Profile other lost a write, so it runs no further round.");
    losing.finishAttempt(7);
    finishCleanTrials(FEWEST_TRIAL_COUNT - 1);
    campaign.awaitExit(3);

    CampaignResult result = fixture.readVerifiedResult("night");
    assertThat(result.profiles())
        .extracting(ProfileAnswer::answer)
        .containsExactly(Answer.YES, Answer.NO);
    assertThat(result.trials()).hasSize(FEWEST_TRIAL_COUNT + 1);
    assertThat(fixture.readStatus("night")).contains("Complete: 6 of 6 trials finished");
  }

  /** The second run names neither the mode nor the bound. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesAfterTheCoordinatorIsKilled(boolean directoryLost) throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess killed =
        startCampaign("--until-answer", "--bound=50%", "--parallel=1", "--id=night");
    finishCleanTrials(2);
    SimulatedController third = awaitNextController();
    killed.close();
    assertThat(fixture.readStatus("night")).contains("Stopped:", "safe: not yet");
    third.finishAttempt(0);
    if (directoryLost) {
      deleteDirectory("night");
    }

    LossmeterProcess resumed = startCampaign("--id=night", "--require=yes");
    finishCleanTrials(FEWEST_TRIAL_COUNT - 3);
    resumed.awaitExit(0);

    assertThat(fixture.readVerdicts("night"))
        .isEqualTo(Collections.nCopies(FEWEST_TRIAL_COUNT, List.of(Verdict.ZERO_LOSS)));
  }

  @Test
  void backupFromBeforeAnAddedTrialDoesNotHideItsLoss() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess campaign = startCampaign("--until-answer", "--bound=50%", "--parallel=1");
    SimulatedController first = awaitNextController();
    campaign.close();
    copyDirectory("night", "backup");
    first.finishAttempt(0);
    campaign = startCampaign("--resume", "--parallel=1");
    awaitNextController().finishAttempt(7);
    campaign.awaitExit(3);

    fixture.runCommand(4, "status", "backup");
    fixture.startCampaign("backup", "--resume").awaitExit(3);
    assertThat(fixture.readVerdicts("backup"))
        .containsExactly(List.of(Verdict.ZERO_LOSS), List.of(Verdict.LOSS));
  }

  @Test
  void deadlineLeavesTheLackingTrialsToAFollowUp() throws IOException {
    fixture.writeCampaign(1, 0, LOAD);
    assertThat(
            startCampaign("--until-answer", "--bound=50%", "--deadline=1s")
                .awaitExit(5)
                .readStderr())
        .contains("0 of 5 trials finished");

    LossmeterProcess followUp = startCampaign("--until-answer", "--resume", "--require=yes");
    finishCleanTrials(FEWEST_TRIAL_COUNT);
    followUp.awaitExit(0);
  }

  @Test
  void endsWithoutADeadlineIfNoFaultHasAProof() throws IOException {
    Files.writeString(
        directory.resolve("campaign.yaml"),
        "{faults: [kill-9], settings: {load: {%s}}}".formatted(LOAD));
    LossmeterProcess campaign = startCampaign("--until-answer", "--bound=96%", "--require=yes");
    finishCleanTrials(1);

    assertThat(campaign.awaitExit(5).readStderr()).contains("Stopped without an answer");
  }

  @Test
  void completeCampaignSaysThatATighterBoundNeedsAnotherOne() throws IOException {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess campaign = startCampaign("--until-answer", "--bound=96%", "--require=yes");
    finishCleanTrials(1);
    campaign.awaitExit(0);

    assertThat(startCampaign("--resume", "--bound=50%", "--require=yes").awaitExit(5).readStderr())
        .contains("A yes at 50% lacks trials, and a complete campaign gets none")
        .doesNotContain("unlikely");
    assertThat(fixture.readStatus("night")).contains("Complete: 1 of 1 trial finished");
  }

  @Test
  void campaignWithFixedRepeatsIsNotContinuedUntilAnAnswer() throws IOException {
    fixture.writeCampaign(1, 0, LOAD);
    startCampaign("--deadline=1s").awaitExit(5);

    assertThat(startCampaign("--resume", "--until-answer").awaitExit(2).readStderr())
        .contains("the campaign was started without it");
  }

  private LossmeterProcess startCampaign(String... options) throws IOException {
    return fixture.startCampaign("night", options);
  }

  private void finishCleanTrials(int count) throws IOException {
    for (int index = 0; index < count; index++) {
      awaitNextController().finishAttempt(0);
    }
  }
}

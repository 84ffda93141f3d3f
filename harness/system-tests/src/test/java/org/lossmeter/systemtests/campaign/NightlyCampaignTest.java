package org.lossmeter.systemtests.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.result.Verdict;
import org.lossmeter.systemtests.LossmeterProcess;

/** Runs the nightly command several times on the same agents. */
@Tag("extended")
class NightlyCampaignTest extends SimulatedCampaignFixture {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void threeNightsWithAnInterruptedOneAreThreeCampaigns(boolean killed) throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    runCleanNight("monday");
    LossmeterProcess tuesday = startNight("tuesday");
    awaitNextController();
    if (killed) {
      tuesday.killProcess();
      fleet.stopAttempts();
    } else {
      tuesday.getHandle().destroy();
      tuesday.awaitExit(5);
    }

    runCleanNight("wednesday");
    assertThat(fixture.readCampaignId("wednesday"))
        .isNotIn(fixture.readCampaignId("monday"), fixture.readCampaignId("tuesday"));
    runCleanNight("tuesday");

    assertThat(fixture.readVerdicts("tuesday"))
        .containsExactly(List.of(Verdict.INVALID, Verdict.ZERO_LOSS));
    assertThat(fixture.readVerdicts("wednesday")).containsExactly(List.of(Verdict.ZERO_LOSS));
    assertThat(fleet.countStoredAttempts()).isZero();
  }

  @Test
  void nightWhoseEndNoAgentRecordedIsNotAdopted() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess monday = startNight("monday");
    SimulatedController controller = awaitNextController();
    fleet.failCallsEverywhere("storeCampaignMarker", "deleteAttempt");
    controller.finishAttempt(0);
    assertThat(monday.awaitExit(0).readStderr()).contains("No agent recorded the end");
    fleet.failCallsEverywhere();

    assertThat(
            fixture.startCampaign("tuesday", "--resume", "--deadline=1s").awaitExit(5).readStderr())
        .contains("Starting campaign");
  }

  @Test
  void nightThatReachedItsDeadlineAfterALossIsNotContinuedAtItsPath() throws Exception {
    fixture.writeCampaign(2, 0, LOAD);
    LossmeterProcess first = startNight("night");
    awaitNextController().finishAttempt(7);
    awaitNextController();
    first.getHandle().destroy();
    first.awaitExit(3);
    fixture.startCampaign("night", "--resume", "--deadline=1s").awaitExit(3);
    Files.move(directory.resolve("night"), directory.resolve("archive"));

    fixture.startCampaign("night", "--resume", "--deadline=1s").awaitExit(5);

    assertThat(fixture.readCampaignId("night")).isNotEqualTo(fixture.readCampaignId("archive"));
    assertThat(fleet.countStoredAttempts()).isZero();
  }

  private void runCleanNight(String output) throws IOException {
    LossmeterProcess campaign = startNight(output);
    awaitNextController().finishAttempt(0);
    campaign.awaitExit(0);
  }
}

package org.lossmeter.systemtests.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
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

  private void runCleanNight(String output) throws IOException {
    LossmeterProcess campaign = startNight(output);
    awaitNextController().finishAttempt(0);
    campaign.awaitExit(0);
  }
}

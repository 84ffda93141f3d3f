package org.lossmeter.systemtests.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.lossmeter.result.Verdict;
import org.lossmeter.systemtests.LossmeterProcess;

@Tag("extended")
class DiskGuardTest extends SimulatedCampaignFixture {
  @Test
  void setsNoTimeoutForTheCurrentRound() throws Exception {
    fixture.writeCampaign(1, 0, "clients: 8, rate: 500, duration: 10m, workers: 2");
    LossmeterProcess campaign = startNight("out");
    SimulatedController controller = awaitNextController();
    controller.beginFault();

    fleet.reportFullDisks();
    campaign.awaitStderr("Finishing the current round");
    controller.finishAttempt(0);

    assertThat(campaign.awaitExit(0).readStderr())
        .contains("its disk is nearly full", "Finishing the current round.");
    assertThat(fixture.readVerdicts("out")).containsExactly(List.of(Verdict.ZERO_LOSS));
  }
}

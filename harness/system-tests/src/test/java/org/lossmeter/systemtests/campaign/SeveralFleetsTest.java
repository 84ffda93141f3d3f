package org.lossmeter.systemtests.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.Json;
import org.lossmeter.result.Verdict;
import org.lossmeter.systemtests.LossmeterProcess;

/** One account passes the same {@code --id} with several inventories. */
@Tag("extended")
class SeveralFleetsTest extends SimulatedCampaignFixture {
  @Test
  void fleetsWithTheSameIdAndPlanKeepTheirOwnResults() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    selectAgents(0, 6);
    runCleanCampaign("first/night");
    selectAgents(6, 12);
    LossmeterProcess second = startNamedCampaign("second/night", "night");
    second.waitUntil(() -> second.readStderr().contains("Starting campaign"));
    SimulatedController controller = awaitNextController();
    copyDirectory("second/night", "backup");
    controller.finishAttempt(7);
    second.awaitExit(3);

    JsonNode first = readReport(5, "first/night");
    assertThat(first.at("/totals/loss_bounds/upper").asLong(-1)).isZero();
    assertThat(first.at("/profiles/0/obstacles").toString()).isEqualTo("[\"matching_finding\"]");
    assertThat(fixture.runCommand(4, "report", "backup")).contains("lacks that evidence");
    JsonNode pooled = readReport(3, "first/night", "second/night");
    String secondId = fixture.readCampaignId("second/night");
    assertThat(listScope(pooled, "included_ids")).containsExactlyInAnyOrder("night", secondId);
    assertThat(listScope(pooled, "unsealed_ids")).isEmpty();
    startCollection("second/night", "night").awaitExit(3);
    startCollection("second/by-full-id", secondId).awaitExit(3);
    selectAgents(0, 6);
    startCollection("first/rebuilt", "night").awaitExit(5);
    assertThat(fixture.readVerdicts("first/rebuilt")).containsExactly(List.of(Verdict.ZERO_LOSS));

    deleteDirectory("state");
    selectAgents(6, 12);
    startCollection("second/rebuilt", "night").awaitExit(3);
    assertThat(fixture.readCampaignId("second/rebuilt")).isEqualTo(secondId);
    assertThat(fixture.readVerifiedResult("second/rebuilt").totals().lossBounds().lower())
        .isEqualTo(7);
  }

  @Test
  void fleetsWithOtherPlansStartTogetherWithTheSameId() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    selectAgents(0, 6);
    LossmeterProcess first = startNamedCampaign("first", "night");
    SimulatedController firstController = awaitNextController();
    fixture.writeCampaign(2, 0, LOAD);
    selectAgents(6, 12);

    assertThat(startCollection("second", "night").awaitExit(5).readStderr())
        .contains("shares no agent", "Starting campaign night@");

    firstController.finishAttempt(0);
    first.awaitExit(0);
  }

  @Test
  void inventoryThatSharesOneAgentIsTheSameFleet() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    selectAgents(0, 6);
    LossmeterProcess night = startNamedCampaign("night", "night");
    awaitNextController().finishAttempt(7);
    night.awaitExit(3);
    fleet.restartAgents(/* keepFiles= */ false);
    selectAgents(5, 12);

    assertThat(startCollection("rebuilt", "night").awaitExit(2).readStderr())
        .contains("lost 7 acknowledged writes");
  }

  private void selectAgents(int fromIndex, int toIndex) throws IOException {
    fixture.selectInventory(
        Files.write(
            directory.resolve("fleet/inventory-%s-%s.yaml".formatted(fromIndex, toIndex)),
            Json.toBytes(Map.of("hosts", fleet.listAgents().subList(fromIndex, toIndex)))));
  }
}

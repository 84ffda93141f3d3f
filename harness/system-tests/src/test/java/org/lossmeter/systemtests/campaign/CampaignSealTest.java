package org.lossmeter.systemtests.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.result.CampaignSeal;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.systemtests.LossmeterProcess;

/** Seals, follow-ups, and what a later campaign on the same agents knows of an earlier one. */
@Tag("extended")
class CampaignSealTest extends SimulatedCampaignFixture {
  @Test
  void sealedCampaignRunsNothingAndKeepsItsFiles() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    runCleanCampaign("night");
    byte[] expectedJson = Files.readAllBytes(directory.resolve("night/campaign.json"));
    CampaignSeal seal = listSeals("night").get(0);

    assertThat(startNight("night").awaitExit(0).readStderr())
        .contains("night was sealed at " + seal.sealedAt() + ", and has no trial left");

    assertThat(directory.resolve("night/campaign.json")).hasBinaryContent(expectedJson);
    // One round does not meet the campaign's own bound of 1%.
    fixture.startCampaign("night", "--resume", "--require", "yes").awaitExit(5);
    fixture.runCommand(5, "report", "night", "--require", "yes");
    readReport(0, "night", "--require", "yes");
  }

  @Test
  void trialsThatTheDeadlineLeftAreAFollowUpThatEveryCommandPools() throws Exception {
    fixture.writeCampaign(2, 0, LOAD);
    LossmeterProcess first = startNamedCampaign("night", "night");
    awaitNextController().finishAttempt(0);
    awaitNextController();
    first.getHandle().destroy();
    first.awaitExit(5);
    assertThat(listScope(readReport(5, "night"), "unsealed_ids")).containsExactly("night");
    startCollection("night", "night").awaitExit(5);
    CampaignSeal firstSeal = listSeals("night").get(0);
    readReport(0, "night", "--require=yes");
    copyDirectory("night", "backup");

    LossmeterProcess followUp = startNight("night");
    SimulatedController controller = awaitNextController();
    assertThat(listScope(readReport(5, "night"), "unsealed_ids")).containsExactly("night/2");
    for (String command : List.of("status", "report")) {
      assertThat(fixture.runCommand(4, command, "backup")).contains("night/2 is unsealed");
    }
    controller.finishAttempt(7);
    followUp.awaitExit(3);

    assertThat(listSeals("night")).hasSize(2).startsWith(firstSeal);
    assertThat(fixture.readStatus("night"))
        .contains("7 lost in 1 of 2 failovers", "Campaign night/2 was sealed at");
    JsonNode report = readReport(3, "backup", "night", "--require=yes");
    assertThat(listScope(report, "included_ids")).containsExactly("night", "night/2");
    assertThat(listScope(report, "unsealed_ids")).isEmpty();
    fixture.runCommand(0, "verify", "night");
  }

  @ParameterizedTest
  @ValueSource(strings = {"round", "recording", "collected", "sealed"})
  void exclusionRemovesNoKnownLoss(String stage) throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess monday = startNamedCampaign("monday", "monday");
    SimulatedController controller = awaitNextController();
    switch (stage) {
      case "round" -> {
        monday.killProcess();
        controller.publishRound(1, 7, controller.getPlan().getAgents());
      }
      case "recording" -> {
        monday.killProcess();
        controller.finishAttempt(7);
      }
      case "collected" -> {
        controller.publishRound(1, 7, controller.getPlan().getAgents());
        fixture.awaitFinding(monday, "monday");
        monday.killProcess();
      }
      default -> {
        controller.finishAttempt(7);
        monday.awaitExit(3);
      }
    }
    fleet.stopAttempts();
    deleteDirectory("state");

    runCleanCampaign("tuesday", 5);

    JsonNode report = readReport(5, "tuesday", "--exclude=monday", "--require=yes");
    assertThat(report.at("/scope/known_losses/0/lost_count").asLong()).isEqualTo(7);
    boolean copyHasLoss = Set.of("collected", "sealed").contains(stage);
    JsonNode pooled =
        readReport(copyHasLoss ? 3 : 5, "monday", "tuesday", "--exclude=monday", "--require=yes");
    assertThat(
            pooled
                .at(copyHasLoss ? "/totals/loss_bounds/lower" : "/scope/known_losses/0/lost_count")
                .asLong())
        .isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({"semi-sync,sealed,5", "semi-sync,uncollected,5", "async,sealed,0"})
  void exclusionRemovesNoLossOfAControlOnTheSameSystem(
      String mode, String stage, int expectedExitCode) throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    Path file = directory.resolve("campaign.yaml");
    Files.writeString(
        file,
        Files.readString(file)
            .replace(
                "safe: {}", "control: {expect: loss, settings: {replication.mode: " + mode + "}}"));
    LossmeterProcess monday = startNamedCampaign("monday", "monday");
    SimulatedController controller = awaitNextController();
    if (stage.equals("sealed")) {
      controller.finishAttempt(7);
      monday.awaitExit(5);
    } else {
      monday.killProcess();
      controller.finishAttempt(7);
    }
    fleet.stopAttempts();
    deleteDirectory("state");
    fixture.writeCampaign(1, 0, LOAD);

    runCleanCampaign("tuesday", expectedExitCode);

    JsonNode report = readReport(expectedExitCode, "tuesday", "--exclude=monday", "--require=yes");
    assertThat(report.at("/scope/known_losses/0/lost_count").asLong())
        .isEqualTo(expectedExitCode == 0 ? 0 : 7);
    readReport(expectedExitCode, "monday", "tuesday", "--exclude=monday", "--require=yes");
  }

  @Test
  void lossOfOtherServersAllowsAYes() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    Path file = directory.resolve("campaign.yaml");
    Files.writeString(
        file,
        Files.readString(file)
            .replace("safe: {}", "safe: {settings: {replication.ack_point: receive}}"));
    LossmeterProcess monday = startNamedCampaign("monday", "monday");
    awaitNextController().finishAttempt(7);
    monday.awaitExit(3);
    fixture.writeCampaign(1, 0, LOAD);

    assertThat(startNamedCampaign("other", "monday").awaitExit(2).readStderr())
        .contains("exists with other settings");
    runCleanCampaign("tuesday");

    readReport(0, "tuesday", "--require=yes");
  }

  @Test
  void lossThatAMachineReturnsAfterTheSealIsUncollectedUntilAFollowUpHasIt() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess monday = startNamedCampaign("monday", "monday");
    SimulatedController controller = awaitNextController();
    monday.waitUntil(() -> fixture.readStatus("monday").contains(": load"));
    ProcessPlan ledgerNode = controller.getPlan().getProcess("ledger-1");
    controller.beginFault();
    fleet.disconnectAgent(ledgerNode.agent());
    controller.commitRecording(3, List.of(ledgerNode));
    controller.abortAttempt();
    monday.awaitExit(5);
    CampaignSeal firstSeal = listSeals("monday").get(0);
    fleet.stopAttempts();
    fleet.reconnectAgent(ledgerNode.agent());

    runCleanCampaign("tuesday", 5);

    JsonNode report = readReport(5, "monday", "tuesday", "--require=yes");
    assertThat(listScope(report, "missing_ids")).containsExactly("monday/2");
    assertThat(report.at("/scope/known_losses/0/lost_count").asLong()).isEqualTo(3);
    startNight("monday").awaitExit(3);
    assertThat(listSeals("monday")).hasSize(2).startsWith(firstSeal);
    assertThat(listScope(readReport(3, "monday", "tuesday"), "missing_ids")).isEmpty();
  }

  @Test
  void statusCallsNoUncollectedTrialInvalid() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess campaign = startNight("night");
    awaitNextController();
    campaign.waitUntil(() -> fixture.readStatus("night").contains(": load"));
    campaign.killProcess();

    assertThat(fixture.readStatus("night")).contains("0 invalid, 1 uncollected");
  }

  private List<CampaignSeal> listSeals(String output) throws IOException {
    return fixture.readVerifiedResult(output).campaigns().get(0).seals();
  }
}

package org.lossmeter.systemtests.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Json;
import org.lossmeter.control.CampaignManifestStore;
import org.lossmeter.result.CampaignSeal;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.trial.InvalidityRules;
import org.lossmeter.systemtests.LossmeterProcess;

/** Runs the nightly command several times on the same agents. */
@Tag("extended")
class NightlyCampaignTest extends SimulatedCampaignFixture {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void threeNightsWithAnInterruptedOneAreThreeCampaigns(boolean killed) throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    runCleanCampaign("monday");
    LossmeterProcess tuesday = startNight("tuesday");
    awaitNextController();
    if (killed) {
      tuesday.killProcess();
      fleet.stopAttempts();
    } else {
      tuesday.getHandle().destroy();
      tuesday.awaitExit(5);
    }

    runUnnamedCampaign("wednesday");
    assertThat(fixture.readCampaignId("wednesday"))
        .isNotIn(fixture.readCampaignId("monday"), fixture.readCampaignId("tuesday"));
    String tuesdayId = fixture.readCampaignId("tuesday");
    JsonNode report = readReport(5, "monday", "wednesday", "--require=yes");
    assertThat(getAnswer(report)).isEqualTo("not_yet");
    assertThat(listScope(report, "missing_ids")).containsExactly(tuesdayId);
    for (String[] arguments :
        List.of(
            new String[] {"monday", "wednesday", "--require=yes", "--exclude=" + tuesdayId},
            new String[] {
              "monday", "tuesday", "wednesday", "--require=yes", "--exclude=" + tuesdayId
            })) {
      assertThat(listScope(readReport(0, arguments), "excluded_ids")).containsExactly(tuesdayId);
    }

    runUnnamedCampaign("tuesday");

    assertThat(fixture.readVerdicts("tuesday"))
        .containsExactly(List.of(Verdict.INVALID, Verdict.ZERO_LOSS));
    assertThat(fixture.readVerdicts("wednesday")).containsExactly(List.of(Verdict.ZERO_LOSS));
    assertThat(
            listScope(
                readReport(0, "monday", "tuesday", "wednesday", "--require=yes"), "included_ids"))
        .hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "moved",
        "deleted",
        "deleted after a hard-link backup",
        "parent moved",
        "parent deleted"
      })
  void onlyItsIdSelectsANightWhoseDirectoryIsGone(String event) throws Exception {
    fixture.writeCampaign(2, 0, LOAD);
    LossmeterProcess tuesday = startNight("nights/tuesday");
    awaitNextController().finishAttempt(7);
    awaitNextController();
    tuesday.getHandle().destroy();
    tuesday.awaitExit(3);
    String tuesdayId = fixture.readCampaignId("nights/tuesday");
    switch (event) {
      case "moved" -> Files.move(directory.resolve("nights/tuesday"), directory.resolve("archive"));
      case "deleted" -> deleteDirectory("nights/tuesday");
      case "deleted after a hard-link backup" -> {
        Files.createLink(
            directory.resolve("backup.json"), directory.resolve("nights/tuesday/identity.json"));
        deleteDirectory("nights/tuesday");
      }
      case "parent moved" -> Files.move(directory.resolve("nights"), directory.resolve("archive"));
      default -> deleteDirectory("nights");
    }

    LossmeterProcess wednesday =
        fixture.startCampaign("nights/wednesday", "--resume", "--deadline=1s");

    assertThat(wednesday.awaitExit(5).readStderr())
        .contains("Starting campaign", "Campaign " + tuesdayId + " is unsealed");
    startCollection("rebuilt", tuesdayId).awaitExit(3);
  }

  @Test
  void failedManifestListingDoesNotContinueThePreviousNight() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess monday = startNight("monday");
    awaitNextController();
    monday.getHandle().destroy();
    monday.awaitExit(5);
    fleet.failCallsEverywhere("listCampaigns", "listCampaignManifests");

    LossmeterProcess tuesday = fixture.startCampaign("tuesday", "--resume", "--deadline=1s");

    assertThat(tuesday.awaitExit(5).readStderr()).contains("Starting campaign", "is unsealed");
  }

  @Test
  void agentsStoreNoInventory() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    fixture.startCampaign("night", "--deadline=1s").awaitExit(5);

    assertThat(new CampaignManifestStore(directory.resolve("fleet/agent-0")).listManifests())
        .singleElement()
        .satisfies(manifest -> assertThat(manifest.inventory()).isEmpty());
  }

  @Test
  void killedNightIsNotRebuiltWithAnotherInventory() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    Path inventoryFile = directory.resolve("fleet/inventory.yaml");
    Files.write(inventoryFile, Json.toBytes(Map.of("hosts", fleet.listAgents().subList(0, 6))));
    LossmeterProcess killed = startNight("night");
    awaitNextController();
    killed.killProcess();
    deleteDirectory("night");
    Files.write(inventoryFile, Json.toBytes(Map.of("hosts", fleet.listAgents().subList(6, 12))));
    fleet.disconnectAgent(fleet.listAgents().get(6));

    LossmeterProcess later = fixture.startCampaign("night", "--resume", "--deadline=1s");

    assertThat(later.awaitExit(5).readStderr())
        .contains("Starting campaign")
        .doesNotContain("is unsealed");
    assertThat(fixture.readVerifiedResult("night").trials()).noneMatch(TrialSummary::pending);
  }

  @Test
  void nightKilledBeforeItsFirstResultIsPooledAsPending() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    runCleanCampaign("monday");
    fixture.startCampaign("template", "--deadline=1s").awaitExit(5);
    String[] report = {"report", "monday", "tuesday", "--bound=96%"};

    // A coordinator creates these entries in this order.
    for (String name : List.of("", ".lock", "identity.json", "trials", "manifest.json")) {
      Files.copy(directory.resolve("template/" + name), directory.resolve("tuesday/" + name));
      assertThat(fixture.runCommand(5, report))
          .contains("Profile safe: not yet", "tuesday has no campaign.json yet");
    }

    fixture.startCampaign("tuesday", "--resume", "--deadline=1s").awaitExit(5);
    assertThat(fixture.runCommand(5, report)).contains("Profile safe: yes");
  }

  @Test
  void lostAndFoundDirectoryIsNotPooled() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    runCleanCampaign("monday");
    Files.createDirectory(directory.resolve("lost+found"));
    String[] report = {"report", "lost+found", "monday", "--bound=96%"};

    assertThat(fixture.runCommand(0, report)).contains("Profile safe: yes");
    Files.createFile(directory.resolve("lost+found/#12"));
    assertThat(fixture.runCommand(0, report)).contains("Profile safe: yes");
    assertThat(fixture.runCommand(2, "report", "lost+found")).contains("campaign.json");
  }

  @Test
  void rootOfANewFileSystemCountsAsEmpty() throws Exception {
    for (String volume : List.of("monday", "tuesday", "summary")) {
      Files.createDirectories(directory.resolve(volume).resolve("lost+found"));
    }
    fixture.writeCampaign(1, 0, LOAD);

    runCleanCampaign("monday");

    assertThat(fixture.runCommand(0, "report", "monday", "--bound=96%", "--output=summary"))
        .contains("Profile safe: yes");
    fixture.runCommand(0, "verify", "summary");
    assertThat(fixture.runCommand(5, "report", "monday", "tuesday", "--bound=96%"))
        .contains("tuesday has no campaign.json yet");
  }

  @Test
  void backupFromBeforeAnUnresolvedAbortIsRefused() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess night = startNight("night");
    SimulatedController controller = awaitNextController();
    copyDirectory("night", "backup");
    controller.beginFault();
    controller.abortAttempt(InvalidityRules.describeFailedRead("the read timed out"));
    night.awaitExit(5);

    assertThat(fixture.runCommand(4, "verify", "backup")).contains("lacks that evidence");
    assertThat(fixture.runCommand(4, "report", "backup")).contains("lacks that evidence");
    fixture.runCommand(5, "report", "backup", "night");
    fixture.runCommand(0, "verify", "night");
  }

  @Test
  void nightThatLostItsResultFilesIsNotPooled() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    runCleanCampaign("monday");
    LossmeterProcess tuesday = startNight("tuesday");
    awaitNextController().finishAttempt(7);
    tuesday.awaitExit(3);
    copyDirectory("tuesday/trials", "attempts/trials");
    Files.copy(
        directory.resolve("tuesday/identity.json"),
        Files.createDirectory(directory.resolve("identity")).resolve("identity.json"));
    Files.delete(directory.resolve("tuesday/campaign.json"));

    for (String name : List.of("tuesday", "attempts", "identity", "missing")) {
      assertThat(fixture.runCommand(2, "report", "monday", name)).contains("no campaign.json");
    }
  }

  @Test
  void runningNightIsNotAdopted() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess monday = startNight("monday");
    SimulatedController controller = awaitNextController();

    assertThat(startNight("tuesday").awaitExit(2).readStderr()).contains("another run");

    controller.finishAttempt(0);
    monday.awaitExit(0);
  }

  @Test
  void nightWhoseEndNoAgentRecordedIsNotAdopted() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess monday = startNight("monday");
    SimulatedController controller = awaitNextController();
    fleet.failCallsEverywhere("storeCampaignManifest", "deleteAttempt");
    controller.finishAttempt(0);
    monday.awaitExit(0);
    fleet.failCallsEverywhere();

    assertThat(
            fixture.startCampaign("tuesday", "--resume", "--deadline=1s").awaitExit(5).readStderr())
        .contains("Starting campaign")
        .doesNotContain("is unsealed");
  }

  @Test
  void nightThatReachedItsDeadlineAfterALossIsNotContinuedAtItsPath() throws Exception {
    runCampaignUntilDeadline("night", 7);
    Files.move(directory.resolve("night"), directory.resolve("archive"));

    fixture.startCampaign("night", "--resume", "--deadline=1s").awaitExit(5);

    assertThat(fixture.readCampaignId("night")).isNotEqualTo(fixture.readCampaignId("archive"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void nightThatReachedItsDeadlineIsRebuiltAfterALaterNightAtItsPath(boolean outputExists)
      throws Exception {
    runCampaignUntilDeadline("disk/night", 7);
    String campaignId = fixture.readCampaignId("disk/night");
    deleteDirectory("disk");
    if (outputExists) {
      Files.createDirectories(directory.resolve("disk/night"));
    }

    fixture.startCampaign("disk/night", "--resume", "--deadline=1s").awaitExit(5);

    startCollection("rebuilt", campaignId).awaitExit(3);
    assertThat(fixture.readVerifiedResult("rebuilt").totals().lossBounds().lower()).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusedNightDeletesOnlyADirectoryThatItCreated(boolean outputExists) throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    if (outputExists) {
      Files.createDirectories(directory.resolve("nights/tuesday"));
    }
    fleet.listAgents().forEach(fleet::disconnectAgent);

    startNight("nights/tuesday").awaitExit(2);

    assertThat(Files.exists(directory.resolve("nights/tuesday"))).isEqualTo(outputExists);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7})
  void agentsKeepSevenSealedNightsAndTheManifestsOfOlderOnes(int lostCount) throws Exception {
    int expectedExitCode = lostCount > 0 ? 3 : 0;
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess first = startNamedCampaign("first", "first");
    awaitNextController().finishAttempt(lostCount);
    first.awaitExit(expectedExitCode);
    int copiesPerNight = fleet.countStoredAttempts();
    List<CampaignSeal> expectedSeals =
        fixture.readVerifiedResult("first").campaigns().get(0).seals();

    startCollection("rebuilt", "first").awaitExit(expectedExitCode);
    assertThat(fixture.readVerifiedResult("rebuilt").campaigns().get(0).seals())
        .isEqualTo(expectedSeals);

    for (int number = 1; number <= 7; number++) {
      assertThat(fleet.countStoredAttempts()).isEqualTo(number * copiesPerNight);
      runCleanCampaign("night-" + number, lostCount > 0 ? 5 : 0);
    }

    assertThat(fleet.countStoredAttempts()).isEqualTo(7 * copiesPerNight);
    assertThat(startNamedCampaign("evicted", "first").awaitExit(2).readStderr())
        .contains(lostCount > 0 ? "lost 7 acknowledged writes" : "was sealed at");
  }

  private void runUnnamedCampaign(String output) throws IOException {
    LossmeterProcess campaign = startNight(output);
    awaitNextController().finishAttempt(0);
    campaign.awaitExit(0);
  }

  private void runCampaignUntilDeadline(String output, int lostCount) throws Exception {
    int expectedExitCode = lostCount > 0 ? 3 : 5;
    fixture.writeCampaign(2, 0, LOAD);
    LossmeterProcess night = startNight(output);
    awaitNextController().finishAttempt(lostCount);
    awaitNextController();
    night.getHandle().destroy();
    night.awaitExit(expectedExitCode);
    fixture.startCampaign(output, "--resume", "--deadline=1s").awaitExit(expectedExitCode);
  }
}

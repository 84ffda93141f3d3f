package org.lossmeter.systemtests.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Json;
import org.lossmeter.common.KnownIssue;
import org.lossmeter.control.CampaignManifestStore;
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
    assertThat(directory).isDirectoryNotContaining("glob:**/.lossmeter-*");
    assertThat(fleet.countStoredAttempts()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "moved,false,true",
    "deleted,true,true",
    "deleted,false,false",
    "deleted after a hard-link backup,false,false",
    "disk lost,true,false"
  })
  void archivedNightIsNotTakenForOneThatLostItsDisk(
      String event, boolean deadlinePassed, boolean expectedNew) throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess tuesday = startNight("nights/tuesday");
    awaitNextController();
    tuesday.getHandle().destroy();
    tuesday.awaitExit(5);
    if (deadlinePassed) {
      backdateMarkers(fixture.readCampaignId("nights/tuesday"), "deadline_millis", 1);
    }
    switch (event) {
      case "moved" -> Files.move(directory.resolve("nights/tuesday"), directory.resolve("archive"));
      case "deleted" -> deleteDirectory("nights/tuesday");
      case "deleted after a hard-link backup" -> {
        Files.createLink(
            directory.resolve("backup.json"), directory.resolve("nights/tuesday/identity.json"));
        deleteDirectory("nights/tuesday");
      }
      default -> deleteDirectory("nights");
    }

    LossmeterProcess wednesday =
        fixture.startCampaign("nights/wednesday", "--resume", "--deadline=1s");

    assertThat(wednesday.awaitExit(5).readStderr())
        .contains(expectedNew ? "Starting campaign" : "Resuming the campaign");
  }

  @Test
  void failedMarkerListingDoesNotContinueThePreviousNight() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess monday = startNight("monday");
    awaitNextController();
    monday.getHandle().destroy();
    monday.awaitExit(5);
    fleet.failCallsEverywhere("listCampaignManifests");

    LossmeterProcess tuesday = fixture.startCampaign("tuesday", "--resume", "--deadline=1s");

    assertThat(tuesday.awaitExit(5).readStderr()).contains("Starting campaign");
  }

  @Test
  void agentsStoreNoInventory() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    fixture.startCampaign("night", "--deadline=1s").awaitExit(5);

    assertThat(new CampaignManifestStore(directory.resolve("fleet/agent-0")).listAllManifests())
        .singleElement()
        .satisfies(marker -> assertThat(marker.inventory()).isEmpty());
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

    assertThat(later.awaitExit(5).readStderr()).contains("Starting campaign", "another inventory");
    assertThat(fixture.readVerifiedResult("night").trials()).noneMatch(TrialSummary::pending);
  }

  @Test
  void nightKilledBeforeItsFirstResultIsPooledAsPending() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    runCleanNight("monday");
    fixture.startCampaign("template", "--deadline=1s").awaitExit(5);
    String[] report = {"report", "monday", "tuesday", "--bound=96%"};

    // A coordinator creates these entries in this order.
    for (String name : List.of("", ".lock", "identity.json", "trials", "marker.json")) {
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
    runCleanNight("monday");
    Files.createDirectory(directory.resolve("lost+found"));
    String[] report = {"report", "lost+found", "monday", "--bound=96%"};

    assertThat(fixture.runCommand(0, report)).contains("Profile safe: yes");
    Files.createFile(directory.resolve("lost+found/#12"));
    assertThat(fixture.runCommand(0, report)).contains("Profile safe: yes");
    assertThat(fixture.runCommand(2, "report", "lost+found")).contains("campaign.json");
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
    runCleanNight("monday");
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
    assertThat(monday.awaitExit(0).readStderr()).contains("No agent recorded the end");
    fleet.failCallsEverywhere();

    assertThat(
            fixture.startCampaign("tuesday", "--resume", "--deadline=1s").awaitExit(5).readStderr())
        .contains("Starting campaign");
  }

  @Test
  void nightThatReachedItsDeadlineAfterALossIsNotContinuedAtItsPath() throws Exception {
    runNightUntilDeadline("night", 7);
    Files.move(directory.resolve("night"), directory.resolve("archive"));

    fixture.startCampaign("night", "--resume", "--deadline=1s").awaitExit(5);

    assertThat(fixture.readCampaignId("night")).isNotEqualTo(fixture.readCampaignId("archive"));
    assertThat(fleet.countStoredAttempts()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "disk,disk/night,true,3",
    "disk,other,true,3",
    "disk/night,disk/night,true,5",
    "disk/night,disk/night,false,5",
    "disk,disk/night,false,5",
    "disk,disk/next,false,5"
  })
  void nightThatReachedItsDeadlineIsRebuiltOnlyAfterTheLossOfItsDisk(
      String deleted, String output, boolean outputExists, int expectedExitCode) throws Exception {
    runNightUntilDeadline("disk/night", 7);
    deleteDirectory(deleted);
    if (outputExists) {
      Files.createDirectories(directory.resolve(output));
    }

    fixture.startCampaign(output, "--resume", "--deadline=1s").awaitExit(expectedExitCode);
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
  @ValueSource(booleans = {true, false})
  void nightWhoseParentWasArchivedIsNotContinued(boolean sameFileSystem) throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess tuesday = startNight("nights/tuesday");
    awaitNextController();
    tuesday.getHandle().destroy();
    tuesday.awaitExit(5);
    if (sameFileSystem) {
      Files.move(directory.resolve("nights"), directory.resolve("archive"));
    } else {
      copyDirectory("nights", "archive");
      deleteDirectory("nights");
    }

    String stderr =
        fixture
            .startCampaign("nights/wednesday", "--resume", "--deadline=1s")
            .awaitExit(5)
            .readStderr();

    Runnable assertion = () -> assertThat(stderr).contains("Starting campaign");
    if (sameFileSystem) {
      assertion.run();
    } else {
      KnownIssue.expectFailure("archived-parent", assertion);
    }
  }

  @ParameterizedTest
  @CsvSource({"7,4,true", "7,6,false", "0,0,true"})
  void rebuildOfALaterNightKeepsAnEarlierOne(int lostCount, int ageDays, boolean expectedRetained)
      throws Exception {
    runNightUntilDeadline("disk/monday", lostCount);
    String expectedId = fixture.readCampaignId("disk/monday");
    backdateMarkers(expectedId, "generation", ageDays);
    LossmeterProcess tuesday = startNight("disk/tuesday");
    awaitNextController();
    tuesday.getHandle().destroy();
    tuesday.awaitExit(5);
    deleteDirectory("disk");
    Files.createDirectories(directory.resolve("disk/tuesday"));
    fixture.startCampaign("disk/tuesday", "--resume", "--deadline=1s").awaitExit(5);
    Files.createDirectories(directory.resolve("disk/monday"));

    fixture
        .startCampaign("disk/monday", "--resume", "--deadline=1s")
        .awaitExit(expectedRetained && lostCount > 0 ? 3 : 5);

    String actualId = fixture.readCampaignId("disk/monday");
    Runnable assertion = () -> assertThat(actualId).isEqualTo(expectedId);
    if (expectedRetained) {
      assertion.run();
    } else {
      KnownIssue.expectFailure("expired-night-not-rebuilt", assertion);
    }
  }

  private void runCleanNight(String output) throws IOException {
    LossmeterProcess campaign = startNight(output);
    awaitNextController().finishAttempt(0);
    campaign.awaitExit(0);
  }

  private void runNightUntilDeadline(String output, int lostCount) throws Exception {
    int expectedExitCode = lostCount > 0 ? 3 : 5;
    fixture.writeCampaign(2, 0, LOAD);
    LossmeterProcess night = startNight(output);
    awaitNextController().finishAttempt(lostCount);
    awaitNextController();
    night.getHandle().destroy();
    night.awaitExit(expectedExitCode);
    fixture.startCampaign(output, "--resume", "--deadline=1s").awaitExit(expectedExitCode);
  }

  /** Moves the epoch time {@code property} in each agent's marker back by {@code dayCount}. */
  private void backdateMarkers(String campaignId, String property, int dayCount)
      throws IOException {
    List<String> stores = new ArrayList<>(List.of("state/lossmeter"));
    for (int index = 0; index < fleet.listAgents().size(); index++) {
      stores.add("fleet/agent-" + index);
    }
    for (String store : stores) {
      Path file = directory.resolve(store + "/campaigns/" + campaignId + ".json");
      ObjectNode marker = Json.fromBytes(Files.readAllBytes(file), ObjectNode.class);
      marker.put(
          property,
          marker.path(property).asLong(Long.MAX_VALUE) - Duration.ofDays(dayCount).toMillis());
      Files.write(file, Json.toBytes(marker));
    }
  }
}

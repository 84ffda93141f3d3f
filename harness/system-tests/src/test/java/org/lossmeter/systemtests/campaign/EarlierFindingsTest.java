package org.lossmeter.systemtests.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.Json;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.control.CampaignManifestStore;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.result.Fingerprint;
import org.lossmeter.result.KnownLoss;
import org.lossmeter.systemtests.LossmeterProcess;

/** What one campaign found counts against later ones, whichever copies of its manifest survive. */
@Tag("extended")
class EarlierFindingsTest extends SimulatedCampaignFixture {
  private static final String STATE_MANIFEST = "state/lossmeter/campaigns/monday.json";

  @Test
  void lossCountsAgainstEarlierAndLaterCampaignsUntilEveryManifestIsDeleted() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    runCleanCampaign("sunday");
    runLosingCampaign();
    assertThat(
            readReport(5, "sunday", "--require=yes").at("/scope/known_losses/0/lost_count").asInt())
        .isEqualTo(7);

    fleet.restartAgents(/* keepFiles= */ false);
    runCleanCampaign("tuesday", 5);
    assertThat(listKnownLosses("tuesday")).containsExactly(7L);

    Files.delete(directory.resolve(STATE_MANIFEST));
    runCleanCampaign("wednesday");
    readReport(0, "sunday", "wednesday", "--require=yes");
  }

  /** The restored copy stands for a volume that filled up before the loss. */
  @Test
  void lossThatTheStateDirectoryCouldNotStoreIsReadFromItsOutputDirectory() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    runCleanCampaign("sunday");
    startCollection("monday", "monday").awaitExit(5);
    byte[] earlierManifest = Files.readAllBytes(directory.resolve(STATE_MANIFEST));
    runLosingCampaign();
    Files.write(directory.resolve(STATE_MANIFEST), earlierManifest);

    readReport(5, "sunday", "--require=yes");
    deleteDirectory("monday");

    assertThat(
            readReport(5, "sunday", "--require=yes").at("/scope/known_losses/0/lost_count").asInt())
        .isEqualTo(7);
  }

  @Test
  void damagedManifestOfAnotherOutputDirectoryBlocksNothing() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    runCleanCampaign("sunday");
    runCleanCampaign("monday");
    Files.writeString(directory.resolve("sunday/manifest.json"), "{");

    assertThat(readReport(0, "monday", "--require=yes").at("/scope/known_losses")).isEmpty();
  }

  @Test
  void campaignWithoutAnInventoryNeedsAWritableStateDirectory() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    // A directory in place of the temporary file makes the write fail, even for root.
    Path blocker = Files.createDirectories(directory.resolve(STATE_MANIFEST + ".tmp"));

    assertThat(fixture.runCommand(2, "campaign", "campaign.yaml", "--id=monday", "--output=monday"))
        .contains("later campaigns would not know this one's findings");
    assertThat(blocker.resolveSibling("monday.json")).doesNotExist();
  }

  @Test
  void campaignCopiesAKnownLossToNewAgentsAndItsStateDirectory() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    runLosingCampaign();
    List<Path> copies = listAgentManifests();
    for (Path copy : copies.subList(1, copies.size())) {
      Files.delete(copy);
    }
    deleteDirectory("state");

    runCleanCampaign("tuesday", 5);

    assertThat(listAgentManifests()).isEqualTo(copies);
    fleet.restartAgents(/* keepFiles= */ false);
    runCleanCampaign("wednesday", 5);
    assertThat(listKnownLosses("wednesday")).containsExactly(7L);
  }

  @Test
  void killedCampaignsLossCountsAgainstACampaignWithoutAnInventory() throws Exception {
    fixture.writeCampaign(1, 2, LOAD);
    LossmeterProcess monday = startNamedCampaign("monday", "monday");
    SimulatedController controller = awaitNextController();
    controller.publishRound(1, 7, controller.getPlan().getAgents());
    fixture.awaitFinding(monday, "monday");
    monday.killProcess();

    String attempt = fixture.findFirstAttempt("monday").toString();
    assertThat(fixture.runCommand(4, "analyze", attempt)).contains("lost at least 7");
    assertThat(fixture.runCommand(4, "writes", attempt).lines())
        .filteredOn(line -> line.contains(",acknowledged,"))
        .hasSize(7);
    fixture.runCommand(5, "campaign", "campaign.yaml", "--output=local");

    assertThat(listKnownLosses("local")).containsExactly(7L);
    assertThat(CampaignFiles.read(directory.resolve("local")).scope().missingIds()).isEmpty();
  }

  @Test
  void lossThatNoCoordinatorCollectedOutlastsTheAgents() throws Exception {
    fixture.writeCampaign(1, 2, LOAD);
    LossmeterProcess monday = startNamedCampaign("monday", "monday");
    SimulatedController controller = awaitNextController();
    monday.killProcess();
    controller.publishRound(1, 7, controller.getPlan().getAgents());
    fleet.restartAgents(/* keepFiles= */ true);
    fixture.writeCampaign(1, 0, LOAD);
    runCleanCampaign("tuesday", 5);

    fleet.restartAgents(/* keepFiles= */ false);
    runCleanCampaign("wednesday", 5);

    assertThat(listKnownLosses("wednesday")).containsExactly(7L);
  }

  @Test
  void unresolvedRoundCountsAgainstTheSameSystemUnlessItIsExcluded() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    runUnresolvedCampaign();
    deleteDirectory("state");

    runCleanCampaign("tuesday", 5);

    JsonNode blocked = readReport(5, "tuesday", "--require=yes");
    assertThat(blocked.at("/profiles/0/obstacles").toString()).isEqualTo("[\"matching_finding\"]");
    assertThat(listScope(blocked, "known_losses")).isEmpty();
    for (JsonNode excluded :
        List.of(
            readReport(0, "tuesday", "--exclude=monday", "--require=yes"),
            readReport(0, "monday", "tuesday", "--exclude=monday", "--require=yes"))) {
      assertThat(listScope(excluded, "excluded_ids")).containsExactly("monday");
      assertThat(excluded.at("/profiles/0").toString())
          .contains("monday had an unresolved round", "--exclude sets aside");
    }
    fixture.startCampaign("tuesday", "--resume", "--exclude=monday").awaitExit(0);
    readReport(0, "tuesday", "--require=yes");
    fixture.runCommand(0, "verify", "tuesday");
  }

  @Test
  void unresolvedRoundOfOtherSettingsCountsOnlyIfItsManifestLacksThem() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    Path file = directory.resolve("campaign.yaml");
    Files.writeString(
        file,
        Files.readString(file)
            .replace("safe: {}", "safe: {settings: {replication.ack_point: receive}}"));
    runUnresolvedCampaign();
    fixture.writeCampaign(1, 0, LOAD);

    runCleanCampaign("tuesday");

    // 0.4.0 stored no fingerprint for an unresolved round.
    JsonNode manifest = Json.getMapper().readTree(directory.resolve(STATE_MANIFEST).toFile());
    manifest
        .path("findings")
        .forEach(finding -> ((ObjectNode) finding).remove("fingerprint_digest"));
    Files.write(directory.resolve(STATE_MANIFEST), Json.toBytes(manifest));
    readReport(5, "tuesday", "--require=yes");
  }

  /** The fixture's loss is that of async replication, which is another system. */
  @Test
  void lossOfVersion030CountsUnlessItsDirectoryShowsAnotherSystem() throws Exception {
    String legacyId = "60245867f4d0ef7a";
    Path legacyDirectory = directory.resolve("legacy");
    fixture.writeCampaign(1, 0, LOAD);
    runCleanCampaign("sunday");
    Files.writeString(
        directory.resolve(STATE_MANIFEST).resolveSibling(legacyId + ".json"),
        """
        {"campaign_id": "%s", "plan_digest": "0", "labels": {}, "output_directory": "%s",
         "generation": 0, "sequence_number": 1, "status": "ENDED", "open_attempts": [],
         "findings": {"fcc52f182f409090": {"trial_id": "0002-async-replica-lag",
           "severity": "MISSING_ACK", "lost_count": 1094, "revision": 9223372036854775807}}}
        """
            .formatted(legacyId, legacyDirectory));

    readReport(5, "sunday", "--require=yes");
    assertThat(readReport(5, "sunday", "--require=yes", "--exclude=" + legacyId).toString())
        .contains("\"excluded\":false,\"loss\":true");

    FileUtils.copyDirectory(
        new File("src/test/resources/format-7-campaign"), legacyDirectory.toFile());
    readReport(0, "sunday", "--require=yes");
    deleteDirectory("legacy");
    readReport(0, "sunday", "--require=yes");
    CampaignManifest stored =
        new CampaignManifestStore(directory.resolve("state/lossmeter"))
            .findManifest(legacyId)
            .orElseThrow();
    assertThat(stored.fingerprints().values())
        .extracting(Fingerprint::profile)
        .containsExactly("async");
  }

  @Test
  void damagedManifestWithholdsAYesAndIsNotReplacedByANewCampaign() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    runCleanCampaign("sunday");
    startCollection("monday", "monday").awaitExit(5);
    copyDirectory("monday", "backup");
    runLosingCampaign();
    Files.writeString(directory.resolve(STATE_MANIFEST), "{");
    assertThat(listScope(readReport(5, "sunday", "--require=yes"), "missing_ids"))
        .containsExactly("monday");
    assertThat(fixture.runCommand(2, "campaign", "campaign.yaml", "--id=monday", "--output=new"))
        .contains("its manifest is damaged");

    deleteDirectory("state");
    for (Path copy : listAgentManifests()) {
      Files.writeString(copy, "null");
    }
    fixture.runCommand(
        0,
        Stream.concat(Stream.of("data", "--prune-all"), fleet.listOptions().stream())
            .toArray(String[]::new));
    startCollection("backup", "monday").awaitExit(5);
    runCleanCampaign("tuesday");
    assertThat(listScope(readReport(5, "tuesday", "--require=yes"), "missing_ids"))
        .containsExactly("monday/2");
  }

  @Test
  void everyCommandUsesTheLatestBoundAlsoForABackupOrARebuild() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess first = fixture.startCampaign("night", "--id=night", "--bound=97%");
    awaitNextController().finishAttempt(0);
    first.awaitExit(0);
    fixture.runCommand(0, "report", "night", "--require=yes");
    copyDirectory("night", "backup");
    fixture.startCampaign("night", "--resume", "--bound=50%").awaitExit(0);

    fixture.runCommand(5, "report", "backup", "--require=yes");
    assertThat(fixture.readStatus("backup")).contains("safe: not yet");
    assertThat(fixture.runCommand(0, "compare", "backup", "night", "--format=json"))
        .contains("\"not_yet\"")
        .doesNotContain("\"yes\"");
    deleteDirectory("state");
    for (String output : List.of("rebuilt", "backup")) {
      fixture.startCampaign(output, "--id=night", "--require=yes").awaitExit(5);
      assertThat(CampaignFiles.read(directory.resolve(output)).targetBound()).isEqualTo(0.5);
    }
  }

  @Test
  void sealThatLeftTrialsGivesNoYesWhereItsFollowUpWouldBeUnknown() throws Exception {
    fixture.writeCampaign(2, 0, LOAD);
    LossmeterProcess first = startNamedCampaign("night", "night");
    awaitNextController().finishAttempt(0);
    awaitNextController();
    first.getHandle().destroy();
    first.awaitExit(5);
    startCollection("night", "night").awaitExit(5);
    readReport(0, "night", "--require=yes");

    deleteDirectory("state");

    assertThat(listScope(readReport(5, "night", "--require=yes"), "missing_ids"))
        .containsExactly("night/2");
    assertThat(
            listScope(readReport(0, "night", "--exclude=night/2", "--require=yes"), "excluded_ids"))
        .containsExactly("night/2");
  }

  @Test
  void exclusionKeepsALossThatOnlyTheDirectorysManifestLists() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    runCleanCampaign("sunday");
    LossmeterProcess monday = startNamedCampaign("monday", "monday");
    SimulatedController controller = awaitNextController();
    monday.waitUntil(() -> fixture.readStatus("monday").contains(": load"));
    copyDirectory("monday", "backup");
    controller.finishAttempt(7);
    monday.awaitExit(3);
    Files.write(
        directory.resolve("backup/manifest.json"),
        Files.readAllBytes(directory.resolve("monday/manifest.json")));
    deleteDirectory("state");

    JsonNode report = readReport(5, "sunday", "backup", "--exclude=monday", "--require=yes");

    assertThat(report.at("/scope/known_losses/0/lost_count").asInt()).isEqualTo(7);
  }

  @Test
  void pooledReportBehindASymbolicLinkVerifies() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    runCleanCampaign("sunday");
    Files.createSymbolicLink(
        directory.resolve("link"), Files.createDirectories(directory.resolve("volume/reports")));

    readReport(0, "sunday", "--output=link/summary");

    fixture.runCommand(0, "verify", "link/summary");
    fixture.runCommand(0, "verify", "volume/reports/summary");
  }

  private void runLosingCampaign() throws IOException {
    LossmeterProcess monday = startNamedCampaign("monday", "monday");
    awaitNextController().finishAttempt(7);
    monday.awaitExit(3);
  }

  private void runUnresolvedCampaign() throws IOException {
    LossmeterProcess monday = startNamedCampaign("monday", "monday");
    SimulatedController controller = awaitNextController();
    controller.beginFault();
    controller.abortAttempt(new Invalidity(Reason.FINAL_READ_FAILED, "the final read failed"));
    monday.awaitExit(5);
    assertThat(CampaignFiles.read(directory.resolve("monday")).totals().unresolvedRounds()).isOne();
  }

  private List<Long> listKnownLosses(String output) throws IOException {
    return fixture.readVerifiedResult(output).scope().knownLosses().stream()
        .map(KnownLoss::lostCount)
        .toList();
  }

  private List<Path> listAgentManifests() throws IOException {
    try (Stream<Path> agents = Files.list(directory.resolve("fleet"))) {
      return agents
          .map(agent -> agent.resolve("campaigns/monday.json"))
          .filter(Files::exists)
          .sorted()
          .toList();
    }
  }
}

package org.lossmeter.systemtests.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;
import org.lossmeter.coordinator.campaign.CampaignCopy;
import org.lossmeter.coordinator.campaign.CampaignSnapshot;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;
import org.lossmeter.systemtests.LossmeterProcess;

/** Loses a campaign's output directory, and rebuilds it from the agents. */
@Tag("extended")
class CampaignRebuildTest extends SimulatedCampaignFixture {
  private static final String ID = "night";

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void unresolvedAttemptOutlastsTheAgentsRestart(boolean collected) throws Exception {
    fixture.writeCampaign(2, 0, LOAD);
    LossmeterProcess first = startNamedCampaign("out", ID);
    SimulatedController controller = awaitNextController();
    controller.beginFault();
    if (!collected) {
      first.killProcess();
    }
    controller.abortAttempt(new Invalidity(Reason.FINAL_READ_FAILED, "the table is missing"));
    if (collected) {
      awaitNextController();
      first.killProcess();
    }
    deleteDirectory("out");
    fleet.restartAgents(/* keepFiles= */ true);

    LossmeterProcess second = startNamedCampaign("out", ID);
    awaitNextController().finishAttempt(0);

    second.awaitExit(5);
    assertThat(fixture.readVerifiedResult("out").totals().unresolvedAttempts()).isOne();
    assertThat(fixture.runCommand(5, "report", "out", "--bound=99%"))
        .contains("Profile safe: not yet", "final_read_failed");
  }

  @Test
  void campaignThatASignalStoppedIsRebuilt() throws Exception {
    fixture.writeCampaign(2, 0, LOAD);
    LossmeterProcess first = startNamedCampaign("out", ID);
    awaitNextController().finishAttempt(7);
    awaitNextController();
    first.getHandle().destroy();
    first.awaitExit(3);

    assertRebuiltWithLoss();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void unlistedLossStartsNoNewCampaign(boolean agentDisksLost) throws Exception {
    fixture.writeCampaign(2, 0, LOAD);
    LossmeterProcess first = startNamedCampaign("out", ID);
    awaitNextController().finishAttempt(7);
    awaitNextController();
    first.getHandle().destroy();
    first.awaitExit(3);
    deleteDirectory("out");
    if (agentDisksLost) {
      fleet.restartAgents(/* keepFiles= */ false);
    } else {
      fleet.failCallsEverywhere("listAttempts", "listCampaignAttempts");
    }

    LossmeterProcess second = startCollection("out", ID);

    assertThat(second.awaitExit(2).readStderr()).contains("lost 7 acknowledged writes");
    fleet.failCallsEverywhere();
    assertThat(fixture.startCampaign("next", "--resume", "--deadline=1s").awaitExit(5).readStderr())
        .contains("Starting campaign");
    assertThat(readReport(5, "next").at("/scope/known_losses")).hasSize(agentDisksLost ? 0 : 1);
  }

  @Test
  void resumeReopensNoAttemptWhoseAgentsHoldNothingNew() throws Exception {
    fixture.writeCampaign(3, 0, LOAD);
    LossmeterProcess first = startNamedCampaign("out", ID);
    SimulatedController losing = awaitNextController();
    losing.publishRound(1, 7, losing.getPlan().getAgents());
    losing.abortAttempt();
    SimulatedController clean = awaitNextController();
    clean.publishRound(1, 0, clean.getPlan().getAgents());
    first.getHandle().destroy();
    first.awaitExit(3);
    List<TrialSummary> expected = fixture.readVerifiedResult("out").trials();
    assertThat(fleet.countStoredAttempts()).isPositive();

    LossmeterProcess second = startCollection("out", ID);

    assertThat(second.awaitExit(3).readStderr()).doesNotContain(", attempt 1: ");
    assertThat(fixture.readVerifiedResult("out").trials()).isEqualTo(expected);
  }

  @Test
  void agentThatMissedTheResumeDoesNotEndTheCampaign() throws Exception {
    fixture.writeCampaign(2, 0, LOAD);
    startCollection("out", ID).awaitExit(5);
    Endpoint stale = fleet.listAgents().get(0);
    fleet.disconnectAgent(stale);
    LossmeterProcess first = startNamedCampaign("out", ID);
    awaitNextController().finishAttempt(7);
    awaitNextController();
    first.killProcess();
    fleet.stopAttempts();
    fleet.reconnectAgent(stale);

    assertRebuiltWithLoss();
  }

  @Test
  void rebuildIsRefusedWhileEveryAgentWithTheLossIsUnreachable() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess first = startNamedCampaign("out", ID);
    SimulatedController controller = awaitNextController();
    controller.publishRound(1, 7, controller.getPlan().getAgents());
    fixture.awaitFinding(first, "out");
    first.killProcess();
    controller.finishAttempt(7);
    deleteDirectory("out");
    controller.getPlan().getAgents().forEach(fleet::disconnectAgent);

    assertThat(startNamedCampaign("out", ID).awaitExit(2).readStderr())
        .contains(controller.getPlan().attemptId(), "lost 7 acknowledged writes");

    for (Endpoint agent : controller.getPlan().getAgents()) {
      fleet.reconnectAgent(agent);
    }
    startNamedCampaign("out", ID).awaitExit(3);
    assertThat(fixture.readVerdicts("out")).containsExactly(List.of(Verdict.LOSS));
  }

  @Test
  void rebuildIsPendingWhileEveryAgentOfAStartedAttemptIsUnreachable() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess first = startNamedCampaign("out", ID);
    SimulatedController controller = awaitNextController();
    first.killProcess();
    controller.finishAttempt(7);
    deleteDirectory("out");
    controller.getPlan().getAgents().forEach(fleet::disconnectAgent);

    LossmeterProcess second = startNamedCampaign("out", ID);
    awaitNextController().finishAttempt(0);
    assertThat(second.awaitExit(5).readStderr()).contains(controller.getPlan().attemptId());
    assertThat(fixture.runCommand(5, "report", "out", "--bound=96%"))
        .contains("Profile safe: not yet");

    copyDirectory("out", "discarded");
    deleteDirectory(fixture.findFirstAttempt("discarded").toString());
    startNamedCampaign("discarded", ID).awaitExit(0);
    fixture.runCommand(5, "report", "out", "discarded");

    for (Endpoint agent : controller.getPlan().getAgents()) {
      fleet.reconnectAgent(agent);
    }
    startNamedCampaign("out", ID).awaitExit(3);
    assertThat(fixture.readVerdicts("out"))
        .containsExactly(List.of(Verdict.LOSS, Verdict.ZERO_LOSS));
  }

  @Test
  void rebuildFromStaleManifestsIsPendingUntilEveryAgentHasReplied() throws Exception {
    fixture.writeCampaign(2, 0, LOAD);
    LossmeterProcess first = startNamedCampaign("out", ID);
    SimulatedController clean = awaitNextController();
    fleet.failCallsEverywhere("storeCampaignManifest");
    clean.finishAttempt(0);
    SimulatedController losing = awaitNextController();
    first.killProcess();
    losing.finishAttempt(7);
    fleet.failCallsEverywhere();
    deleteDirectory("out");
    deleteDirectory("state");
    losing.getPlan().getAgents().forEach(fleet::disconnectAgent);

    for (int runCount = 0; runCount < 2; runCount++) {
      startCollection("out", ID).awaitExit(5);
      assertThat(fixture.readVerifiedResult("out").trials()).allMatch(TrialSummary::pending);
    }

    for (Endpoint agent : losing.getPlan().getAgents()) {
      fleet.reconnectAgent(agent);
    }
    startNamedCampaign("out", ID).awaitExit(3);
    assertThat(fixture.readVerifiedResult("out").trials()).noneMatch(TrialSummary::pending);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void deadAgentDelaysARebuildOnlyWithoutTheStateDirectory(boolean stateLost) throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    List<Endpoint> agents = new ArrayList<>(fleet.listAgents());
    fleet.disconnectAgent(agents.remove(0));
    LossmeterProcess first = startNamedCampaign("out", ID);
    SimulatedController controller = awaitNextController();
    first.waitUntil(() -> fixture.readStatus("out").contains(": load"));
    first.killProcess();
    controller.finishAttempt(0);
    deleteDirectory("out");

    if (stateLost) {
      deleteDirectory("state");
      assertThat(startNamedCampaign("out", ID).awaitExit(5).readStderr())
          .contains("have not replied");
      Files.write(directory.resolve("fleet/inventory.yaml"), Json.toBytes(Map.of("hosts", agents)));
    }

    startNamedCampaign("out", ID).awaitExit(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rebuildKnowsAnAttemptThatNoReachableAgentKnows(boolean stateLost) throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    List<Endpoint> uninformed = fleet.listAgents().subList(0, 6);
    uninformed.forEach(fleet::disconnectAgent);
    LossmeterProcess first = startNamedCampaign("out", ID);
    SimulatedController controller = awaitNextController();
    first.waitUntil(() -> fixture.readStatus("out").contains(": load"));
    first.killProcess();
    controller.finishAttempt(7);
    deleteDirectory("out");
    if (stateLost) {
      deleteDirectory("state");
    }
    fleet.listAgents().subList(6, 12).forEach(fleet::disconnectAgent);
    for (Endpoint agent : uninformed) {
      fleet.reconnectAgent(agent);
    }

    String stderr = startCollection("out", ID).awaitExit(5).readStderr();

    assertThat(stderr).contains(stateLost ? "have not replied" : controller.getPlan().attemptId());
    assertThat(listScope(readReport(5, "out"), "unsealed_ids")).containsExactly(ID);

    for (Endpoint agent : fleet.listAgents().subList(6, 12)) {
      fleet.reconnectAgent(agent);
    }
    startCollection("out", ID).awaitExit(3);
    assertThat(fixture.readVerdicts("out")).containsExactly(List.of(Verdict.LOSS));
  }

  @Test
  void chosenIdNeedsHalfOfTheAgentsAndIsSealedBesideADeadOne() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    List<Endpoint> unreachable = fleet.listAgents().subList(0, 7);
    unreachable.forEach(fleet::disconnectAgent);

    assertThat(startCollection("out", ID).awaitExit(2).readStderr())
        .contains("only 5 of 12 agents");
    assertThat(directory.resolve("out")).doesNotExist();

    for (Endpoint agent : unreachable.subList(0, 2)) {
      fleet.reconnectAgent(agent);
    }
    runCleanCampaign("out");
    assertThat(getAnswer(readReport(0, "out"))).isEqualTo("yes");
  }

  @Test
  void attemptOnAgentsThatLeftTheInventoryIsPendingAndBlocksNoLaterNight() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess monday = startNamedCampaign("disk/monday", ID);
    SimulatedController controller = awaitNextController();
    monday.killProcess();
    deleteDirectory("disk");
    List<Endpoint> remaining = new ArrayList<>(fleet.listAgents());
    remaining.removeAll(controller.getPlan().getAgents());
    Files.write(
        directory.resolve("fleet/inventory.yaml"), Json.toBytes(Map.of("hosts", remaining)));

    LossmeterProcess tuesday = startCollection("disk/tuesday", ID);
    assertThat(tuesday.awaitExit(5).readStderr()).contains(controller.getPlan().attemptId());
    assertThat(fixture.readVerifiedResult("disk/tuesday").trials().get(0).pending()).isTrue();

    LossmeterProcess wednesday = startNight("disk/wednesday");
    awaitNextController().finishAttempt(0);
    wednesday.awaitExit(0);
    assertThat(getAnswer(readReport(0, "disk/wednesday"))).isEqualTo("not_yet");
    assertThat(getAnswer(readReport(0, "disk/wednesday", "--exclude=" + ID))).isEqualTo("yes");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void userWithoutAPasswdEntryStoresFindingsUnderHome(boolean hasHome) throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    Path home =
        hasHome
            ? Files.createDirectory(directory.resolve("home"))
            : directory.resolve("lossmeter-" + Files.getAttribute(directory, "unix:uid"));
    List<String> arguments = new ArrayList<>(List.of("campaign", "campaign.yaml", "--output=out"));
    arguments.addAll(fleet.listOptions());
    // Java 17 sets user.home to "?" for such a user.
    List<String> environment =
        List.of(
            "JDK_JAVA_OPTIONS=-Duser.home=?",
            "XDG_STATE_HOME=",
            "HOME=" + (hasHome ? home : ""),
            "TMPDIR=" + directory);

    try (LossmeterProcess campaign = new LossmeterProcess(directory, arguments, environment)) {
      awaitNextController().finishAttempt(7);
      campaign.awaitExit(3);
    }

    assertThat(home.resolve(".local/state/lossmeter")).isNotEmptyDirectory();
    assertThat(directory.resolve("?")).doesNotExist();
  }

  @Test
  void onlyALaterCopyEndsThePendingTrialsOfAKilledCampaign() throws Exception {
    fixture.writeCampaign(2, 0, LOAD);
    startCollection("out", ID).awaitExit(5);
    copyDirectory("out", "earlier");
    LossmeterProcess first = startNamedCampaign("out", ID);
    SimulatedController controller = awaitNextController();
    first.waitUntil(() -> fixture.readStatus("out").contains("1 running"));
    first.killProcess();
    controller.finishAttempt(0);
    Files.move(directory.resolve("out"), directory.resolve("killed"));
    startCollection("out", ID).awaitExit(5);

    assertThat(fixture.runCommand(5, "report", "out", "killed", "--bound=96%"))
        .contains("Profile safe: yes");
    assertThat(
            Json.getMapper()
                .readTree(fixture.runCommand(5, "report", "earlier", "killed", "--format=json"))
                .findValues("pending"))
        .hasSize(2);
  }

  @Test
  void backupFromBeforeALossFetchesItOrIsNotResumed() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    startCollection("out", ID).awaitExit(5);
    copyDirectory("out", "backup");
    copyDirectory("out", "second-backup");
    LossmeterProcess campaign = startNight("out");
    awaitNextController().finishAttempt(7);
    campaign.awaitExit(3);

    startNight("backup").awaitExit(3);

    assertThat(fixture.readVerdicts("backup")).containsExactly(List.of(Verdict.LOSS));
    fleet.restartAgents(/* keepFiles= */ false);
    assertThat(startNight("second-backup").awaitExit(2).readStderr())
        .contains("lost 7 acknowledged writes");
  }

  @Test
  void backupWithoutTheStateDirectoryIsPendingUntilEveryAgentHasReplied() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    startCollection("out", ID).awaitExit(5);
    copyDirectory("out", "backup");
    List<Endpoint> staleAgents = fleet.listAgents().subList(0, 6);
    staleAgents.forEach(fleet::disconnectAgent);
    LossmeterProcess original = startNamedCampaign("out", ID);
    awaitNextController().finishAttempt(7);
    original.awaitExit(3);
    deleteDirectory("out");
    deleteDirectory("state");
    fleet.listAgents().subList(6, 12).forEach(fleet::disconnectAgent);
    for (Endpoint agent : staleAgents) {
      fleet.reconnectAgent(agent);
    }

    LossmeterProcess restored = startNamedCampaign("backup", ID);
    awaitNextController().finishAttempt(0);

    assertThat(restored.awaitExit(5).readStderr()).contains("have not replied");
    assertThat(fixture.readVerifiedResult("backup").trials()).allMatch(TrialSummary::pending);
  }

  @Test
  void copyWithoutAGenerationIsPendingUntilAnotherCountsItsUnlistedAttempts() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess campaign = startNamedCampaign("out", ID);
    awaitNextController().finishAttempt(0);
    campaign.awaitExit(0);
    Files.delete(directory.resolve("out/progress.json"));
    TrialSummary counted = fixture.readVerifiedResult("out").trials().get(0);
    TrialSummary empty = counted.withAttempts(List.of());
    TrialSummary uncounted =
        counted.withAttempts(List.of(counted.attempts().get(0).withCounts(null)));
    copyDirectory("out", "backup");

    assertThat(isBackupPending(empty, counted, /* running= */ false)).isFalse();
    assertThat(isBackupPending(empty, counted, /* running= */ true)).isTrue();
    assertThat(isBackupPending(empty, empty, /* running= */ false)).isTrue();
    assertThat(isBackupPending(empty, uncounted, /* running= */ false)).isTrue();
    assertThat(isBackupPending(empty.withPending(true), counted, /* running= */ false)).isTrue();
  }

  /** Publishes {@code backupTrial} in "backup", and pools it with {@code otherTrial} of "out". */
  private boolean isBackupPending(
      TrialSummary backupTrial, TrialSummary otherTrial, boolean running) throws Exception {
    CampaignResult result = fixture.readVerifiedResult("out");
    Path backupDirectory = directory.resolve("backup");
    Files.write(
        backupDirectory.resolve("campaign.json"),
        Json.toBytes(
            CampaignResult.of(result.campaigns(), result.settings(), List.of(backupTrial))));
    CampaignCopy backup =
        CampaignCopy.of(backupDirectory, CampaignSnapshot.read(backupDirectory).result(), running);
    CampaignCopy other =
        CampaignCopy.of(
            directory.resolve("out"),
            CampaignResult.of(result.campaigns(), result.settings(), List.of(otherTrial)),
            /* running= */ false);
    return backup.resolvePendingTrials(List.of(backup, other)).trials().get(0).pending();
  }

  private void assertRebuiltWithLoss() throws Exception {
    String campaignId = fixture.readCampaignId("out");
    deleteDirectory("out");

    LossmeterProcess second = startNamedCampaign("out", ID);
    second.waitUntil(() -> Files.exists(directory.resolve("out/identity.json")));
    assertThat(fixture.readCampaignId("out")).isEqualTo(campaignId);
    awaitNextController().finishAttempt(0);

    second.awaitExit(3);
    assertThat(fixture.readVerdicts("out"))
        .containsExactly(List.of(Verdict.LOSS), List.of(Verdict.INVALID, Verdict.ZERO_LOSS));
  }
}

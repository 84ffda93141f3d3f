package org.lossmeter.systemtests.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.result.Verdict.INVALID;
import static org.lossmeter.result.Verdict.LOSS;
import static org.lossmeter.result.Verdict.ZERO_LOSS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;
import org.lossmeter.coordinator.campaign.CampaignIdentity;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.DataFiles;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.systemtests.LossmeterProcess;

/** Fails machines and the coordinator while a real coordinator schedules simulated trials. */
@Tag("extended")
class InventoryCampaignTest extends SimulatedCampaignFixture {
  @Test
  void boundsRerunsAndContinuesWithoutUnreachableMachine() throws Exception {
    Endpoint unreachable = fleet.listAgents().get(0);
    fleet.disconnectAgent(unreachable);
    fixture.writeCampaign(2, 1, LOAD);
    LossmeterProcess campaign = fixture.startCampaign("out", "--parallel=1");

    for (int index = 0; index < 3; index++) {
      fleet
          .awaitControllers(index + 1)
          .get(index)
          .abortAttempt(new Invalidity(Reason.HARNESS_FAILED, "a worker keeps crashing"));
    }
    fleet.awaitControllers(4).get(3).finishAttempt(0);

    assertThat(campaign.awaitExit(5).readStderr()).contains(unreachable + " is unreachable");
    assertThat(fixture.readVerdicts("out"))
        .containsExactly(List.of(INVALID, INVALID), List.of(INVALID, ZERO_LOSS));
  }

  @Test
  void sendsNoFurtherTrialToMachineThatFailedAStart() throws Exception {
    fleet.failCalls(1, "startAttempt");
    fixture.writeCampaign(1, 1, LOAD);
    LossmeterProcess campaign = fixture.startCampaign("out");

    SimulatedController rerun = fleet.awaitControllers(2).get(1);
    assertThat(rerun.getPlan().getAgents()).doesNotContain(fleet.listAgents().get(1));
    rerun.finishAttempt(0);

    assertThat(campaign.awaitExit(0).readStderr()).contains("No space left on device");
    assertThat(fixture.readVerdicts("out")).containsExactly(List.of(INVALID, ZERO_LOSS));
  }

  @Test
  void rerunsAttemptThatNoAgentKnowsWithoutAwaitingItsDeadline() throws Exception {
    fixture.writeCampaign(1, 1, LOAD);
    LossmeterProcess campaign = fixture.startCampaign("out");
    awaitNextController();
    campaign.waitUntil(() -> fixture.readStatus("out").contains(": load"));

    fleet.restartAgents(/* keepFiles= */ false);
    awaitNextController().finishAttempt(0);

    campaign.awaitExit(0);
    assertThat(fixture.readVerdicts("out")).containsExactly(List.of(INVALID, ZERO_LOSS));
  }

  @Test
  void refusesTrialOnAnIdleAgentOfARunningCampaign() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess campaign = fixture.startCampaign("out");
    SimulatedController controller = awaitNextController();
    List<Endpoint> idle = new ArrayList<>(fleet.listAgents());
    idle.removeAll(controller.getPlan().getAgents());
    Files.write(directory.resolve("idle.yaml"), Json.toBytes(Map.of("hosts", idle)));

    assertThat(
            fixture.runCommand(
                2,
                "trial",
                "--output=trial",
                "--inventory=idle.yaml",
                "--credentials=fleet/credentials"))
        .contains("in use by another run (" + fixture.readCampaignId("out") + ")");

    controller.finishAttempt(0);
    campaign.awaitExit(0);
  }

  @Test
  void rebuildsCampaignOnEmptyDiskAndFencesOldCoordinator() throws Exception {
    fixture.writeCampaign(3, 0, LOAD);
    LossmeterProcess old = fixture.startCampaign("old", "--parallel=1");
    fleet.awaitControllers(1).get(0).finishAttempt(7);
    SimulatedController running = fleet.awaitControllers(2).get(1);
    running.awaitStart();
    String campaignId = fixture.readCampaignId("old");
    assertThat(fixture.startCampaign("new", "--resume").awaitExit(2).readStderr())
        .contains("another run", "--id " + campaignId);
    LossmeterProcess replacement = fixture.startCampaign("new", "--id=" + campaignId);
    assertThat(old.awaitExit(1).readStderr()).contains("newer coordinator");
    running.finishAttempt(0);
    fleet.awaitControllers(3).get(2).finishAttempt(0);

    replacement.awaitExit(3);
    assertThat(fixture.readVerdicts("new"))
        .containsExactly(List.of(LOSS), List.of(ZERO_LOSS), List.of(ZERO_LOSS));
    CampaignResult result = fixture.readVerifiedResult("new");
    assertThat(result.totals().counts().lost()).isEqualTo(7);
    assertThat(CampaignIdentity.readFrom(directory.resolve("new")))
        .isEqualTo(CampaignIdentity.readFrom(directory.resolve("old")));
    assertThat(result.scope().includedIds()).containsExactly(campaignId);
  }

  @Test
  void collectsTrialThatFinishedWhileCoordinatorWasDown() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess campaign = fixture.startCampaign("out");
    SimulatedController controller = fleet.awaitControllers(1).get(0);
    controller.awaitStart();

    campaign.killProcess();
    controller.finishAttempt(1);

    fixture.startCampaign("out", "--resume").awaitExit(3);
    assertThat(fixture.readVerdicts("out")).containsExactly(List.of(LOSS));
  }

  @Test
  void startsNewNightWithNewSeedBesideKeptDataAndPrunesIt() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess first = fixture.startCampaign("first", "--resume");
    SimulatedController earlier = fleet.awaitControllers(1).get(0);
    // Simulated trials have no data directories, so this stands for the coordinator's decision.
    try (Stream<Path> attempts = Files.list(directory.resolve("first/trials"))) {
      DataFiles.write(
          attempts.findFirst().orElseThrow().resolve(DataFiles.KEPT), Map.of("database-1", 1L));
    }
    earlier.finishAttempt(0);
    first.awaitExit(0);

    LossmeterProcess second = fixture.startCampaign("second", "--resume");
    SimulatedController later = fleet.awaitControllers(2).get(1);
    later.finishAttempt(0);
    second.awaitExit(0);
    List<String> prune = new ArrayList<>(List.of("data", "--prune-all"));
    prune.addAll(fleet.listOptions());

    assertThat(later.getPlan().settings().seed()).isNotEqualTo(earlier.getPlan().settings().seed());
    assertThat(fleet.countStoredAttempts()).isPositive();
    assertThat(new LossmeterProcess(directory, prune).awaitExit(0).readStdout())
        .contains(earlier.getPlan().attemptId());
    assertThat(fleet.countStoredAttempts()).isZero();
  }

  @Test
  void startsNewNightBesideAttemptThatMissedCleanUp() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess first = fixture.startCampaign("first", "--resume");
    SimulatedController earlier = fleet.awaitControllers(1).get(0);
    first.waitUntil(() -> fixture.readStatus("first").contains(": load"));
    Endpoint unreachable = earlier.getPlan().getProcess("ledger-3").agent();
    fleet.disconnectAgent(unreachable);
    earlier.finishAttempt(0);
    first.awaitExit(0);
    fleet.stopAttempts();
    fleet.reconnectAgent(unreachable);

    LossmeterProcess second = fixture.startCampaign("second", "--resume");
    second.awaitStderr("Starting campaign");
    fleet.awaitControllers(2).get(1).finishAttempt(1);

    second.awaitExit(3);
  }

  @Test
  void movesControllerWhenItsMachineIsLost() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess campaign = fixture.startCampaign("out");
    SimulatedController original = fleet.awaitControllers(1).get(0);
    campaign.waitUntil(() -> fixture.readStatus("out").contains(": load"));

    fleet.disconnectAgent(original.getAgent());
    SimulatedController replacement = fleet.awaitControllers(2).get(1);
    replacement.finishAttempt(0);

    campaign.awaitExit(0);
    assertThat(replacement.getPlan().controllerGeneration()).isEqualTo(1);
    assertThat(replacement.getPlan().getProcesses(Role.DATABASE))
        .extracting(ProcessPlan::agent)
        .doesNotContain(replacement.getAgent());
    assertThat(fixture.readVerdicts("out")).containsExactly(List.of(ZERO_LOSS));
  }

  @Test
  void reportsLossFromMachineThatReturnsAfterCleanRerunStarted() throws Exception {
    fixture.writeCampaign(1, 1, LOAD);
    LossmeterProcess campaign = fixture.startCampaign("out");
    SimulatedController first = fleet.awaitControllers(1).get(0);
    campaign.waitUntil(() -> fixture.readStatus("out").contains(": load"));
    ProcessPlan ledgerNode = first.getPlan().getProcess("ledger-1");

    fleet.disconnectAgent(ledgerNode.agent());
    first.commitRecording(3, List.of(ledgerNode));
    first.abortAttempt();
    SimulatedController rerun = fleet.awaitControllers(2).get(1);
    campaign.awaitStderr(ledgerNode.agent() + " is lost");
    fleet.reconnectAgent(ledgerNode.agent());
    campaign.awaitStderr(ledgerNode.agent() + " is reachable");
    rerun.finishAttempt(0);

    campaign.awaitExit(3);
    assertThat(fixture.readVerdicts("out")).containsExactly(List.of(LOSS, ZERO_LOSS));
  }

  @Test
  void stopsRunningTrialAtDeadlineWithPartialResult() throws Exception {
    fixture.writeCampaign(3, 0, LOAD);
    LossmeterProcess campaign = fixture.startCampaign("out", "--deadline=40s", "--parallel=2");

    assertThat(campaign.awaitExit(5).readStdout()).contains("no evidence");
    assertThat(campaign.readStderr()).contains("Stopped by the campaign's deadline");
    assertThat(fixture.readVerdicts("out"))
        .containsExactly(List.of(INVALID), List.of(INVALID), List.of());
    assertThat(fixture.readVerifiedResult("out").scope().unsealedIds()).isEmpty();
  }

  @Test
  void refusesToResumeWithDamagedRecordingOrOtherSettings() throws Exception {
    fixture.writeCampaign(1, 1, LOAD);
    LossmeterProcess campaign = fixture.startCampaign("out", "--data-budget=0");
    fleet.awaitControllers(1).get(0).finishAttempt(1);
    campaign.awaitExit(3);
    String attempt =
        fixture.readVerifiedResult("out").trials().get(0).attempts().get(0).directory();

    Files.writeString(directory.resolve("out/" + attempt + "/recording/state.csv"), "");
    assertThat(fixture.startCampaign("out", "--resume").awaitExit(2).readStderr())
        .contains("is damaged");

    fixture.writeCampaign(2, 1, LOAD);
    assertThat(fixture.startCampaign("out", "--resume").awaitExit(2).readStderr())
        .contains("other settings");
  }
}

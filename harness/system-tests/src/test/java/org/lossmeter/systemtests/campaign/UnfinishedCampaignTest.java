package org.lossmeter.systemtests.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;
import org.lossmeter.coordinator.campaign.OutputLock;
import org.lossmeter.recording.Reason;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.systemtests.LossmeterProcess;

/** Reads campaigns whose {@code campaign.json} lags behind their attempts' directories. */
@Tag("extended")
class UnfinishedCampaignTest extends SimulatedCampaignFixture {
  /** One clean round gives a bound of 95%. */
  private static final String BOUND = "--bound=96%";

  @Test
  void everyCommandCountsTheLossOfAKilledCampaignOnce() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess clean = startNight("clean");
    awaitNextController().finishAttempt(0);
    clean.awaitExit(0);
    assertThat(fixture.runCommand(0, "report", "clean", BOUND)).contains("Profile safe: yes");

    LossmeterProcess campaign = startNight("out");
    SimulatedController controller = awaitNextController();
    assertThat(fixture.runCommand(5, "report", "clean", "out", BOUND))
        .contains("Profile safe: not yet", "unfinished attempt");
    controller.publishRound(1, 7, controller.getPlan().getAgents());
    fixture.awaitFinding(campaign, "out");
    assertThat(readPooledLoss("clean", "out")).isEqualTo(7);
    campaign.killProcess();

    assertThat(readPooledLoss("clean", "out")).isEqualTo(7);
    assertThat(fixture.readStatus("out")).contains("Profile safe: no");
    assertThat(fixture.runCommand(4, "verify", "out")).contains("omits the findings", "--resume");

    copyDirectory("out", "killed");
    controller.finishAttempt(9);
    startNight("out").awaitExit(3);
    assertThat(readPooledLoss("killed", "clean", "out")).isEqualTo(9);
    assertThat(readPooledLoss("out", "killed")).isEqualTo(9);
    fixture.runCommand(0, "verify", "out");
  }

  @Test
  void uncollectedAttemptFailsVerificationAndHasNoUpperBound() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess clean = startNight("clean");
    awaitNextController().finishAttempt(0);
    clean.awaitExit(0);
    LossmeterProcess campaign = startNight("out");
    SimulatedController controller = awaitNextController();
    assertThat(fixture.runCommand(5, "report", "clean", "out")).contains("0 lost in 1 failover");
    campaign.killProcess();
    controller.finishAttempt(7);

    assertThat(fixture.runCommand(4, "verify", "out")).contains("unfinished attempt", "--resume");
    assertThat(fixture.runCommand(5, "report", "clean", "out"))
        .contains(
            "0 lost in 1 failover, unknown in 1 attempt",
            "1 trial still to be collected)",
            "1 injected fault went uncounted")
        .doesNotContain("lost in 2 failovers", "(exact)");

    copyDirectory("out", "killed");
    startNight("out").awaitExit(3);
    fixture.runCommand(0, "verify", "out");
    assertThat(fixture.runCommand(3, "report", "clean", "killed", "out"))
        .contains("7 lost in 1 of 2 failovers")
        .doesNotContain("at least 7");
  }

  @Test
  void partialCopyOfAKilledCampaignIsRefused() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess campaign = startNight("out");
    SimulatedController controller = awaitNextController();
    controller.publishRound(1, 7, controller.getPlan().getAgents());
    fixture.awaitFinding(campaign, "out");
    campaign.killProcess();
    fleet.restartAgents(/* keepFiles= */ false);

    copyDirectory("out", "copy");
    Files.delete(fixture.findFirstAttempt("copy").resolve("attempt.json"));
    assertRefused("copy", "no attempt.json");

    FileUtils.deleteDirectory(fixture.findFirstAttempt("out").resolve("segments").toFile());
    assertRefused("out", "progress.json shows");
  }

  @Test
  void recordingThatCampaignJsonOmitsIsCountedOrRefused() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess campaign = startNight("out");
    SimulatedController controller = awaitNextController();
    byte[] backup = Files.readAllBytes(directory.resolve("out/campaign.json"));
    controller.finishAttempt(7);
    campaign.awaitExit(3);
    Files.write(directory.resolve("out/campaign.json"), backup);
    Files.move(directory.resolve("out/trials"), directory.resolve("archive"));
    Files.createSymbolicLink(directory.resolve("out/trials"), Path.of("../archive"));

    assertThat(fixture.readStatus("out"))
        .contains("Profile safe: no", "lost 7 acknowledged writes");
    assertThat(fixture.runCommand(4, "verify", "out")).contains("not listed in campaign.json");
    assertThat(readPooledLoss("out")).isEqualTo(7);
    Path stray =
        Files.createSymbolicLink(
            directory.resolve("archive/stray"), fixture.findFirstAttempt("out").toRealPath());
    assertThat(fixture.runCommand(4, "report", "out"))
        .contains("stray", "not listed in campaign.json");
    Files.delete(stray);
    OutputLock liveCoordinator = OutputLock.acquire(directory.resolve("out"));
    try (liveCoordinator) {
      assertThat(readPooledLoss("out")).isEqualTo(7);
    }

    Path attempt = fixture.findFirstAttempt("out");
    Files.delete(attempt.resolve("recording/SHA256SUMS"));
    Files.delete(attempt.resolve("result.json"));
    // An agent would deliver the recording again.
    fleet.restartAgents(/* keepFiles= */ false);
    assertRefused("out", "is damaged");
    assertThat(attempt.resolve("recording/outcomes.csv")).content().contains("acknowledged");
  }

  @Test
  void resumeDeletesTheReportsOfTheEarlierRun() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    fixture.startCampaign("out", "--deadline=1s").awaitExit(5);
    assertThat(directory.resolve("out/report.html")).exists();

    startNight("out");
    awaitNextController();

    assertThat(directory.resolve("out")).isDirectoryNotContaining("glob:**/{report.*,junit.xml}");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7})
  void returningMachineAddsItsFindingsToAnInvalidAttempt(int knownLossCount) throws Exception {
    fixture.writeCampaign(2, 0, LOAD);
    LossmeterProcess campaign = startNight("out");
    SimulatedController first = awaitNextController();
    Endpoint isolated = first.getPlan().getProcess("ledger-1").agent();
    first.publishRound(1, knownLossCount, first.getPlan().getAgents());
    if (knownLossCount > 0) {
      fixture.awaitFinding(campaign, "out");
    } else {
      campaign.waitUntil(() -> fixture.readStatus("out").contains(": load"));
    }
    fleet.disconnectAgent(isolated);
    first.publishRound(2, 5, List.of(isolated));
    first.abortAttempt();
    SimulatedController second = awaitNextController();
    campaign.awaitStderr(isolated + " is lost");
    fleet.reconnectAgent(isolated);
    campaign.awaitStderr(isolated + " is reachable");
    second.finishAttempt(0);

    campaign.awaitExit(3);
    CampaignResult result = fixture.readVerifiedResult("out");
    assertThat(result.totals().lossBounds().lower()).isEqualTo(knownLossCount + 5);
    assertThat(result.trials().get(0).attempts().get(0).reasons())
        .containsExactly(Reason.LEDGER_MAJORITY_LOST);
  }

  @Test
  void lossThatALaterSegmentWithdrawsDoesNotBlockTheCampaign() throws Exception {
    fixture.writeCampaign(1, 1, LOAD);
    LossmeterProcess campaign = startNight("out");
    SimulatedController first = awaitNextController();
    first.publishOpenRound(7);
    fixture.awaitFinding(campaign, "out");
    first.publishRound(1, 0, first.getPlan().getAgents());
    first.abortAttempt();
    awaitNextController().finishAttempt(0);

    campaign.awaitExit(0);
    startNight("out").awaitExit(0);
  }

  @Test
  void resumeNeedsTheAgentsOfAnUnfinishedAttempt() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess campaign = startNight("out");
    SimulatedController controller = awaitNextController();
    campaign.killProcess();
    controller.finishAttempt(7);
    List<Endpoint> others = new ArrayList<>(fleet.listAgents());
    others.removeAll(controller.getPlan().getAgents());
    Files.write(directory.resolve("others.yaml"), Json.toBytes(Map.of("hosts", others)));
    String[] resume = {"campaign", "campaign.yaml", "--output=out", "--resume", "--deadline=1s"};

    assertThat(fixture.runCommand(2, resume)).contains("the same --inventory");
    assertThat(
            fixture.runCommand(
                2,
                Stream.concat(
                        Stream.of(resume),
                        Stream.of("--inventory=others.yaml", "--credentials=fleet/credentials"))
                    .toArray(String[]::new)))
        .contains("the same --inventory");

    startNight("out").awaitExit(3);
  }

  @Test
  void attemptThatRanWithoutACoordinatorIsPendingUntilItsAgentsReply() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess killed = startNight("out");
    SimulatedController first = awaitNextController();
    killed.killProcess();
    first.finishAttempt(7);
    first.getPlan().getAgents().forEach(fleet::disconnectAgent);

    LossmeterProcess resumed = startNight("out");
    awaitNextController().finishAttempt(0);
    assertThat(resumed.awaitExit(5).readStderr()).contains("ran on without a coordinator");
    assertThat(fixture.runCommand(5, "report", "out", BOUND)).contains("Profile safe: not yet");
    startNight("out").awaitExit(5);

    for (Endpoint agent : first.getPlan().getAgents()) {
      fleet.reconnectAgent(agent);
    }
    byte[] staleResult = Files.readAllBytes(directory.resolve("out/campaign.json"));
    startNight("out").awaitExit(3);
    assertThat(fixture.readVerdicts("out"))
        .containsExactly(List.of(Verdict.LOSS, Verdict.ZERO_LOSS));

    // The state after a kill between the recording's return and the rewrite of campaign.json.
    Files.write(directory.resolve("out/campaign.json"), staleResult);
    assertThat(readPooledLoss("out")).isEqualTo(7);
    fixture.runCommand(4, "verify", "out");
  }

  @Test
  void resumeAdoptsAPendingAttemptThatStillRuns() throws Exception {
    SimulatedController controller = interruptPartitionedCoordinator();

    LossmeterProcess resumed = fixture.startCampaign("out", "--resume", "--deadline=1s");
    resumed.awaitStderr("Finishing the current round");
    controller.finishAttempt(7);

    resumed.awaitExit(3);
    assertThat(fixture.readVerdicts("out")).containsExactly(List.of(Verdict.LOSS));
  }

  @Test
  void abortOfAPendingAttemptReplacesItsInterruption() throws Exception {
    interruptPartitionedCoordinator().abortAttempt();
    fleet.stopAttempts();

    fixture.startCampaign("out", "--resume", "--deadline=1s").awaitExit(5);

    assertThat(fixture.readVerifiedResult("out").trials().get(0).attempts().get(0).reasons())
        .containsExactly(Reason.LEDGER_MAJORITY_LOST);
  }

  @Test
  void attemptThatAPartitionedCoordinatorCouldNotStopIsPending() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess campaign = startNight("out");
    SimulatedController controller = awaitNextController();
    campaign.waitUntil(() -> fixture.readStatus("out").contains("1 running"));
    fleet.listAgents().forEach(fleet::disconnectAgent);
    controller.finishAttempt(7);

    campaign.getHandle().destroy();
    campaign.awaitExit(5);

    assertThat(fixture.readVerifiedResult("out").trials().get(0).pending()).isTrue();
    for (Endpoint agent : fleet.listAgents()) {
      fleet.reconnectAgent(agent);
    }
    startNight("out").awaitExit(3);
  }

  @Test
  void shortDeadlineLetsAnAdoptedAttemptFinishItsRound() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess killed = startNight("out");
    SimulatedController controller = awaitNextController();
    killed.killProcess();
    controller.beginFault();

    LossmeterProcess resumed = fixture.startCampaign("out", "--resume", "--deadline=1s");
    resumed.awaitStderr("Finishing the current round");
    assertThat(resumed.readStderr()).doesNotContain("at most 0 s");
    controller.finishAttempt(7);

    resumed.awaitExit(3);
    assertThat(fixture.readVerdicts("out")).containsExactly(List.of(Verdict.LOSS));
  }

  @Test
  void attemptDirectoryFromBeforeAShownLossIsRefused() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess campaign = startNight("out");
    SimulatedController controller = awaitNextController();
    controller.publishRound(1, 0, controller.getPlan().getAgents());
    controller.publishRound(2, 7, controller.getPlan().getAgents());
    fixture.awaitFinding(campaign, "out");
    campaign.killProcess();
    fleet.restartAgents(/* keepFiles= */ false);

    try (Stream<Path> versions = Files.list(fixture.findFirstAttempt("out").resolve("segments"))) {
      Files.delete(versions.max(Comparator.naturalOrder()).orElseThrow());
    }

    assertRefused("out", "progress.json shows");
  }

  /** Returns the controller of an attempt that the request to stop did not reach. */
  private SimulatedController interruptPartitionedCoordinator() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess campaign = startNight("out");
    SimulatedController controller = awaitNextController();
    campaign.waitUntil(() -> fixture.readStatus("out").contains(": load"));
    fleet.listAgents().forEach(fleet::disconnectAgent);
    campaign.getHandle().destroy();
    campaign.awaitExit(5);
    controller.beginFault();
    for (Endpoint agent : fleet.listAgents()) {
      fleet.reconnectAgent(agent);
    }
    return controller;
  }

  private void assertRefused(String output, String expectedCause) throws IOException {
    for (String command : List.of("status", "report", "verify")) {
      assertThat(fixture.runCommand(4, command, output))
          .contains(expectedCause)
          .doesNotContain("Profile safe");
    }
    assertThat(startNight(output).awaitExit(2).readStderr()).contains(expectedCause);
  }

  /** Also checks that the answer is no. */
  private long readPooledLoss(String... outputs) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("report", BOUND, "--format=json"));
    arguments.addAll(List.of(outputs));
    JsonNode report =
        Json.getMapper()
            .readTree(new LossmeterProcess(directory, arguments).awaitExit(3).readStdout());
    assertThat(report.at("/profiles/0/answer").asText()).isEqualTo("no");
    return report.at("/totals/loss_bounds/lower").asLong();
  }
}

package org.lossmeter.systemtests.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;
import org.lossmeter.coordinator.attempt.AttemptDirectory;
import org.lossmeter.coordinator.campaign.CampaignProgress;
import org.lossmeter.coordinator.fleet.MachineStatus;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.trial.InvalidityRules;
import org.lossmeter.systemtests.LossmeterProcess;

/** A failure between the coordinator and its agents may delay a result, but never changes it. */
@Tag("extended")
class FailedCollectionTest extends SimulatedCampaignFixture {
  /** What keeps the coordinator from the only copies of a round. */
  enum Failure {
    NONE,
    DOWNLOAD,
    LISTING,
    PARTITION
  }

  /** Each row is the twin of the one with the same loss and no failure. */
  @ParameterizedTest
  @CsvSource({"NONE, 7", "DOWNLOAD, 7", "LISTING, 7", "PARTITION, 7", "NONE, 0", "PARTITION, 0"})
  void failureThatEndsOnlyDelaysTheResult(Failure failure, int lostCount) throws Exception {
    fixture.writeCampaign(2, 1, LOAD);
    LossmeterProcess campaign = startNight("out");
    SimulatedController first = awaitNextController();
    campaign.waitUntil(() -> listRunningPhases().contains("load"));
    List<Endpoint> holders = new ArrayList<>(first.getPlan().getAgents());
    holders.remove(first.getAgent());
    switch (failure) {
      case NONE -> {}
      case DOWNLOAD -> fleet.failCallsEverywhere("readChunk");
      case LISTING -> fleet.failCallsEverywhere("listSegments");
      case PARTITION -> holders.forEach(fleet::disconnectAgent);
    }
    first.beginFault();
    first.publishRound(1, lostCount, holders);
    first.abortAttempt();

    SimulatedController second = awaitNextController();
    AttemptDirectory files = findDirectory(first);
    // On a slow machine, the partition may last until its agents are lost and block nothing.
    assertThat(files.isUnobserved() || campaign.readStderr().contains(" is lost"))
        .isEqualTo(failure != Failure.NONE);
    fleet.failCallsEverywhere();
    for (Endpoint agent : failure == Failure.PARTITION ? holders : List.<Endpoint>of()) {
      fleet.reconnectAgent(agent);
    }
    for (Endpoint agent : holders) {
      campaign.waitUntil(() -> findMachineState(agent) != MachineStatus.State.UNREACHABLE);
    }
    // The second attempt still runs, so this needs a collection before the campaign's end.
    campaign.waitUntil(() -> !files.isUnobserved());
    second.finishAttempt(0);
    // A loss that arrives late has not prevented the rerun of its trial.
    if (lostCount == 0 || failure != Failure.NONE) {
      awaitNextController().finishAttempt(0);
    }

    assertThat(campaign.awaitExit(lostCount > 0 ? 3 : 0).readStderr()).contains("was sealed");
    CampaignResult result = fixture.readVerifiedResult("out");
    assertThat(result.totals().lossBounds().lower()).isEqualTo(lostCount);
    assertThat(result.totals().unresolvedRounds()).isZero();
    assertThat(result.trials()).noneMatch(TrialSummary::pending);
  }

  @Test
  void proposedLossCountsOnceItsAttemptHasEnded() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess campaign = startNight("out");
    SimulatedController controller = awaitNextController();
    controller.beginFault();
    controller.proposeRound(7);
    controller.abortAttempt();

    campaign.awaitExit(3);

    assertThat(fixture.readVerifiedResult("out").totals().lossBounds().lower()).isEqualTo(7);
  }

  @Test
  void uncollectedSegmentPreventsTheSealAndTheDrainingOfItsMachine() throws Exception {
    fixture.writeCampaign(1, 1, LOAD);
    LossmeterProcess campaign = startNight("out");
    SimulatedController first = awaitNextController();
    Endpoint holder = first.getPlan().getProcess("ledger-1").agent();
    List<Endpoint> others = new ArrayList<>(fleet.listAgents());
    others.removeAll(first.getPlan().getAgents());
    byte[] inventory = Files.readAllBytes(directory.resolve("fleet/inventory.yaml"));
    Files.write(directory.resolve("fleet/inventory.yaml"), Json.toBytes(Map.of("hosts", others)));
    campaign.awaitStderr(holder + " is draining");
    fleet.failCallsEverywhere("listSegments");
    first.beginFault();
    first.publishRound(1, 7, List.of(holder));
    first.abortAttempt();

    SimulatedController rerun = awaitNextController();
    campaign.waitUntil(() -> findMachineState(first.getAgent()) == MachineStatus.State.DRAINED);
    assertThat(findMachineState(holder)).isEqualTo(MachineStatus.State.DRAINING);
    rerun.finishAttempt(0);
    campaign.awaitStderr("attempt 2: zero_loss");
    campaign.killProcess();
    assertThat(findDirectory(first).isUnobserved()).isTrue();

    fleet.failCallsEverywhere();
    Files.write(directory.resolve("fleet/inventory.yaml"), inventory);
    assertThat(startNight("out").awaitExit(3).readStderr()).contains("was sealed");
  }

  @Test
  void adoptedAttemptNeedsItsMachinesOnlyUntilItIsCollected() throws Exception {
    fixture.writeCampaign(1, 1, LOAD);
    LossmeterProcess killed = startNight("out");
    SimulatedController first = awaitNextController();
    killed.killProcess();
    LossmeterProcess resumed = startNight("out");
    resumed.waitUntil(() -> findDirectory(first).isUnobserved());
    first.beginFault();
    first.abortAttempt();

    SimulatedController rerun = awaitNextController();
    assertThat(findDirectory(first).isUnobserved()).isFalse();
    first.getPlan().getAgents().stream()
        .filter(agent -> !rerun.getPlan().getAgents().contains(agent))
        .forEach(fleet::disconnectAgent);
    rerun.finishAttempt(0);

    assertThat(resumed.awaitExit(0).readStderr()).contains("was sealed");
  }

  @Test
  void interruptionWaitsForAnAttemptWhoseAgentMissesAPoll() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess campaign = startNight("out");
    SimulatedController controller = awaitNextController();
    controller.beginFault();
    controller.publishRound(1, 0, List.of(controller.getAgent()));
    campaign.waitUntil(() -> findDirectory(controller).countSegments() > 0);
    fleet.disconnectAgent(controller.getAgent());
    campaign.waitUntil(
        () -> findMachineState(controller.getAgent()) == MachineStatus.State.UNREACHABLE);

    campaign.getHandle().destroy();
    campaign.awaitStderr("Finishing the current round");
    fleet.reconnectAgent(controller.getAgent());
    controller.finishAttempt(0);

    campaign.awaitExit(0);
    assertThat(fixture.readVerdicts("out")).containsExactly(List.of(Verdict.ZERO_LOSS));
  }

  @Test
  void rebuildNeedsTheKeptRoundsOfASealedCampaign() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess campaign = startNamedCampaign("out", "night");
    SimulatedController controller = awaitNextController();
    controller.beginFault();
    controller.publishRound(1, 0, controller.getPlan().getAgents());
    controller.abortAttempt(
        InvalidityRules.describeLostAgents("lost")
            .withMajorityConfirmed(true)
            .withCollectedRounds(1));
    campaign.awaitStderr("was sealed");
    campaign.getHandle().onExit().join();
    pruneAgents();

    assertThat(startCollection("rebuilt", "night").awaitExit(2).readStderr())
        .contains("the finished rounds of attempt " + controller.getPlan().attemptId());
  }

  @Test
  void pruningKeepsTheCopiesOfAnUncollectedAttempt() throws Exception {
    fixture.writeCampaign(1, 1, LOAD);
    LossmeterProcess killed = startNight("out");
    SimulatedController controller = awaitNextController();
    killed.killProcess();
    controller.finishAttempt(7);
    fleet.stopAttempts();
    int copyCount = fleet.countStoredAttempts();

    assertThat(pruneAgents()).contains("Skipped attempt " + controller.getPlan().attemptId());
    assertThat(pruneAgents("--attempt=" + controller.getPlan().attemptId()))
        .contains("holds a finding");
    assertThat(fleet.countStoredAttempts()).isEqualTo(copyCount);

    startNight("out").awaitExit(3);
    pruneAgents();
    assertThat(fleet.countStoredAttempts()).isZero();
  }

  @Test
  void operatorCanDiscardAnUncollectedAttemptWithoutAFinding() throws Exception {
    fixture.writeCampaign(1, 1, LOAD);
    LossmeterProcess killed = startNight("out");
    SimulatedController controller = awaitNextController();
    killed.killProcess();
    fleet.stopAttempts();

    assertThat(pruneAgents()).contains("Skipped attempt");
    assertThat(fleet.countStoredAttempts()).isPositive();
    pruneAgents("--attempt=" + controller.getPlan().attemptId());
    assertThat(fleet.countStoredAttempts()).isZero();
  }

  @Test
  void unwritableAdvisoryFilesEndNoAttempt() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess campaign = startNight("out");
    SimulatedController controller = awaitNextController();
    Path attempt = findDirectory(controller).path();
    Files.createDirectories(attempt.resolve("round-findings/round-000001.json/obstacle"));
    controller.publishRound(1, 7, controller.getPlan().getAgents());
    fixture.awaitFinding(campaign, "out");
    Files.delete(attempt.resolve("processes.json"));
    Files.createDirectories(attempt.resolve("processes.json/obstacle"));

    controller.finishAttempt(7);

    campaign.awaitExit(3);
  }

  @Test
  void exceptionInOneAttemptLeavesOnlyItsTrialPending() throws Exception {
    fixture.writeCampaign(2, 0, LOAD);
    LossmeterProcess campaign = startNight("out");
    SimulatedController first = awaitNextController();
    Path abortFile = Files.writeString(findDirectory(first).path().resolve("abort.json"), "{");
    first.beginFault();
    first.publishRound(1, 7, first.getPlan().getAgents());
    first.abortAttempt();

    awaitNextController().finishAttempt(0);
    assertThat(campaign.awaitExit(1).readStderr())
        .contains("is pending until --resume", "attempt 1: zero_loss");
    assertThat(CampaignFiles.read(directory.resolve("out")).trials().get(0).pending()).isTrue();

    Files.delete(abortFile);
    startNight("out").awaitExit(3);
  }

  private String pruneAgents(String... options) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("data", "--prune-all"));
    arguments.addAll(fleet.listOptions());
    arguments.addAll(List.of(options));
    return fixture.runCommand(0, arguments.toArray(String[]::new));
  }

  private AttemptDirectory findDirectory(SimulatedController controller) {
    Map<String, String> labels = controller.getPlan().labels();
    return new AttemptDirectory(
        directory.resolve(
            "out/trials/%s-attempt-%s-%s"
                .formatted(
                    labels.get("trial"),
                    labels.get("attempt"),
                    controller.getPlan().attemptId().substring(0, 8))));
  }

  private List<String> listRunningPhases() throws IOException {
    return CampaignProgress.readFrom(directory.resolve("out")).stream()
        .flatMap(progress -> progress.attempts().stream())
        .map(attempt -> attempt.phase())
        .toList();
  }

  private MachineStatus.State findMachineState(Endpoint agent) throws IOException {
    return CampaignProgress.readFrom(directory.resolve("out"))
        .orElseThrow()
        .machineStatuses()
        .stream()
        .filter(machine -> machine.agent().equals(agent))
        .findFirst()
        .orElseThrow()
        .state();
  }
}

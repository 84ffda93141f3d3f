package org.lossmeter.coordinator.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.MachineInfo;
import org.lossmeter.coordinator.campaign.CampaignPlan;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.placement.Placement;
import org.lossmeter.coordinator.placement.Placer;
import org.lossmeter.coordinator.placement.ResourceModel;
import org.lossmeter.coordinator.placement.Resources;
import org.lossmeter.coordinator.placement.TrialDemand;
import org.lossmeter.settings.CampaignLoader;
import org.lossmeter.settings.NetworkCapacity;
import org.lossmeter.settings.Role;

/** Places one repeat of the night on machines with 2 cores, 8 GiB of memory and 24 GiB of disk. */
class NightPlacementTest {
  private static final int FULL_TRIAL_COUNT = 12;

  private final List<TrialDemand> trials;

  NightPlacementTest() throws IOException {
    String text =
        Files.readString(Path.of("../../examples/night.yaml")).replace("repeats: 25", "repeats: 1");
    trials =
        CampaignPlan.of(CampaignLoader.loadText("night.yaml", text, 2)).trials().stream()
            .map(trial -> ResourceModel.estimateDemand(trial.settings()))
            .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 16, 17, 18, 19, 20})
  void startsAllFullTrialsCompactWithLedgerNodesOnThreeOtherMachines(int machineCount) {
    int trialCount = Math.min(trials.size(), machineCount - 3);
    List<Placement> placements =
        Placer.placeTrials(trials.subList(0, trialCount).iterator(), createMachines(machineCount));

    List<Endpoint> trialAgents =
        placements.stream()
            .flatMap(placement -> placement.listAgents(role -> role != Role.LEDGER).stream())
            .toList();
    assertThat(placements).hasSizeGreaterThanOrEqualTo(FULL_TRIAL_COUNT).hasSize(trialCount);
    assertThat(trialAgents).hasSameSizeAs(placements).doesNotHaveDuplicates();
    assertThat(placements).allMatch(placement -> listLedgerAgents(placement).size() == 3);
    assertThat(
            placements.stream()
                .flatMap(placement -> listLedgerAgents(placement).stream())
                .distinct())
        .hasSize(3)
        .doesNotContainAnyElementsOf(trialAgents);
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 16, 18})
  void placesRerunAfterLossOfOneLedgerMachine(int machineCount) {
    List<MachineLoad> machines = createMachines(machineCount);
    List<Placement> running =
        Placer.placeTrials(trials.subList(0, FULL_TRIAL_COUNT).iterator(), machines);
    for (Placement placement : running.subList(1, FULL_TRIAL_COUNT)) {
      machines = placement.addReservations(machines);
    }
    List<MachineLoad> remaining = new ArrayList<>(machines);
    remaining.removeIf(machine -> machine.agent().equals(listLedgerAgents(running.get(0)).get(0)));

    for (TrialDemand trial : trials) {
      assertThat(Placer.placeTrials(List.of(trial).iterator(), remaining))
          .singleElement()
          .satisfies(
              rerun -> {
                assertThat(rerun.listDataPathAgents()).hasSize(1);
                assertThat(listLedgerAgents(rerun))
                    .hasSize(3)
                    .doesNotContainAnyElementsOf(rerun.listDataPathAgents());
              });
    }
  }

  @Test
  void runsFortyFullTrialsOn46Machines() {
    assertThat(
            Placer.placeTrials(
                Collections.nCopies(300, trials.get(0)).iterator(), createMachines(46)))
        .hasSize(40)
        .noneMatch(Placement::undersized);
  }

  private static List<Endpoint> listLedgerAgents(Placement placement) {
    return placement.listAgents(Role.LEDGER::equals);
  }

  private static List<MachineLoad> createMachines(int machineCount) {
    Resources capacity =
        Reservations.computeCapacity(
            new MachineInfo(2, 8L << 30, 24L << 30, "test", 0), NetworkCapacity.DEFAULT);
    return IntStream.range(0, machineCount)
        .mapToObj(
            index -> new MachineLoad(new Endpoint("host" + index, 1), capacity, Resources.NONE))
        .toList();
  }
}

package org.lossmeter.coordinator.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
import org.lossmeter.settings.SettingsLoader;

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
  void runsAFullTrialOnEachOf46Machines() {
    assertThat(
            Placer.placeTrials(
                Collections.nCopies(300, trials.get(0)).iterator(), createMachines(46)))
        .hasSize(46)
        .noneMatch(Placement::undersized);
  }

  @ParameterizedTest
  @CsvSource({"4, 32, 100", "4, 32, 114", "3, 22, 165", "3, 22, 150"})
  void sharesMachinesWithLedgerNodesIfTheWholeNightThenRunsAtOnce(
      int coreCount, long diskGibibytes, int machineCount) {
    List<Placement> placements =
        Placer.placeTrials(
            Collections.nCopies(300, trials.get(0)).iterator(),
            createMachines(machineCount, coreCount, diskGibibytes));

    assertThat(placements)
        .hasSize(300)
        .allSatisfy(
            placement ->
                assertThat(listLedgerAgents(placement))
                    .hasSize(3)
                    .doesNotContainAnyElementsOf(placement.listDataPathAgents()));
    assertThat(countLedgerNodesByAgent(placements).values()).allMatch(count -> count <= 12);
  }

  @Test
  void keepsRoomForTheLastTrialOnAMachineThatIsMeasuredLate() {
    TrialDemand trial =
        ResourceModel.estimateDemand(
            SettingsLoader.load(
                null,
                List.of(
                    "load.rate=60000", "load.clients=400", "load.duration=270s", "fault.count=10"),
                2));
    List<MachineLoad> machines = createMachines(40, 4, 40);
    for (Placement placement :
        Placer.placeTrials(Collections.nCopies(120, trial).iterator(), machines).subList(0, 80)) {
      machines = placement.addReservations(machines);
    }

    for (int startedCount = 80; startedCount < 120; startedCount++) {
      List<MachineLoad> limited = new ArrayList<>(machines);
      for (int index = startedCount - 79; index < limited.size(); index++) {
        limited.set(index, limited.get(index).withMeasuredLimit(0.75));
      }
      List<Placement> placements =
          Placer.placeTrials(Collections.nCopies(120 - startedCount, trial).iterator(), limited);
      assertThat(placements).as("after %s trials", startedCount).hasSize(1);
      machines = placements.get(0).addReservations(machines);
    }
  }

  @Test
  void givesLedgerNodesTheirOwnMachinesIfThoseAreFree() {
    List<Placement> placements =
        Placer.placeTrials(
            Collections.nCopies(300, trials.get(0)).iterator(), createMachines(340, 4, 40));

    assertThat(countLedgerNodesByAgent(placements))
        .hasSizeLessThanOrEqualTo(27)
        .allSatisfy((agent, count) -> assertThat(count).isLessThanOrEqualTo(40))
        .doesNotContainKeys(
            placements.stream()
                .flatMap(placement -> placement.listDataPathAgents().stream())
                .toArray(Endpoint[]::new));
  }

  @Test
  void placesLedgerNodesOnMachinesThatAreJustOverTheirMeasuredLimit() {
    List<MachineLoad> machines = new ArrayList<>(createMachines(4, 4, 40));
    for (int index = 1; index < machines.size(); index++) {
      machines.set(
          index,
          machines.get(index).withReserved(new Resources(3_200, 0, 0)).withMeasuredLimit(0.88));
    }

    assertThat(Placer.countConcurrentTrials(trials.get(0), machines, 1)).isEqualTo(1);
  }

  @Test
  void takesAFullTrialOnAMachineThatHasRunOnlyALedgerNode() {
    MachineLoad machine = createMachines(1).get(0).withReserved(new Resources(30, 0, 0));
    UsageWindow window = new UsageWindow();
    for (int index = 0; index < 20; index++) {
      window.addSample(/* usedShare= */ 0.25, /* weight= */ 1, machine);
    }

    assertThat(Placer.countConcurrentTrials(trials.get(0), List.of(window.applyLimit(machine)), 1))
        .isEqualTo(1);
  }

  @Test
  void spreadsReplacementsAndAvoidsTheIdleMachineThatHasJustReturned() {
    List<MachineLoad> loads = new ArrayList<>(createMachines(20, 4, 40));
    Placement placement = Placer.requirePlacement(trials.get(0), loads);
    Endpoint returnedAgent = loads.get(19).agent();
    Map<Endpoint, Machine> machines = new HashMap<>();
    for (int index = 0; index < loads.size(); index++) {
      MachineLoad load = loads.get(index);
      machines.put(load.agent(), new Machine(load.agent(), /* client= */ null));
      loads.set(index, load.withReserved(new Resources(150L * (19 - index), 0, 0)));
    }
    machines.get(returnedAgent).markLost();
    machines.get(returnedAgent).recordHeartbeatReply();

    Map<Endpoint, Integer> counts = new HashMap<>();
    for (int index = 0; index < 29; index++) {
      Endpoint agent =
          Placer.chooseReplacementAgent(
                  placement,
                  placement.getProcess("ledger-1"),
                  loads,
                  candidate -> machines.get(candidate).computeReplacementRank())
              .orElseThrow();
      machines.get(agent).recordReplacement();
      counts.merge(agent, 1, Integer::sum);
    }

    assertThat(counts).doesNotContainKey(returnedAgent);
    assertThat(counts.values()).allMatch(count -> count <= 4);
  }

  private static Map<Endpoint, Long> countLedgerNodesByAgent(List<Placement> placements) {
    return placements.stream()
        .flatMap(placement -> listLedgerAgents(placement).stream())
        .collect(Collectors.groupingBy(agent -> agent, Collectors.counting()));
  }

  private static List<Endpoint> listLedgerAgents(Placement placement) {
    return placement.listAgents(Role.LEDGER::equals);
  }

  private static List<MachineLoad> createMachines(int machineCount) {
    return createMachines(machineCount, 2, 24);
  }

  private static List<MachineLoad> createMachines(
      int machineCount, int coreCount, long diskGibibytes) {
    Resources capacity =
        Reservations.computeCapacity(
            new MachineInfo(coreCount, 8L << 30, diskGibibytes << 30, "test", 0),
            NetworkCapacity.DEFAULT);
    return IntStream.range(0, machineCount)
        .mapToObj(
            index -> new MachineLoad(new Endpoint("host" + index, 1), capacity, Resources.NONE))
        .toList();
  }
}

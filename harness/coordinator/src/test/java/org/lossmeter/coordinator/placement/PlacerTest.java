package org.lossmeter.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.PlacementMode;
import org.lossmeter.settings.Role;

class PlacerTest {
  @ParameterizedTest
  @CsvSource({"850, 500, 250", "1700, 1200, 500"})
  void places300TrialsOn1000MachinesWithSeparateFailureDomains(
      long machineMillicores, long databaseMillicores, long workerMillicores) {
    TrialDemand trial = createTrial(databaseMillicores, 2, workerMillicores);
    List<MachineLoad> machines = createMachines(1000, machineMillicores);
    List<Placement> placements =
        Placer.placeTrials(Collections.nCopies(300, trial).iterator(), machines);

    assertThat(placements).hasSize(300);
    for (Placement placement : placements) {
      assertThat(FailureDomains.computePenalty(placement)).isZero();
      machines = placement.addReservations(machines);
    }

    assertThat(machines).allMatch(machine -> machine.reserved().millicores() <= machineMillicores);
  }

  @Test
  void balances300TrialsOverAll997MachinesAndSeparatesLikelyPrimaries() {
    List<MachineLoad> machines = createMachines(997, 850);

    List<Placement> placements =
        balanceTrials(Collections.nCopies(300, createTrial(330, 2, 200)), machines).orElseThrow();

    assertThat(placements)
        .hasSize(300)
        .allMatch(placement -> FailureDomains.computePenalty(placement) == 0);
    Map<Endpoint, Long> weightedMillicores = new HashMap<>();
    List<Endpoint> primaryAgents = new ArrayList<>();
    List<Endpoint> workerAgents = new ArrayList<>();
    for (Placement placement : placements) {
      assertThat(placement.sumResources()).isEqualTo(new Resources(1890, 10, 10));
      placement
          .processesByAgent()
          .forEach(
              (agent, processes) ->
                  processes.forEach(
                      process ->
                          weightedMillicores.merge(
                              agent, getWeightedMillicores(process), Long::sum)));
      primaryAgents.addAll(listAgents(placement, "database-[12]"));
      workerAgents.addAll(listAgents(placement, "worker-.*"));
    }
    assertThat(weightedMillicores.values())
        .hasSize(997)
        .allSatisfy(millicores -> assertThat(millicores).isBetween(750L, 950L));
    assertThat(primaryAgents)
        .hasSize(600)
        .doesNotHaveDuplicates()
        .doesNotContainAnyElementsOf(workerAgents);
  }

  @Test
  void balancesNoTrialWhenOneProcessDoesNotFit() {
    TrialDemand trial = createTrial(1200, 2, 600);
    List<MachineLoad> machines = createMachines(38, 1700);

    assertThat(balanceTrials(Collections.nCopies(10, trial), machines)).isEmpty();
  }

  @Test
  void spreads400WorkersOver400Machines() {
    Placement placement =
        Placer.requirePlacement(createTrial(1200, 400, 100), createMachines(403, 1700));

    assertThat(placement.processesByAgent().values())
        .filteredOn(
            processes -> processes.stream().anyMatch(process -> process.role() == Role.WORKER))
        .hasSize(400);
  }

  @Test
  void separatesLedgerNodesAndDatabaseNodesOnThreeMachines() {
    Placement placement =
        Placer.requirePlacement(createTrial(500, 2, 250), createMachines(3, 8000));

    assertThat(placement.processesByAgent().values())
        .hasSize(3)
        .allSatisfy(
            processes ->
                assertThat(processes)
                    .extracting(ProcessDemand::role)
                    .containsOnlyOnce(Role.LEDGER, Role.DATABASE));
  }

  @Test
  void queuesTrialRatherThanMergeFailureDomains() {
    List<MachineLoad> machines = new ArrayList<>(createMachines(6, 8000));
    machines.set(0, machines.get(0).withReserved(new Resources(8000, 0, 0)));

    assertThat(Placer.countConcurrentTrials(createTrial(500, 2, 250), machines, 1)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"6000, 1000, 1000, 3", "90000, 45, 1000, 4", "90000, 1000, 29, 2"})
  void limitsConcurrencyByScarcestResource(
      long millicores, long memoryBytes, long diskBytes, int expectedCount) {
    MachineLoad machine =
        new MachineLoad(
            new Endpoint("node", 1),
            new Resources(millicores, memoryBytes, diskBytes),
            Resources.NONE);

    assertThat(Placer.countConcurrentTrials(createTrial(600, 2, 250), List.of(machine), 100))
        .isEqualTo(expectedCount);
  }

  @Test
  void runsTrialAloneWhenCoresAreTooFew() {
    TrialDemand trial = createTrial(1200, 2, 500);
    List<MachineLoad> machines = createMachines(1, 1700);

    assertThat(Placer.requirePlacement(trial, machines).undersized()).isTrue();
    assertThat(Placer.countConcurrentTrials(trial, machines, 100)).isEqualTo(1);
  }

  @Test
  void refusesTrialThatExceedsDisk() {
    MachineLoad machine =
        new MachineLoad(new Endpoint("node", 1), new Resources(8000, 100, 9), Resources.NONE);

    assertThatThrownBy(() -> Placer.requirePlacement(createTrial(500, 2, 250), List.of(machine)))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("not enough disk space");
  }

  private static long getWeightedMillicores(ProcessDemand process) {
    long millicores = process.resources().millicores();
    return switch (process.getName()) {
      case "database-1", "database-2", "worker-1", "worker-2" -> 2 * millicores;
      case "database-3" -> millicores / 2;
      default -> millicores;
    };
  }

  private static List<Endpoint> listAgents(Placement placement, String namePattern) {
    return placement.processesByAgent().entrySet().stream()
        .filter(
            entry ->
                entry.getValue().stream()
                    .anyMatch(process -> process.getName().matches(namePattern)))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static List<MachineLoad> createMachines(int count, long millicores) {
    Resources capacity = new Resources(millicores, 100, 100);
    return IntStream.range(0, count)
        .mapToObj(
            index -> new MachineLoad(new Endpoint("node" + index, 1), capacity, Resources.NONE))
        .toList();
  }

  /** Every process needs one byte of memory and one of disk. */
  private static TrialDemand createTrial(
      long databaseMillicores, int workerCount, long workerMillicores) {
    List<ProcessDemand> processes = new ArrayList<>();
    Resources small = new Resources(100, 1, 1);
    addProcesses(processes, Role.DATABASE, 3, new Resources(databaseMillicores, 1, 1));
    addProcesses(processes, Role.LEDGER, 3, small);
    addProcesses(processes, Role.WORKER, workerCount, new Resources(workerMillicores, 1, 1));
    addProcesses(processes, Role.FAILOVER_MANAGER, 1, small);
    addProcesses(processes, Role.CONTROLLER, 1, small);
    return new TrialDemand(
        processes,
        new TrialTraffic(
            Traffic.NONE, Traffic.NONE, Traffic.NONE, workerCount, 3, 3, /* connectionCount= */ 0),
        PlacementMode.SPREAD);
  }

  private static void addProcesses(
      List<ProcessDemand> processes, Role role, int count, Resources resources) {
    long primaryMillicores = role == Role.DATABASE ? resources.millicores() * 2 / 3 : 0;
    for (int number = 1; number <= count; number++) {
      processes.add(new ProcessDemand(role, number, resources, primaryMillicores));
    }
  }

  private static Optional<List<Placement>> balanceTrials(
      List<TrialDemand> trials, List<MachineLoad> machines) {
    return BalancedPlacer.placeTrials(
        trials.stream()
            .map(trial -> IdealPlacement.findPlacement(trial, machines).orElseThrow())
            .toList(),
        machines);
  }
}

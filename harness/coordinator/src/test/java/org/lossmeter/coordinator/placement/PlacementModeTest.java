package org.lossmeter.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.SettingsLoader;

/** Places full-rate trials, with the production estimates, on machines with 32 GiB of memory. */
class PlacementModeTest {
  private static final Traffic NETWORK = new Traffic(212_500, 100_000_000);

  @Test
  void places38CompactTrialsOnSixteenMachinesWithLedgerNodesOnThreeOthers() {
    List<MachineLoad> machines = createMachines(16, 8, NETWORK);

    List<Placement> placements = placeTrials(38, createTrial(), machines);

    assertThat(placements).hasSize(38);
    for (Placement placement : placements) {
      List<Endpoint> databaseAgents = placement.listAgents(role -> role != Role.LEDGER);
      assertThat(databaseAgents).hasSize(1);
      assertThat(placement.listAgents(Role.LEDGER::equals))
          .hasSize(3)
          .doesNotContainAnyElementsOf(databaseAgents);
    }
    assertThat(
            placements.stream()
                .collect(
                    Collectors.groupingBy(Placement::listDataPathAgents, Collectors.counting()))
                .values())
        .hasSize(16)
        .containsOnly(2L, 3L);
  }

  @Test
  void queuesCompactTrialRatherThanSpreadItOverTheRemainingCores() {
    assertThat(placeTrials(100, createTrial(), createMachines(16, 8, NETWORK)))
        .hasSize(96)
        .allMatch(placement -> placement.listDataPathAgents().size() == 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "placement=spread",
        "fault.steps=[{action: external, target: primary}]",
        "load.rate=600000",
        "load.duration=6000s"
      })
  void spreadsTrialOnRequestForExternalStepsOrIfItOutgrowsOneMachine(String setting) {
    Placement placement =
        Placer.requirePlacement(createTrial(setting), createMachines(16, 8, NETWORK));

    assertThat(placement.listAgents(Role.DATABASE::equals)).hasSize(3);
    assertThat(FailureDomains.computePenalty(placement)).isZero();
  }

  @Test
  void refusesExplicitCompactTrialThatOutgrowsOneDisk() {
    TrialDemand trial = createTrial("placement=compact", "load.duration=6000s");

    assertThatThrownBy(() -> Placer.requirePlacement(trial, createMachines(16, 8, NETWORK)))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("placement: compact");
  }

  @Test
  void limitsSpreadTrialsByPackets() {
    List<MachineLoad> machines = createMachines(16, 8, NETWORK);
    TrialDemand trial = createTrial("placement=spread");

    List<Placement> placements = placeTrials(38, trial, machines);

    assertThat(placements).hasSizeBetween(9, 10);
    assertThat(placeTrials(38, trial, createMachines(16, 8, NETWORK.times(10))))
        .hasSizeGreaterThan(24);
    assertThat(
            placeTrials(
                38, createTrial("placement=spread", "load.clients_per_connection=50"), machines))
        .hasSizeGreaterThan(24);
    for (Placement placement : placements) {
      machines = placement.addReservations(machines);
    }
    assertThat(machines).allMatch(MachineLoad::hasEnoughNetwork);
  }

  @Test
  void limitsSpreadTrialsByBytes() {
    List<MachineLoad> machines = createMachines(16, 8, new Traffic(10_000_000, 15_000_000));

    assertThat(placeTrials(38, createTrial("placement=spread"), machines)).hasSizeBetween(3, 5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"placement=auto", "placement=spread"})
  void reservesNoNetworkOnOneMachine(String setting) {
    assertThat(
            placeTrials(
                10,
                createTrial(setting, "load.duration=60s"),
                createMachines(1, 64, new Traffic(1, 1))))
        .hasSize(10);
  }

  @Test
  void admitsOneTrialPerMachineWhateverTheUtilizationLimit() {
    List<MachineLoad> machines =
        List.of(createMachines(1, 64, NETWORK).get(0).withUtilizationLimit(0.001));

    assertThat(placeTrials(10, createTrial(), machines)).hasSize(1);
  }

  private static List<Placement> placeTrials(
      int count, TrialDemand trial, List<MachineLoad> machines) {
    return Placer.placeTrials(Collections.nCopies(count, trial).iterator(), machines);
  }

  private static TrialDemand createTrial(String... overrides) {
    List<String> settings =
        new ArrayList<>(
            List.of("load.clients=409", "load.workers=2", "load.rate=59900", "load.duration=300s"));
    settings.addAll(List.of(overrides));
    return ResourceModel.estimateDemand(SettingsLoader.load(null, settings, 2));
  }

  private static List<MachineLoad> createMachines(int count, int cores, Traffic network) {
    Resources capacity = new Resources(cores * 850L, 27L << 30, 20L << 30, network);
    return IntStream.range(0, count)
        .mapToObj(
            index -> new MachineLoad(new Endpoint("host" + index, 1), capacity, Resources.NONE))
        .toList();
  }
}

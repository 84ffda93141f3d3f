package org.lossmeter.coordinator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.placement.Placement;
import org.lossmeter.coordinator.placement.Placer;
import org.lossmeter.coordinator.placement.ResourceModel;
import org.lossmeter.coordinator.placement.Resources;
import org.lossmeter.coordinator.placement.Traffic;
import org.lossmeter.coordinator.placement.TrialDemand;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.SettingsLoader;

class SetupLimitTest {
  private static final long TERABYTE = 1L << 40;

  private final TrialDemand trial =
      ResourceModel.estimateDemand(
          SettingsLoader.load(
              null, List.of("load.rate=60000", "load.duration=600s", "load.workers=2"), 2));

  @ParameterizedTest
  @CsvSource({"4, 0, 0, 1", "4, 0, 1, 0", "32, 0, 0, 5", "32, 0.7, 0, 4", "32, 0.7, 3, 1"})
  void startsNoMoreProcessesThanTheSpareCoresSustain(
      int coreCount, double utilization, int setupCount, int expectedCount) {
    MachineLoad idle = createMachine(0, coreCount);
    MachineLoad machine =
        idle.withReserved(new Resources(Math.round(coreCount * 850 * utilization), 0, 0));
    Placement placement = Placer.requirePlacement(trial, List.of(idle));
    SetupLimit limit = new SetupLimit(List.of(machine), Collections.nCopies(setupCount, placement));

    assertThat(Stream.generate(() -> placement).limit(10).filter(limit::tryStart))
        .hasSize(expectedCount);
  }

  /** A running trial leaves 60% of two cores for starts. */
  @ParameterizedTest
  @CsvSource({"0, 7", "0.7, 5"})
  void startsFewerLedgerNodesBesideARunningTrial(double utilization, int expectedCount) {
    List<MachineLoad> idle =
        IntStream.range(0, 8).mapToObj(index -> createMachine(index, 2)).toList();
    Placement placement = Placer.requirePlacement(trial, idle);
    Endpoint ledgerAgent = placement.listAgents(Role.LEDGER::equals).iterator().next();
    MachineLoad machine =
        idle.stream()
            .filter(load -> load.agent().equals(ledgerAgent))
            .findFirst()
            .orElseThrow()
            .withReserved(new Resources(Math.round(2 * 850 * utilization), 0, 0));
    SetupLimit limit = new SetupLimit(List.of(machine), List.of());

    assertThat(Stream.generate(() -> placement).limit(20).filter(limit::tryStart))
        .hasSize(expectedCount);
  }

  @Test
  void startsANightWithinOneMinuteAndFewLedgerNodesAtOnceOnEachMachine() {
    List<MachineLoad> machines =
        IntStream.range(0, 360).mapToObj(index -> createMachine(index, 2)).toList();
    int startedCount = 0;
    int waveCount = 0;

    while (startedCount < 300 && waveCount++ < 100) {
      SetupLimit limit = new SetupLimit(machines, List.of());
      List<Placement> wave =
          Placer.placeTrials(Collections.nCopies(300 - startedCount, trial).iterator(), machines)
              .stream()
              .filter(limit::tryStart)
              .toList();
      assertThat(
              wave.stream()
                  .flatMap(placement -> placement.listAgents(Role.LEDGER::equals).stream())
                  .collect(Collectors.groupingBy(agent -> agent, Collectors.counting()))
                  .values())
          .allMatch(nodeCount -> nodeCount <= 7);
      for (Placement placement : wave) {
        machines = placement.addReservations(machines);
      }
      startedCount += wave.size();
    }

    assertThat(SetupLimit.TYPICAL_DURATION.multipliedBy(waveCount))
        .isLessThan(Duration.ofMinutes(1));
  }

  private static MachineLoad createMachine(int index, int coreCount) {
    return new MachineLoad(
        new Endpoint("host" + index, 1),
        new Resources(coreCount * 850L, TERABYTE, TERABYTE, new Traffic(212_500, 100_000_000)),
        Resources.NONE);
  }
}

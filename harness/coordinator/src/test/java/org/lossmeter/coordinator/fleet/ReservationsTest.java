package org.lossmeter.coordinator.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.MachineInfo;
import org.lossmeter.coordinator.placement.Placement;
import org.lossmeter.coordinator.placement.Placer;
import org.lossmeter.coordinator.placement.ResourceModel;
import org.lossmeter.coordinator.placement.SharedLedgerWarnings;
import org.lossmeter.coordinator.placement.TrialDemand;
import org.lossmeter.settings.NetworkCapacity;
import org.lossmeter.settings.SettingsLoader;

class ReservationsTest {
  private static final Endpoint AGENT = new Endpoint("host", 1);
  private static final long TERABYTE = 1L << 40;

  private final Reservations reservations = new Reservations(NetworkCapacity.DEFAULT);
  private final TrialDemand trial =
      ResourceModel.estimateDemand(SettingsLoader.load(null, List.of(), 2));

  @Test
  void admitsNoTrialWhileTheDiskOfABusyMachineIsFull() {
    reportFreeDisk(TERABYTE);
    Runnable release = reservations.reserveResources(placeTrial());
    reservations.reserveResources(placeTrial());

    reportFreeDisk(0);
    assertThat(countAdmittedTrials()).isZero();
    release.run();
    assertThat(countAdmittedTrials()).isZero();

    reportFreeDisk(TERABYTE);
    assertThat(countAdmittedTrials()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"400, 1", "1024, 4"})
  void admitsOnlyTheTrialsThatFitTheAgentsOpenFileLimit(long openFileLimit, int expectedCount) {
    reservations.updateCapacity(
        AGENT, new MachineInfo(64, TERABYTE, TERABYTE, "", 0, null, null, openFileLimit, null));

    assertThat(countAdmittedTrials()).isEqualTo(expectedCount);
  }

  @Test
  void admitsFewerTrialsAfterADegradedAttemptAndRecovers() {
    reportFreeDisk(TERABYTE);
    int initialCount = countAdmittedTrials();
    Placement placement = placeTrial();
    Stream.generate(() -> reservations.reserveResources(placement))
        .limit(4)
        .toList()
        .forEach(Runnable::run);

    reservations.recordHealth(placement, /* degraded= */ true);
    reportFreeDisk(TERABYTE);
    assertThat(countAdmittedTrials()).isEqualTo(3);

    for (int index = 0; index < 50; index++) {
      reservations.recordHealth(placement, /* degraded= */ false);
    }
    assertThat(countAdmittedTrials()).isEqualTo(initialCount).isGreaterThan(4);
  }

  @Test
  void warnsOfLedgerNodesOnOneMachineWithSeveralNames() {
    Map.of("db1", "first", "10.0.0.1", "first", "db2", "second")
        .forEach(
            (host, machineId) ->
                reservations.updateCapacity(
                    new Endpoint(host, 1),
                    new MachineInfo(
                        32, TERABYTE, TERABYTE, "", 0, machineId, null, Long.MAX_VALUE, null)));
    List<String> lines = new ArrayList<>();

    new SharedLedgerWarnings(reservations::getMachineId, lines::add).checkPlacement(placeTrial());

    assertThat(lines)
        .singleElement()
        .asString()
        .contains("2 of a trial's 3 ledger nodes share the machine 10.0.0.1 = db1,");
  }

  private void reportFreeDisk(long freeDiskBytes) {
    reservations.updateCapacity(AGENT, new MachineInfo(32, TERABYTE, freeDiskBytes, "", 0));
  }

  private Placement placeTrial() {
    return Placer.requirePlacement(trial, reservations.listMachines());
  }

  private int countAdmittedTrials() {
    return Placer.countConcurrentTrials(trial, reservations.listMachines(), 100);
  }
}

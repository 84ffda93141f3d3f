package org.lossmeter.coordinator.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.CpuQuota;
import org.lossmeter.control.MachineInfo;
import org.lossmeter.control.MachineUsage;
import org.lossmeter.coordinator.campaign.SetupLimit;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.placement.Placement;
import org.lossmeter.coordinator.placement.Placer;
import org.lossmeter.coordinator.placement.ResourceModel;
import org.lossmeter.coordinator.placement.TrialDemand;
import org.lossmeter.settings.NetworkCapacity;
import org.lossmeter.settings.SettingsLoader;

/** Feeds a simulated machine's use back into its reservations, one heartbeat at a time. */
class MeasuredAdmissionTest {
  private static final Endpoint AGENT = new Endpoint("host", 1);
  private static final int CORE_COUNT = 32;
  private static final long TICKS_PER_HEARTBEAT = 300L * CORE_COUNT;
  private static final long TERABYTE = 1L << 40;

  private final Reservations reservations = new Reservations(NetworkCapacity.DEFAULT);
  private final TrialDemand trial =
      ResourceModel.estimateDemand(
          SettingsLoader.load(null, List.of("load.rate=4000", "load.duration=180s"), 2));
  private final Deque<Runnable> releases = new ArrayDeque<>();
  private long busyTicks;
  private long idleTicks;
  private long availableMemoryBytes = TERABYTE;
  private double slowdown = 1;
  private double foreignShare;
  private double peakDemand;
  private boolean hasQuota;

  @ParameterizedTest
  @CsvSource({"1, 0", "1.4, 0", "2, 0", "1, 0.4", "1.3, 0.2"})
  void fillsTheMachineWithoutOverloadingIt(double slowdown, double foreignShare) {
    this.slowdown = slowdown;
    this.foreignShare = foreignShare;

    runHeartbeats(100);

    assertThat(peakDemand).isLessThanOrEqualTo(0.86);
    assertThat(computeDemand()).isGreaterThan(0.8);
  }

  @Test
  void staysWithinTheCpuQuotaOfAContainerOnAnIdleHost() {
    hasQuota = true;
    slowdown = 1.4;

    runHeartbeats(100);

    assertThat(peakDemand).isBetween(0.8, 0.86);
  }

  /** On slow cores, the first full-rate trial and its agent used two cores during this time. */
  @Test
  void startsASecondFullTrialOnFourCoresWhileTheFirstCompiles() {
    TrialDemand fullTrial =
        ResourceModel.estimateDemand(
            SettingsLoader.load(null, List.of("load.rate=60000", "load.duration=600s"), 2));
    for (int index = 0; index <= 10; index++) {
      MachineUsage usage = new MachineUsage(650L * index, 550L * index, TERABYTE, null);
      reservations.updateCapacity(
          AGENT, new MachineInfo(4, TERABYTE, TERABYTE, "", 0, null, usage, Long.MAX_VALUE, null));
      if (index == 0) {
        reservations.reserveResources(Placer.requirePlacement(fullTrial, List.of(getMachine())));
      }
    }

    assertThat(
            Placer.countConcurrentTrials(
                fullTrial, List.of(reservations.applyUsage(getMachine())), 9))
        .isEqualTo(1);
  }

  @Test
  void admitsNoMoreThanTheReservationsAllowOnAFastMachine() {
    slowdown = 0.3;

    runHeartbeats(100);

    assertThat(getMachine().computeUtilization()).isBetween(0.95, 1.0);
  }

  @Test
  void replacesNoTrialWhileAnotherProgramUsesTheCoresAndRecovers() {
    runHeartbeats(50);
    int initialCount = releases.size();
    foreignShare = 0.5;
    runHeartbeats(20);

    for (int index = 0; index < 2 * initialCount; index++) {
      releases.remove().run();
      runHeartbeats(2);
    }
    assertThat(computeDemand()).isBetween(0.75, 0.9);

    foreignShare = 0;
    runHeartbeats(50);
    assertThat(releases).hasSize(initialCount);
  }

  @Test
  void fallsToOneTrialAtATimeWhileTheCoresStaySaturated() {
    foreignShare = 1;

    for (int index = 0; index < 6; index++) {
      runHeartbeats(20);
      releases.forEach(Runnable::run);
      releases.clear();
    }
    runHeartbeats(20);

    assertThat(releases).hasSize(1);
  }

  @Test
  void startsNoFurtherTrialWhileMemoryIsShort() {
    runHeartbeats(1);
    int initialCount = releases.size();
    availableMemoryBytes = 100 << 20;

    runHeartbeats(20);

    assertThat(releases).hasSize(initialCount);
  }

  private void runHeartbeats(int count) {
    for (int index = 0; index < count; index++) {
      long ticks = Math.round(Math.min(1, computeDemand()) * TICKS_PER_HEARTBEAT);
      busyTicks += ticks;
      idleTicks += TICKS_PER_HEARTBEAT - ticks;
      // A tick lasts 10 ms, and the host of a container has four times the cores of its quota.
      long totalTicks = busyTicks + idleTicks;
      MachineUsage usage =
          hasQuota
              ? new MachineUsage(
                  busyTicks,
                  idleTicks + 3 * totalTicks,
                  availableMemoryBytes,
                  new CpuQuota(CORE_COUNT, busyTicks * 10_000, totalTicks * 10_000 / CORE_COUNT))
              : new MachineUsage(busyTicks, idleTicks, availableMemoryBytes, /* quota= */ null);
      reservations.updateCapacity(
          AGENT,
          new MachineInfo(
              CORE_COUNT, TERABYTE, TERABYTE, "", 0, null, usage, Long.MAX_VALUE, null));
      SetupLimit setupLimit = SetupLimit.create(reservations, List.of(getMachine()), List.of());
      for (Placement placement :
          Placer.placeTrials(
              Collections.nCopies(100, trial).iterator(),
              List.of(reservations.applyUsage(getMachine())))) {
        if (setupLimit.tryStart(placement)) {
          releases.add(reservations.reserveResources(placement));
        }
      }
      peakDemand = Math.max(peakDemand, computeDemand());
    }
  }

  /** Returns the share of the cores that all programs try to use. */
  private double computeDemand() {
    return releases.isEmpty()
        ? foreignShare
        : foreignShare
            + slowdown * (double) getMachine().reserved().millicores() / (CORE_COUNT * 1e3);
  }

  private MachineLoad getMachine() {
    return reservations.listMachines().get(0);
  }
}

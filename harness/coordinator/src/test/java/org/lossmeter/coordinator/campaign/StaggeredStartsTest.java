package org.lossmeter.coordinator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.MachineInfo;
import org.lossmeter.coordinator.campaign.Admission.Start;
import org.lossmeter.coordinator.campaign.TrialShapes.Shape;
import org.lossmeter.coordinator.fleet.Reservations;
import org.lossmeter.coordinator.fleet.SlowMachines;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.placement.Resources;
import org.lossmeter.result.Verdict;
import org.lossmeter.settings.NetworkCapacity;

/** Runs trials of the night's size in virtual time, on machines that only their disks limit. */
class StaggeredStartsTest {
  private static final Duration TICK = Duration.ofSeconds(20);

  /** The time from a cancellation to the deletion of the attempt's files. */
  private static final Duration STOP_TIME = Duration.ofSeconds(60);

  private static final class Attempt {
    final Start start;
    final Duration startTime;
    final Runnable release;
    final Map<Endpoint, Resources> reservations;
    Duration endTime;

    Attempt(Start start, Duration startTime, Duration endTime, Runnable release) {
      this.start = start;
      this.startTime = startTime;
      this.endTime = endTime;
      this.release = release;
      this.reservations = start.placement().sumResourcesByAgent();
    }
  }

  private final TrialShapes shapes = new TrialShapes();
  private final Reservations reservations = new Reservations(NetworkCapacity.DEFAULT);
  private final Admission admission =
      new Admission(CampaignLimits.NONE, reservations, new SlowMachines(() -> 0, line -> {}));
  private final List<Attempt> running = new ArrayList<>();
  private final Set<String> cancelledIds = new HashSet<>();
  private final List<Duration> startTimes = new ArrayList<>();
  private Duration now = Duration.ZERO;
  private long minFreeBytes = Long.MAX_VALUE;
  private boolean growsDuringOverrun;
  private int peakAttemptCount;
  private String dryRun = "";

  @ParameterizedTest
  @CsvSource({"1, 10.9, 14", "1, 3.2, 4", "4, 5.5, 26"})
  void runsMoreTrialsThanWholeReservationsFitAndEndsAsEstimated(
      int machineCount, double trialsPerDisk, int minAttemptCount) {
    runCampaign(20 * machineCount, machineCount, trialsPerDisk, Duration.ZERO);

    assertThat(peakAttemptCount).isGreaterThanOrEqualTo(minAttemptCount);
    assertThat(cancelledIds).isEmpty();
    assertThat(minFreeBytes).isGreaterThan(1_500_000_000L);
    double estimatedHours =
        Double.parseDouble(dryRun.replaceAll("(?s).*without reruns: ([0-9.]+) hours.*", "$1"));
    assertThat((double) now.toSeconds() / 3600 / estimatedHours).isBetween(0.85, 1.15);
  }

  @Test
  void startsAllTrialsAtOnceIfTheyFit() {
    runCampaign(5, 1, 11, Duration.ZERO);

    assertThat(startTimes).hasSize(10).containsOnly(Duration.ZERO);
  }

  @Test
  void stopsTheYoungestAttemptsBeforeOverdueOnesFillTheDisk() {
    runCampaign(40, 1, 10.9, Duration.ofHours(1));

    assertThat(cancelledIds).isNotEmpty();
    assertThat(minFreeBytes).isPositive();
  }

  @ParameterizedTest
  @ValueSource(doubles = {2.3, 3})
  void stopsAttemptsThatOutgrowTheirReservationsBeforeTheyFillTheDisk(double trialsPerDisk) {
    growsDuringOverrun = true;

    runCampaign(1, 1, trialsPerDisk, Duration.ofHours(2));

    assertThat(startTimes).containsOnly(Duration.ZERO);
    assertThat(cancelledIds).isNotEmpty();
    assertThat(minFreeBytes).isPositive();
  }

  @Test
  void stopsNoOverdueAttemptWhileTheDiskHasRoom() {
    growsDuringOverrun = true;

    runCampaign(1, 1, 10, Duration.ofHours(2));

    assertThat(cancelledIds).isEmpty();
  }

  @Test
  void stopsAnOverdueAttemptWhoseBoundHasNoSlope() {
    Start start = startShortTrial();
    Duration overdueTime = Duration.ofMinutes(10);
    long reservedBytes = start.placement().sumResources().diskBytes();

    reportDisks(1, reservedBytes + reservedBytes / 10);

    assertThat(admission.listExcessTrialIds(id -> true, overdueTime))
        .containsExactly(start.trial().id());
  }

  private Start startShortTrial() {
    List<CampaignTrial> queued =
        new ArrayList<>(
            CampaignPlanTest.loadPlan(
                    "{faults: [kill-9], repeats: 1, profiles: {a: {}}, settings: {load: {clients: 8, rate: 1500, duration: 60s, payload_bytes: 600}, fault.count: 6, fault.varied: false}}")
                .trials());
    reportDisks(1, 1L << 30);
    startAttempts(queued, Duration.ZERO);
    return running.get(0).start;
  }

  /** Each attempt holds its files for {@code overrun} longer than estimated. */
  private void runCampaign(int repeats, int machineCount, double trialsPerDisk, Duration overrun) {
    CampaignPlan plan =
        CampaignPlanTest.loadPlan(
            "{faults: [kill-9, pause], repeats: %s, profiles: {a: {}}, settings: {load: {clients: 400, rate: 60000, writes: 200000000}, fault.count: 120}}"
                .formatted(repeats));
    List<CampaignTrial> queued = new ArrayList<>(plan.trials());
    long diskBytes =
        (long)
            (trialsPerDisk
                * (double) shapes.estimateShape(queued.get(0)).sumResources().diskBytes());
    reportDisks(machineCount, diskBytes);
    dryRun =
        String.join(
            "\n",
            new CampaignEstimate(plan, reservations.listMachines(), CampaignLimits.NONE)
                .formatLines());
    for (; !queued.isEmpty() || !running.isEmpty(); now = now.plus(TICK)) {
      reportDisks(machineCount, diskBytes);
      endAttempts();
      reportDisks(machineCount, diskBytes);
      startAttempts(queued, overrun);
      cancelExcessAttempts();
    }
  }

  private void startAttempts(List<CampaignTrial> queued, Duration overrun) {
    List<MachineLoad> machines = reservations.listMachines();
    for (Start start : admission.placeTrials(queued, queued, machines, now)) {
      admission.recordStart(start, now);
      queued.remove(start.trial());
      startTimes.add(now);
      Duration endTime = now.plus(shapes.estimateShape(start.trial()).duration()).plus(overrun);
      running.add(
          new Attempt(start, now, endTime, reservations.reserveResources(start.placement())));
    }
    peakAttemptCount = Math.max(peakAttemptCount, running.size());
  }

  private void cancelExcessAttempts() {
    List<String> trialIds;
    do {
      trialIds = admission.listExcessTrialIds(id -> !cancelledIds.contains(id), now);
      for (Attempt attempt : running) {
        if (trialIds.contains(attempt.start.trial().id())) {
          cancelledIds.add(attempt.start.trial().id());
          attempt.endTime = now.plus(STOP_TIME);
        }
      }
    } while (!trialIds.isEmpty());
  }

  private void endAttempts() {
    for (Attempt attempt : List.copyOf(running)) {
      if (attempt.endTime.compareTo(now) <= 0) {
        running.remove(attempt);
        attempt.release.run();
        admission.recordCompletion(
            attempt.start.trial(),
            attempt.start.placement(),
            AttemptSummaries.createSummary(Verdict.ZERO_LOSS),
            now);
      }
    }
  }

  private void reportDisks(int machineCount, long diskBytes) {
    for (int index = 0; index < machineCount; index++) {
      Endpoint agent = new Endpoint("host" + index, 1);
      long freeBytes =
          diskBytes - running.stream().mapToLong(attempt -> computeUsedBytes(attempt, agent)).sum();
      minFreeBytes = Math.min(minFreeBytes, freeBytes);
      reservations.updateCapacity(agent, new MachineInfo(64, 1L << 40, freeBytes, "", 0));
    }
  }

  private long computeUsedBytes(Attempt attempt, Endpoint agent) {
    Shape shape = shapes.estimateShape(attempt.start.trial());
    Resources reserved = attempt.reservations.getOrDefault(agent, Resources.NONE);
    Duration age = now.minus(attempt.startTime);
    double share = shape.growth().computeShare(age);
    if (growsDuringOverrun && age.compareTo(shape.duration()) > 0) {
      share += shape.growth().computeShareIncrease(age.minus(shape.duration()));
    }
    return (long) ((double) reserved.diskBytes() * share);
  }
}

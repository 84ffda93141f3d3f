package org.lossmeter.systemtests.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.agent.process.OsProcesses;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.systemtests.LossmeterProcess;

/**
 * Runs the night's load on two-core agents, by default three trials for every ten agents, and
 * prints what that costs the coordinator. benchmarks/many-agents runs it at full size.
 */
@Tag("extended")
class ManyAgentsTest {
  private static final int AGENT_COUNT = Integer.getInteger("agents", 50);
  private static final int TRIAL_COUNT = Integer.getInteger("trials", AGENT_COUNT * 3 / 10);

  /** This many trials fit at once. */
  private static final int CONCURRENT_COUNT = Math.min(TRIAL_COUNT, AGENT_COUNT * 8 / 10);

  private static final long MONITORING_MILLIS = AGENT_COUNT * 20L;

  @TempDir Path directory;
  private final ExecutorService executor = Executors.newFixedThreadPool(4);
  private long phaseStartNanos;
  private long phaseStartCpuNanos;

  @AfterEach
  void stopThreads() {
    executor.shutdownNow();
  }

  @Test
  void runsManyTrialsAtOnceAndCountsEachOnce() throws Exception {
    try (SimulatedFleet fleet = new SimulatedFleet(directory.resolve("fleet"), AGENT_COUNT, 2);
        CampaignFixture fixture = new CampaignFixture(directory, fleet.listOptions())) {
      fixture.writeCampaign(TRIAL_COUNT, 0, "clients: 400, rate: 60000, workers: 2, duration: 3m");
      phaseStartNanos = System.nanoTime();
      LossmeterProcess campaign = fixture.startCampaign("out");
      campaign.awaitStderr("Starting campaign");
      printPhase("preflight", campaign);
      assertThat(campaign.readStderr()).doesNotContain("unreachable");
      fleet.awaitControllers(CONCURRENT_COUNT);
      printPhase("scheduling", campaign);
      Thread.sleep(MONITORING_MILLIS);
      printPhase("monitoring", campaign);

      printStatusTime(fixture);

      // The first trial ends last, so that the coordinator is still alive to be measured.
      List<Future<?>> finishes = new ArrayList<>();
      for (int index = 1; index < TRIAL_COUNT; index++) {
        SimulatedController controller = fleet.awaitControllers(index + 1).get(index);
        finishes.add(
            executor.submit(
                () -> {
                  controller.finishAttempt(0);
                  return null;
                }));
      }
      for (Future<?> finish : finishes) {
        finish.get();
      }
      campaign.awaitStderr("[" + (TRIAL_COUNT - 1) + "/");
      printPhase("collection", campaign);
      printStatusTime(fixture);
      List<SimulatedController> controllers = fleet.awaitControllers(TRIAL_COUNT);
      controllers.get(0).finishAttempt(0);

      campaign.awaitExit(0);
      CampaignTotals totals = fixture.readVerifiedResult("out").totals();
      assertThat(totals.attempts()).isEqualTo(TRIAL_COUNT);
      assertThat(totals.counts().issued()).isEqualTo(TRIAL_COUNT * SimulatedController.WRITE_COUNT);
      assertThat(fleet.countStoredAttempts())
          .as("the copies for a rebuild")
          .isEqualTo(
              controllers.stream()
                  .mapToInt(controller -> controller.getPlan().getAgents().size())
                  .sum());
    }
  }

  private static void printStatusTime(CampaignFixture fixture) throws IOException {
    long startNanos = System.nanoTime();
    assertThat(fixture.readStatus("out")).startsWith("Running");
    System.out.printf(Locale.ROOT, "status: %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
  }

  private void printPhase(String phase, LossmeterProcess campaign) throws IOException {
    long nowNanos = System.nanoTime();
    long cpuNanos = OsProcesses.readCpuNanos(campaign.getHandle());
    try (Stream<Path> threads =
        Files.list(Path.of("/proc/" + campaign.getHandle().pid() + "/task"))) {
      System.out.printf(
          Locale.ROOT,
          "%d agents, %d trials, %s: %.1f s, %.2f cores, %d threads, peak of %d MB%n",
          AGENT_COUNT,
          TRIAL_COUNT,
          phase,
          (nowNanos - phaseStartNanos) / 1e9,
          (double) (cpuNanos - phaseStartCpuNanos) / (nowNanos - phaseStartNanos),
          threads.count(),
          OsProcesses.readPeakResidentBytes(campaign.getHandle()) / 1_000_000);
    }
    phaseStartNanos = nowNanos;
    phaseStartCpuNanos = cpuNanos;
  }
}

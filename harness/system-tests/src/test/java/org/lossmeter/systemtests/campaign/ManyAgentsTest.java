package org.lossmeter.systemtests.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.agent.process.OsProcesses;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.systemtests.LossmeterProcess;

/**
 * Runs three trials for every ten two-core agents, all at once, and prints what that costs the
 * coordinator. {@code -Dagents=1000} gives the full-size measurement.
 */
@Tag("extended")
class ManyAgentsTest {
  private static final int AGENT_COUNT = Integer.getInteger("agents", 50);
  private static final int TRIAL_COUNT = AGENT_COUNT * 3 / 10;
  private static final long MONITORING_MILLIS = AGENT_COUNT * 20L;

  @TempDir Path directory;
  private long phaseStartNanos;
  private long phaseStartCpuNanos;

  @Test
  void runsAllTrialsAtOnceAndCountsEachOnce() throws Exception {
    try (SimulatedFleet fleet = new SimulatedFleet(directory.resolve("fleet"), AGENT_COUNT, 2);
        CampaignFixture fixture = new CampaignFixture(directory, fleet.listOptions())) {
      fixture.writeCampaign(TRIAL_COUNT, 0, "clients: 400, rate: 60000, workers: 2, duration: 3m");
      phaseStartNanos = System.nanoTime();
      LossmeterProcess campaign = fixture.startCampaign("out");
      campaign.awaitStderr("Starting campaign");
      printPhase("preflight", campaign);
      List<SimulatedController> controllers = fleet.awaitControllers(TRIAL_COUNT);
      printPhase("scheduling", campaign);
      Thread.sleep(MONITORING_MILLIS);
      printPhase("monitoring", campaign);

      // The first trial ends last, so that the coordinator is still alive to be measured.
      for (SimulatedController controller : controllers.subList(1, TRIAL_COUNT)) {
        controller.finishAttempt(0);
      }
      campaign.awaitStderr("[" + (TRIAL_COUNT - 1) + "/");
      printPhase("collection", campaign);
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

  private void printPhase(String phase, LossmeterProcess campaign) throws IOException {
    long nowNanos = System.nanoTime();
    long cpuNanos = OsProcesses.readCpuNanos(campaign.getHandle());
    try (Stream<Path> threads =
        Files.list(Path.of("/proc/" + campaign.getHandle().pid() + "/task"))) {
      System.out.printf(
          Locale.ROOT,
          "%d agents, %d trials, %s: %.1f s, %.2f cores, %d threads%n",
          AGENT_COUNT,
          TRIAL_COUNT,
          phase,
          (nowNanos - phaseStartNanos) / 1e9,
          (double) (cpuNanos - phaseStartCpuNanos) / (nowNanos - phaseStartNanos),
          threads.count());
    }
    phaseStartNanos = nowNanos;
    phaseStartCpuNanos = cpuNanos;
  }
}

package org.lossmeter.coordinator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.Endpoint;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.placement.Resources;
import org.lossmeter.settings.CampaignLoader;

class CampaignEstimateTest {
  private static final long GIGABYTE = 1_000_000_000;

  private final CampaignPlan night =
      CampaignPlan.of(CampaignLoader.load(Path.of("../../examples/night.yaml"), 2));

  @Test
  void needs43FullTrialsAtOnceForEightHours() {
    assertThat(formatEstimate(10_000 * GIGABYTE, new CampaignLimits(38, null)))
        .contains(
            "313 trials with 36,145 rounds",
            "finish in 8.00 hours: 43 trials at once",
            "(8:31:51)");
  }

  @Test
  void staggersTheNightWithin56Cores48GigabytesOfMemoryAnd300OfDisk() {
    Resources capacity = new Resources(56_000, 48 * GIGABYTE, 300 * GIGABYTE);

    String estimate = formatEstimate(capacity, CampaignLimits.NONE);

    assertThat(estimate)
        .contains("staggered starts that a smaller disk gets: 48 trials at once")
        .contains("without reruns: 8.08 hours");
  }

  /** In the plan's order, the last trial would start after 56 minutes and take 78. */
  @Test
  void secondWaveHasOnlyTheShortestTrials() {
    Resources capacity = new Resources(1_000_000, 4_000 * GIGABYTE, 10_000 * GIGABYTE);

    assertThat(formatEstimate(capacity, new CampaignLimits(254, null)))
        .contains("without reruns: 1.86 hours");
  }

  @Test
  void statesRequirementsEvenIfMachineIsTooSmall() {
    assertThat(formatEstimate(GIGABYTE, new CampaignLimits(100, Duration.ofHours(4))))
        .contains("finish in 4.00 hours: 100 trials at once", "not enough disk space");
  }

  private String formatEstimate(long diskBytes, CampaignLimits limits) {
    return formatEstimate(new Resources(256_000, 1024 * GIGABYTE, diskBytes), limits);
  }

  private String formatEstimate(Resources capacity, CampaignLimits limits) {
    List<MachineLoad> machines =
        List.of(new MachineLoad(new Endpoint("node", 1), capacity, Resources.NONE));
    return String.join("\n", new CampaignEstimate(night, machines, limits).formatLines());
  }
}

package org.lossmeter.coordinator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.placement.ResourceModel;
import org.lossmeter.coordinator.placement.Resources;
import org.lossmeter.coordinator.placement.Traffic;
import org.lossmeter.coordinator.placement.TrialDemand;
import org.lossmeter.settings.CampaignLoader;

class StartRampTest {
  private static final long GIBIBYTE = 1L << 30;

  private final TrialDemand trial =
      ResourceModel.estimateDemand(
          CampaignPlan.of(CampaignLoader.load(Path.of("../../examples/night.yaml"), 2))
              .trials()
              .get(0)
              .settings());

  @ParameterizedTest
  @CsvSource({"100, 4, 300", "114, 4, 300", "150, 3, 300", "360, 2, 300", "7, 3, 14"})
  void startsEveryTrialThatFitsWithinThreeMinutes(int machineCount, int coreCount, int trialCount) {
    Resources capacity =
        new Resources(
            coreCount * 850L, 8 * GIBIBYTE, 38 * GIBIBYTE, new Traffic(212_500, 100_000_000));
    List<MachineLoad> machines =
        IntStream.range(0, machineCount)
            .mapToObj(
                index -> new MachineLoad(new Endpoint("host" + index, 1), capacity, Resources.NONE))
            .toList();

    StartRamp ramp = StartRamp.simulateStarts(Collections.nCopies(trialCount, trial), machines);
    assertThat(ramp.runningCounts()).endsWith(trialCount);
    assertThat(ramp.findStartTime(trialCount).plus(SetupLimit.TYPICAL_DURATION))
        .isLessThanOrEqualTo(Duration.ofMinutes(3));
  }
}

package org.lossmeter.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lossmeter.settings.PlacementMode;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.RoundSchedule;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

class TrialDemandTest {
  @Test
  void spreadKeepsTheProcessesOfOneNodeTogether() {
    ProcessDemand first = new ProcessDemand(Role.DATABASE, 1, Resources.NONE, 0);
    ProcessDemand second = new ProcessDemand(Role.DATABASE, 2, Resources.NONE, 0);
    ProcessDemand monitor =
        new ProcessDemand(Role.FAILOVER_MANAGER, 1, Resources.NONE, 0, "monitor", first.node());
    TrialTraffic traffic =
        ResourceModel.estimateDemand(SettingsLoader.load(null, List.of(), 2)).traffic();
    assertThat(
            new TrialDemand(List.of(first, second, monitor), traffic, PlacementMode.SPREAD)
                .groupProcesses(3))
        .containsExactly(List.of(first, monitor), List.of(second));
  }

  @Test
  void roundsOnAShortLoadNeedTheDiskOfTheLoadThatTheyProlongItTo() {
    TrialSettings shortLoad =
        SettingsLoader.load(
            null, List.of("load.rate=60000", "load.duration=10s", "fault.count=100"), 2);
    Duration prolonged = new RoundSchedule(shortLoad).estimateLoadDuration();
    TrialSettings longLoad = shortLoad.withLoad(shortLoad.load().withDuration(prolonged));

    assertThat(estimateNodeDiskBytes(shortLoad))
        .isLessThanOrEqualTo(estimateNodeDiskBytes(longLoad))
        .isGreaterThan(estimateNodeDiskBytes(longLoad) / 2);
  }

  @Test
  void durationIncludesTheFailoverOfASingleRound() {
    TrialSettings settings =
        SettingsLoader.load(
            null,
            List.of("load.duration=10s", "failover.detection_timeout=5m", "failover.deadline=10m"),
            2);

    assertThat(ResourceModel.estimateDuration(settings)).isGreaterThan(Duration.ofMinutes(5));
  }

  @Test
  void controllerReservesMemoryForItsClientsAndRounds() {
    TrialSettings settings =
        SettingsLoader.load(
            null,
            List.of("load.clients=100000", "load.clients_per_connection=50", "fault.count=20"),
            2);

    assertThat(ResourceModel.listProcesses(settings))
        .filteredOn(process -> process.role() == Role.CONTROLLER)
        .singleElement()
        .matches(controller -> controller.resources().memoryBytes() > 2_000_000_000);
  }

  private static long estimateNodeDiskBytes(TrialSettings settings) {
    return ResourceModel.listProcesses(settings).get(0).resources().diskBytes();
  }
}

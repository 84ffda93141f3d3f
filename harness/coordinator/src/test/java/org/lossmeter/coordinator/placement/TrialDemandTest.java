package org.lossmeter.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lossmeter.settings.PlacementMode;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.SettingsLoader;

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
}

package org.lossmeter.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lossmeter.settings.SettingsLoader;

class ResourceModelTest {
  /** On a busy machine, this trial's rounds took twice their estimate; see journal/disk-use.md. */
  @Test
  void reservesTheDiskThatLargePayloadsFillDuringSlowRounds() {
    List<String> overrides =
        List.of(
            "load.payload_bytes=16384",
            "load.rate=300",
            "load.clients=8",
            "load.duration=30s",
            "fault.type=kill-9",
            "fault.count=3",
            "fault.varied=false",
            "failover.detection_timeout=2s");

    Resources reserved =
        ResourceModel.sumResources(
            ResourceModel.listProcesses(SettingsLoader.load(null, overrides, 2)));

    assertThat(reserved.diskBytes()).isBetween(2_133_000_000L, 3_000_000_000L);
  }
}

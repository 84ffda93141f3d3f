package org.lossmeter.adapters.redis;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

class SentinelFaultsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "kill-9",
        "power-cut",
        "pause",
        "one-way-partition",
        "full-partition",
        "split-brain",
        "replica-lag",
        "disk-stall",
        "crash-restart",
        "double-failure",
        "cluster-power-cut"
      })
  void acceptsTheVariedRoundsOfAPreset(String preset) {
    TrialSettings settings =
        SettingsLoader.load(
            null,
            List.of(
                "database.type=redis",
                "failover.manager=sentinel",
                "fault.count=500",
                "seed=1",
                "fault.type=" + preset),
            2);

    assertThatCode(() -> SentinelFaults.validateSteps(settings))
        .as(preset)
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"power-cut", "disk-stall", "disk-full"})
  void refusesDiskActionOnASentinel(String action) {
    TrialSettings settings =
        SettingsLoader.load(
            null,
            List.of(
                "database.type=redis",
                "failover.manager=sentinel",
                "fault.steps=[{name: fault, action: %s, target: failover-manager}]"
                    .formatted(action)),
            2);

    assertThatCode(() -> Adapters.validateSettings(settings))
        .isInstanceOf(UsageException.class)
        .hasMessageContainingAll(action, "failover.manager sentinel");
  }
}

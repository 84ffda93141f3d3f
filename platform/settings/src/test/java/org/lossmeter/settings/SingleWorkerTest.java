package org.lossmeter.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.settings.SettingsFixtures.loadOverrides;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;

class SingleWorkerTest {
  @ParameterizedTest
  @FieldSource("org.lossmeter.settings.reader.FaultReader#PRESETS")
  void longTrialHasOneWorkerUnlessItsFaultSplitsTheClients(String preset) {
    assertThat(countWorkers("fault.type=" + preset))
        .isEqualTo(preset.equals("split-brain") ? 2 : 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "load.workers=2",
        "load.rate=60001",
        "load.duration=160s",
        "load.payload_bytes=1025",
        "fault.steps=[{action: link-stall, targets: [primary], peers: [peers, worker-2]}]",
        "harness_faults={at: 1s, steps: [{action: signal, signal: kill, target: worker-2}]}"
      })
  void otherTrialHasTwoWorkers(String override) {
    assertThat(countWorkers(override)).isEqualTo(2);
  }

  private static int countWorkers(String override) {
    return loadOverrides(
            "load.clients=400", "load.rate=60000", "load.duration=8m", "fault.count=6", override)
        .load()
        .workers();
  }
}

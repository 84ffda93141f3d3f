package org.lossmeter.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MachineUsageTest {
  @Test
  void countsOnlyTheAllowedCoresAndStolenTimeAsBusy() {
    MachineUsage usage =
        MachineUsage.parse(
            List.of("Cpus_allowed:\td", "Cpus_allowed_list:\t0,2-3"),
            List.of(
                "cpu  9999 0 9999 9999 0 0 0 0 0 0",
                "cpu0 100 1 20 500 7 2 3 0 50 0",
                "cpu1 9000 0 9000 9000 0 0 0 0 0 0",
                "cpu2 0 0 0 1000 0 0 0 40 0 0",
                "cpu3 10 0 0 0 0 0 0 0 0 0",
                "intr 1 2 3"),
            List.of("MemFree:            1 kB", "MemAvailable:       2048 kB"),
            /* quota= */ null);

    assertThat(usage).isEqualTo(new MachineUsage(176, 1507, 2 << 20, null));
  }

  @Test
  void measuresThisMachine() {
    assertThat(MachineUsage.measure()).isNotNull().matches(usage -> usage.busyTicks() > 0);
  }
}

package org.lossmeter.agent.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

class RoleCommandsTest {
  /** See journal/bugs/controller-heap-with-many-clients.md for the measurement. */
  @Test
  void controllerHeapHoldsTheLargestAcceptedTrial() throws IOException {
    TrialSettings settings =
        SettingsLoader.load(
            null,
            List.of("load.clients=100000", "load.clients_per_connection=50", "fault.count=20"),
            2);
    long liveBytesPerRound = 79_000_000;

    // The old generation is two thirds of the heap.
    assertThat(((long) RoleCommands.createController(settings).heapMiB() << 20) * 2 / 3)
        .isGreaterThan(20 * liveBytesPerRound);
  }

  @ParameterizedTest
  @CsvSource({
    "LEDGER, 9m, QUICK",
    "LEDGER, 10m, EAGER",
    "WORKER, 3m, EAGER",
    "CONTROLLER, 56m, QUICK"
  })
  void selectsTheJitModeByRoleAndDuration(Role role, String duration, JitMode expected)
      throws IOException {
    TrialSettings settings = SettingsLoader.load(null, List.of("load.duration=" + duration), 2);

    assertThat(RoleCommands.selectJitMode(role, settings)).isEqualTo(expected);
  }
}

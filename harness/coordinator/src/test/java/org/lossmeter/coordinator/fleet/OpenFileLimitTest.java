package org.lossmeter.coordinator.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import org.lossmeter.control.MachineInfo;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.placement.Placer;
import org.lossmeter.coordinator.placement.ResourceModel;
import org.lossmeter.settings.NetworkCapacity;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

class OpenFileLimitTest {
  private static final long TERABYTE = 1L << 40;

  @Test
  void onlyATrialThatRelaysClientsReservesTheirDescriptors() {
    int baselineCount = countConcurrentTrials(loadSettings("kill-9", "spread", 20));

    assertThat(countConcurrentTrials(loadSettings("kill-9", "spread", 400)))
        .isEqualTo(baselineCount);
    assertThat(countConcurrentTrials(loadSettings("power-cut", "spread", 400)))
        .isLessThan(baselineCount);
  }

  @ParameterizedTest
  @CsvSource({"power-cut, spread, 400", "kill-9, compact, 900"})
  void refusesATrialThatEveryAgentWouldRefuse(String fault, String placement, int clientCount) {
    TrialSettings settings = loadSettings(fault, placement, clientCount);

    assertThatThrownBy(() -> checkMachines(settings, 1024, 1024, 1024, 1024))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("on agent host0:1, the open file limit is 1024")
        .hasMessageContaining("load.clients=" + clientCount);
  }

  @ParameterizedTest
  @CsvSource({"power-cut, spread, 4096", "power-cut, compact, 1024", "kill-9, spread, 1024"})
  void acceptsATrialThatEnoughAgentsCanRun(String fault, String placement, long limit) {
    TrialSettings settings = loadSettings(fault, placement, 400);

    assertThatCode(() -> checkMachines(settings, 1024, limit, limit, limit))
        .doesNotThrowAnyException();
  }

  private static void checkMachines(TrialSettings settings, long... openFileLimits) {
    Preflight.checkMachines(List.of(settings), createMachines(openFileLimits), warning -> {});
  }

  private static int countConcurrentTrials(TrialSettings settings) {
    return Placer.countConcurrentTrials(
        ResourceModel.estimateDemand(settings), createMachines(1024, 1024, 1024, 1024), 100);
  }

  private static TrialSettings loadSettings(String fault, String placement, int clientCount) {
    return SettingsLoader.load(
        null,
        List.of(
            "fault.type=" + fault,
            "replication.mode=async",
            "placement=" + placement,
            "load.clients=" + clientCount,
            "load.rate=1000"),
        2);
  }

  private static List<MachineLoad> createMachines(long... openFileLimits) {
    Reservations reservations = new Reservations(NetworkCapacity.DEFAULT);
    for (int index = 0; index < openFileLimits.length; index++) {
      reservations.updateCapacity(
          new Endpoint("host" + index, 1),
          new MachineInfo(64, TERABYTE, TERABYTE, "", 0, null, null, openFileLimits[index], null));
    }
    return reservations.listMachines();
  }
}

package org.lossmeter.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

class IngressProxiesTest {
  private static final String TOOL = " failover-manager";
  private static final String PEERS = "remote database-2|remote database-3|remote failover-manager";

  @ParameterizedTest
  @CsvSource({
    "power-cut, replication.mode=async, database-1, remote clients|" + PEERS,
    "power-cut, replication.fallback_timeout=1s, database-1, remote clients|" + PEERS,
    "power-cut, replication.mode=async, database-1 worker-1 worker-2, " + PEERS,
    "power-cut, 'conditions={sites: {east: [database-1], west: [database-2, database-3]}, site_latency: 5ms}', database-1, "
        + PEERS,
    "power-cut, fault.varied=true, database-1, " + PEERS,
    "power-cut, replication.mode=async, database-1 database-2 database-3"
        + TOOL
        + ", remote clients",
    "power-cut, replication.mode=async, database-1 database-2 database-3 worker-1 worker-2"
        + TOOL
        + ", ''",
    "power-cut, replication.mode=async, worker-1, ''",
    "power-cut, replication.fallback_timeout=never, database-1, ''",
    "replica-lag, replication.mode=async, database-1, " + PEERS,
    "kill-9, fault.varied=true, database-1, " + PEERS,
    "kill-9, replication.mode=async, database-1, ''"
  })
  void onlyRemoteConnectionsThatCanChangeACutsLossGetAProxy(
      String fault, String replication, String localNames, String expectedSenders) {
    TrialSettings settings =
        SettingsLoader.load(null, List.of("fault.type=" + fault, replication, "load.workers=2"), 2);

    List<String> senders =
        IngressProxies.listProxies(settings, Set.of(localNames.split(" ", -1))).stream()
            .map(IngressProxies.Ingress::from)
            .distinct()
            .sorted()
            .toList();

    assertThat(String.join("|", senders)).isEqualTo(expectedSenders);
  }
}

package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.SettingsLoader;

class HostBlockingTest {
  private static final int LOCAL_PORT = 40_000;
  private static final ServerVariables DEFAULTS =
      ServerVariables.normalizeNames(
          Map.of(
              "skip_name_resolve", "OFF", "host_cache_size", "279", "max_connect_errors", "100"));

  @Test
  void proxyIsRefusedUnderTheDefaults() {
    assertThatThrownBy(
            () -> new HostBlocking("node", DEFAULTS, "proxy.example:50000").refuseProxy(LOCAL_PORT))
        .hasMessageContainingAll("max_connect_errors=100", "host_cache_size to 0");
  }

  @ParameterizedTest
  @CsvSource({
    "client.example:40000, max_connect_errors, 100",
    "localhost:50000, max_connect_errors, 100",
    "proxy.example:50000, max_connect_errors, 18446744073709551615",
    "proxy.example:50000, host_cache_size, 0",
    "192.0.2.1:50000, skip_name_resolve, ON"
  })
  void harmlessRouteIsAccepted(String peer, String name, String value) {
    HostBlocking blocking = new HostBlocking("node", DEFAULTS.withValue(name, value), peer);

    assertThatCode(() -> blocking.refuseProxy(LOCAL_PORT)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"link-delay, delay: 12s", "link-limit, bandwidth: 10", "link-loss, share: 60%"})
  void slowLinkIsRefusedOnlyIfTheHostCanBeBlocked(String action) {
    HostBlocking defaults = new HostBlocking("node", DEFAULTS, "client.example:40000");
    HostBlocking uncached =
        new HostBlocking("node", DEFAULTS.withValue("host_cache_size", "0"), defaults.peer());

    assertThatThrownBy(() -> defaults.refuseSlowLinks(loadSteps(action)))
        .hasMessageContainingAll(action.substring(0, action.indexOf(',')), "host_cache_size to 0");
    assertThatCode(() -> uncached.refuseSlowLinks(loadSteps(action))).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(strings = {"link-stall", "link-reset"})
  void linkOutageIsAcceptedUnderTheDefaults(String action) {
    HostBlocking blocking = new HostBlocking("node", DEFAULTS, "client.example:40000");

    assertThatCode(() -> blocking.refuseSlowLinks(loadSteps(action))).doesNotThrowAnyException();
  }

  private static List<FaultStep> loadSteps(String action) {
    String steps = "fault.steps={target: primary, peers: clients, action: " + action + "}";
    return SettingsLoader.load(null, List.of(steps), 2).fault().steps();
  }
}

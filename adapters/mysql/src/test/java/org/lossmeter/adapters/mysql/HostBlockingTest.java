package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @Test
  void proxyOnThePrimarysMachineIsRefusedOnlyForOtherMachines() {
    HostBlocking blocking = new HostBlocking("node", DEFAULTS, "");

    assertThatCode(() -> blocking.withEndpointPeer("localhost:50000", true).refuseProxy(LOCAL_PORT))
        .doesNotThrowAnyException();
    assertThatThrownBy(
            () -> blocking.withEndpointPeer("localhost:50000", false).refuseProxy(LOCAL_PORT))
        .hasMessageContaining("max_connect_errors=100");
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
}

package org.lossmeter.adapters.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class PatroniCaptureTest {
  /** Like Patroni, the server answers {@code /config} from a cache that {@code /cluster} renews. */
  @Test
  void capturesAConfigurationThatIsNewerThanPatronisCache() throws IOException {
    AtomicReference<String> cached = new AtomicReference<>("{\"synchronous_mode\": true}");
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/config", exchange -> sendJson(exchange, cached.get()));
    server.createContext(
        "/cluster",
        exchange -> {
          cached.set("{\"synchronous_mode\": false}");
          sendJson(exchange, "{\"members\": []}");
        });
    server.start();
    try {
      PatroniCapture capture =
          PatroniCapture.queryCluster("127.0.0.1:" + server.getAddress().getPort());

      assertThat(capture.isSynchronous()).isFalse();
    } finally {
      server.stop(0);
    }
  }

  private static void sendJson(HttpExchange exchange, String json) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(json.getBytes(StandardCharsets.UTF_8));
    }
  }
}

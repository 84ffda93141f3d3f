package org.lossmeter.agent;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import org.lossmeter.common.Endpoint;
import org.lossmeter.process.BlockingTasks;

/** Serves an agent's metrics at {@code /metrics} for Prometheus, without authentication. */
public final class MetricsServer implements AutoCloseable {
  private static final int STATUS_OK = 200;

  private final HttpServer server;

  public MetricsServer(AgentServer agent, Endpoint address) throws IOException {
    server = HttpServer.create(new InetSocketAddress(address.host(), address.port()), 0);
    server.createContext("/metrics", exchange -> sendText(exchange, agent.formatMetrics()));
    // With the default executor, one client that sends half a request blocks all others.
    server.setExecutor(BlockingTasks.EXECUTOR);
    server.start();
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static void sendText(HttpExchange exchange, String text) throws IOException {
    try (exchange) {
      byte[] body = text.getBytes(StandardCharsets.UTF_8);
      exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4; charset=utf-8");
      exchange.sendResponseHeaders(STATUS_OK, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}

package org.lossmeter.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.BindException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.Set;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;

/** Answers GET and HEAD requests without authentication, and refuses all others. */
public final class ReadOnlyHttpServer implements AutoCloseable {
  private static final String CONTENT_POLICY =
      "default-src 'none'; style-src 'unsafe-inline'; script-src 'self'; connect-src 'self'; frame-ancestors 'none'";

  /** A reply. {@code mediaType} lacks the charset, which is UTF-8. */
  public record Response(int status, String mediaType, String body) {
    public static final Response NOT_FOUND =
        ofError(HttpURLConnection.HTTP_NOT_FOUND, "no such path");

    public static Response of(String mediaType, String body) {
      return new Response(HttpURLConnection.HTTP_OK, mediaType, body);
    }

    public static Response ofError(int status, String message) {
      return new Response(status, "text/plain", message + "\n");
    }
  }

  /** Runs on any thread. An exception gives the status 503. */
  public interface Handler {
    Response handleRequest(String path, @Nullable String hostHeader) throws IOException;
  }

  private final HttpServer server;
  private final Endpoint endpoint;

  /**
   * With the port 0, the kernel chooses one.
   *
   * @throws UsageException if {@code address} is in use, or is not one of this machine
   */
  public ReadOnlyHttpServer(Endpoint address, Handler handler) throws IOException {
    if (address.port() != 0 && !address.hasValidPort()) {
      throw new UsageException("cannot listen on " + address + ": expected a port up to 65535");
    }
    InetSocketAddress socketAddress = new InetSocketAddress(address.host(), address.port());
    if (socketAddress.isUnresolved()) {
      throw new UsageException("cannot listen on " + address + ": the host is unknown");
    }
    try {
      server = HttpServer.create(socketAddress, 0);
    } catch (BindException e) {
      throw new UsageException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
    endpoint = new Endpoint(address.host(), server.getAddress().getPort());
    server.createContext(
        "/", exchange -> sendResponse(exchange, createResponse(exchange, handler)));
    // With the default executor, one client that sends half a request blocks all others.
    server.setExecutor(BlockingTasks.EXECUTOR);
    server.start();
  }

  /** Serves {@code formatter}'s text at {@code /metrics}, for Prometheus. */
  public static ReadOnlyHttpServer serveMetrics(Endpoint address, IOSupplier<String> formatter)
      throws IOException {
    return new ReadOnlyHttpServer(
        address,
        (path, host) ->
            path.equals("/metrics")
                ? Response.of("text/plain; version=0.0.4", formatter.get())
                : Response.NOT_FOUND);
  }

  public Endpoint getEndpoint() {
    return endpoint;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static Response createResponse(HttpExchange exchange, Handler handler) {
    if (!Set.of("GET", "HEAD").contains(exchange.getRequestMethod())) {
      exchange.getResponseHeaders().set("Allow", "GET, HEAD");
      return Response.ofError(HttpURLConnection.HTTP_BAD_METHOD, "this server is read-only");
    }
    try {
      return handler.handleRequest(
          exchange.getRequestURI().getPath(), exchange.getRequestHeaders().getFirst("Host"));
    } catch (IOException | RuntimeException e) {
      return Response.ofError(
          HttpURLConnection.HTTP_UNAVAILABLE,
          e instanceof UsageException ? String.valueOf(e.getMessage()) : e.toString());
    }
  }

  private static void sendResponse(HttpExchange exchange, Response response) throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().set("Content-Type", response.mediaType() + "; charset=utf-8");
      exchange.getResponseHeaders().set("Cache-Control", "no-store");
      exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
      exchange.getResponseHeaders().set("Content-Security-Policy", CONTENT_POLICY);
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.sendResponseHeaders(response.status(), -1);
        return;
      }
      byte[] body = response.body().getBytes(UTF_8);
      exchange.sendResponseHeaders(response.status(), body.length);
      exchange.getResponseBody().write(body);
    }
  }
}

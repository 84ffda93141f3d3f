package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.lossmeter.adapters.sql.ProvidedSocketFactory;
import org.lossmeter.adapters.sql.SqlDialect;

/** The limit is 1. Probes bypass the link, so the server answers them. */
class HandshakeLimiterTest {
  private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

  HandshakeLimiterTest() throws IOException {}

  @AfterEach
  void closeServer() throws IOException {
    server.close();
  }

  @Test
  void probeAdmitsNoHandshakeBesideOneThatIsPendingOnASlowLink() throws SQLException {
    HandshakeLimiter limiter = new HandshakeLimiter(session -> true);
    long id = limiter.startHandshake(1, Duration.ZERO, this::connectProbe);

    assertThatThrownBy(() -> limiter.startHandshake(1, Duration.ofMillis(900), this::connectProbe))
        .isInstanceOf(SQLTimeoutException.class);

    limiter.endHandshake(id, false);
    assertThat(limiter.startHandshake(1, Duration.ofSeconds(2), this::connectProbe))
        .isNotEqualTo(id);
  }

  @Test
  void pendingHandshakeDelaysNoOtherIfTheServerCannotBlockTheHost() throws SQLException {
    HandshakeLimiter limiter = new HandshakeLimiter(session -> false);
    long id = limiter.startHandshake(1, Duration.ZERO, this::connectProbe);

    assertThat(limiter.startHandshake(1, Duration.ofSeconds(2), this::connectProbe))
        .isNotEqualTo(id);
  }

  @Test
  void pendingHandshakeDelaysNoOtherOnceASilentServerAnswers() throws SQLException {
    HandshakeLimiter limiter = new HandshakeLimiter(session -> true);
    Semaphore testEnd = new Semaphore(0);
    AtomicInteger probeCount = new AtomicInteger();
    SqlDialect.ConnectionSource probe =
        () -> {
          if (probeCount.incrementAndGet() == 1) {
            testEnd.acquireUninterruptibly();
          }
          return connectProbe();
        };
    long id = limiter.startHandshake(1, Duration.ZERO, probe);

    assertThat(limiter.startHandshake(1, Duration.ofSeconds(2), probe)).isNotEqualTo(id);
    testEnd.release();
  }

  private Connection connectProbe() throws SQLException {
    try {
      new ProvidedSocketFactory().createSocket().connect(server.getLocalSocketAddress());
    } catch (IOException e) {
      throw new SQLException(e);
    }
    return (Connection)
        Proxy.newProxyInstance(
            HandshakeLimiterTest.class.getClassLoader(),
            new Class<?>[] {Connection.class},
            (proxy, method, arguments) -> null);
  }
}

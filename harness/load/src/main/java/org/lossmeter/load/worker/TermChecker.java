package org.lossmeter.load.worker;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.recording.history.AckOrigin;

/**
 * Reads the current origin behind one route, one check at a time. Recurring checks share a
 * connection, because an account may have a quota of logins. Confined to the worker's event loop.
 */
final class TermChecker {
  private static final long MIN_TIMEOUT_MICROS = 2_000_000;
  private static final long MAX_TIMEOUT_MICROS = 10_000_000;
  private static final long MIN_BACKOFF_MICROS = 100_000;
  private static final long MAX_BACKOFF_MICROS = 1_000_000;

  /** Checks within this interval count as recurring. */
  private static final long MAX_IDLE_MICROS = 60_000_000;

  private final String route;
  private final EventLoop loop;
  private final Function<Duration, CompletableFuture<WriteConnection>> connector;
  private @Nullable WriteConnection idleConnection;
  private long idleExpiryMicros = Long.MIN_VALUE;
  private long retryMicros = Long.MIN_VALUE;
  private long backoffMicros = MIN_BACKOFF_MICROS;
  private long timeoutMicros = MIN_TIMEOUT_MICROS;
  private boolean running;
  private boolean closed;

  /** {@code connector} opens a connection to {@code route}, and cancels that at the timeout. */
  TermChecker(
      String route,
      EventLoop loop,
      Function<Duration, CompletableFuture<WriteConnection>> connector) {
    this.route = route;
    this.loop = loop;
    this.connector = connector;
  }

  /** Returns false during a check, and during the backoff after a failed one. */
  boolean isReady(long nowMicros) {
    return !running && nowMicros >= retryMicros;
  }

  /** {@code originHandler} gets the origin, and returns whether the check has succeeded. */
  void startCheck(long nowMicros, Predicate<AckOrigin> originHandler) {
    running = true;
    WriteConnection reused = idleConnection;
    idleConnection = null;
    if (reused == null) {
      openConnection(nowMicros, originHandler);
      return;
    }
    CompletableFuture<String> query = reused.queryOriginTerm();
    Future<?> timer =
        loop.schedule(() -> query.cancel(false), MIN_TIMEOUT_MICROS, TimeUnit.MICROSECONDS);
    query.whenComplete(
        (term, failure) -> {
          timer.cancel(false);
          if (failure == null) {
            finishCheck(reused, term, nowMicros, originHandler);
          } else {
            reused.close();
            openConnection(nowMicros, originHandler);
          }
        });
  }

  /** With {@code loadNeedsConnection}, it frees the server's slot before the expiry. */
  void closeIdleConnection(long nowMicros, boolean loadNeedsConnection) {
    if (idleConnection != null && (loadNeedsConnection || nowMicros >= idleExpiryMicros)) {
      idleConnection.close();
      idleConnection = null;
    }
  }

  /** A running check closes its connection when it ends. */
  void close() {
    closed = true;
    if (idleConnection != null) {
      idleConnection.close();
      idleConnection = null;
    }
  }

  private void openConnection(long startMicros, Predicate<AckOrigin> originHandler) {
    CompletableFuture<WriteConnection> connected =
        connector.apply(Duration.ofNanos(TimeUnit.MICROSECONDS.toNanos(timeoutMicros)));
    connected.whenComplete(
        (connection, failure) -> {
          if (failure == null) {
            finishCheck(connection, connection.getOriginTerm(), startMicros, originHandler);
            return;
          }
          if (connected.isCancelled()) {
            timeoutMicros = Math.min(2 * timeoutMicros, MAX_TIMEOUT_MICROS);
          }
          scheduleRetry(startMicros);
        });
  }

  private void finishCheck(
      WriteConnection connection,
      String term,
      long startMicros,
      Predicate<AckOrigin> originHandler) {
    String node = connection.findAnsweringNode().orElse(route);
    if (!originHandler.test(new AckOrigin(node, connection.getProcessIdentity(), term))) {
      connection.close();
      scheduleRetry(startMicros);
      return;
    }
    if (!closed && startMicros < idleExpiryMicros) {
      idleConnection = connection;
    } else {
      connection.close();
    }
    idleExpiryMicros = startMicros + MAX_IDLE_MICROS;
    backoffMicros = MIN_BACKOFF_MICROS;
    timeoutMicros = MIN_TIMEOUT_MICROS;
    running = false;
  }

  private void scheduleRetry(long startMicros) {
    retryMicros = startMicros + backoffMicros;
    backoffMicros = Math.min(2 * backoffMicros, MAX_BACKOFF_MICROS);
    running = false;
  }
}

package org.lossmeter.adapters.mysql;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapters.sql.SqlConnector;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.common.EventKinds;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls a primary and records when it falls back to async replication or resumes semi-sync. A
 * fallback shorter than the poll interval may be missed; events never change a count. Thread-safe.
 */
final class FallbackMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FallbackMonitor.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("fallback-monitor", true));
  private final Map<String, Boolean> activeByNode = new ConcurrentHashMap<>();
  private final AdapterContext context;
  private final SqlSessionPool pool;

  FallbackMonitor(AdapterContext context, SqlConnector connector) {
    this.context = context;
    pool = new SqlSessionPool(connector);
  }

  /** Starts to poll {@code node}, on which semi-sync is active. Idempotent. */
  void watchPrimary(String node) {
    if (activeByNode.putIfAbsent(node, true) == null) {
      executor.scheduleWithFixedDelay(
          () -> pollNode(node), 0, POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    pool.close();
  }

  private void pollNode(String node) {
    try {
      pool.runUpdate(
          node,
          POLL_TIMEOUT,
          session -> {
            // The status is expensive, and after a few rounds every node is polled.
            if (!NodeControl.isWritable(session)) {
              return;
            }
            boolean active = SemiSyncStatus.queryStatus(session).active();
            if (!Objects.equals(activeByNode.get(node), active)
                && NodeControl.isWritable(session)) {
              activeByNode.put(node, active);
              context.recordEvent(
                  active ? EventKinds.SEMI_SYNC_RESUMED : EventKinds.FALLBACK_TO_ASYNC,
                  node,
                  Map.of());
            }
          });
    } catch (IOException e) {
      LOGGER.debug("Cannot read the semi-sync status of {}", node, e);
    }
  }
}

package org.lossmeter.oracle.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls one node's role, and dumps the node whenever it has become writable. Thread-safe. */
final class NodeWatcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeWatcher.class);
  private static final int POLL_INTERVAL_MILLIS = 50;

  /** A connection that stayed open would block PostgreSQL's smart shutdown. */
  private static final int POLLS_PER_CONNECTION = 40;

  /** The pause after a dump, as a multiple of its duration. */
  private static final int DUMP_PAUSE_FACTOR = 2;

  /** Each round needs a dump between its cut and the next fault. */
  private static final int MAX_DUMP_PAUSE_MILLIS = 2500;

  /** A new primary may be replaced soon, so its dumps have no such pause for this long. */
  private static final int FREQUENT_DUMP_MILLIS = 2000;

  enum Role {
    WRITABLE,
    READ_ONLY,
    UNREACHABLE
  }

  record RoleChange(long timeMillis, String node, Role role) {}

  private final DatabaseNode node;
  private final List<RoleChange> changes = new ArrayList<>();
  private final Deque<WritablePeriod> periods = new ArrayDeque<>();
  private volatile @Nullable Role role;
  private long notWritableMillis;
  private boolean wasReadOnly;

  NodeWatcher(DatabaseNode node) {
    this.node = node;
  }

  DatabaseNode getNode() {
    return node;
  }

  boolean hasRole() {
    return role != null;
  }

  boolean isWritable() {
    return role == Role.WRITABLE;
  }

  synchronized List<RoleChange> listChanges() {
    return List.copyOf(changes);
  }

  synchronized List<WritablePeriod> listPeriods() {
    return List.copyOf(periods);
  }

  /** Polls the role for the lifetime of one connection. */
  void pollRole() throws InterruptedException {
    long startMillis = System.currentTimeMillis();
    try (NodeDump.RoleConnection connection = node.openRoleConnection()) {
      for (int pollCount = 0; pollCount < POLLS_PER_CONNECTION; pollCount++) {
        startMillis = System.currentTimeMillis();
        boolean writable = connection.writableQuery().call();
        recordRole(writable ? Role.WRITABLE : Role.READ_ONLY, startMillis);
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
    } catch (InterruptedException e) {
      throw e;
    } catch (Exception e) {
      LOGGER.debug("{} is unreachable", node.name(), e);
      recordRole(Role.UNREACHABLE, startMillis);
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  /**
   * Dumps the node if it is writable, then pauses. The first primary needs {@code
   * dumpsFirstPrimary}.
   */
  void dumpIfWritable(boolean dumpsFirstPrimary) throws InterruptedException {
    WritablePeriod period = findOpenPeriod();
    long startMillis = System.currentTimeMillis();
    long pauseMillis = POLL_INTERVAL_MILLIS;
    if (period != null && (dumpsFirstPrimary || period.startMillis() > 0)) {
      // The role connection spans the dump, so a restart or demotion discards it.
      try (NodeDump.RoleConnection connection = node.openRoleConnection()) {
        IdentitySet stored = node.readIncrementally();
        if (connection.writableQuery().call()) {
          addDump(
              period.startMillis(),
              new WritablePeriod.Dump(startMillis, System.currentTimeMillis(), stored));
          LOGGER.debug("Dumped {} in {} ms", node.name(), System.currentTimeMillis() - startMillis);
          boolean isRecent = startMillis - period.firstSeenMillis() < FREQUENT_DUMP_MILLIS;
          pauseMillis +=
              isRecent
                  ? 0
                  : Math.min(
                      MAX_DUMP_PAUSE_MILLIS,
                      DUMP_PAUSE_FACTOR * (System.currentTimeMillis() - startMillis));
        }
      } catch (Exception e) {
        LOGGER.debug("Cannot dump {}", node.name(), e);
      }
    }
    Thread.sleep(pauseMillis);
  }

  private synchronized @Nullable WritablePeriod findOpenPeriod() {
    return isWritable() ? periods.getLast() : null;
  }

  private synchronized void addDump(long periodStartMillis, WritablePeriod.Dump dump) {
    if (periods.getLast().startMillis() == periodStartMillis) {
      periods.add(periods.removeLast().withDump(dump));
    }
  }

  private synchronized void recordRole(Role observed, long pollStartMillis) {
    long nowMillis = System.currentTimeMillis();
    if (observed != Role.WRITABLE) {
      notWritableMillis = pollStartMillis;
      wasReadOnly |= observed == Role.READ_ONLY;
    } else if (isWritable()) {
      periods.add(periods.removeLast().withLastSeen(pollStartMillis));
    } else {
      periods.add(
          new WritablePeriod(
              node.name(), wasReadOnly, notWritableMillis, nowMillis, nowMillis, List.of()));
      wasReadOnly = false;
    }
    if (observed != role) {
      changes.add(new RoleChange(nowMillis, node.name(), observed));
      role = observed;
    }
  }
}

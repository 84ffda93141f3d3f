package org.lossmeter.oracle.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Polls one node's role, and dumps the node while it is a promoted primary. Thread-safe. */
final class NodeWatcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeWatcher.class);
  private static final int POLL_INTERVAL_MILLIS = 100;

  /** A connection that stayed open would block PostgreSQL's smart shutdown. */
  private static final int POLLS_PER_CONNECTION = 20;

  /** The pause after a dump, as a multiple of its duration. */
  private static final int DUMP_PAUSE_FACTOR = 4;

  enum Role {
    WRITABLE,
    READ_ONLY,
    UNREACHABLE
  }

  record RoleChange(long timeMillis, String node, Role role) {}

  private final DatabaseNode node;
  private final List<RoleChange> changes = new ArrayList<>();
  private final Map<Long, PromotionDump> dumpsByPromotion = new ConcurrentHashMap<>();
  private volatile @Nullable Role role;
  private volatile long readOnlyMillis;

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

  List<PromotionDump> listDumps() {
    return List.copyOf(dumpsByPromotion.values());
  }

  /** Polls the role for the lifetime of one connection. */
  void pollRole() throws InterruptedException {
    try (NodeDump.RoleConnection connection = node.openRoleConnection()) {
      for (int pollCount = 0; pollCount < POLLS_PER_CONNECTION; pollCount++) {
        long startMillis = System.currentTimeMillis();
        boolean writable = connection.writableQuery().call();
        recordRole(writable ? Role.WRITABLE : Role.READ_ONLY);
        if (!writable) {
          readOnlyMillis = startMillis;
        }
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
    } catch (InterruptedException e) {
      throw e;
    } catch (Exception e) {
      LOGGER.debug("{} is unreachable", node.name(), e);
      recordRole(Role.UNREACHABLE);
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
  }

  /** Dumps the node if it is writable and was read-only before, then pauses. */
  void dumpIfPromoted() throws InterruptedException {
    long promotionMillis = readOnlyMillis;
    long startMillis = System.currentTimeMillis();
    long pauseMillis = POLL_INTERVAL_MILLIS;
    if (promotionMillis > 0 && isWritable()) {
      // The role connection spans the dump, so a restart or demotion discards it.
      try (NodeDump.RoleConnection connection = node.openRoleConnection()) {
        IdentitySet stored = node.readIdentities();
        if (connection.writableQuery().call() && readOnlyMillis == promotionMillis) {
          dumpsByPromotion.put(
              promotionMillis,
              new PromotionDump(node.name(), promotionMillis, startMillis, stored));
          pauseMillis += DUMP_PAUSE_FACTOR * (System.currentTimeMillis() - startMillis);
        }
      } catch (Exception e) {
        LOGGER.debug("Cannot dump {}", node.name(), e);
      }
    }
    Thread.sleep(pauseMillis);
  }

  private synchronized void recordRole(Role observed) {
    if (observed != role) {
      changes.add(new RoleChange(System.currentTimeMillis(), node.name(), observed));
      role = observed;
    }
  }
}

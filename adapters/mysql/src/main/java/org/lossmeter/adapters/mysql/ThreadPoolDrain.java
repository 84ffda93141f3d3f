package org.lossmeter.adapters.mysql;

import static org.lossmeter.adapters.mysql.ClusterChecks.STATUS_TIMEOUT;

import java.io.IOException;
import java.time.Duration;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.common.Polling;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.topology.Link;

/**
 * Lets a replica connect to a started MariaDB primary whose thread pool is blocked by commits that
 * wait for it. The pool adds one thread per group and {@code thread_pool_stall_limit}, so the
 * replica's login would queue behind the load's reconnects for minutes.
 *
 * <p>A primary that can fall back to async replication is left unchanged, because an earlier
 * replica could prevent its fallback.
 */
record ThreadPoolDrain(AttemptPlan plan, SqlSessionPool pool) {
  /** The server completes this statement even without its client. */
  private static final String DRAIN_SQL =
      """
      BEGIN NOT ATOMIC
        IF %s THEN
          SET @stall_limit = @@GLOBAL.thread_pool_stall_limit;
          SET GLOBAL thread_pool_stall_limit = 1;
          DO SLEEP(0.2);
          SET GLOBAL thread_pool_stall_limit = @stall_limit;
          %s;
        END IF;
      END\
      """
          .formatted(LoadSessions.GET_VARIABLES_LOCK, LoadSessions.UNLOCK_WAIT_POINT);

  /**
   * Drains the pool until a replica is connected and no commit is blocked, or for {@code timeout}.
   */
  void drainForNewReplica(String primary, Duration timeout) throws IOException {
    drainPool(primary, timeout, /* minReplicaCount= */ 1);
  }

  /** Drains the pool until no commit is blocked, or for {@code timeout}. */
  void drainBlockedCommits(String node, Duration timeout) throws IOException {
    drainPool(node, timeout, /* minReplicaCount= */ 0);
  }

  private void drainPool(String node, Duration timeout, int minReplicaCount) throws IOException {
    if (!plan.getProcess(node).ports().containsKey(Link.ADMIN_PORT)) {
      return;
    }
    pool.runUpdate(
        node,
        STATUS_TIMEOUT,
        session -> {
          SemiSyncStatus initial = SemiSyncStatus.queryStatus(session);
          if (!initial.active()
              || SourceFlag.canFallBack(ServerVariables.querySemiSyncVariables(session))) {
            return;
          }
          Polling.waitUntil(
              timeout,
              () -> {
                SemiSyncStatus status = SemiSyncStatus.queryStatus(session);
                // The server counts a disconnected replica for a while, and a cancel as confirmed.
                boolean blocked =
                    status.hasWaitingCommit()
                        && (status.replicaCount() == 0
                            || status.confirmedCommitCount() == initial.confirmedCommitCount());
                if (!blocked && status.replicaCount() >= minReplicaCount) {
                  return true;
                }
                session.executeStatement(DRAIN_SQL);
                return false;
              });
        });
  }
}

package org.lossmeter.adapters.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;
import static org.lossmeter.adapters.testkit.ServerCluster.awaitReply;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.adapters.testkit.ServerCluster;

@Tag("extended")
@Tag("postgresql")
class PatroniObserverTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  /** Patroni calls {@code pg_wal_replay_resume} in every loop. */
  @Test
  void applyStallOutlastsAResume(@TempDir Path directory) throws IOException {
    cluster.startCluster(directory, "postgresql", "replication.mode=sync", "fault.type=apply-lag");
    try (PatroniObserver observer = new PatroniObserver(cluster.getContext())) {
      observer.initializeCluster();
      observer.restoreReplication(NODE_1);
      observer.setApplyStalled(NODE_2, true);
      observer.pool.runUpdate(
          NODE_2, TIMEOUT, session -> session.executeStatement("SELECT pg_wal_replay_resume()"));

      assertThat(awaitReply(cluster.sendWrite(NODE_1, "stalled"))).isEqualTo("ACKNOWLEDGED");

      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  observer.pool.runQuery(
                      NODE_2,
                      TIMEOUT,
                      session ->
                          session.queryText(
                              "SELECT wait_event_type FROM pg_stat_activity WHERE backend_type = 'startup'")),
              "Lock"::equals);
      assertThat(cluster.readValues(NODE_2)).isEmpty();
      observer.setApplyStalled(NODE_2, false);
      await().atMost(TIMEOUT).until(() -> cluster.readValues(NODE_2), List.of("stalled")::equals);
    }
  }
}

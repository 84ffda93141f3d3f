package org.lossmeter.adapters.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;
import static org.lossmeter.adapters.testkit.ServerCluster.awaitReply;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.Position;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.recording.observation.RestoreObservation;

/** The second node is promoted in term 2, and restarts before another node has followed it. */
@Tag("extended")
@Tag("postgresql")
class AbandonedTimelineTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();
  @TempDir Path directory;
  private ClusterAdmin admin;

  /** Without {@code termRecorded}, the WAL is that of a node that died during its promotion. */
  private void abandonTimeline(boolean termRecorded) throws IOException {
    cluster.startCluster(directory, "postgresql", "fault.count=2");
    admin = cluster.getAdmin();
    admin.fence(NODE_2, 2);
    admin.fence(NODE_3, 2);
    if (termRecorded) {
      admin.promote(NODE_2, 2, List.of(NODE_3), true);
    } else {
      runQuery(
          NODE_2,
          session -> {
            ServerSession server = new ServerSession(session, ServerCluster.TIMEOUT);
            WalTerms.beginPromotion(server);
            server.finishRecovery();
            return "";
          });
    }
    cluster.killNode(NODE_2);
    cluster.startNode(NODE_2);
    admin.fence(NODE_1, 3);
    admin.fence(NODE_3, 3);
  }

  @Test
  void standbyOfAReelectedPrimaryRanksAboveTheAbandonedTimeline() throws IOException {
    abandonTimeline(/* termRecorded= */ true);
    admin.promote(NODE_1, 3, List.of(NODE_3), true);
    admin.repoint(NODE_3, 3, NODE_1);
    assertThat(awaitReply(cluster.sendWrite(NODE_1, "term 3"))).isEqualTo("ACKNOWLEDGED");
    cluster.killNode(NODE_1);

    Position current = admin.fence(NODE_3, 4).received();

    assertThat(current).isGreaterThan(admin.fence(NODE_2, 4).received());
    assertThat(current.term()).isEqualTo(3);
  }

  /** Both promotions choose timeline 2, so the standby would confirm WAL that it cannot replay. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void standbyFollowsAnotherTimelineWithTheSameIdOnlyAfterARebuild(boolean termRecorded)
      throws IOException {
    abandonTimeline(termRecorded);
    admin.promote(NODE_3, 3, List.of(NODE_2), true);

    admin.repoint(NODE_2, 3, NODE_3);

    assertThat(runQuery(NODE_2, session -> session.queryText("SHOW primary_conninfo"))).isEmpty();
    assertThat(cluster.restoreNode(NODE_2, NODE_3, RowReader.NO_CURSOR))
        .extracting(RestoreObservation::kind)
        .containsExactly(RestoreObservation.Kind.REBUILT);
    admin.repoint(NODE_2, 3, NODE_3);
    assertThat(awaitReply(cluster.sendWrite(NODE_3, "term 3"))).isEqualTo("ACKNOWLEDGED");
  }

  private String runQuery(String node, SqlSessionPool.Query<String> query) throws IOException {
    try (SqlSessionPool pool =
        new SqlSessionPool(PostgresqlConnector.forAdministration(cluster.getContext()))) {
      return pool.runQuery(node, ServerCluster.TIMEOUT, query);
    }
  }
}

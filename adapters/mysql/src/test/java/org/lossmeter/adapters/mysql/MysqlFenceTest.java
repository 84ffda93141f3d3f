package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.testkit.OriginCheck;
import org.lossmeter.adapters.testkit.RecordingListener;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.storage.StorageControl;

@Tag("extended")
class MysqlFenceTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @Test
  void replicaWhoseFenceHasStoppedItsReceiverReportsTheNewTerm(@TempDir Path directory)
      throws Exception {
    cluster.startCluster(directory, "mariadb");
    ClusterAdmin admin = cluster.getAdmin();
    FutureTask<NodeStatus> fence = new FutureTask<>(() -> admin.fence(NODE_2, 2));

    NodeStatus duringFence =
        MysqlStatements.runQuery(
            cluster,
            NODE_2,
            session -> {
              // The fence needs this lock after it has stopped the receiver.
              session.executeStatement("DO GET_LOCK('lossmeter.source_flag', 60)");
              new Thread(fence).start();
              return await()
                  .atMost(TIMEOUT)
                  .ignoreException(IOException.class)
                  .until(() -> admin.getStatus(NODE_2), status -> status.upstream() == null);
            });

    assertThat(duringFence.term()).isEqualTo(2);
    assertThat(fence).succeedsWithin(TIMEOUT);
  }

  /** Aria retries a refused write after 60 s. The terms make its log grow by several pages. */
  @Test
  void fullDiskDoesNotBlockAFence(@TempDir Path directory) throws IOException {
    cluster.startCluster(
        directory,
        "mariadb",
        "fault.steps=[{name: fault, action: disk-full, target: primary, duration: 8s}]");
    new StorageControl(cluster.getLogFile(NODE_1).resolveSibling("")).setFull(true);

    for (long term = 2; term < 100; term++) {
      assertThat(cluster.getAdmin().fence(NODE_1, term))
          .returns(false, NodeStatus::primary)
          .returns(term, NodeStatus::term);
    }
  }

  /** A client's rejected connection must not look like another promotion. */
  @Test
  void nodeStaysThePrimaryUntilItsDemotionHasSetReadOnly(@TempDir Path directory)
      throws IOException {
    cluster.startCluster(directory, "mariadb");

    MysqlStatements.executeStatements(
        cluster, NODE_1, "SET sql_log_bin = 0", "UPDATE node_control SET draining = 1");

    assertThat(cluster.getAdmin().getStatus(NODE_1).primary()).isTrue();
    assertThat(cluster.getAdmin().fence(NODE_1, 2).primary()).isFalse();
  }

  /** The client knows only {@code read_only}, and writes before each statement of the demotion. */
  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void demotionAcknowledgesNoWriteOfAClientThatReconnects(String type, @TempDir Path directory)
      throws Exception {
    cluster.startCluster(directory, type);
    Flavor flavor = type.equals("mysql") ? new MysqlFlavor() : new MariadbFlavor();
    List<Boolean> acksWithoutSemiSync = new ArrayList<>();

    MysqlStatements.runQuery(
        cluster,
        NODE_1,
        session -> {
          InvocationHandler handler =
              (proxy, method, arguments) -> {
                if (!SemiSyncStatus.queryStatus(session).active()) {
                  acksWithoutSemiSync.add(tryWrite(NODE_1, acksWithoutSemiSync.size() + 1));
                }
                return method.invoke(session.connection(), arguments);
              };
          demoteNode(handler, flavor);
          return true;
        });

    assertThat(acksWithoutSemiSync).containsOnly(false);
    try (Connection connection = openLoadConnection(NODE_1)) {
      assertThat(NodeControl.isWritable(new SqlSession(connection))).isFalse();
    }
  }

  @Test
  void restartEndsTheRefusalOfAnInterruptedDemotion(@TempDir Path directory) throws Exception {
    cluster.startCluster(directory, "mariadb", "database.nodes=2", "failover.require_quorum=false");
    MysqlStatements.runQuery(
        cluster,
        NODE_1,
        session -> {
          new MariadbFlavor().setLoadAdmitted(session, false);
          return true;
        });

    cluster.killNode(NODE_1);
    cluster.startNode(NODE_1);

    assertThatCode(() -> openLoadConnection(NODE_1).close()).doesNotThrowAnyException();
  }

  /** A pool keeps its connection to a replica, and replaces it only after an error. */
  @Test
  void positionCountsTheWriteOfAClientThatConnectedBeforeThePromotion(@TempDir Path directory)
      throws Exception {
    cluster.startCluster(directory, "mariadb");
    try (Connection earlier = openLoadConnection(NODE_2)) {
      cluster.killNode(NODE_1);
      MysqlStatements.failOver(cluster, 2, NODE_2, ServerCluster.NODE_3);
      Position before = cluster.getAdmin().getStatus(NODE_2).applied();

      assertThat(tryWrite(earlier, 1) || tryWrite(NODE_2, 1)).isTrue();

      assertThat(cluster.getAdmin().getStatus(NODE_2).applied())
          .isGreaterThan(before)
          .returns(2L, Position::term);
    }
  }

  private Connection openLoadConnection(String node) throws SQLException {
    return MysqlConnector.forLoad(cluster.getContext()).openConnection(node, TIMEOUT);
  }

  private boolean tryWrite(String node, long sequence) {
    try (Connection connection = openLoadConnection(node)) {
      return tryWrite(connection, sequence);
    } catch (SQLException refused) {
      return false;
    }
  }

  private boolean tryWrite(Connection connection, long sequence) {
    try {
      new SqlSession(connection)
          .executeStatement(MysqlStatements.formatProbeInsert(cluster, sequence));
      return true;
    } catch (SQLException refused) {
      return false;
    }
  }

  @Test
  void demotionAcknowledgesNoCommitOfAGroupThatFormsAfterItsListing(@TempDir Path directory)
      throws Exception {
    cluster.startCluster(
        directory, "mariadb", "database.settings.rpl_semi_sync_master_wait_point=AFTER_SYNC");
    cluster.getAdmin().fence(NODE_2, 2);
    cluster.getAdmin().fence(ServerCluster.NODE_3, 2);
    List<RecordingListener> replies = new ArrayList<>();
    Deque<Runnable> senders = prepareWrites(replies);
    MysqlStatements.executeStatements(
        cluster,
        NODE_1,
        "SET GLOBAL binlog_commit_wait_count = 16, GLOBAL binlog_commit_wait_usec = 60000000");

    MysqlStatements.runQuery(
        cluster,
        NODE_1,
        session -> {
          InvocationHandler handler =
              (proxy, method, arguments) -> {
                if (arguments != null && String.valueOf(arguments[0]).contains("KILL")) {
                  sendInOrder(senders);
                  // Lets the group start to wait, and the previous kill take its effect.
                  Thread.sleep(200);
                }
                return method.invoke(session.connection(), arguments);
              };
          demoteNode(handler, new MariadbFlavor());
          return true;
        });

    assertThat(replies).map(ServerCluster::awaitReply).doesNotContain("ACKNOWLEDGED");
  }

  /**
   * The server kills an account's sessions one after another. This test slows that down, and lets
   * the group start to wait only after any check that precedes the first kill.
   */
  @Test
  void demotionAcknowledgesNoCommitIfItKillsTheGroupLeaderFirst(@TempDir Path directory)
      throws Exception {
    cluster.startCluster(
        directory, "mariadb", "database.settings.rpl_semi_sync_master_wait_point=AFTER_SYNC");
    cluster.getAdmin().fence(NODE_2, 2);
    cluster.getAdmin().fence(ServerCluster.NODE_3, 2);
    List<RecordingListener> replies = new ArrayList<>();
    Deque<Runnable> senders = prepareWrites(replies);
    Runnable lastSender = senders.removeLast();
    MysqlStatements.executeStatements(
        cluster,
        NODE_1,
        "SET GLOBAL binlog_commit_wait_count = 16, GLOBAL binlog_commit_wait_usec = 60000000");
    sendInOrder(senders);

    MysqlStatements.runQuery(
        cluster,
        NODE_1,
        session -> {
          InvocationHandler handler =
              (proxy, method, arguments) -> {
                if (arguments != null
                    && arguments[0] instanceof String sql
                    && sql.contains("KILL")) {
                  lastSender.run();
                  arguments[0] =
                      "BEGIN NOT ATOMIC %s; END"
                          .formatted(
                              sql.replace(
                                  "KILL", "KILL " + awaitGroupLeader() + "; DO SLEEP(0.5); KILL"));
                }
                return method.invoke(session.connection(), arguments);
              };
          demoteNode(handler, new MariadbFlavor());
          return true;
        });

    assertThat(replies).map(ServerCluster::awaitReply).doesNotContain("ACKNOWLEDGED");
    assertThat(
            MysqlStatements.queryText(cluster, NODE_1, "SELECT @@rpl_semi_sync_master_wait_point"))
        .isEqualTo("AFTER_SYNC");
  }

  @Test
  void fenceAcknowledgesNoCommitOfAGroupThatWaitsForAReplica(@TempDir Path directory)
      throws Exception {
    cluster.startCluster(
        directory, "mariadb", "database.settings.rpl_semi_sync_master_wait_point=AFTER_SYNC");
    ClusterAdmin admin = cluster.getAdmin();
    admin.fence(NODE_2, 2);
    admin.fence(ServerCluster.NODE_3, 2);
    List<RecordingListener> replies = new ArrayList<>();
    sendInOrder(prepareWrites(replies));

    admin.fence(ServerCluster.NODE_1, 2);

    assertThat(replies).map(ServerCluster::awaitReply).doesNotContain("ACKNOWLEDGED");
  }

  private void demoteNode(InvocationHandler connectionHandler, Flavor flavor)
      throws SQLException, IOException {
    Object connection =
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {Connection.class}, connectionHandler);
    new NodeSession(NODE_1, new SqlSession((Connection) connection), flavor).stopAcknowledging();
  }

  /** Returns the ID of the session that waits for a replica. */
  private String awaitGroupLeader() {
    String sql =
        "SELECT MAX(id) FROM information_schema.processlist WHERE state LIKE '%semi-sync ACK%'";
    return await()
        .atMost(TIMEOUT)
        .until(() -> MysqlStatements.queryText(cluster, NODE_1, sql), id -> !id.isEmpty());
  }

  private Deque<Runnable> prepareWrites(List<RecordingListener> replies) {
    Deque<Runnable> senders = new ArrayDeque<>();
    for (int index = 0; index < 16; index++) {
      byte[] value = ("unreplicated-" + index).getBytes(StandardCharsets.UTF_8);
      replies.add(new RecordingListener());
      senders.push(cluster.prepareWrite(ServerCluster.NODE_1, value, value, replies.get(index)));
    }
    return senders;
  }

  private void sendInOrder(Deque<Runnable> senders) {
    // The server lists the newest connection first, so that one must lead the group.
    for (int count = 1; !senders.isEmpty(); count++) {
      senders.pop().run();
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  MysqlStatements.runQuery(
                      cluster,
                      ServerCluster.NODE_1,
                      session ->
                          session
                              .queryRows(
                                  "SELECT id FROM information_schema.processlist WHERE info LIKE 'INSERT%'")
                              .size()),
              Integer.valueOf(count)::equals);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void reelectionEndsTheSessionsOfTheEarlierOrigin(String type, @TempDir Path parent)
      throws Exception {
    cluster.startCluster(parent, type, "replication.mode=async");

    assertThat(OriginCheck.checkReelection(cluster.getContext(), cluster.getAdmin())).isFalse();
  }
}

package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;
import static org.lossmeter.adapters.testkit.ServerCluster.awaitReply;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.LogCoverage;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.testkit.RecordingListener;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.recording.RowSink;
import org.lossmeter.recording.observation.ServerObservation;

/**
 * Takes one real cluster through three failovers, because starting a cluster takes many seconds.
 */
@Tag("extended")
class MysqlReplicationTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void onlyDiscardedBacklogIsLost(String type, @TempDir Path directory) throws IOException {
    cluster.startCluster(directory, type);
    ServerObservation asReplica = cluster.getAdmin().describeServer(NODE_2);
    checkPromotionWaitsForAStalledApplier();
    assertThat(cluster.getAdmin().describeServer(NODE_2)).isEqualTo(asReplica);
    checkPromotionDiscardsBacklog();
    checkBlockedInsertIsUnsynced();
    if (type.equals("mysql")) {
      checkReadWaitsForASlowReplica();
    }
    checkIncompleteLogReadFails();
    checkDemotionNeverAcknowledgesWaitingCommit();
    assertThat(cluster.getAdmin().describeServer(NODE_3).settings())
        .as("outside the replica set")
        .isEqualTo(asReplica.settings());
    checkRestartAfterFencePreventsPromotion();
    assertThat(cluster.getAdmin().describeServer(NODE_2).version())
        .as("the first description after a restart")
        .isEqualTo(asReplica.version());
    checkReadNeedsNoReplica();
    checkPurgedLogIsReported(directory.resolve(NODE_2 + "-data/server/data/binlog.000001"));
  }

  /**
   * Both replication threads are stopped at the promotion, when MariaDB would purge the backlog.
   */
  private void checkPromotionWaitsForAStalledApplier() throws IOException {
    createBacklog(NODE_1, NODE_2, "applied");
    FutureTask<Boolean> promotion =
        new FutureTask<>(
            () -> {
              changePrimary(2, NODE_2, List.of(NODE_1, NODE_3), true);
              return true;
            });
    new Thread(promotion).start();
    await().atMost(TIMEOUT).until(() -> cluster.getAdmin().getStatus(NODE_3).term() == 2);
    assertThatThrownBy(() -> promotion.get(2, TimeUnit.SECONDS))
        .isInstanceOf(TimeoutException.class);
    assertThat(cluster.readValues(NODE_2)).as("a read starts no stopped applier").isEmpty();

    cluster.getAdmin().setApplyStalled(NODE_2, false);
    assertThat(promotion).succeedsWithin(TIMEOUT);

    assertThat(cluster.readValues(NODE_2)).containsExactly("applied");
    assertThat(readLogValues(NODE_2)).containsExactly("applied");
  }

  /** The other nodes are ahead of the new primary, and must still confirm its writes. */
  private void checkPromotionDiscardsBacklog() throws IOException {
    createBacklog(NODE_2, NODE_3, "discarded");
    await().atMost(TIMEOUT).until(() -> cluster.readValues(NODE_1).contains("discarded"));
    cluster.getAdmin().setApplyStalled(NODE_1, true);
    changePrimary(3, NODE_3, List.of(NODE_1, NODE_2), false);

    assertThat(cluster.readValues(NODE_3)).containsExactly("applied");
    assertThat(readLogValues(NODE_3)).containsExactly("applied");
    assertThat(awaitReply(cluster.sendWrite(NODE_3, "later"))).isEqualTo("ACKNOWLEDGED");
    assertThat(cluster.readValues(NODE_1)).as("a repoint keeps a stall").doesNotContain("later");
    cluster.getAdmin().setApplyStalled(NODE_1, false);
    await().atMost(TIMEOUT).until(() -> cluster.readValues(NODE_1).contains("later"));
  }

  private void checkBlockedInsertIsUnsynced() throws IOException {
    RecordingListener blockedWrite =
        MysqlStatements.runQuery(
            cluster,
            NODE_3,
            session -> {
              session.executeStatement(
                  "LOCK TABLES " + MysqlStatements.getTableName(cluster) + " READ");
              RecordingListener listener = cluster.sendWrite(NODE_3, "blocked");
              await().atMost(TIMEOUT).until(() -> countUnsyncedCommits(NODE_3) == 1);
              session.executeStatement("UNLOCK TABLES");
              return listener;
            });
    assertThat(awaitReply(blockedWrite)).isEqualTo("ACKNOWLEDGED");
  }

  private long countUnsyncedCommits(String node) throws IOException {
    NodeStatus status = cluster.getAdmin().getStatus(node);
    return status.received().offset() - status.synced().offset();
  }

  /** The commit waits for a third replica until the count is lowered. */
  private void checkReadWaitsForASlowReplica() throws IOException {
    String assignment = "SET GLOBAL rpl_semi_sync_source_wait_for_replica_count = ";
    MysqlStatements.executeStatements(cluster, NODE_3, assignment + 3);
    startWaitingCommit(NODE_3, "slow");
    FutureTask<List<String>> read = new FutureTask<>(() -> cluster.readValues(NODE_3));
    new Thread(read).start();

    assertThatThrownBy(() -> read.get(4, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    MysqlStatements.executeStatements(cluster, NODE_3, assignment + 1);

    assertThat(read)
        .succeedsWithin(TIMEOUT)
        .asInstanceOf(InstanceOfAssertFactories.LIST)
        .contains("slow");
  }

  private void checkReadNeedsNoReplica() throws IOException {
    RecordingListener waitingWrite = startWaitingCommit(NODE_1, "waiting");

    assertThat(cluster.readValues(NODE_1)).contains("applied");
    assertThat(readLogValues(NODE_1)).contains("applied", "waiting");
    assertThat(awaitReply(waitingWrite)).isEqualTo("closed");
  }

  private void checkPurgedLogIsReported(Path firstLogFile) throws IOException {
    RowReader reader = cluster.createRowReader();
    RowSink sink = (key, keyOffset, keyLength, value, valueOffset, valueLength) -> {};
    byte[] intactContent = Files.readAllBytes(firstLogFile);
    Files.write(firstLogFile, new byte[100], StandardOpenOption.APPEND);
    assertThat(reader.readLog(NODE_2, () -> sink)).as("a torn file").isEqualTo(LogCoverage.PURGED);
    Files.write(firstLogFile, intactContent);
    assertThat(reader.readLog(NODE_2, () -> sink)).isEqualTo(LogCoverage.COMPLETE);

    MysqlStatements.executeStatements(cluster, NODE_2, "PURGE BINARY LOGS TO 'binlog.000002'");

    assertThat(reader.readLog(NODE_2, () -> sink)).isEqualTo(LogCoverage.PURGED);
  }

  private RecordingListener startWaitingCommit(String node, String value) {
    RecordingListener listener = cluster.sendWrite(node, value);
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                MysqlStatements.runQuery(cluster, node, SemiSyncStatus::queryStatus)
                        .waitingSessionCount()
                    > 0);
    return listener;
  }

  private void checkIncompleteLogReadFails() {
    BinlogFileReader reader =
        new BinlogFileReader(
            cluster.getContext(), "binlog.000001", BinlogFileReader.FIRST_EVENT_OFFSET, 1 << 30);

    assertThatThrownBy(
            () ->
                reader.readRows(
                    NODE_3, (key, keyOffset, keyLength, value, valueOffset, valueLength) -> {}))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("of 1073741824 bytes");
  }

  private void checkDemotionNeverAcknowledgesWaitingCommit() throws IOException {
    ClusterAdmin admin = cluster.getAdmin();
    admin.fence(NODE_1, 4);
    admin.fence(NODE_2, 4);
    assertThatThrownBy(() -> admin.confirmReplication(NODE_3))
        .hasMessageContaining("not replicating");
    RecordingListener waitingWrite = startWaitingCommit(NODE_3, "unreplicated");
    await().atMost(TIMEOUT).until(() -> countUnsyncedCommits(NODE_3) == 0);
    admin.promote(NODE_1, 4, List.of(NODE_2), true);
    admin.repoint(NODE_2, 4, NODE_1);

    admin.repoint(NODE_3, 4, NODE_1);

    assertThat(MysqlStatements.runQuery(cluster, NODE_3, NodeControl::isWritable)).isFalse();
    assertThat(admin.getStatus(NODE_3).upstream()).isEqualTo(NODE_1);
    assertThat(awaitReply(waitingWrite)).isEqualTo("closed");
    assertThat(cluster.readValues(NODE_1)).contains("applied").doesNotContain("unreplicated");
  }

  private void checkRestartAfterFencePreventsPromotion() throws IOException {
    cluster.killNode(NODE_3);
    cluster.getAdmin().fence(NODE_2, 5);
    cluster.killNode(NODE_2);
    cluster.startNode(NODE_2);

    assertThatThrownBy(() -> cluster.getAdmin().promote(NODE_2, 5, List.of(NODE_1), true))
        .hasMessageContaining("restarted after its fence");
  }

  private void createBacklog(String primary, String replica, String value) throws IOException {
    ClusterAdmin admin = cluster.getAdmin();
    admin.setApplyStalled(replica, true);
    assertThat(awaitReply(cluster.sendWrite(primary, value))).isEqualTo("ACKNOWLEDGED");
    Position committed = admin.getStatus(primary).applied();
    await().atMost(TIMEOUT).until(() -> admin.getStatus(replica).received(), committed::equals);
    assertThat(admin.getStatus(replica).applied()).isLessThan(committed);
  }

  private void changePrimary(long term, String primary, List<String> replicas, boolean applyBacklog)
      throws IOException {
    ClusterAdmin admin = cluster.getAdmin();
    for (String node : List.of(NODE_1, NODE_2, NODE_3)) {
      admin.fence(node, term);
    }
    admin.promote(primary, term, replicas, applyBacklog);
    for (String replica : replicas) {
      admin.repoint(replica, term, primary);
    }
  }

  private List<String> readLogValues(String node) throws IOException {
    return MysqlStatements.readLogValues(cluster.createRowReader(), node);
  }
}

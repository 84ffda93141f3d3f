package org.lossmeter.adapters.builtin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lossmeter.adapters.builtin.BuiltinCluster.NODE_1;
import static org.lossmeter.adapters.builtin.BuiltinCluster.NODE_2;
import static org.lossmeter.adapters.builtin.BuiltinCluster.NODE_3;
import static org.lossmeter.adapters.builtin.BuiltinCluster.waitUntil;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;
import org.lossmeter.common.EventKinds;
import org.lossmeter.network.Resp;

/** Role changes through {@link ClusterAdmin}, on real sockets. */
class BuiltinReplicationTest {
  @TempDir Path directory;
  private BuiltinCluster cluster;
  private ClusterAdmin admin;

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void shouldAdmitAnEmptyWriteWhileACommitWaits() throws IOException {
    startCluster();
    cluster.pushValues(NODE_1, "confirmed");
    admin.fence(NODE_2, 2);
    admin.fence(NODE_3, 2);

    try (Socket client =
        cluster.sendRequest(NODE_1, Resp.encodeRequest(List.of("RPUSH", "list", "X")))) {
      assertThat(pushToExistingList(NODE_1, "absent")).isEqualTo(":0");
      assertThat(pushToExistingList(NODE_1, "list")).startsWith("-ERR LPUSHX supports only");
      assertThat(pushToExistingList(NODE_2, "absent")).startsWith("-READONLY");
      assertThat(client.getInputStream().available()).isZero();
    }
  }

  private String pushToExistingList(String node, String key) throws IOException {
    try (Socket client =
        cluster.sendRequest(node, Resp.encodeRequest(List.of("LPUSHX", key, "")))) {
      return new BufferedReader(
              new InputStreamReader(client.getInputStream(), StandardCharsets.US_ASCII))
          .readLine();
    }
  }

  @Test
  void shouldNeverAcknowledgeAndThenTruncateAWriteToADeposedPrimary() throws IOException {
    startCluster();
    cluster.pushValues(NODE_1, "before");
    waitForRecords(1, NODE_2, NODE_3);
    admin.fence(NODE_2, 2);
    admin.fence(NODE_3, 2);
    try (Socket client =
        cluster.sendRequest(NODE_1, Resp.encodeRequest(List.of("RPUSH", "list", "X")))) {
      waitForRecords(2, NODE_1);
      admin.promote(NODE_2, 2, List.of(NODE_3), true);
      admin.repoint(NODE_3, 2, NODE_2);
      cluster.pushValues(NODE_2, "after");

      admin.repoint(NODE_1, 2, NODE_2);

      assertThat(client.getInputStream().readAllBytes()).isEmpty();
    }
    waitUntil(() -> cluster.readList(NODE_1).equals(List.of("before", "after")));
    assertThat(cluster.readEventKinds(NODE_1)).containsExactly(EventKinds.LOG_TRUNCATED);
    assertThat(cluster.getDisk(NODE_1).readFile("truncated-term-1-records-2-2.csv"))
        .asString(UTF_8)
        .endsWith("list,58\n");
  }

  @Test
  void shouldRefuseStaleCommandsAndAcceptRepeatedOnes() throws IOException {
    startCluster();
    admin.initializeCluster();
    assertThatThrownBy(() -> admin.fence(NODE_1, 1)).hasMessageContaining("already has primary");
    assertThat(admin.fence(NODE_2, 3)).isEqualTo(admin.fence(NODE_2, 3));
    cluster.cutPower(NODE_2);
    cluster.startNode(NODE_2);

    assertThatThrownBy(() -> admin.repoint(NODE_2, 2, NODE_1))
        .hasMessageContaining("below the current term 3");
    assertThatThrownBy(() -> admin.promote(NODE_2, 3, List.of(NODE_2), true))
        .hasMessageContaining("exclude");
    assertThatThrownBy(() -> admin.promote(NODE_2, 3, List.of(), true))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(() -> admin.repoint(NODE_2, 3, "ledger-1"))
        .hasMessageContaining("must be one of");
    assertThatThrownBy(() -> admin.confirmReplication(NODE_1))
        .hasMessageContaining(NODE_2 + " is not replicating");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldApplyOrDiscardTheBacklogAtPromotion(boolean applyBacklog) throws IOException {
    startCluster("replication.mode=sync");
    admin.setApplyStalled(NODE_2, true);
    cluster.pushValues(NODE_1, "backlog");
    NodeStatus status = admin.fence(NODE_2, 2);
    assertThat(status.applied()).isLessThan(status.received());

    admin.promote(NODE_2, 2, List.of(NODE_3), applyBacklog);
    admin.setApplyStalled(NODE_2, false);
    admin.repoint(NODE_3, 2, NODE_2);
    cluster.pushValues(NODE_2, "new");

    List<String> expected = applyBacklog ? List.of("backlog", "new") : List.of("new");
    assertThat(cluster.readList(NODE_2)).isEqualTo(expected);
    waitUntil(() -> cluster.readList(NODE_3).equals(expected));
    assertThat(cluster.readEventKinds(NODE_2).contains(EventKinds.BACKLOG_DISCARDED))
        .isEqualTo(!applyBacklog);
  }

  @Test
  void shouldKeepThePositionReportedAtAFenceThroughAPowerCut() throws IOException {
    startCluster(
        "replication.mode=sync", "replication.ack_point=receive", "replication.fsync_interval=60s");
    cluster.pushValues(NODE_1, "unsynced");
    Position reported = admin.fence(NODE_2, 2).received();

    cluster.cutPower(NODE_2);
    cluster.startNode(NODE_2);

    assertThat(admin.getStatus(NODE_2).received())
        .isEqualTo(reported)
        .isEqualTo(new Position(1, 1));
  }

  @Test
  void shouldNotResumeAsPrimaryByDefault() throws IOException {
    startCluster();
    cluster.pushValues(NODE_1, "durable");
    String oldIdentity = admin.getStatus(NODE_1).processIdentity();

    cluster.cutPower(NODE_1);
    cluster.startNode(NODE_1);

    NodeStatus status = admin.getStatus(NODE_1);
    assertThat(status.primary()).isFalse();
    assertThat(status.processIdentity()).isNotEqualTo(oldIdentity);
    assertThat(cluster.readList(NODE_1)).containsExactly("durable");
    assertThatThrownBy(() -> admin.promote(NODE_1, 1, List.of(NODE_2, NODE_3), true))
        .hasMessageContaining("STALE");
  }

  @Test
  void shouldOverwriteTheReplicasWhenAPrimaryResumesWithoutItsUnsyncedWrites() throws IOException {
    startCluster(
        "failover.restart_as_primary=true",
        "replication.ack_point=receive",
        "replication.fsync_interval=60s");
    cluster.pushValues(NODE_1, "unsynced");
    waitForRecords(1, NODE_2);

    cluster.cutPower(NODE_1);
    cluster.startNode(NODE_1);
    cluster.pushValues(NODE_1, "new");

    waitUntil(() -> cluster.readList(NODE_2).equals(List.of("new")));
    assertThat(cluster.readEventKinds(NODE_1)).containsExactly(EventKinds.RESUMED_AS_PRIMARY);
  }

  @Test
  void shouldFallBackToAsyncWithoutReplicasAndResumeWithThem() throws IOException {
    startCluster("replication.fallback_timeout=200ms");
    cluster.cutPower(NODE_2);
    cluster.cutPower(NODE_3);

    cluster.pushValues(NODE_1, "unreplicated");
    assertThat(cluster.readEventKinds(NODE_1)).containsExactly(EventKinds.FALLBACK_TO_ASYNC);

    cluster.startNode(NODE_2);
    cluster.getAdmin().repoint(NODE_2, 1, NODE_1);
    waitUntil(() -> cluster.readEventKinds(NODE_1).contains(EventKinds.SEMI_SYNC_RESUMED));
  }

  @Test
  void shouldCatchUpFromAnEmptyDiskBeforeTakingPartInAFailover() throws IOException {
    startCluster();
    cluster.pushValues(NODE_1, "a");
    cluster.cutPower(NODE_2);
    cluster.eraseDisk(NODE_2);
    cluster.startNode(NODE_2);
    assertThat(admin.fence(NODE_2, 2).diskIncomplete()).isTrue();
    assertThatThrownBy(() -> admin.promote(NODE_2, 2, List.of(NODE_3), true))
        .hasMessageContaining("has not caught up");

    admin.fence(NODE_1, 2);
    admin.promote(NODE_1, 2, List.of(NODE_2), true);
    admin.repoint(NODE_2, 2, NODE_1);

    waitUntil(() -> !admin.getStatus(NODE_2).diskIncomplete());
    assertThat(cluster.readList(NODE_2)).containsExactly("a");
  }

  @Test
  void shouldResumeWipedPrimaryButNoWipedReplicaWhenRestartAsPrimaryIsTrue() throws IOException {
    startCluster("failover.restart_as_primary=true");
    cluster.pushValues(NODE_1, "a");
    for (String node : List.of(NODE_2, NODE_1)) {
      cluster.cutPower(node);
      cluster.eraseDisk(node);
      cluster.startNode(node);
    }
    cluster.pushValues(NODE_1, "b");

    assertThat(cluster.readList(NODE_1)).containsExactly("b");
    assertThat(admin.getStatus(NODE_2).primary()).isFalse();
  }

  @Test
  void shouldApplyBacklogOnPrimaryWithoutReplicaOnceTheStallEnds() throws IOException {
    startCluster();
    admin.setApplyStalled(NODE_2, true);
    cluster.pushValues(NODE_1, "a");
    waitForRecords(1, NODE_2);
    cluster.cutPower(NODE_1);
    cluster.cutPower(NODE_3);
    admin.fence(NODE_2, 2);
    admin.promote(NODE_2, 2, List.of(NODE_3), true);
    assertThat(cluster.readList(NODE_2)).isEmpty();

    admin.setApplyStalled(NODE_2, false);
    assertThat(cluster.readList(NODE_2)).containsExactly("a");
  }

  private void startCluster(String... overrides) throws IOException {
    cluster = new BuiltinCluster(directory, overrides);
    admin = cluster.getAdmin();
  }

  private void waitForRecords(long recordCount, String... nodes) {
    for (String node : nodes) {
      waitUntil(() -> admin.getStatus(node).received().offset() == recordCount);
    }
  }
}

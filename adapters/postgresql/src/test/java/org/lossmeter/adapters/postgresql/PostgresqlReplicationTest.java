package org.lossmeter.adapters.postgresql;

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
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.testkit.AdmissionProbeCheck;
import org.lossmeter.adapters.testkit.OriginCheck;
import org.lossmeter.adapters.testkit.RecordingListener;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.AttemptPlan;

@Tag("extended")
@Tag("postgresql")
class PostgresqlReplicationTest {
  private static final String WAITING_COMMITS =
      "FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

  @RegisterExtension final ServerCluster cluster = new ServerCluster();
  @TempDir Path directory;

  @Test
  void promotionAppliesTheBacklogOfAPausedStandby() throws IOException {
    ClusterAdmin admin = startCluster("replication.mode=sync");
    admin.setApplyStalled(NODE_2, true);
    await()
        .atMost(TIMEOUT)
        .until(() -> queryText(NODE_2, "SELECT pg_get_wal_replay_pause_state()").equals("paused"));
    writeValue(NODE_1, "unapplied");
    NodeStatus paused = admin.getStatus(NODE_2);
    assertThat(paused.received()).isGreaterThan(paused.applied());
    cluster.killNode(NODE_1);

    admin.setApplyStalled(NODE_2, false);
    ServerObservation asStandby = admin.describeServer(NODE_2);
    promoteSecondNode();

    assertThat(admin.describeServer(NODE_2)).isEqualTo(asStandby);

    assertThat(cluster.readValues(NODE_2)).containsExactly("unapplied");
  }

  @Test
  void reelectionEndsTheSessionsOfTheEarlierOrigin() throws Exception {
    ClusterAdmin admin = startCluster("replication.mode=async");

    assertThat(OriginCheck.checkReelection(cluster.getContext(), admin)).isFalse();
  }

  @Test
  void delayedStandbysFailOverAndKeepTheirDelay() throws IOException {
    startCluster("database.settings.recovery_min_apply_delay=3h").fence(NODE_3, 2);
    writeValue(NODE_1, "delayed");
    cluster.killNode(NODE_1);

    promoteSecondNode();

    writeValue(NODE_2, "later");
    assertThat(cluster.readValues(NODE_2)).containsExactlyInAnyOrder("delayed", "later");
    assertThat(queryText(NODE_3, "SHOW recovery_min_apply_delay")).isEqualTo("3h");
  }

  @Test
  void sessionDefaultsAffectNeitherFailoverNorRead() throws IOException {
    startCluster(
        "replication.mode=sync",
        "database.settings.default_transaction_isolation=serializable",
        "database.settings.standard_conforming_strings=off",
        "database.settings.bytea_output=escape",
        "database.settings.statement_timeout=10s");
    writeValue(NODE_1, "first");
    cluster.killNode(NODE_1);

    promoteSecondNode();

    writeValue(NODE_2, "second");
    assertThat(cluster.readValues(NODE_2)).containsExactlyInAnyOrder("first", "second");
    assertThat(queryText(NODE_3, "SHOW statement_timeout")).isEqualTo("0");
  }

  @Test
  void restartedStandbyReportsAllOfItsWal() throws IOException {
    ClusterAdmin admin = startCluster();
    Position behind = admin.fence(NODE_3, 2).received();
    writeValue(NODE_1, "only on the second node");
    cluster.killNode(NODE_1);
    cluster.killNode(NODE_2);

    cluster.startNode(NODE_2);

    assertThat(admin.fence(NODE_2, 2).received()).isGreaterThan(behind);
    cluster.startNode(NODE_1);
    assertThat(admin.getStatus(NODE_1).primary()).isFalse();
  }

  @Test
  void admitsProbesWhileCommitsWait() throws IOException {
    startCluster();
    AdmissionProbeCheck.checkProbes(cluster);
  }

  @Test
  void cancelledWaitIsAnAcknowledgementThatFailoverLoses() throws IOException {
    startCluster();
    RecordingListener listener = startBlockedCommit();

    queryText(NODE_1, "SELECT pg_cancel_backend(pid) " + WAITING_COMMITS);

    assertThat(awaitReply(listener)).isEqualTo("ACKNOWLEDGED");
    promoteSecondNode();
    assertThat(cluster.readValues(NODE_2)).isEmpty();
  }

  @Test
  void fencingAPrimaryEndsWaitingCommitsWithoutAnAcknowledgement() throws IOException {
    ClusterAdmin admin = startCluster();
    RecordingListener listener = startBlockedCommit();
    assertThatThrownBy(() -> admin.confirmReplication(NODE_1)).hasMessageContaining("streaming");

    assertThat(admin.fence(NODE_1, 2).primary()).isFalse();

    assertThat(awaitReply(listener)).isEqualTo("closed");
    assertThatThrownBy(() -> cluster.sendWrite(NODE_1, "late"))
        .hasMessageContaining("not a primary");
    assertThatThrownBy(() -> admin.repoint(NODE_2, 1, NODE_1)).hasMessageContaining("conflicts");
  }

  @Test
  void stateReadReturnsEveryRowIncludingDuplicates() throws IOException {
    startCluster();
    String table = ProbeTable.forAttempt(cluster.getContext().plan().attemptId()).name();
    queryText(
        NODE_1,
        "INSERT INTO "
            + table
            + " SELECT 'key', (number / 2)::text::bytea FROM generate_series(0, 9999) AS number RETURNING 1");

    assertThat(cluster.readValues(NODE_1).stream().map(Integer::valueOf).sorted().toList())
        .isEqualTo(IntStream.range(0, 10_000).mapToObj(number -> number / 2).toList());
  }

  @Test
  void acknowledgedWriteSurvivesAPowerCutOfAllNodes() throws IOException {
    startCluster("fault.type=cluster-power-cut", "replication.mode=sync");
    writeValue(NODE_1, "synced");
    for (String node : List.of(NODE_1, NODE_2, NODE_3)) {
      cluster.cutPower(node);
    }
    cluster.startNode(NODE_2);
    cluster.startNode(NODE_3);

    promoteSecondNode();

    assertThat(cluster.readValues(NODE_2)).containsExactly("synced");
  }

  @Test
  void attachedTrialUsesItsOwnTableAndSessions() throws IOException {
    startCluster("failover.manager=external");
    RecordingListener otherApplication = cluster.sendWrite(NODE_1, "other");
    awaitReply(otherApplication);
    AdapterContext context = cluster.createAttachedContext(getLogin());
    AttemptPlan plan = context.plan();

    try (ClusterObserver admin = new PostgresqlAdapter().createClusterObserver(context)) {
      admin.initializeCluster();
      admin.confirmReplication(NODE_1);
      admin.prepareFinalRead(NODE_1, TIMEOUT);

      assertThat(queryText(NODE_1, "SELECT count(*) FROM lossmeter_" + plan.attemptId()))
          .isEqualTo("0");
      assertThat(otherApplication.getCalls()).containsExactly("ACKNOWLEDGED");
      queryText(NODE_3, "SELECT pg_wal_replay_pause()::text");
      await()
          .atMost(TIMEOUT)
          .until(
              () -> queryText(NODE_3, "SELECT pg_get_wal_replay_pause_state()").equals("paused"));
      awaitReply(cluster.sendWrite(NODE_1, "later"));
      Position written = admin.getStatus(NODE_1).received();
      await()
          .atMost(TIMEOUT)
          .until(() -> admin.getStatus(NODE_2).applied().compareTo(written) >= 0);
      assertThat(admin.getStatus(NODE_3).applied()).isLessThan(written);
      assertThat(admin.getStatus(NODE_2).primary()).isFalse();
      queryText(NODE_2, "SELECT pg_promote()");
      assertThat(admin.getStatus(NODE_2).primary()).isTrue();
      assertThat(cluster.getAdmin().getStatus(NODE_2).primary()).isTrue();
    }
  }

  @Test
  void sharedMemoryEndsWithAKilledServerWithoutAnAgent() throws IOException {
    startCluster();
    List<String> lockLines =
        Files.readAllLines(directory.resolve(NODE_1 + "-data/server/data/postmaster.pid"));
    String segmentId = lockLines.get(6).substring(lockLines.get(6).lastIndexOf(' ') + 1);
    String segment = " +%s +\\d+ +\\d+ +%s .*".formatted(segmentId, lockLines.get(0));
    Path table = Path.of("/proc/sysvipc/shm");
    // The segment ends with the server's IPC namespace or, without one, is marked for removal.
    if (Files.readSymbolicLink(Path.of("/proc", lockLines.get(0), "ns/ipc"))
        .equals(Files.readSymbolicLink(Path.of("/proc/self/ns/ipc")))) {
      await()
          .atMost(TIMEOUT)
          .until(
              () ->
                  Files.readAllLines(table).stream()
                      .anyMatch(line -> line.matches(" *0" + segment)));
    }

    cluster.killNode(NODE_1);

    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                Files.readAllLines(table).stream()
                    .noneMatch(line -> line.matches(" *\\S+" + segment)));
  }

  @Test
  void tokenBelongsToNoSuperuserAndIsNotLogged() throws IOException {
    startCluster();

    assertThat(queryText(NODE_1, "SHOW is_superuser")).isEqualTo("off");
    for (String node : List.of(NODE_1, NODE_2, NODE_3)) {
      assertThat(cluster.getLogFile(node))
          .content()
          .contains("ready to accept")
          .doesNotContain(cluster.getContext().plan().token());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"failover.manager=external", "failover.restart_as_primary=true"})
  void restartedNodesKeepTheirRolesUnlessTheManagerDemotesThem(String override) throws IOException {
    ClusterAdmin admin = startCluster(override);
    for (String node : List.of(NODE_1, NODE_2)) {
      cluster.killNode(node);
      cluster.startNode(node);
    }

    assertThat(admin.getStatus(NODE_1).primary()).isTrue();
    assertThat(admin.getStatus(NODE_2).primary()).isFalse();
    writeValue(NODE_1, "after the restart");
  }

  @Test
  void primaryWithoutStandbysIsRead() throws IOException {
    startCluster();
    writeValue(NODE_1, "replicated");
    RecordingListener listener = startBlockedCommit();

    assertThat(cluster.readValues(NODE_1)).contains("replicated");
    assertThat(awaitReply(listener)).isEqualTo("closed");
  }

  @Test
  void setupAcceptsOnlyServersThatMatchTheSettings() throws IOException {
    startCluster("failover.manager=external");
    ClusterObserver admin = cluster.attachCluster(getLogin());
    assertThat(admin.describeServer(NODE_1).settings())
        .containsEntry("synchronous_standby_names", "ANY 1")
        .isEqualTo(admin.describeServer(NODE_3).settings());

    cluster.assertAttachRefused(
        "password authentication failed", new DatabaseLogin(PostgresqlConnector.USER, "wrong"));
    cluster.assertAttachRefused("no pg_hba.conf entry", new DatabaseLogin("other", "wrong"));
    cluster.assertAttachRefused(
        "synchronous_commit='on'", getLogin(), "replication.ack_point=receive");
    cluster.assertAttachRefused(
        "fallback_timeout never; expected", getLogin(), "replication.fallback_timeout=30s");
    restartWithoutStandbyNames();
    cluster.assertAttachRefused("database-3 has synchronous_standby_names=''", getLogin());

    restartWithoutStandbyNames(
        "--cluster_name=patroni", "--track_commit_timestamp=off", "--wal_log_hints=on");
    assertThat(cluster.attachCluster(getLogin()).describeServer(NODE_3).settings())
        .containsEntry("patroni.synchronous_mode_strict", ClusterObserver.UNKNOWN_VALUE);
  }

  private void restartWithoutStandbyNames(String... options) throws IOException {
    cluster.killNode(NODE_3);
    String sql = "SELECT count(flush_lsn) FROM pg_stat_replication WHERE state = 'streaming'";
    await().atMost(TIMEOUT).until(() -> queryText(NODE_1, sql).equals("1"));
    cluster.startNode(
        NODE_3,
        Stream.concat(Stream.of("--synchronous_standby_names="), Stream.of(options))
            .toArray(String[]::new));
    await().atMost(TIMEOUT).until(() -> queryText(NODE_1, sql).equals("2"));
  }

  private DatabaseLogin getLogin() {
    return new DatabaseLogin(PostgresqlConnector.USER, cluster.getContext().plan().token());
  }

  private ClusterAdmin startCluster(String... overrides) throws IOException {
    cluster.startCluster(directory, "postgresql", overrides);
    return cluster.getAdmin();
  }

  private RecordingListener startBlockedCommit() throws IOException {
    fenceStandbys();
    RecordingListener listener = cluster.sendWrite(NODE_1, "unreplicated");
    waitForWaitingCommits(1);
    assertThat(listener.getCalls()).isEmpty();
    return listener;
  }

  private void waitForWaitingCommits(int count) {
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                queryText(NODE_1, "SELECT count(*) " + WAITING_COMMITS)
                    .equals(Integer.toString(count)));
  }

  private void fenceStandbys() throws IOException {
    cluster.getAdmin().fence(NODE_2, 2);
    cluster.getAdmin().fence(NODE_3, 2);
  }

  private void promoteSecondNode() throws IOException {
    fenceStandbys();
    cluster.getAdmin().promote(NODE_2, 2, List.of(NODE_3), true);
    cluster.getAdmin().repoint(NODE_3, 2, NODE_2);
  }

  private void writeValue(String node, String value) {
    assertThat(awaitReply(cluster.sendWrite(node, value))).isEqualTo("ACKNOWLEDGED");
  }

  private String queryText(String node, String sql) throws IOException {
    try (SqlSessionPool pool =
        new SqlSessionPool(PostgresqlConnector.forAdministration(cluster.getContext()))) {
      return pool.runQuery(node, TIMEOUT, session -> session.queryText(sql));
    }
  }
}

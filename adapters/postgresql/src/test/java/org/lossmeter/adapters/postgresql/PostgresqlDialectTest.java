package org.lossmeter.adapters.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;
import static org.lossmeter.adapters.testkit.ServerCluster.awaitReply;

import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.Objects;
import org.agrona.CloseHelper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ConnectionLimitException;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.testkit.LoadSession;
import org.lossmeter.adapters.testkit.RecordingListener;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.common.KnownIssue;
import org.lossmeter.settings.ReplicationMode;

@Tag("extended")
@Tag("postgresql")
class PostgresqlDialectTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();
  private Connection connection;
  private SqlSession primary;
  private LoadSession load;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster.startCluster(directory, "postgresql");
    connection =
        PostgresqlConnector.forAdministration(cluster.getContext()).openConnection(NODE_1, TIMEOUT);
    primary = new SqlSession(connection);
    load = new LoadSession(cluster.getContext());
  }

  @AfterEach
  void closeSessions() {
    CloseHelper.quietCloseAll(load, connection);
  }

  @Test
  void commitWaitsForAStandbyAndACancelAcknowledgesIt() throws Exception {
    cluster.getAdmin().fence(NODE_2, 2);
    cluster.getAdmin().fence(NODE_3, 2);

    RecordingListener listener = load.sendWrite(NODE_1, "unreplicated");
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                primary.queryText(
                    "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"),
            "1"::equals);
    assertThat(listener.getCalls()).isEmpty();

    assertThat(load.cancelWrite()).isTrue();
    assertThat(awaitReply(listener)).isEqualTo("ACKNOWLEDGED");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DATABASE", "ROLE"})
  void sessionDefaultIsObservedAndContradictsAStatedMode(String owner) throws Exception {
    primary.executeStatement(
        "ALTER %s %s SET synchronous_commit = local".formatted(owner, PostgresqlConnector.USER));
    DatabaseLogin login =
        new DatabaseLogin(PostgresqlConnector.USER, cluster.getContext().plan().token());
    AdapterContext attached = cluster.createAttachedContext(login);

    assertThat(
            new PostgresqlAdapter()
                .inspectConfiguration(attached.plan().settings(), attached.localConfiguration())
                .replication()
                .mode())
        .isEqualTo(ReplicationMode.ASYNC);
    cluster.assertAttachRefused("synchronous_commit='local'", login, "replication.mode=semi-sync");
  }

  @ParameterizedTest
  @ValueSource(strings = {"off", "local", "remote_write"})
  void loadConnectionRefusesAWeakerCommitLevel(String level) throws Exception {
    primary.executeStatement("ALTER ROLE lossmeter SET synchronous_commit = " + level);

    assertThatThrownBy(() -> cluster.sendWrite(NODE_1, "weak"))
        .hasCauseInstanceOf(PermanentSetupException.class)
        .hasMessageContaining("synchronous_commit is " + level);
  }

  @Test
  void loadContinuesAtAWeakerCommitLevelAfterSetup() throws Exception {
    load.endSetup();
    primary.executeStatement("ALTER ROLE lossmeter SET synchronous_commit = local");

    assertThat(awaitReply(load.sendWrite(NODE_1, "weak"))).isEqualTo("ACKNOWLEDGED");
  }

  @Test
  void abandonedCommitsLeaveConnectionsForTheRead() throws Exception {
    cluster.getAdmin().fence(NODE_2, 2);
    cluster.getAdmin().fence(NODE_3, 2);
    String waitingQuery = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

    assertThatThrownBy(
            () -> {
              for (int count = 1; count <= 100; count++) {
                cluster.sendWrite(NODE_1, "blocked");
                await()
                    .atMost(TIMEOUT)
                    .pollInterval(Duration.ofMillis(1))
                    .until(() -> primary.queryText(waitingQuery), Integer.toString(count)::equals);
              }
            })
        .hasMessageContaining("abandoned commits");

    assertThat(Integer.parseInt(primary.queryText(waitingQuery))).isGreaterThan(60);
    try (RowReader reader = cluster.createRowReader()) {
      reader.readState(
          NODE_1, () -> (key, keyOffset, keyLength, value, valueOffset, valueLength) -> {});
    }

    // A commit that awaits no standby cannot be abandoned, so the load must send it.
    load.endSetup();
    primary.executeStatement(
        "SET synchronous_commit = local; ALTER ROLE lossmeter SET synchronous_commit = local");
    assertThat(awaitReply(load.sendWrite(NODE_1, "weak"))).isEqualTo("ACKNOWLEDGED");
    assertThat(load.requiresSequentialReconnect()).isFalse();
  }

  /** No more commits wait than there are clients, so the throttle admits every session. */
  @Test
  void firstReconnectIsSequentialWithoutRoomForAllClients() throws Exception {
    cluster.getAdmin().fence(NODE_2, 2);
    cluster.getAdmin().fence(NODE_3, 2);
    primary.executeStatement(
        """
        SET synchronous_commit = local; ALTER ROLE lossmeter SET search_path = public, pg_catalog;
        CREATE FUNCTION public.current_setting(text) RETURNS text RETURN
          CASE $1 WHEN 'max_connections' THEN '20' ELSE pg_catalog.current_setting($1) END
        """);
    load.sendWrite(NODE_1, "abandoned");
    assertThat(load.requiresSequentialReconnect()).isFalse();
    awaitStalledCommit();

    load.sendWrite(NODE_1, "reconnected");

    assertThat(load.requiresSequentialReconnect()).isTrue();
  }

  @Test
  void reserveAdmitsAClientPerTimeoutUntilItRulesOutZeroLoss() throws Exception {
    cluster.getAdmin().fence(NODE_2, 2);
    cluster.getAdmin().fence(NODE_3, 2);
    load.endSetup();
    // The reserve reads the limit through this function.
    String limitSql =
        """
        CREATE OR REPLACE FUNCTION public.current_setting(text) RETURNS text RETURN
          CASE $1 WHEN 'max_connections' THEN (SELECT (count(*) + %s)::text FROM pg_stat_activity WHERE backend_type = 'client backend')
          ELSE pg_catalog.current_setting($1) END
        """;
    primary.executeStatement(
        "SET synchronous_commit = local; ALTER ROLE lossmeter SET search_path = public, pg_catalog;"
            + limitSql.formatted(20));
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(1))
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> load.sendWrite(NODE_1, "abandoned"))
                    .hasMessageContaining("abandoned commits"));

    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> load.sendWrite(NODE_1, "admitted"), Objects::nonNull);
    assertThat(load.requiresSequentialReconnect()).isTrue();
    primary.executeStatement(limitSql.formatted(5));
    awaitLimitRefusal();
  }

  @Test
  void abandonedLockWaitersLeaveTheReserveFreeAndRuleOutZeroLoss() throws Exception {
    abandonCommitWithLockedKey();

    assertThatThrownBy(this::abandonLockWaiters)
        .hasCauseInstanceOf(ConnectionLimitException.class)
        .hasMessageContaining("abandoned commits");
  }

  @Test
  void abandonedLockWaitersDoNotRuleOutZeroLoss() throws Exception {
    abandonCommitWithLockedKey();

    KnownIssue.expectFailure(
        "lock-waiters-under-load",
        () -> assertThatCode(this::abandonLockWaiters).doesNotThrowAnyException());
  }

  private void abandonCommitWithLockedKey() throws Exception {
    DatabaseLogin login =
        new DatabaseLogin(PostgresqlConnector.USER, cluster.getContext().plan().token());
    AdapterContext attached = cluster.createAttachedContext(login, "load.retries=1");
    primary.executeStatement(PostgresqlDialect.formatCreateTable(attached.plan()));
    load.close();
    load = new LoadSession(attached);
    cluster.getAdmin().fence(NODE_2, 2);
    cluster.getAdmin().fence(NODE_3, 2);
    load.endSetup();
    load.sendWrite(NODE_1, "contended");
    awaitStalledCommit();
  }

  /** Sends the locked key on as many successive connections as {@code max_connections} allows. */
  private void abandonLockWaiters() throws Exception {
    String waitingQuery = "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'";
    for (int count = 1; count <= 100; count++) {
      load.sendWrite(NODE_1, "contended");
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(1))
          .until(() -> primary.queryText(waitingQuery), Integer.toString(count)::equals);
    }
  }

  private void awaitStalledCommit() {
    String waitingQuery =
        "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND now() - query_start > interval '%d ms'"
            .formatted(cluster.getContext().plan().settings().load().timeout().toMillis());
    await().atMost(TIMEOUT).until(() -> primary.queryText(waitingQuery), "1"::equals);
  }

  @Test
  void primaryAtItsOwnLimitRulesOutZeroLoss() {
    load.endSetup();

    awaitLimitRefusal();
  }

  private void awaitLimitRefusal() {
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(1))
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> load.sendWrite(NODE_1, "refused"))
                    .hasCauseInstanceOf(ConnectionLimitException.class));
  }

  /** A function of the same name gives the INSERT another server's identity, as a pooler would. */
  @Test
  void ackBehindAnEndpointIsCreditedToTheServerOfItsInsert() throws Exception {
    DatabaseLogin login =
        new DatabaseLogin(PostgresqlConnector.USER, cluster.getContext().plan().token());
    AdapterContext attached = cluster.createAttachedContext(login, "database.endpoint=" + NODE_1);
    primary.executeStatement(PostgresqlDialect.formatCreateTable(attached.plan()));
    primary.executeStatement(
        """
        CREATE FUNCTION public.pg_postmaster_start_time() RETURNS timestamptz RETURN
          CASE WHEN current_query() LIKE 'INSERT%%' THEN 'epoch'::timestamptz + '%s seconds'
          ELSE pg_catalog.pg_postmaster_start_time() END;
        ALTER ROLE lossmeter SET search_path = public, pg_catalog
        """
            .formatted(cluster.getAdmin().getStatus(NODE_2).processIdentity()));

    try (LoadSession pooled = new LoadSession(attached)) {
      RecordingListener listener = pooled.sendWrite(NODE_1, "moved");

      await().atMost(TIMEOUT).until(() -> listener.getCalls().contains("ACKNOWLEDGED"));
      assertThat(listener.getCalls()).startsWith(NODE_2, "ACKNOWLEDGED");
    }
  }

  /**
   * From its INSERT on, only the load's session has another server's identity. The standbys report
   * theirs slowly, so the primary is queried again.
   */
  @Test
  void duplicateKeyBehindAnEndpointIsCreditedToTheServerThatReportedIt() throws Exception {
    DatabaseLogin login =
        new DatabaseLogin(PostgresqlConnector.USER, cluster.getContext().plan().token());
    AdapterContext attached =
        cluster.createAttachedContext(login, "database.endpoint=" + NODE_1, "load.retries=1");
    primary.executeStatement(PostgresqlDialect.formatCreateTable(attached.plan()));
    primary.executeStatement(
        """
        INSERT INTO %1$s VALUES ('retried', 'retried');
        ALTER TABLE %1$s ADD session_locked boolean;
        ALTER TABLE %1$s ALTER session_locked SET DEFAULT pg_try_advisory_lock(1);
        CREATE FUNCTION public.pg_postmaster_start_time() RETURNS timestamptz RETURN
          CASE WHEN EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid())
          THEN 'epoch'::timestamptz + '%2$s seconds'
          WHEN pg_is_in_recovery() AND pg_sleep(2) IS NULL THEN NULL
          ELSE pg_catalog.pg_postmaster_start_time() END;
        ALTER ROLE lossmeter SET search_path = public, pg_catalog
        """
            .formatted(
                ProbeTable.forAttempt(attached.plan().attemptId()).name(),
                cluster.getAdmin().getStatus(NODE_2).processIdentity()));

    try (LoadSession pooled = new LoadSession(attached)) {
      RecordingListener listener = pooled.sendWrite(NODE_1, "retried");

      await().atMost(TIMEOUT).until(() -> listener.getCalls().contains("ACKNOWLEDGED"));
      assertThat(listener.getCalls()).startsWith(NODE_2, "ACKNOWLEDGED");
    }
  }
}

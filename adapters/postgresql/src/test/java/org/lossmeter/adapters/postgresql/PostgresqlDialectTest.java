package org.lossmeter.adapters.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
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
import java.util.List;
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
import org.lossmeter.adapter.ConnectionThrottleException;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.sql.AccountTable;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.sql.SqlWorkload;
import org.lossmeter.adapters.testkit.LoadSession;
import org.lossmeter.adapters.testkit.RecordingListener;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.recording.observation.CommitOverride;
import org.lossmeter.recording.observation.ServerObservation;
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

  /** Observed settings identify a variant in a pool, and a change of them is an unplanned fault. */
  @Test
  void commitLevelOfAnotherDatabaseLeavesTheObservedSettingsUnchanged() throws Exception {
    ServerObservation original = cluster.getAdmin().describeServer(NODE_1);

    primary.executeStatement(
        "ALTER ROLE lossmeter IN DATABASE template1 SET synchronous_commit = off");

    ServerObservation changed = cluster.getAdmin().describeServer(NODE_1);
    assertThat(changed.withCommitOverrides(List.of())).isEqualTo(original);
    assertThat(changed.commitOverrides())
        .containsExactly(
            new CommitOverride(
                "role lossmeter in database template1", "synchronous_commit", "off"));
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

    load.abandonWrite();

    for (int count = 1; count <= 100; count++) {
      load.sendWrite(NODE_1, "contended");
      awaitNewestLockWaiter();
      load.abandonWrite();
    }
    RecordingListener retry = load.sendWrite(NODE_1, "contended");
    awaitNewestLockWaiter();

    awaitSessionCount("wait_event_type = 'Lock'", 1);
    // The abandoned commit still waits, so only a demotion acknowledges the retry.
    assertThat(retry.getCalls()).isEmpty();
    assertThat(
            primary.queryText(
                "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"))
        .isEqualTo("t");
    assertThat(awaitReply(retry)).isEqualTo("ACKNOWLEDGED");
  }

  /** A demotion does not acknowledge a transaction that is blocked before its commit. */
  @Test
  void throttleAdmitsClientsUntilOneAwaitsAnAck() throws Exception {
    DatabaseLogin login =
        new DatabaseLogin(PostgresqlConnector.USER, cluster.getContext().plan().token());
    AdapterContext attached =
        cluster.createAttachedContext(
            login,
            "database.endpoint=" + NODE_1,
            "load.clients=1",
            "load.workers=1",
            "load.timeout=10m",
            "load.workload=transfer",
            "load.accounts=2");
    primary.executeStatement(PostgresqlDialect.formatCreateTable(attached.plan()));
    // The sessions see 20 free connections, a constant time, and two expired commits that wait.
    primary.executeStatement(
        """
        CREATE FUNCTION public.current_setting(text) RETURNS text RETURN
          CASE $1 WHEN 'max_connections' THEN (SELECT (count(*) + 20)::text FROM pg_stat_activity WHERE backend_type = 'client backend')
          ELSE pg_catalog.current_setting($1) END;
        CREATE FUNCTION public.now() RETURNS timestamptz RETURN 'epoch'::timestamptz;
        CREATE VIEW public.pg_stat_activity AS
          SELECT backend_type, application_name, wait_event_type, wait_event, query, query_start, xact_start, backend_start
          FROM pg_catalog.pg_stat_activity
          UNION ALL SELECT 'client backend', '%s', 'IPC', 'SyncRep', 'COMMIT', start, start, start
          FROM generate_series('1969-01-01'::timestamptz, '1969-01-02', '1 day') AS start;
        ALTER ROLE lossmeter SET search_path = public, pg_catalog
        """
            .formatted(PostgresqlConnector.formatLoadName(attached.plan())));
    SqlWorkload.of(attached, new PostgresqlDialect())
        .prepareDatabase(PostgresqlConnector.forAdministration(attached), NODE_1);
    load.close();
    load = new LoadSession(attached);
    load.endSetup();
    cluster.getAdmin().fence(NODE_2, 2);
    cluster.getAdmin().fence(NODE_3, 2);
    String value = "sixteen byte key";

    try (Connection lockHolder =
        PostgresqlConnector.forAdministration(attached).openConnection(NODE_1, TIMEOUT)) {
      new SqlSession(lockHolder)
          .executeStatement(
              "START TRANSACTION; LOCK "
                  + AccountTable.forAttempt(attached.plan().attemptId()).name()
                  + " IN EXCLUSIVE MODE");
      for (int count = 1; count <= 3; count++) {
        load.sendWrite(NODE_1, value);
        assertThat(load.requiresSequentialReconnect()).isTrue();
        awaitSessionCount("wait_event_type = 'Lock'", count);
      }
    }
    awaitSessionCount("wait_event = 'SyncRep'", 1);

    assertThatThrownBy(() -> load.sendWrite(NODE_1, value))
        .hasCauseInstanceOf(ConnectionThrottleException.class);
  }

  private void awaitNewestLockWaiter() {
    awaitSessionCount(
        "wait_event_type = 'Lock' AND backend_start = (SELECT max(backend_start) FROM pg_stat_activity WHERE application_name LIKE 'lossmeter-load-%')",
        1);
  }

  private void awaitSessionCount(String condition, int expectedCount) {
    String sql = "SELECT count(*) FROM pg_stat_activity WHERE " + condition;
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(1))
        .until(() -> primary.queryText(sql), Integer.toString(expectedCount)::equals);
  }

  private void abandonCommitWithLockedKey() throws Exception {
    DatabaseLogin login =
        new DatabaseLogin(PostgresqlConnector.USER, cluster.getContext().plan().token());
    AdapterContext attached =
        cluster.createAttachedContext(login, "database.endpoint=" + NODE_1, "load.retries=1");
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
    for (int count = 1; count <= 100; count++) {
      load.sendWrite(NODE_1, "contended");
      awaitSessionCount("wait_event_type = 'Lock'", count);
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

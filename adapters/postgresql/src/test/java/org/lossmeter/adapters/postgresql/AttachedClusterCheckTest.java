package org.lossmeter.adapters.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapter.ProbeDataCleaner;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.recording.RowSink;
import org.lossmeter.recording.observation.CommitOverride;

@Tag("extended")
@Tag("postgresql")
class AttachedClusterCheckTest {
  private static final String TABLE_COUNT =
      "SELECT count(*) FROM pg_tables WHERE tablename = 'lossmeter_0123456789abcdef'";

  @RegisterExtension final ServerCluster cluster = new ServerCluster();
  private DatabaseLogin login;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster.startCluster(directory, "postgresql", "failover.manager=external");
    login = new DatabaseLogin(PostgresqlConnector.USER, cluster.getContext().plan().token());
  }

  @Test
  void refusesAStandbyThatStreamsButReceivesNothing() throws IOException {
    String sender =
        queryText("SELECT pid FROM pg_stat_replication WHERE application_name = 'database-3'");
    ServerPrograms.runProgram(List.of("sh", "-c", "kill -STOP " + sender));

    cluster.assertAttachRefused("database-3 did not receive the WAL of database-1", login);
  }

  @Test
  void reportsARoleThatCommitsWithLessDurabilityThanTheLoad() throws Exception {
    try (Connection connection = connectAsSuperuser()) {
      new SqlSession(connection)
          .executeStatement(
              """
              CREATE ROLE payments LOGIN; ALTER ROLE payments SET synchronous_commit = off;
              CREATE ROLE reports LOGIN; ALTER ROLE reports SET synchronous_commit = remote_apply
              """);
    }

    try (PostgresqlObserver observer =
        new PostgresqlObserver(cluster.createAttachedContext(login))) {
      assertThat(observer.describeServer(NODE_1).commitOverrides())
          .containsExactly(new CommitOverride("role payments", "synchronous_commit", "off"));
    }
  }

  @Test
  void reportsAServerDefaultThatTheAccountsOwnSettingHides() throws Exception {
    try (Connection connection = connectAsSuperuser()) {
      new SqlSession(connection)
          .executeStatement("ALTER ROLE " + login.user() + " SET synchronous_commit = on");
    }

    try (PostgresqlObserver observer =
        new PostgresqlObserver(cluster.createAttachedContext(login))) {
      assertThat(observer.describeServer(NODE_1).commitOverrides())
          .map(CommitOverride::value)
          .containsExactly("unknown");
    }
  }

  @Test
  void dropsOnlyTheTableOfItsAttempt() throws IOException {
    ProbeDataCleaner cleaner = (ProbeDataCleaner) cluster.attachCluster(login, "load.clients=4");
    assertThat(queryText(TABLE_COUNT)).isEqualTo("1");

    cleaner.deleteProbeData(NODE_1);

    assertThat(
            queryText(
                "SELECT string_agg(tablename, ' ') FROM pg_tables WHERE schemaname = 'public'"))
        .isEqualTo(ProbeTable.forAttempt(cluster.getContext().plan().attemptId()).name());
  }

  @Test
  void refusesACascade() throws IOException {
    String upstream =
        ServerParameters.formatPrimaryConnection(cluster.getContext().plan(), NODE_3, NODE_2);
    cluster.killNode(NODE_3);
    cluster.startNode(NODE_3, "--primary_conninfo=" + upstream);

    await()
        .atMost(TIMEOUT)
        .until(() -> !queryText(NODE_2, "SELECT count(*) FROM pg_stat_replication").equals("0"));

    cluster.awaitAttachRefusal("database-2 has a replica of its own", login, "load.clients=4");
  }

  @Test
  void refusesBeforeItCreatesATable() throws IOException {
    cluster.assertAttachRefused("max_connections leaves 97 connections", login, "load.clients=100");
    cluster.assertAttachRefused(
        "synchronous_commit='on'", login, "load.clients=4", "replication.ack_point=receive");

    assertThat(queryText(TABLE_COUNT)).isEqualTo("0");
  }

  @Test
  void connectionLimitAppliesUnlessTheEndpointSharesSessions() throws IOException {
    String[] overrides = {"load.clients=100", "database.endpoint=" + NODE_1};
    cluster.assertAttachRefused("max_connections leaves", login, overrides);

    // Every connection reports one backend, as behind a pooler in transaction mode.
    try (SqlSessionPool pool =
        new SqlSessionPool(PostgresqlConnector.forAdministration(cluster.getContext()))) {
      pool.runUpdate(
          NODE_1,
          TIMEOUT,
          session ->
              session.executeStatement(
                  """
        DO $$ BEGIN
          CREATE FUNCTION public.pg_backend_pid() RETURNS int RETURN 1;
          ALTER ROLE lossmeter SET search_path = public, pg_catalog;
        END $$"""));
    }
    cluster.attachCluster(login, overrides);
  }

  @Test
  void refusesAPublicationThatWouldIncludeTheProbeTable() throws Exception {
    try (Connection connection = connectAsSuperuser()) {
      SqlSession superuser = new SqlSession(connection);
      for (String tables : List.of("ALL TABLES", "TABLES IN SCHEMA public")) {
        superuser.executeStatement("CREATE PUBLICATION reporting FOR " + tables);

        cluster.assertAttachRefused("the publication reporting", login, "load.clients=4");

        superuser.executeStatement("DROP PUBLICATION reporting");
      }
      assertThat(queryText(TABLE_COUNT)).isEqualTo("0");
      superuser.executeStatement(
          "CREATE SCHEMA shop; CREATE PUBLICATION reporting FOR TABLES IN SCHEMA shop");
    }
    await()
        .atMost(TIMEOUT)
        .ignoreException(IOException.class)
        .untilAsserted(() -> cluster.attachCluster(login, "load.clients=4"));
  }

  @Test
  void readsAnAbsentTableAsEmptyButFailsOnAHiddenOne() throws IOException {
    AdapterContext context = cluster.createAttachedContext(login);
    List<String> rows = new ArrayList<>();
    Supplier<RowSink> sinks =
        () -> (key, keyOffset, keyLength, value, valueOffset, valueLength) -> rows.add("row");

    try (RowReader reader = new PostgresqlAdapter().createRowReader(context);
        SqlSessionPool pool = new SqlSessionPool(PostgresqlConnector.forAdministration(context))) {
      reader.readState(NODE_1, sinks);
      assertThat(rows).isEmpty();
      assertThat(reader.readBalances(NODE_1)).isEmpty();

      pool.runUpdate(
          NODE_1,
          TIMEOUT,
          session ->
              session.executeStatement(
                  "CREATE SCHEMA hidden; CREATE TABLE hidden.lossmeter_0123456789abcdef ()"));
      assertThatThrownBy(() -> reader.readState(NODE_1, sinks))
          .hasMessageContaining("does not exist");
    }
  }

  private Connection connectAsSuperuser() throws IOException, SQLException {
    // The server's user cannot enter the test's directory.
    Path rules = Files.createTempFile("lossmeter-", "-pg_hba.conf");
    try {
      Files.writeString(
          rules,
          "host all postgres 127.0.0.1/32 trust\nhost all,replication all all scram-sha-256\n");
      Files.setPosixFilePermissions(rules, PosixFilePermissions.fromString("rw-r--r--"));
      cluster.killNode(NODE_1);
      cluster.startNode(NODE_1, "--hba_file=" + rules);
    } finally {
      Files.delete(rules);
    }
    String url =
        "jdbc:postgresql://"
            + cluster.getContext().plan().getProcess(NODE_1).address()
            + "/lossmeter";
    return DriverManager.getConnection(url, "postgres", "");
  }

  private String queryText(String sql) throws IOException {
    return queryText(NODE_1, sql);
  }

  private String queryText(String node, String sql) throws IOException {
    try (SqlSessionPool pool =
        new SqlSessionPool(PostgresqlConnector.forAdministration(cluster.getContext()))) {
      return pool.runQuery(node, TIMEOUT, session -> session.queryText(sql));
    }
  }
}

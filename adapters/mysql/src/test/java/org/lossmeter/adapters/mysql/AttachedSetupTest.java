package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lossmeter.adapters.mysql.MysqlStatements.runWithRetries;
import static org.lossmeter.adapters.mysql.MysqlStatements.waitUntil;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.common.UsageException;

/** Set-up must leave the replication of an attached cluster's other data running. */
@Tag("extended")
class AttachedSetupTest {
  private static final String TABLE = "lossmeter_0123456789abcdef";

  @RegisterExtension final ServerCluster cluster = new ServerCluster();
  private DatabaseLogin attachedLogin;

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void conflictOnOneReplicaIsRefusedBeforeAnyWrite(String type, @TempDir Path directory)
      throws IOException {
    cluster.startCluster(directory, type);
    boolean mysql = type.equals("mysql");
    String filter =
        mysql ? "CHANGE REPLICATION FILTER replicate_%s = (%s)" : "SET GLOBAL replicate_%s = %s";
    String noFilter = mysql ? "" : "''";

    checkRefusal(
        "database-3 has Replicate_Wild_Ignore_Table=lossmeter.%",
        filter.formatted("wild_ignore_table", "'lossmeter.%'"),
        filter.formatted("wild_ignore_table", noFilter));
    checkRefusal(
        "database-3 has Replicate_Do_DB=shop",
        filter.formatted("do_db", "shop"),
        filter.formatted("do_db", noFilter));
    checkRefusal(
        "database-3 has max_binlog_cache_size=4096",
        "SET GLOBAL max_binlog_cache_size = 4096",
        "SET GLOBAL max_binlog_cache_size = DEFAULT",
        "load.payload_bytes=8000");
    checkRefusal(
        "database-3 has max_connections=20",
        "SET GLOBAL max_connections = 20",
        "SET GLOBAL max_connections = 200",
        "load.clients=30");
    checkRefusal(
        "database-3 has max_connections=11",
        "SET GLOBAL max_connections = 11",
        "SET GLOBAL max_connections = 200",
        "load.clients=8");
    executeStatements(NODE_3, "STOP REPLICA");
    assertThatThrownBy(this::attachCluster).hasMessageContaining("database-3: not replicating");
    assertThat(hasProbeTable(NODE_1)).isFalse();

    executeStatements(NODE_3, filter.formatted("ignore_db", "scratch"), "START REPLICA");
    runWithRetries(this::attachCluster);
    assertThat(hasProbeTable(NODE_3)).isTrue();
    AdapterContext context = cluster.createAttachedContext(getLogin());
    assertThat(
            Adapters.inspectConfiguration(context.plan().settings(), context.localConfiguration())
                .origin())
        .contains("database-3 has Replicate_Ignore_DB=scratch");

    executeStatements(NODE_1, "CREATE TABLE orders (id INT)");
    runWithRetries(
        () -> executeStatements(NODE_3, "SET sql_log_bin = 0", "ALTER TABLE orders ADD token INT"));
    executeStatements(NODE_1, "ALTER TABLE orders ADD token INT COMMENT 'hunter2'");
    // The applier reports its error before its thread has ended.
    Flavor flavor = type.equals("mysql") ? new MysqlFlavor() : new MariadbFlavor();
    waitUntil(
        () ->
            !MysqlStatements.runQuery(
                cluster,
                NODE_3,
                session ->
                    ReplicationState.isApplying(flavor.queryChannels(session).get(0), flavor)));
    assertThatThrownBy(this::attachCluster)
        .isInstanceOf(PermanentSetupException.class)
        .hasMessageContaining("database-3: not replicating. The applier stopped with error 1060")
        .hasMessageNotContaining("hunter2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void accountThatOverridesReadOnlyIsRefusedBeforeAnyWrite(String type, @TempDir Path directory)
      throws IOException {
    cluster.startCluster(directory, type);
    runWithRetries(() -> cluster.getObserver().confirmReplication(NODE_1));
    DatabaseLogin administrator = new DatabaseLogin(NodeSchema.ADMIN_USER, getLogin().password());

    cluster.assertAttachRefused("a privilege that overrides read_only", administrator);

    assertThat(hasProbeTable(NODE_1)).isFalse();
    if (type.equals("mysql")) {
      executeStatements(NODE_2, "SET GLOBAL super_read_only = ON");
      executeStatements(NODE_3, "SET GLOBAL super_read_only = ON");
      cluster.assertAttachRefused("a privilege that overrides read_only", administrator);
      executeStatements(
          NODE_1,
          "CREATE ROLE operator",
          "GRANT SERVICE_CONNECTION_ADMIN, CONNECTION_ADMIN ON *.* TO operator",
          "GRANT operator TO " + getLogin().user(),
          "SET DEFAULT ROLE operator TO " + getLogin().user());
      cluster.assertAttachRefused("a privilege that overrides read_only", getLogin());
      assertThat(hasProbeTable(NODE_1)).isFalse();
      executeStatements(NODE_1, "REVOKE CONNECTION_ADMIN ON *.* FROM operator");
      runWithRetries(() -> attachCluster());
      assertThat(hasProbeTable(NODE_1)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void accountWithSha256PasswordIsAccepted(boolean tls, @TempDir Path directory)
      throws IOException {
    cluster.startCluster(directory, "mysql", "database.tls=" + tls);
    executeStatements(
        NODE_1,
        "ALTER USER %s IDENTIFIED WITH sha256_password BY '%s'"
            .formatted(getLogin().user(), getLogin().password()));

    runWithRetries(() -> cluster.attachCluster(getLogin(), "database.tls=" + tls));

    assertThat(hasProbeTable(NODE_3)).isTrue();
  }

  @Test
  void receiverThatStoppedWithAnErrorIsRefusedAtOnce(@TempDir Path directory) throws IOException {
    cluster.startCluster(directory, "mariadb");
    executeStatements(NODE_1, "SET GLOBAL max_join_size = 10");
    executeStatements(NODE_3, "STOP REPLICA", "START REPLICA");

    waitUntil(
        () ->
            !MysqlStatements.runQuery(
                    cluster,
                    NODE_3,
                    session -> session.queryRow("SHOW REPLICA STATUS").getText("Last_IO_Errno"))
                .equals("0"));

    assertThat(cluster.awaitAttachRefusal("MAX_JOIN_SIZE", getLogin()))
        .hasMessageContaining(NODE_3);
  }

  @Test
  void probeTableReplicatesUnderEveryPrimaryKeyCheck(@TempDir Path directory) throws IOException {
    cluster.startCluster(directory, "mysql");
    String change = "CHANGE REPLICATION SOURCE TO REQUIRE_TABLE_PRIMARY_KEY_CHECK = ";
    executeStatements(NODE_2, "STOP REPLICA", change + "ON", "START REPLICA");
    executeStatements(NODE_3, "STOP REPLICA", change + "GENERATE", "START REPLICA");

    runWithRetries(this::attachCluster);

    executeStatements(
        NODE_1, "CREATE TABLE orders (id INT PRIMARY KEY)", "INSERT INTO orders VALUES (7)");
    for (String replica : List.of(NODE_2, NODE_3)) {
      waitUntil(
          () -> "7".equals(MysqlStatements.queryText(cluster, replica, "SELECT id FROM orders")));
    }
  }

  @Test
  void restrictedApplierIsAcceptedOnlyIfItCanApplyTheTables(@TempDir Path directory)
      throws IOException {
    cluster.startCluster(directory, "mysql");
    restrictApplier(NODE_3);
    cluster.assertAttachRefused("SESSION_VARIABLES_ADMIN ON *.*, CREATE ON *.*;", getLogin());

    executeStatements(
        NODE_3,
        "SET sql_log_bin = 0",
        "INSERT INTO mysql.global_grants VALUES ('applier', '%', 'SESSION_VARIABLES_ADMIN', 'N')",
        "UPDATE mysql.user SET create_priv = 'Y' WHERE user = 'applier'",
        "FLUSH LOCAL PRIVILEGES",
        "STOP REPLICA",
        "START REPLICA");
    runWithRetries(
        () -> cluster.attachCluster(getLogin(), "load.workload=transfer", "load.accounts=10"));
    executeStatements(
        NODE_1,
        "INSERT INTO " + TABLE + " (probe_key, probe_value) VALUES ('k', 'v')",
        "UPDATE " + TABLE + "_accounts SET balance = 1");

    waitUntil(
        () ->
            "10"
                .equals(
                    MysqlStatements.queryText(
                        cluster, NODE_3, "SELECT SUM(balance) FROM " + TABLE + "_accounts")));
  }

  /** Returns an account that has only the grants of 0.2.0. */
  private DatabaseLogin startClusterWithRestrictedApplier(Path directory) throws IOException {
    cluster.startCluster(directory, "mysql");
    restrictApplier(NODE_3);
    DatabaseLogin login = new DatabaseLogin("limited", "example");
    for (String node : List.of(NODE_1, NODE_2, NODE_3)) {
      executeStatements(
          node,
          "SET sql_log_bin = 0",
          "CREATE USER limited IDENTIFIED BY 'example'",
          "UPDATE mysql.user SET repl_client_priv = 'Y', repl_slave_priv = 'Y' WHERE user = 'limited'",
          "INSERT INTO mysql.db (host, db, user, create_priv, insert_priv, select_priv) VALUES ('%', 'lossmeter', 'limited', 'Y', 'Y', 'Y')",
          "FLUSH LOCAL PRIVILEGES");
    }
    runWithRetries(() -> cluster.getObserver().confirmReplication(NODE_1));
    return login;
  }

  @Test
  void documentedGrantRevealsARestrictedApplierBeforeAnyWrite(@TempDir Path directory)
      throws IOException {
    DatabaseLogin login = startClusterWithRestrictedApplier(directory);
    for (String replica : List.of(NODE_2, NODE_3)) {
      executeStatements(
          replica,
          "SET sql_log_bin = 0",
          "INSERT INTO mysql.tables_priv (host, db, user, table_name, table_priv) VALUES ('%', 'performance_schema', 'limited', 'replication_applier_configuration', 'Select')",
          "FLUSH LOCAL PRIVILEGES");
    }

    cluster.assertAttachRefused(NODE_3 + " has PRIVILEGE_CHECKS_USER", login);
    assertThat(queryApplierError(NODE_3)).isEqualTo("0");
    assertThat(hasProbeTable(NODE_1)).isFalse();

    executeStatements(
        NODE_3,
        "STOP REPLICA",
        "CHANGE REPLICATION SOURCE TO PRIVILEGE_CHECKS_USER = NULL",
        "START REPLICA");
    runWithRetries(() -> cluster.attachCluster(login));
  }

  private String queryApplierError(String node) throws IOException {
    return MysqlStatements.runQuery(
        cluster,
        node,
        session -> session.queryRow("SHOW REPLICA STATUS").getText("Last_SQL_Errno"));
  }

  @Test
  void restrictedApplierKeepsRunningIfTheAccountCannotSeeIt(@TempDir Path directory)
      throws IOException {
    DatabaseLogin login = startClusterWithRestrictedApplier(directory);

    cluster.awaitAttachRefusal("SELECT ON performance_schema.replication_applier_conf", login);

    assertThat(hasProbeTable(NODE_1)).isFalse();
    assertThat(queryApplierError(NODE_3)).isEqualTo("0");
  }

  @Test
  void promotedReplicaWithoutTheTableHasNoRows(@TempDir Path directory) throws IOException {
    cluster.startCluster(directory, "mariadb");
    executeStatements(
        NODE_3, "STOP REPLICA", "CHANGE MASTER TO MASTER_DELAY = 3600", "START REPLICA");
    runWithRetries(this::attachCluster);
    executeStatements(
        NODE_1, "INSERT INTO " + TABLE + " (probe_key, probe_value) VALUES ('k', 'v')");

    try (RowReader reader =
        Adapters.find("mariadb").createRowReader(cluster.createAttachedContext(getLogin()))) {
      assertThat(countRows(reader, NODE_1)).isOne();
      assertThat(countRows(reader, NODE_3)).isZero();
      assertThat(MysqlStatements.readLogValues(reader, NODE_3)).isEmpty();
    }
  }

  /** The promoted node's own commits pass the backlog's sequence numbers in the same domain. */
  @ParameterizedTest
  @CsvSource({"'', false", "'', true", "operator, false"})
  void readWaitsForTheApplierOfAPromotedNode(
      String connection, boolean restartsApplier, @TempDir Path directory) throws Exception {
    cluster.startCluster(directory, "mariadb");
    executeStatements(
        NODE_2,
        "STOP REPLICA",
        "RESET REPLICA ALL",
        "SET GLOBAL gtid_domain_id = 1",
        "CHANGE MASTER '%s' TO MASTER_HOST = '127.0.0.1', MASTER_PORT = %s, MASTER_USER = '%s', MASTER_PASSWORD = '%s', MASTER_USE_GTID = slave_pos"
            .formatted(
                connection,
                cluster.getContext().plan().getProcess(NODE_1).address().port(),
                getLogin().user(),
                getLogin().password()),
        "START ALL REPLICAS");
    runWithRetries(this::attachCluster);
    ClusterObserver observer = attachCluster();
    executeStatements(NODE_1, "CREATE TABLE orders (id INT PRIMARY KEY)");
    awaitReceiver();
    observer.prepareFinalRead(NODE_2, TIMEOUT);

    MysqlStatements.runQuery(
        cluster,
        NODE_2,
        backup -> {
          backup.executeStatement("LOCK TABLES orders READ");
          if (restartsApplier) {
            executeStatements(NODE_2, "STOP REPLICA SQL_THREAD");
          }
          executeStatements(NODE_1, "INSERT INTO orders VALUES (1)");
          awaitReceiver();
          executeStatements(
              NODE_2,
              "STOP REPLICA '%s' IO_THREAD".formatted(connection),
              "DROP TABLE IF EXISTS first_commit",
              "DROP TABLE IF EXISTS second_commit");
          if (restartsApplier) {
            MysqlStatements.runQuery(
                cluster,
                NODE_2,
                session -> {
                  new MariadbFlavor().startApplier(session);
                  return true;
                });
          }
          assertThatThrownBy(() -> observer.prepareFinalRead(NODE_2, Duration.ofSeconds(2)))
              .hasMessageContaining("the applier of database-2");
          return true;
        });

    observer.prepareFinalRead(NODE_2, TIMEOUT);
    assertThat(MysqlStatements.queryText(cluster, NODE_2, "SELECT COUNT(*) FROM orders"))
        .isEqualTo("1");
  }

  /** Lets the applier write only to the database {@code lossmeter}. */
  private void restrictApplier(String node) throws IOException {
    // The administrator lacks GRANT OPTION.
    executeStatements(
        node,
        "SET sql_log_bin = 0",
        "CREATE USER applier",
        "INSERT INTO mysql.global_grants VALUES ('applier', '%', 'REPLICATION_APPLIER', 'N')",
        "INSERT INTO mysql.db (host, db, user, create_priv, insert_priv, update_priv, delete_priv) VALUES ('%', 'lossmeter', 'applier', 'Y', 'Y', 'Y', 'Y')",
        "FLUSH LOCAL PRIVILEGES",
        "STOP REPLICA",
        "CHANGE REPLICATION SOURCE TO PRIVILEGE_CHECKS_USER = applier",
        "START REPLICA");
  }

  private void awaitReceiver() throws IOException {
    String committed = MysqlStatements.queryText(cluster, NODE_1, "SELECT @@gtid_binlog_pos");
    waitUntil(
        () ->
            committed.equals(
                MysqlStatements.runQuery(
                        cluster, NODE_2, session -> session.queryRow("SHOW ALL REPLICAS STATUS"))
                    .values()
                    .get("Gtid_IO_Pos")));
  }

  private void checkRefusal(String expectedMessage, String change, String undo, String... overrides)
      throws IOException {
    executeStatements(NODE_3, "STOP REPLICA", change, "START REPLICA");
    AdapterContext context = cluster.createAttachedContext(getLogin(), overrides);

    cluster.assertAttachRefused(expectedMessage, getLogin(), overrides);
    assertThatThrownBy(
            () ->
                Adapters.inspectConfiguration(
                    context.plan().settings(), context.localConfiguration()))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(expectedMessage);
    assertThat(hasProbeTable(NODE_1)).isFalse();
    executeStatements(NODE_3, "STOP REPLICA", undo, "START REPLICA");
  }

  private static int countRows(RowReader reader, String node) throws IOException {
    AtomicInteger rowCount = new AtomicInteger();
    reader.readState(
        node,
        () ->
            (key, keyOffset, keyLength, value, valueOffset, valueLength) ->
                rowCount.incrementAndGet());
    return rowCount.get();
  }

  private boolean hasProbeTable(String node) throws IOException {
    return MysqlStatements.runQuery(
        cluster, node, session -> !session.queryRows("SHOW TABLES LIKE '" + TABLE + "'").isEmpty());
  }

  private ClusterObserver attachCluster() throws IOException {
    return cluster.attachCluster(getLogin());
  }

  private DatabaseLogin getLogin() throws IOException {
    if (attachedLogin == null) {
      attachedLogin = MysqlStatements.getLogin(cluster);
    }
    return attachedLogin;
  }

  private void executeStatements(String node, String... statements) throws IOException {
    MysqlStatements.executeStatements(cluster, node, statements);
  }
}

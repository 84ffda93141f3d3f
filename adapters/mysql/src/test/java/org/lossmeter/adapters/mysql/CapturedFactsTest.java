package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.Captures;
import org.lossmeter.adapter.ClusterCapturer.Report;
import org.lossmeter.adapter.ConfigurationInspection;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.settings.ClusterCapture;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

/** Changes one fact in the replies of a healthy cluster, whose nodes are a, b and c. */
class CapturedFactsTest {
  private static final String FLAG = "rpl_semi_sync_master_enabled";
  private static final String FILE =
      """
      [mysqld]
      log_bin
      log_slave_updates = ON
      sync_binlog = 1
      read_only
      rpl_semi_sync_slave_enabled = ON
      rpl_semi_sync_master_timeout = 1000000000
      """;

  /** The replies of one server. */
  private static final class Replies {
    final Map<String, String> variables = new HashMap<>();
    final Map<String, String> origins = new HashMap<>();
    final Map<String, String> persisted = new HashMap<>();
    final Map<String, String> status = new HashMap<>();
    final Map<String, String> channel = new HashMap<>();
    final Map<String, String> logStatus = new HashMap<>();
    final List<String> installedLibraries = new ArrayList<>();
    @Nullable Map<String, String> globalFilters = Map.of();

    void setVariable(String name, String value, String origin) {
      variables.put(name, value);
      origins.put(name, origin);
    }
  }

  @TempDir Path directory;
  private final List<Replies> nodes = List.of(createReplies(1), createReplies(2), createReplies(3));
  private final Replies primary = nodes.get(0);
  private final Replies replica = nodes.get(1);
  private String type = "mariadb";

  @Test
  void healthyClusterHasNoFinding() {
    Report report = describeCluster();

    assertThat(
            List.of(
                report.unsupported(),
                report.unreproduced(),
                report.tmpfsSettings(),
                report.outsidePeers()))
        .allMatch(List::isEmpty);
  }

  @ParameterizedTest
  @CsvSource({
    "Slave_IO_Running, Connecting",
    "Replica_IO_Running, Connecting",
    "Replicate_Ignore_Server_Ids, '9, 3'"
  })
  void channelThatStoresNothingIsRefused(String column, String value) {
    replica.channel.remove(column.replace("Replica_", "Slave_"));
    replica.channel.put(column, value);

    assertThat(describeCluster().unsupported())
        .singleElement()
        .asString()
        .startsWith("b ")
        .endsWith(value);
  }

  @ParameterizedTest
  @CsvSource({
    "Column_Of_A_Later_Version, 7",
    "Replicate_Ignore_Domain_Ids, 1",
    "Replicate_Do_Domain_Ids, 0",
    "Replicate_Ignore_Domain_Ids, 0",
    "Using_Gtid, No",
    "Auto_Position, 0",
    "Skip_Counter, 1",
    "Until_Condition, Gtid"
  })
  void channelColumnThatIsNotKnownToBeHarmlessRulesOutAYes(String column, String value) {
    replica.channel.put(column, value);

    assertThat(describeCluster().unreproduced()).singleElement().asString().contains(column);
  }

  @ParameterizedTest
  @CsvSource({
    "later_relay_file, x, later_relay_file",
    "init_slave, SET GLOBAL sync_binlog = 0, init_slave"
  })
  void omittedVariableThatIsNotKnownToBeHarmlessRulesOutAYes(
      String name, String value, String expected) {
    replica.setVariable(name, value, "CONFIG");

    assertThat(describeCluster().unreproduced()).singleElement().asString().contains(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "a:1-9, a:1-7, ''",
    "a:1-9, 'a:1-9:tag:1-20,x:1-20', ''",
    "a:1-9, a:1-10, a",
    "a:1-9, 'x:1,a:1-9:500', a",
    "a:1-4:6-9, a:1-7, a",
    "'', a:1, a",
    "a:1-9, 'a:1-9,c:1', c"
  })
  void mysqlGtidThatItsSourceHasNotAssignedIsRefused(
      String primarySet, String replicaSet, String expectedSource) {
    type = "mysql";
    primary.variables.put("server_uuid", "a");
    nodes.get(2).variables.put("server_uuid", "c");
    primary.logStatus.put("Executed_Gtid_Set", primarySet);
    replica.channel.put("Executed_Gtid_Set", replicaSet);

    assertThat(describeCluster().unsupported())
        .hasSize(expectedSource.isEmpty() ? 0 : 1)
        .allMatch(text -> text.startsWith("b has executed GTIDs that " + expectedSource + " "));
  }

  @ParameterizedTest
  @CsvSource({"0-1-9, 0", "'0-1-8,7-5-100', 0", "0-1-10, 1"})
  void mariadbPositionAheadOfThePrimaryIsRefused(String position, int expectedCount) {
    nodes.forEach(node -> node.variables.put("gtid_domain_id", "0"));
    primary.variables.put("gtid_binlog_state", "0-1-9,0-2-4");
    replica.variables.put("gtid_slave_pos", position);

    assertThat(describeCluster().unsupported())
        .hasSize(expectedCount)
        .allMatch(text -> text.startsWith("b has executed GTIDs that a "));
  }

  @Tag("extended")
  @Test
  void removedOptionWithoutAnOriginRulesOutAYes() throws IOException {
    primary.status.put("Rpl_status", "IDLE_SLAVE");
    // A server runs this default, although its --help prints another.
    primary.setVariable("slave_parallel_mode", "optimistic", "COMPILE-TIME");

    assertThat(listRequirements(inspectWithFile(FILE.replace("log_bin", ""), "")))
        .hasSize(3)
        .allMatch(text -> text.contains("log_bin from \"ON\" to \"OFF\""))
        .noneMatch(text -> text.contains("parallel_mode"))
        .first()
        .asString()
        .contains("init_rpl_role from \"SLAVE\" to \"MASTER\"");
  }

  /** The file's options of the replica plug-in are not loose, so that plug-in must be installed. */
  @Tag("extended")
  @Test
  void pluginThatIsNeitherListedNorInstalledRulesOutAYes() throws IOException {
    type = "mysql";
    nodes.subList(1, 3).forEach(node -> node.installedLibraries.add("semisync_source.so"));
    Files.writeString(
        directory.resolve("my.cnf"),
        translateNames(FILE).replace("rpl_semi_sync_source", "loose_rpl_semi_sync_source"));

    assertThat(
            listRequirements(
                inspectCapture(
                    describeCluster(), "server: my.cnf", "failover.toggle_semi_sync=true")))
        .singleElement()
        .asString()
        .contains("database-1 (a) loads semisync_source.so.", "SELECT on mysql.plugin");
  }

  @Test
  void primaryThatHasFallenBackRulesOutAYes() {
    primary.status.put("Rpl_semi_sync_master_status", "OFF");

    assertThat(describeCluster().unreproduced())
        .singleElement()
        .asString()
        .contains("a has fallen back");
  }

  @ParameterizedTest
  @CsvSource({"Innodb_redo_log_enabled, OFF", "Slave_skipped_errors, 5"})
  void harmfulStatusRulesOutAYes(String name, String value) {
    replica.status.put(name, value);

    assertThat(describeCluster().unreproduced())
        .singleElement()
        .asString()
        .startsWith("b ")
        .containsIgnoringCase(name);
  }

  @Test
  void filtersOfAMysqlPrimaryAreCaptured() {
    type = "mysql";
    primary.globalFilters = Map.of("REPLICATE_IGNORE_DB", "shop,stock");
    primary.channel.putAll(Map.of("Replica_IO_Running", "No", "Replicate_Do_DB", "reports"));

    assertThat(describeCluster().nodes().get(0).server())
        .contains(
            "replicate_ignore_db = \"shop\"",
            "replicate_ignore_db = \"stock\"",
            "replicate_do_db = \"reports\"");
  }

  @Test
  void changedFiltersThatTheAccountCannotReadRuleOutAYes() {
    type = "mysql";
    nodes.forEach(node -> node.status.put("Com_change_repl_filter", "1"));
    assertThat(describeCluster().unreproduced()).isEmpty();

    nodes.forEach(node -> node.globalFilters = null);

    assertThat(describeCluster().unreproduced())
        .singleElement()
        .asString()
        .startsWith("a ")
        .contains("SELECT on performance_schema.replication_applier_global_filters");
  }

  @Tag("extended")
  @Test
  void filtersThatTheAccountCannotReadNeedTheFiles() throws IOException {
    type = "mysql";
    primary.globalFilters = null;

    assertThat(inspectWithFile(FILE, "").missingInputs()).isEmpty();
    assertThat(listRequirements(inspectConfiguration("", "failover.toggle_semi_sync=true")))
        .filteredOn(text -> text.contains("filters"))
        .singleElement()
        .asString()
        .contains("database-1 (a)", "replication_applier_global_filters");
  }

  @Tag("extended")
  @ParameterizedTest
  @CsvSource({
    "MIXED, binlog_do_db = shop, 1",
    "STATEMENT, replicate_ignore_db = scratch, 1",
    "MIXED, binlog_ignore_db = mysql, 0",
    "MIXED, replicate_wild_do_table = shop.%, 0",
    "ROW, binlog_do_db = shop, 0"
  })
  void databaseFilterNeedsRowLogging(String format, String filter, int expectedCount)
      throws IOException {
    nodes.forEach(node -> node.setVariable("binlog_format", format, "CONFIG"));

    assertThat(
            listRequirements(
                inspectWithFile(
                    FILE + "binlog_format = " + format + "\n" + filter + "\n", ", schema: shop")))
        .hasSize(expectedCount)
        .allMatch(text -> text.contains("default database") && text.contains("ROW"));
  }

  /** The shared file is the primary's, so its server_id says nothing of the other nodes. */
  @Tag("extended")
  @ParameterizedTest
  @CsvSource({
    "server_id = 2, CONFIG, 0",
    "server_id = 7, SQL, 0",
    "'', CONFIG, 0",
    "server_id = 1, COMMAND-LINE, 0",
    "server_id = 1, CONFIG, 1",
    "'', SQL, 1"
  })
  void serverIdThatARestartDuplicatesRulesOutAYes(String line, String origin, int expectedCount)
      throws IOException {
    replica.origins.put("server_id", origin);
    Files.writeString(directory.resolve("b.cnf"), "[mysqld]\n" + line);

    assertThat(
            listRequirements(
                inspectWithFile(FILE + "server_id = 1", ", nodes: {database-2: {server: b.cnf}}")))
        .hasSize(expectedCount)
        .allMatch(text -> text.contains("database-1 and database-2 have the server_id 1"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"innodb_ft_aux_table", "profiling"})
  void diagnosticVariableThatIsNoOptionIsNotCaptured(String name) {
    primary.setVariable(name, "OFF", "SQL");

    assertThat(describeCluster().nodes().get(0).server()).noneMatch(line -> line.contains(name));
  }

  @Tag("extended")
  @Test
  void serverIdThatANodesOnlyFileHasLostRulesOutAYes() throws IOException {
    replica.origins.put("server_id", "CONFIG");
    for (int number = 1; number <= nodes.size(); number++) {
      Files.writeString(
          directory.resolve(number + ".cnf"), FILE + (number == 2 ? "" : "server_id = " + number));
    }
    String fields =
        "nodes: {database-1: {server: 1.cnf}, database-2: {server: 2.cnf}, database-3: {server: 3.cnf}}";

    assertThat(
            listRequirements(
                inspectCapture(describeCluster(), fields, "failover.toggle_semi_sync=true")))
        .singleElement()
        .asString()
        .contains("database-1 and database-2 have the server_id 1");
  }

  @Test
  void persistedServerIdThatDiffersRulesOutAYes() {
    replica.persisted.put("server_id", "1");

    assertThat(describeCluster().unreproduced())
        .containsExactly("b has persisted another value of server_id for its next start");
  }

  @Test
  void semiSyncClientOfAReplicaConfirmsCommits() {
    replica.status.put("Rpl_semi_sync_master_clients", "1");

    assertThat(describeCluster().outsidePeers())
        .containsExactly(new ClusterCapture.Peer("1 further semi-sync client of b", true));
  }

  @Test
  void persistedValueDecidesWhetherAValueSurvivesARestart() {
    primary.setVariable("sync_binlog", "1", "DYNAMIC");
    primary.persisted.put("sync_binlog", "1");
    replica.persisted.put("sync_binlog", "0");
    nodes.get(2).setVariable("sync_binlog", "1", "PERSISTED");

    Report report = describeCluster();

    assertThat(report.nodes().get(0).origins())
        .containsEntry("sync_binlog", ClusterCapture.Origin.OVERRIDE);
    assertThat(report.nodes().get(2).origins())
        .containsEntry("sync_binlog", ClusterCapture.Origin.RUN_TIME);
    assertThat(report.unreproduced())
        .singleElement()
        .asString()
        .startsWith("b has persisted another value of sync_binlog");
  }

  @Test
  void unreachableNodeIsNamedByItsOwnAddress() throws IOException {
    // A bound socket that does not listen refuses connections, and keeps its port reserved.
    try (Socket first = new Socket();
        Socket second = new Socket()) {
      List<String> addresses = new ArrayList<>();
      for (Socket socket : List.of(first, second)) {
        socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        addresses.add("127.0.0.1:" + socket.getLocalPort());
      }
      Path file =
          Files.writeString(
              directory.resolve("local.yaml"),
              "clusters: {own: {nodes: ['%s'], user: monitor}}"
                  .formatted(String.join("', '", addresses)));
      TrialSettings settings =
          SettingsLoader.load(
              null,
              List.of(
                  "database.type=mysql",
                  "database.cluster=own",
                  "database.nodes=2",
                  "fault.type=none"),
              2);

      assertThatThrownBy(
              () -> Captures.captureCluster(settings, LocalConfiguration.load(file), null))
          .hasMessageContainingAll(addresses.get(0), "Connection refused");
    }
  }

  @Test
  void optionsWithoutAnOriginAreCaptured() {
    primary.status.putAll(Map.of("Rpl_status", "IDLE_SLAVE", "Syncs", "0"));
    primary.setVariable("tx_isolation", "READ-COMMITTED", "COMPILE-TIME");
    primary.setVariable("time_zone", "+00:00", "COMPILE-TIME");

    assertThat(describeCluster().nodes().get(0).server())
        .contains(
            "init_rpl_role = \"SLAVE\"",
            "debug_no_sync",
            "loose_transaction_isolation = \"READ-COMMITTED\"",
            "loose_default_time_zone = \"+00:00\"");
  }

  @Tag("extended")
  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void promotionEnablesAFlagThatOnlyThePrimaryHas(String databaseType) throws IOException {
    type = databaseType;
    assertThatThrownBy(() -> inspectCapture(describeCluster(), ""))
        .hasMessageContaining("set failover.toggle_semi_sync: true");

    ConfigurationInspection inspection = inspectWithFile(FILE, "");

    assertThat(inspection.replication().mode()).isEqualTo(ReplicationMode.SEMI_SYNC);
    assertThat(inspection.missingInputs()).isEmpty();
    int lineNumber =
        Files.readAllLines(directory.resolve("capture.json")).stream()
                .takeWhile(line -> !line.contains("_timeout = "))
                .toList()
                .size()
            + 1;
    assertThat(inspection.origin())
        .contains("capture of 2027-01-31, line " + lineNumber + ": rpl_semi_sync_");
  }

  @Tag("extended")
  @Test
  void promotionEnablesAFlagThatOnlyThePrimarysFileHas() throws IOException {
    Files.writeString(directory.resolve("my.cnf"), FILE);
    Files.writeString(directory.resolve("primary.cnf"), "[mysqld]\n" + FLAG + " = ON");
    Path file =
        Files.writeString(
            directory.resolve("local.yaml"),
            "configurations: {own: {server: my.cnf, nodes: {database-1: {server: primary.cnf}}}}");
    TrialSettings settings =
        SettingsLoader.load(
            null,
            List.of(
                "database.type=mariadb",
                "database.configuration=own",
                "failover.toggle_semi_sync=true",
                "fault.count=2"),
            2);

    assertThat(
            Adapters.inspectConfiguration(settings, LocalConfiguration.load(file))
                .replication()
                .mode())
        .isEqualTo(ReplicationMode.SEMI_SYNC);
  }

  @Tag("extended")
  @Test
  void valuesThatARestartChangesRuleOutAYes() throws IOException {
    replica.setVariable("sync_relay_log", "1", "SQL");
    replica.setVariable("later_relay_quorum", "2", "CONFIG");
    nodes.get(2).setVariable("read_only", "ON", "CONFIG");

    assertThat(listRequirements(inspectWithFile(FILE.replace("read_only", ""), "")))
        .anyMatch(
            text ->
                text.contains("database-2 (b) changes")
                    && text.contains("sync_relay_log from \"1\" to \"10000\""))
        .anyMatch(text -> text.contains("database-3 (c) changes read_only"))
        .anyMatch(text -> text.contains("b sets later_relay_quorum, which is not an option"))
        .anyMatch(text -> text.contains("database-1 (a) may restart writable and without " + FLAG));
    assertThat(listRequirements(inspectConfiguration("", "failover.toggle_semi_sync=true")))
        .anyMatch(text -> text.contains("a restart of database-2 (b) keeps sync_relay_log"));
  }

  @Tag("extended")
  @ParameterizedTest
  @CsvSource({"shop, reports", "reports, shop"})
  void filtersOfTheCaptureAndOfTheFilesMustEachReplicateTheSchema(String listed, String captured) {
    replica.channel.put("Replicate_Do_DB", captured);

    assertThatThrownBy(
            () -> inspectWithFile(FILE + "replicate_do_db = " + listed, ", schema: shop"))
        .hasMessageContaining("keeps writes to schema shop from the replicas");
  }

  @Tag("extended")
  @Test
  void relayLogOnATmpfsIsRefused() {
    replica.variables.put("relay_log_basename", "/dev/shm/relay");

    assertThatThrownBy(() -> inspectWithFile(FILE, ""))
        .hasMessageContaining("relay_log_basename of b is on a tmpfs");
  }

  private ConfigurationInspection inspectWithFile(String content, String fields)
      throws IOException {
    String plugins =
        type.equals("mysql") ? "plugin_load = semisync_source.so;semisync_replica.so\n" : "";
    Files.writeString(directory.resolve("my.cnf"), translateNames(content) + plugins);
    return inspectCapture(
        describeCluster(),
        "server: my.cnf" + fields,
        "failover.toggle_semi_sync=true",
        "fault.count=2");
  }

  private static Replies createReplies(int serverId) {
    Replies node = new Replies();
    node.variables.putAll(Map.of("server_id", Integer.toString(serverId), "log_bin", "ON"));
    Map.of(
            "sync_binlog",
            "1",
            "log_slave_updates",
            "ON",
            "rpl_semi_sync_slave_enabled",
            "ON",
            "rpl_semi_sync_master_timeout",
            "1000000000")
        .forEach((name, value) -> node.setVariable(name, value, "CONFIG"));
    if (serverId == 1) {
      node.setVariable(FLAG, "ON", "SQL");
      node.status.putAll(
          Map.of("Rpl_semi_sync_master_status", "ON", "Rpl_semi_sync_master_clients", "2"));
    } else {
      node.setVariable(FLAG, "OFF", "COMPILE-TIME");
      node.status.put("Rpl_semi_sync_slave_status", "ON");
      node.channel.putAll(
          Map.of(
              "Slave_IO_Running",
              "Yes",
              "Slave_SQL_Running",
              "Yes",
              "Master_Server_Id",
              "1",
              "Using_Gtid",
              "Slave_Pos",
              "Master_Host",
              "a",
              "Read_Master_Log_Pos",
              "4711",
              "Until_Condition",
              "None"));
    }
    return node;
  }

  private Report describeCluster() {
    Flavor flavor = type.equals("mysql") ? new MysqlFlavor() : new MariadbFlavor();
    List<CapturedServer> servers = new ArrayList<>();
    for (Replies node : nodes) {
      servers.add(
          new CapturedServer(
              "abc".substring(servers.size(), servers.size() + 1),
              flavor,
              parseReply(node.variables),
              parseReply(node.origins),
              parseReply(node.persisted),
              parseReply(node.status),
              node.channel.isEmpty() ? List.of() : List.of(new SqlRow(node.channel)),
              node.logStatus,
              node.installedLibraries,
              node.globalFilters));
    }
    return MysqlCapturer.describeCluster(servers);
  }

  private ServerVariables parseReply(Map<String, String> reply) {
    Map<String, String> values = new HashMap<>();
    reply.forEach((name, value) -> values.put(translateNames(name), value));
    return ServerVariables.normalizeNames(values);
  }

  private String translateNames(String text) {
    return type.equals("mysql")
        ? text.replace("master", "source").replace("slave", "replica")
        : text;
  }

  /** Inspects a configuration with the capture of {@code report}, and further {@code fields}. */
  private ConfigurationInspection inspectCapture(Report report, String fields, String... overrides)
      throws IOException {
    ClusterCapture capture =
        new ClusterCapture(
            ClusterCapture.VERSION,
            type,
            "2027-01-31T00:00:00Z",
            withVersion(report.nodes()),
            report.outsidePeers(),
            report.commitOverrides(),
            report.unsupported(),
            report.unreproduced(),
            report.tmpfsSettings());
    Files.writeString(directory.resolve("capture.json"), capture.formatFile());
    return inspectConfiguration(fields, overrides);
  }

  private ConfigurationInspection inspectConfiguration(String fields, String... overrides)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("local.yaml"),
            "configurations: {own: {capture: capture.json, " + fields + "}}");
    List<String> settings =
        new ArrayList<>(List.of("database.type=" + type, "database.configuration=own"));
    settings.addAll(List.of(overrides));
    return Adapters.inspectConfiguration(
        SettingsLoader.load(null, settings, 2), LocalConfiguration.load(file));
  }

  private static List<String> listRequirements(ConfigurationInspection inspection) {
    return inspection.missingInputs().stream().map(MissingInput::formatRequirement).toList();
  }

  /** A trial requires the release series of the installed program. */
  private List<ClusterCapture.Node> withVersion(List<ClusterCapture.Node> captured)
      throws IOException {
    String version = new MysqlCapturer().queryProgramVersion(type, LocalConfiguration.load(null));
    return captured.stream()
        .map(
            node ->
                new ClusterCapture.Node(
                    node.address(),
                    version,
                    node.server(),
                    node.failoverTool(),
                    node.omitted(),
                    node.origins()))
        .toList();
  }
}

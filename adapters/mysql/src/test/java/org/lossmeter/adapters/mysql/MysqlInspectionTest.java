package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.ConfigurationInspection;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.observation.ConfigurationObservation;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.recording.observation.SettingChange;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.ServerSizes;
import org.lossmeter.settings.TrialSettings;

@Tag("extended")
class MysqlInspectionTest {
  private static final String MARIADB_FLAGS =
      "rpl_semi_sync_master_enabled|rpl-semi-sync-slave-enabled=1";
  private static final String MYSQL_PLUGINS =
      "plugin_load=semisync_source.so;semisync_replica.so|rpl_semi_sync_replica_enabled";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      value = {
        "mariadb > sync_binlog=1 > 0 never fsync > my.cnf leaves the default: rpl_semi_sync_master_enabled is OFF",
        "mariadb > " + MARIADB_FLAGS + " > 1 10s receive > rpl_semi_sync_master_timeout is 10000",
        "mariadb > "
            + MARIADB_FLAGS
            + "|rpl_semi_sync_slave_enabled = OFF > 0 never fsync > my.cnf, line 4: rpl_semi_sync_slave_enabled is OFF",
        "mariadb > "
            + MARIADB_FLAGS
            + "|skip-rpl-semi-sync-master-enabled > 0 never fsync > line 4: rpl_semi_sync_master_enabled is OFF",
        "mariadb > "
            + MARIADB_FLAGS
            + "|loose_rpl_semi_sync_master_timeout=\"500\" # ms|sync_relay_log=1 > 1 500ms fsync > line 4: rpl_semi_sync_master_timeout is 500",
        "mariadb > "
            + MARIADB_FLAGS
            + "|rpl_semi_sync_master_timeout=1G|rpl_semi_sync_master_wait_no_slave=0 > 1 1ms receive > line 5: rpl_semi_sync_master_wait_no_slave is OFF",
        "mysql > loose-rpl_semi_sync_master_enabled=1 > 0 never fsync > line 2: loose-rpl_semi_sync_master_enabled has no effect",
        "mysql > "
            + MYSQL_PLUGINS
            + "|loose-rpl_semi_sync_master_enabled=1 > 0 never fsync > line 4: rpl_semi_sync_source_enabled is OFF",
        "mysql > "
            + MYSQL_PLUGINS
            + "|rpl_semi_sync_source_enabled=yes > 0 never fsync > line 4: rpl_semi_sync_source_enabled is OFF",
        "mysql > "
            + MYSQL_PLUGINS
            + "|rpl_semi_sync_source_enabled|rpl_semi_sync_source_wait_for_replica_count=2 > 2 10s receive > line 5",
        "mysql > "
            + MYSQL_PLUGINS
            + "|rpl_semi_sync_source_enabled|rpl_semi_sync_source_wait_for_replica_count=5 > 0 never fsync > line 5"
      })
  void replicationIsWhatTheServerMakesOfTheFile(
      String type, String lines, String expectedReplication, String expectedOrigin)
      throws IOException {
    ConfigurationInspection inspection = inspectFile(type, lines);

    assertThat(formatReplication(inspection)).isEqualTo(expectedReplication);
    assertThat(inspection.origin()).contains(expectedOrigin);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      value = {
        "mysql > sync_binlog=1|sync_binlogs=1 > my.cnf, line 3: sync_binlogs is not an option",
        "mariadb > sync_binlogs > my.cnf, line 2: sync_binlogs is not an option",
        "mysql > binlog_format=ROWS > 'binlog_format'",
        "mysql > rpl_semi_sync_source_enabled=1 > plugin_load_add",
        "mysql > loose-group_replication_group_name=aaaaaaaa-aaaa-aaaa-aaaa-aaaaaaaaaaaa > line 2: group_replication_group_name selects Group Replication",
        "mariadb > [galera]|wsrep_on=ON > line 3: wsrep_on selects Galera",
        "mariadb > rpl_semi_sync_master_enabled|rpl_semi_sync_master_timeout=600000 > would acknowledge none for 10m",
        "mysql > [mysqld.shop]|sync_binlog=0 > set group_suffix",
        "mariadb > !include absent.cnf > absent.cnf",
        "mariadb > !include https://app:hunter2@example.invalid/a.cnf > cannot read the configuration file",
        "mariadb > !includedir https://app:hunter2@example.invalid/a > cannot list the directory",
        "mysql > !include my.cnf > nested",
        "mariadb > binlog-do-db=shop > line 2: binlog-do-db keeps writes from the replicas; set schema",
        "mysql > init_connect=SET sql_log_bin=0 > line 2: init_connect changes replication",
        "mariadb > [mysqld_3306]|sync_binlog=0 > to \"_3306\"",
        "mariadb > [mariadb_shop]|sync_binlog=0 > to \"_shop\"",
        "mysql > [mysqld-3306]|sync_binlog=0 > to \"-3306\"",
        "mysql > [servera]|sync_binlog=0 > to \"a\"",
        "mariadb > main.replicate_ignore_db=shop > line 2: main.replicate_ignore_db keeps writes",
        "mariadb > loose-main.replicate_ignore_d=shop > line 2: main.replicate_ignore_db keeps writes",
        "mariadb > binlog-ign=shop > line 2: binlog_ignore_db keeps writes",
        "mariadb > main.slave_parallel_mode=aggressive > line 2: main.slave_parallel_mode applies to a named connection",
        "mariadb > sync_binlog_file=1 > line 2: sync_binlog_file is refused",
        "mysql > plugin-load=\"auth_socket.so;absent.so;semisync_source.so\" > line 2: plugin-load has an entry",
        "mysql > plugin_load_add=misspelled=auth_socket.so:semisync_replica.so > line 2: plugin_load_add has an entry",
        "mysql > plugin_load=auth_socket.so|plugin_load_add=auth_socket.so;semisync_source.so > line 3: plugin_load_add has an entry",
        "mysql > plugin_load=component_validate_password.so;semisync_source.so > line 2: plugin_load has an entry",
        "mysql > password_history=5|password=hunter2 > password is refused",
        "mariadb > max_join_size=10 > max_join_size is 10, so",
        "mysql > "
            + MYSQL_PLUGINS
            + "|loose-rpl_semi_sync_source_enabled|plugin_dir=/absent > line 5: plugin_dir does not exist",
        "mysql > plugin_load=semisync_replica.so|plugin_dir=absent > line 3: plugin_dir does not exist",
        "mysql > innodb_read_only > innodb_read_only is ON",
        "mysql > "
            + MYSQL_PLUGINS
            + "|loose-rpl_semi_sync_source_wait_point=AFTER_SINC > line 4: loose-rpl_semi_sync_source_wait_point has a value that mysqld does not accept",
        "mariadb > innodb_flush_method=O_DIREKT > line 2: innodb_flush_method has a value that mariadbd does not accept",
        "mariadb > "
            + MARIADB_FLAGS
            + "|skip-log-bin > line 4: skip-log-bin disables the binary log",
        "mysql > " + MYSQL_PLUGINS + "|skip-log-bin > line 4: skip-log-bin disables the binary log",
        "mariadb > "
            + MARIADB_FLAGS
            + "|default_storage_engine=MyISAM > default_storage_engine is MyISAM",
        "mariadb > "
            + MARIADB_FLAGS
            + "|relay-log=/dev/shm/relay > line 4: relay-log is on a tmpfs",
        "mariadb > default_time_zone=Europe/Atlantis > no known time zone",
        "mysql > require_secure_transport > database.tls must be true"
      })
  void unusableFileIsRefusedWithoutStartingAServer(
      String type, String lines, String expectedMessage) {
    ServerCluster.resolveSettings(LocalConfiguration.load(null), type);

    assertThatThrownBy(() -> inspectFile(type, lines))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(expectedMessage)
        .hasMessageNotContaining("hunter2");
  }

  @Test
  void serverSettingsEnableSemiSyncOnTopOfAFileWithoutPlugins() throws IOException {
    ConfigurationInspection inspection =
        inspectFile(
            "mysql",
            "sync_relay_log=1",
            "database.settings.rpl_semi_sync_master_enabled=ON",
            "database.settings.rpl_semi_sync_replica_enabled=ON",
            "database.settings.rpl_semi_sync_source_timeout=4294967295");

    assertThat(formatReplication(inspection)).isEqualTo("1 never fsync");
  }

  @Test
  void startUpScriptThatMayChangeReplicationIsRefused() throws IOException {
    ServerCluster.resolveSettings(LocalConfiguration.load(null), "mariadb");
    Path script = directory.resolve("start.sql");
    assertThatThrownBy(() -> inspectFile("mariadb", "init-file=" + script))
        .hasMessageContaining("not readable");

    Files.writeString(script, "SET GLOBAL rpl_semi_sync_slave_enabled = OFF;");
    assertThatThrownBy(() -> inspectFile("mariadb", "init-file=" + script))
        .hasMessageContaining("line 2: init-file changes replication");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      value = {
        "mysql > schema: payments > replicate-ignore-db=:payments > every failover loses them",
        "mysql > schema: payments > lower_case_table_names=1|replicate_wild_ignore_table=PAYMENTS.% > every failover loses them",
        "mariadb > schema: payments > replicate_wild_ignore_table=PAYMENTS.% > every failover loses them",
        "mariadb > schema: Shop > lower_case_table_names=1|replicate_do_db=Shop > every failover loses them",
        "mariadb > group_suffix: \"3306\" > [mysqld_3306]|sync_binlog=0 > no group such as [mysqld3306]"
      })
  void fileThatContradictsItsConfigurationIsRefused(
      String type, String field, String lines, String expectedMessage) throws IOException {
    writeConfiguration(lines);
    LocalConfiguration machine =
        LocalConfiguration.load(
            Files.writeString(
                directory.resolve("local.yaml"),
                "configurations: {team: {server: my.cnf, %s}}".formatted(field)));
    ServerCluster.resolveSettings(LocalConfiguration.load(null), type);

    assertThatThrownBy(
            () -> ServerCluster.resolveSettings(machine, type, "database.configuration=team"))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void onlyIsolatedLinesAreDroppedAndIgnoredOnesAreMarked() throws IOException {
    ConfigurationInspection inspection =
        inspectFile(
            "mariadb",
            "debug-no-sync|aria_sync_log_dir=NEVER|sql_error_log_filename=errors.log|hot.key_buffer_size=1M|loose-sync_relay_logs=1|init_connect=SET sql_log_bin=0|init_connect="
                + "|[mysqld_safe]|nice=0|[mariadb-dump]|quick|[mysqld-5.5]|sync_binlog=0");

    assertThat(inspection.nodes().values())
        .extracting(ConfigurationObservation::lines)
        .containsOnly(
            List.of(
                "debug-no-sync",
                "aria_sync_log_dir = NEVER",
                "hot.key_buffer_size = 1M",
                "# ignored by the server: loose-sync_relay_logs"));
  }

  @Test
  void loadablePluginsAndPasswordPoliciesAreDropped() throws IOException {
    ConfigurationInspection inspection =
        inspectFile(
            "mysql",
            "plugin_load_add=absent.so;semisync_source.so|password_history=5|password-require-current"
                + "|plugin_load=auth_socket=auth_socket.so;semisync_source.so;absent.so|[client]|password=hunter2");

    assertThat(inspection.nodes().values())
        .extracting(ConfigurationObservation::lines)
        .containsOnly(
            List.of("plugin_load_add = semisync_source.so", "plugin_load = semisync_source.so"));
    assertThat(inspection.nodes().values())
        .flatExtracting(ConfigurationObservation::changes)
        .contains(
            SettingChange.createIsolation("password_history"),
            SettingChange.createIsolation("password_require_current"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "plugin-feedback=OFF|plugin-unix-socket=OFF",
        "report_password=a\\s--hunter2|report_user=a --hunter2 # comment"
      })
  void isolatedLinesAreDroppedWhole(String lines) throws IOException {
    assertThat(inspectFile("mariadb", lines).nodes().values())
        .extracting(ConfigurationObservation::lines)
        .containsOnly(List.of());
  }

  @ParameterizedTest
  @CsvSource({"data, log_bin", "shop, datadir=shop"})
  void findsPersistedVariablesWithoutAnAbsoluteDataDirectory(String dataDirectory, String line)
      throws IOException {
    Files.writeString(
        Files.createDirectory(directory.resolve(dataDirectory)).resolve("mysqld-auto.cnf"),
        "{\"mysql_server\": {\"rpl_semi_sync_source_enabled\": {\"Value\": \"OFF\"}}}");
    String lines = MYSQL_PLUGINS + "|rpl_semi_sync_source_enabled|basedir=" + directory;
    Path data = Files.setLastModifiedTime(directory.resolve(dataDirectory), FileTime.fromMillis(0));

    assertThat(inspectFile("mysql", lines + "|" + line).origin())
        .isEqualTo("mysqld-auto.cnf: rpl_semi_sync_source_enabled is OFF");
    assertThat(Files.getLastModifiedTime(data).toMillis()).as("mtime of datadir").isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void globalAssignmentsOfTheInitFileOverrideTheOptions(String type) throws IOException {
    String initFile =
        writeInitFile(
            """
            CREATE DATABASE IF NOT EXISTS `shop` CHARACTER SET 'utf8mb4';
            CREATE TABLE IF NOT EXISTS shop.jobs (id INT PRIMARY KEY, name VARCHAR(20) DEFAULT 'it''s');
            CALL sys.ps_setup_enable_consumer('statements');
            SET GLOBAL table_open_cache = 900, @@GLOBAL.time_zone = '+02:00';
            SET GLOBAL slow_query_log_file = "/var/log/slow.log";
            """);

    assertThat(
            inspectFile(type, initFile + "|table_open_cache=800").nodes().get("database-1").lines())
        .containsExactly(
            "table_open_cache = 800", "table_open_cache = 900", "default_time_zone = \"+02:00\"");
  }

  @ParameterizedTest
  @CsvSource({
    "mysql, default_collation_for_utf8mb4 = 'utf8mb4_general_ci', transaction_isolation, # ignored by the server: loose_sql_safe_updates",
    "mariadb, profiling = 1, tx_isolation, loose_sql_safe_updates = 1"
  })
  void initFileMaySetVariablesWithoutAnOptionOfTheirName(
      String type, String droppedAssignment, String isolationName, String safeUpdatesLine)
      throws IOException {
    String initFile =
        writeInitFile(
            """
            SET GLOBAL %s;
            SET GLOBAL character_set_client = 'utf8mb4', GLOBAL %s = 'READ-COMMITTED';
            SET GLOBAL sql_safe_updates = 1, GLOBAL log_bin_trust_function_creators = 1;
            SET GLOBAL tmp_table_size = 64*1024 * 1024;
            """
                .formatted(droppedAssignment, isolationName));

    assertThat(inspectFile(type, initFile).nodes().get("database-1").lines())
        .containsExactly(
            "transaction_isolation = READ-COMMITTED",
            safeUpdatesLine,
            "log_bin_trust_function_creators = 1",
            "tmp_table_size = 67108864");
  }

  @ParameterizedTest
  @ValueSource(strings = {"GRANT SELECT ON shop.* TO app", "CREATE DATABASE IF NOT EXISTS shop"})
  void loggedInitStatementIsRefusedUnderStrictGtids(String sql) throws IOException {
    String initFile = writeInitFile("SELECT 1;\n" + sql + ";");

    assertThatThrownBy(() -> inspectFile("mariadb", initFile + "|gtid_strict_mode=1"))
        .hasMessageContainingAll("statement 2", "gtid_strict_mode");
    assertThat(inspectFile("mariadb", initFile).nodes()).hasSize(5);
  }

  @Test
  void abbreviatedSettingMustNotRepeatAnother() {
    assertThatThrownBy(
            () ->
                inspectFile(
                    "mariadb",
                    "log_bin",
                    "database.settings.sync_binlog=1",
                    "database.settings.sync_bin=0"))
        .hasMessageContainingAll("sync_binlog", "twice");
  }

  @Test
  void looseOverrideAppliesInEitherSpelling() throws IOException {
    assertThat(
            inspectFile(
                    "mariadb",
                    "log_bin",
                    "database.settings.slave_net_timeout=5",
                    "database.settings.loose_replica_net_timeout=7")
                .nodes()
                .get("database-1")
                .lines())
        .containsExactly("loose_slave_net_timeout = 7");
  }

  private String writeInitFile(String sql) throws IOException {
    return "init_file=" + Files.writeString(directory.resolve("start.sql"), sql);
  }

  @Test
  void movedDataDirectoryReplacesTheFormerOne() throws IOException {
    Path data = Files.createDirectory(directory.resolve("data"));
    String lines = MYSQL_PLUGINS + "|rpl_semi_sync_source_enabled";
    String persisted = "{\"mysql_server\": {\"%s\": {\"Value\": \"0\"}}}";
    Files.createFile(data.resolve("mysql.ibd"));
    Files.writeString(
        data.resolve("mysqld-auto.cnf"), persisted.formatted("rpl_semi_sync_source_enabled"));
    Files.writeString(directory.resolve("mysqld-auto.cnf"), "{}");
    assertThatThrownBy(() -> inspectFile("mysql", lines + "|datadir=" + data))
        .hasMessageContainingAll("data/mysqld-auto.cnf", "rpl_semi_sync_source_enabled");

    Files.createFile(directory.resolve("mysql.ibd"));
    assertThat(inspectFile("mysql", lines + "|datadir=" + data).origin())
        .isEqualTo("mysqld-auto.cnf: rpl_semi_sync_source_enabled is OFF");
    assertThat(formatReplication(inspectFile("mysql", lines + "|basedir=" + directory)))
        .isEqualTo("1 10s receive");

    Files.writeString(directory.resolve("mysqld-auto.cnf"), persisted.formatted("sync_binlog"));
    assertThatThrownBy(() -> inspectFile("mysql", lines + "|datadir=" + data))
        .hasMessageContaining("sync_binlog");
  }

  @Test
  void persistedVariablesOverrideTheFiles() throws IOException {
    Files.writeString(
        Files.createDirectory(directory.resolve("data")).resolve("mysqld-auto.cnf"),
        """
        {"Version": 2, "mysql_dynamic_variables": {"rpl_semi_sync_source_enabled":
          {"Value": "OFF", "Metadata": {"Host": "localhost", "User": "root", "Timestamp": 1}}}}
        """);
    String lines =
        MYSQL_PLUGINS + "|rpl_semi_sync_source_enabled|datadir=" + directory.resolve("data");

    assertThat(inspectFile("mysql", lines).origin())
        .isEqualTo("mysqld-auto.cnf: rpl_semi_sync_source_enabled is OFF");
    assertThat(formatReplication(inspectFile("mysql", lines + "|persisted_globals_load=OFF")))
        .isEqualTo("1 10s receive");
  }

  /** A cycle of links denies even root, as a data directory with mode 0700 denies other users. */
  @Test
  void unreadablePersistedVariablesNeedAListedCopy() throws IOException {
    ServerCluster.resolveSettings(LocalConfiguration.load(null), "mysql");
    Path data = Files.createDirectory(directory.resolve("data"));
    Files.createSymbolicLink(data.resolve("mysqld-auto.cnf"), data.resolve("mysqld-auto.cnf"));
    assertThat(inspectFile("mysql", "datadir=" + data).nodes().values())
        .allSatisfy(
            node ->
                assertThat(node.changes()).contains(SettingChange.createUnread("mysqld-auto.cnf")));

    String files = "server: [my.cnf, mysqld-auto.cnf]";
    Path copy = directory.resolve("mysqld-auto.cnf");
    Files.writeString(copy, "{\"mysql_server\": {\"init_connect\": {\"Value\": \"DO audit()\"}}}");
    assertThatThrownBy(() -> resolveMysqlFiles(files))
        .hasMessageContaining("a copy of mysqld-auto.cnf without");

    Files.writeString(copy, "");
    assertThat(resolveMysqlFiles(files).database().configuration()).isEqualTo("team");
  }

  @Test
  void unlistedPersistedVariablesDoNotHideADifferenceBetweenNodes() throws IOException {
    ServerCluster.resolveSettings(LocalConfiguration.load(null), "mysql");
    writeConfiguration("log_bin");
    Files.writeString(directory.resolve("weak.cnf"), "[mysqld]\nsync_binlog=0\n");
    Files.writeString(
        directory.resolve("mysqld-auto.cnf"),
        "{\"mysql_server\": {\"sync_binlog\": {\"Value\": \"1\"}}}");

    assertThatThrownBy(
            () -> resolveMysqlFiles("server: my.cnf, nodes: {database-3: {server: weak.cnf}}"))
        .hasMessageContaining("sync_binlog, in which the nodes' files differ");
  }

  @Test
  void unlistedPersistedVariablesDoNotMakeOtherNodesSemiSync() throws IOException {
    ServerCluster.resolveSettings(LocalConfiguration.load(null), "mysql");
    Path data = Files.createDirectory(directory.resolve("data"));
    String lines = MYSQL_PLUGINS + "|datadir=" + data;
    writeConfiguration(lines);
    Files.writeString(directory.resolve("third.cnf"), "[mysqld]\nserver_id=3\n");
    Files.writeString(
        data.resolve("mysqld-auto.cnf"),
        """
        {"mysql_server": {"rpl_semi_sync_source_enabled": {"Value": "ON"}, "max_connections": {"Value": "900"}}}
        """);
    String files = "server: my.cnf, nodes: {database-3: {server: third.cnf}}";

    assertThatThrownBy(() -> resolveMysqlFiles(files))
        .hasMessageContaining("mysqld-auto.cnf changes rpl_semi_sync_source_enabled");

    String listedFiles = files.replace("my.cnf", "[my.cnf, data/mysqld-auto.cnf]");
    assertThat(resolveMysqlFiles(listedFiles).replication().mode().getLabel())
        .isEqualTo("semi-sync");
    writeConfiguration(lines + "|rpl_semi_sync_source_enabled=1");
    assertThat(resolveMysqlFiles(files).replication().mode().getLabel()).isEqualTo("semi-sync");
  }

  @Test
  void unlistedPersistedVariablesDoNotMakeOtherGroupsSemiSync() throws IOException {
    ServerCluster.resolveSettings(LocalConfiguration.load(null), "mysql");
    Path data = Files.createDirectory(directory.resolve("data"));
    writeConfiguration(
        MYSQL_PLUGINS + "|datadir=" + data + "|[mysqld_db1]|server_id=1|[mysqld_db3]|server_id=3");
    Files.writeString(
        data.resolve("mysqld-auto.cnf"),
        """
        {"mysql_server": {"rpl_semi_sync_source_enabled": {"Value": "ON"}}}
        """);

    assertThatThrownBy(
            () ->
                resolveMysqlFiles(
                    "server: my.cnf, group_suffix: _db1, nodes: {database-3: {group_suffix: _db3}}"))
        .hasMessageContaining("mysqld-auto.cnf changes rpl_semi_sync_source_enabled");
  }

  @Test
  void pluginDirectoryWithoutTheSemiSyncLibrariesIsRefused() {
    ServerCluster.resolveSettings(LocalConfiguration.load(null), "mysql");

    assertThatThrownBy(() -> inspectFile("mysql", MYSQL_PLUGINS + "|plugin_dir=" + directory))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("line 4: plugin_dir lacks semisync_source.so");
  }

  @Test
  void absentPluginDirectoryIsDroppedIfTheServerCannotStartWithoutThePlugins() throws IOException {
    String lines = MYSQL_PLUGINS + "|rpl_semi_sync_source_enabled|plugin_dir=/absent";

    assertThat(formatReplication(inspectFile("mysql", lines))).isEqualTo("1 10s receive");
  }

  @Test
  void estimateIncludesTheAutomaticSizesOfADedicatedServer() throws IOException {
    String dedicated = "innodb_dedicated_server=ON";
    ServerSizes sizes = inspectFile("mysql", dedicated).sizes();

    assertThat(sizes).isNotNull();
    assertThat(sizes.cacheBytes()).isPositive();
    assertThat(sizes.preallocatedBytes()).isPositive();
    assertThat(
            inspectFile(
                    "mysql",
                    dedicated + "|innodb_buffer_pool_size=128M|innodb_redo_log_capacity=100M")
                .sizes())
        .isNull();
  }

  @Test
  void overriddenLinesAreNotListedInAnySpelling() throws IOException {
    ConfigurationInspection inspection =
        inspectFile(
            "mariadb",
            "read_onl=0|default_storage_eng=Aria|require_secure_transport=OFF|sync_binlog=1"
                + "|sql_error_log_filename=/var/log/mysql/errors.log",
            "database.tls=true");

    assertThat(inspection.nodes().values())
        .extracting(ConfigurationObservation::lines)
        .containsOnly(List.of("sync_binlog = 1"));
    assertThat(inspection.nodes().values())
        .flatExtracting(ConfigurationObservation::changes)
        .contains(SettingChange.createRequired("require_secure_transport", "OFF", "ON"));
  }

  @Test
  void replicaWithoutTheBinaryLogOfItsPrimaryIsRefused() throws IOException {
    ServerCluster.resolveSettings(LocalConfiguration.load(null), "mariadb");
    writeConfiguration(MARIADB_FLAGS);
    Files.writeString(directory.resolve("primary.cnf"), "[mysqld]\nlog_bin\n");
    LocalConfiguration machine =
        LocalConfiguration.load(
            Files.writeString(
                directory.resolve("local.yaml"),
                "configurations: {team: {server: my.cnf, nodes: {database-1: {server: primary.cnf}}}}"));

    assertThatThrownBy(
            () -> ServerCluster.resolveSettings(machine, "mariadb", "database.configuration=team"))
        .hasMessageContaining("log_bin is OFF on database-2");
  }

  @Test
  void statedConnectionLimitsAreRaisedForTheLoad() throws IOException {
    ConfigurationInspection inspection =
        inspectFile("mariadb", "max_connections=151|max_user_connections=100", "load.clients=400");

    assertThat(inspection.nodes().values())
        .flatExtracting(ConfigurationObservation::changes)
        .contains(
            SettingChange.createRequired("max_connections", "151", "2200"),
            SettingChange.createRequired("max_user_connections", "100", "2200"));
  }

  @ParameterizedTest
  @CsvSource({"mysql, innodb_redo_log_capacity", "mariadb, innodb_log_file_size"})
  void estimateIncludesTheBufferPoolAndTheRedoLog(String type, String logOption)
      throws IOException {
    LocalConfiguration machine =
        writeConfiguration("innodb_buffer_pool_size=96G|" + logOption + "=64G");

    TrialSettings settings =
        ServerCluster.resolveSettings(machine, type, "database.configuration=team");

    assertThat(settings.database().sizes())
        .isEqualTo(new ServerSizes((96L << 30) - (128 << 20), (64L << 30) - (128 << 20)));
    assertThat(Adapters.find(type).estimateNodeResources(settings).memoryBytes())
        .isGreaterThan(8L << 30);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "licence=hunter2",
        "binlog_format=hunter2",
        "innodb_flush_method=hunter2",
        "password=hunter2"
      })
  void refusalQuotesNoValue(String line) {
    ServerCluster.resolveSettings(LocalConfiguration.load(null), "mariadb");

    assertThatThrownBy(() -> inspectFile("mariadb", line))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("my.cnf, line 2")
        .hasMessageNotContaining("hunter2")
        .hasNoCause();
  }

  @Test
  void statedModeMustAgreeWithTheWaitCount() {
    LocalConfiguration machine = LocalConfiguration.load(null);
    String waitCount = "database.settings.rpl_semi_sync_source_wait_for_replica_count=2";

    assertThat(
            ServerCluster.resolveSettings(machine, "mysql", "database.nodes=5", waitCount)
                .replication()
                .waitCount())
        .isEqualTo(2);
    assertThatThrownBy(
            () ->
                ServerCluster.resolveSettings(
                    machine, "mysql", "database.nodes=5", waitCount, "replication.mode=sync"))
        .hasMessageContaining("wait_for_replica_count is 2");
  }

  @Test
  void pathsSecretsCommandsAndOtherPluginsAreDroppedInEverySpelling() throws IOException {
    ConfigurationInspection inspection =
        inspectFile(
            "mariadb",
            "init_conn=SET NAMES utf8mb4|loose-vendor-licence=hunter2|loose-Init-File=/dev/null|skip-grant|report_pass=\"a --b\"|log-bin=logs/bin|plugin-load-add=provider_lz4|provider_lz4=force|init_rpl_role=SLAVE");

    assertThat(inspection.nodes().values())
        .extracting(ConfigurationObservation::lines)
        .containsOnly(List.of("plugin-load-add = \"\"", "init_rpl_role = SLAVE"));
  }

  @Test
  void requiredChangesHaveBothValues() throws IOException {
    ConfigurationInspection inspection = inspectFile("mariadb", "default-storage-engine=Aria");

    assertThat(inspection.nodes().values())
        .flatExtracting(ConfigurationObservation::changes)
        .contains(
            SettingChange.createRequired("default_storage_engine", "Aria", "InnoDB"),
            SettingChange.createRequired("log_bin", "OFF", "ON"),
            SettingChange.createRequired("log_slave_updates", "OFF", "ON"));
  }

  @Test
  void serverStartsReadOnlyIfOnlyAReplacedOptionImpliedThat() throws IOException {
    LocalConfiguration machine = writeConfiguration("super_read_only=ON");
    TrialSettings settings =
        ServerCluster.resolveSettings(machine, "mysql", "database.configuration=team");
    ServerProgram server =
        new ServerProgram(
            ServerPrograms.findProgram("mysql", machine, "mysqld"), new MysqlFlavor());

    ServerOptions options =
        OptionResolver.resolveOptions(
            settings,
            server,
            machine.findFiles(settings, NODE_1),
            machine.findFiles(settings, NODE_1));

    assertThat(options.variables().values())
        .containsEntry("read_only", "ON")
        .containsEntry("super_read_only", "OFF");
  }

  private LocalConfiguration writeConfiguration(String lines) throws IOException {
    Files.writeString(directory.resolve("my.cnf"), "[mysqld]\n" + lines.replace('|', '\n') + "\n");
    return LocalConfiguration.load(
        Files.writeString(
            directory.resolve("local.yaml"), "configurations: {team: {server: my.cnf}}"));
  }

  private TrialSettings resolveMysqlFiles(String fields) throws IOException {
    Path local =
        Files.writeString(
            directory.resolve("local.yaml"), "configurations: {team: {%s}}".formatted(fields));
    return ServerCluster.resolveSettings(
        LocalConfiguration.load(local), "mysql", "database.configuration=team");
  }

  private static String formatReplication(ConfigurationInspection inspection) {
    ReplicationSettings replication = inspection.replication();
    return replication.countAwaitedReplicas(5)
        + " "
        + replication.formatFallbackTimeout()
        + " "
        + replication.ackPoint().getLabel();
  }

  @Test
  void asyncFilesOnATmpfsRunAndNameIt() throws IOException {
    assertThat(inspectFile("mariadb", "datadir=/dev/shm/data").missingInputs())
        .singleElement()
        .extracting(MissingInput::description)
        .asString()
        .contains("datadir is on a tmpfs");
  }

  private ConfigurationInspection inspectFile(String type, String lines, String... overrides)
      throws IOException {
    LocalConfiguration machine = writeConfiguration(lines);
    String[] allOverrides =
        Stream.concat(
                Stream.of("database.configuration=team", "database.nodes=5"), Stream.of(overrides))
            .toArray(String[]::new);
    return Adapters.inspectConfiguration(
        ServerCluster.resolveSettings(machine, type, allOverrides), machine);
  }
}

package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.adapter.LossCauseSupport;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.ReplicationSettings;

/** A fix must work as trial settings, and in the user's file, which the server itself resolves. */
@Tag("extended")
class SuggestedFixTest {
  private static final String WITH_FILE = "database.configuration=team";

  @RegisterExtension final ServerCluster cluster = new ServerCluster();
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      value = {
        "mysql > false > [mysqld]|lower_case_table_names = 0",
        "mysql > true > [mysqld]|plugin-load = semisync_slave.so",
        "mysql > true > [mysqld]|plugin-load = semisync_master.so;semisync_slave.so|rpl_semi_sync_master_enabled = 1|rpl_semi_sync_slave_enabled = 1",
        "mysql > false > [mysqld]|skip-log-bin",
        "mariadb > false > [mysqld]|log_bin",
        "mariadb > false > [mysqld]|skip-log-bin",
        "postgresql > false > synchronous_commit = off",
        "redis > false > appendonly no"
      })
  void fixMakesTheFileSafe(String type, boolean oldest, String lines) throws IOException {
    Path file =
        Files.writeString(directory.resolve("server.conf"), lines.replace('|', '\n') + "\n");
    Path localFile =
        Files.writeString(
            directory.resolve("local.yaml"),
            "configurations: {team: {server: server.conf}}\n"
                + (oldest ? OldestServers.formatLocalConfiguration(type) : ""));
    cluster.startConfiguredCluster(directory, localFile, type, WITH_FILE);
    DatabaseAdapter adapter = Adapters.find(type);
    List<String> overrides =
        LossCauseSupport.of(adapter)
            .listPossibleCauses(cluster.getContext().plan().settings(), describeServer())
            .stream()
            .flatMap(cause -> cause.overrides().stream())
            .filter(override -> override.startsWith(LossCause.SERVER_SETTING_PREFIX))
            .toList();

    assertSafe(localFile, type, overrides);

    for (String override : overrides) {
      String[] parts = override.substring(LossCause.SERVER_SETTING_PREFIX.length()).split("=", 2);
      Files.writeString(
          file, adapter.formatSettingLine(parts[0], parts[1]) + "\n", StandardOpenOption.APPEND);
    }
    assertSafe(localFile, type, List.of());
  }

  /** Adds the trial's changes of the file, as the controller does. */
  private ServerObservation describeServer() throws IOException {
    AdapterContext context = cluster.getContext();
    ServerObservation server = cluster.getObserver().describeServer(ServerCluster.NODE_1);
    SortedMap<String, String> settings = new TreeMap<>(server.settings());
    settings.putAll(
        Objects.requireNonNull(
                Adapters.inspectConfiguration(
                        context.plan().settings(), context.localConfiguration())
                    .nodes()
                    .get(ServerCluster.NODE_1))
            .summarizeConfiguration());
    return new ServerObservation(server.node(), server.version(), settings);
  }

  private static void assertSafe(Path localFile, String type, List<String> overrides) {
    ReplicationSettings replication =
        ServerCluster.resolveSettings(
                LocalConfiguration.load(localFile),
                type,
                Stream.concat(Stream.of(WITH_FILE), overrides.stream()).toArray(String[]::new))
            .replication();

    assertThat(replication.mode()).isEqualTo(ReplicationMode.SEMI_SYNC);
    assertThat(replication.fallbackTimeout()).isNull();
    assertThat(replication.ackPoint()).isEqualTo(AckPoint.FSYNC);
  }
}

package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.adapter.LossCauseSupport;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.recording.cause.LossCause;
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
        "mariadb > false > [mysqld]|log_bin",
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
            .listPossibleCauses(
                cluster.getContext().plan().settings(),
                cluster.getObserver().describeServer(ServerCluster.NODE_1))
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

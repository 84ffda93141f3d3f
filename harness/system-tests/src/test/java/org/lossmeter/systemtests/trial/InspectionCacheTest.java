package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.coordinator.fleet.FleetOptions;
import org.lossmeter.coordinator.fleet.FleetReplicationResolver;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ReplicationResolver;
import org.lossmeter.settings.SettingsLoader;

@Tag("extended")
class InspectionCacheTest {
  @Test
  void faultWithSeveralRoundsIsInspectedSeparately(@TempDir Path directory) throws IOException {
    Files.writeString(
        directory.resolve("my.cnf"), "[mysqld]\nlog_bin=binlog\nrpl_semi_sync_slave_enabled=ON\n");
    Files.writeString(
        directory.resolve("primary.cnf"), "[mysqld]\nrpl_semi_sync_master_enabled=ON\n");
    Path file =
        Files.writeString(
            directory.resolve("local.yaml"),
            "configurations: {team: {server: my.cnf, nodes: {database-1: {server: primary.cnf}}}}");
    ReplicationResolver fleetResolver =
        new FleetReplicationResolver(new FleetOptions(List.of(), null, file));
    ReplicationResolver resolver =
        settings -> {
          assumeThatCode(() -> Adapters.checkMachine(settings, LocalConfiguration.load(file)))
              .doesNotThrowAnyException();
          return fleetResolver.resolveReplication(settings);
        };

    assertThat(resolveMode(resolver, 1)).isEqualTo("semi-sync");
    assertThat(resolveMode(resolver, 2)).isEqualTo("async");
  }

  private static String resolveMode(ReplicationResolver resolver, int roundCount) {
    return SettingsLoader.load(
            null,
            List.of(
                "database.type=mariadb",
                "database.configuration=team",
                "fault.count=" + roundCount),
            2,
            resolver)
        .replication()
        .mode()
        .getLabel();
  }
}

package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.settings.LocalConfiguration;

@Tag("extended")
class EncryptedBinlogTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @Test
  void readCoversEveryEncryptedFile(@TempDir Path directory, @TempDir Path installation)
      throws IOException {
    Path local =
        Files.writeString(
            directory.resolve("local.yaml"),
            "binary_directories: {mysql: " + copyServer(installation) + "}");
    cluster.startConfiguredCluster(
        directory,
        local,
        "mysql",
        "replication.mode=async",
        "database.nodes=2",
        "failover.require_quorum=false");
    Path plugins = Files.createDirectory(installation.resolve("plugin"));
    for (String library :
        List.of("component_keyring_file.so", "semisync_source.so", "semisync_replica.so")) {
      Files.copy(
          Path.of(MysqlStatements.queryText(cluster, NODE_1, "SELECT @@plugin_dir"), library),
          plugins.resolve(library));
    }
    Files.writeString(
        plugins.resolve("component_keyring_file.cnf"),
        "{\"path\": \"%skeyring\", \"read_only\": false}"
            .formatted(MysqlStatements.queryText(cluster, NODE_1, "SELECT @@datadir")));
    Files.writeString(
        installation.resolve("bin/mysqld.my"),
        "{\"components\": \"file://component_keyring_file\"}");
    cluster.killNode(NODE_1);
    cluster.startNode(NODE_1, "--plugin-dir=" + plugins, "--binlog-encryption=ON");
    String insert =
        "INSERT INTO %s (probe_key, probe_value) VALUES ('k', '%%s')"
            .formatted(ProbeTable.forAttempt(cluster.getContext().plan().attemptId()).name());

    MysqlStatements.executeStatements(
        cluster,
        NODE_1,
        insert.formatted("first"),
        "FLUSH LOCAL BINARY LOGS",
        insert.formatted("second"));

    assertThat(MysqlStatements.readLogValues(cluster.createRowReader(), NODE_1))
        .containsExactlyInAnyOrder("first", "second");
  }

  /** The server reads its keyring's manifest from its own directory, which this returns. */
  private static Path copyServer(Path installation) throws IOException {
    LocalConfiguration machine = LocalConfiguration.load(null);
    ServerCluster.resolveSettings(machine, "mysql");
    Path server = ServerPrograms.findProgram("mysql", machine, "mysqld").toRealPath();
    Files.setPosixFilePermissions(installation, PosixFilePermissions.fromString("rwxr-xr-x"));
    Path programs = Files.createDirectory(installation.resolve("bin"));
    Files.copy(server, programs.resolve("mysqld"));
    for (String name : List.of("lib", "share")) {
      Files.createSymbolicLink(installation.resolve(name), server.getParent().resolveSibling(name));
    }
    return programs;
  }
}

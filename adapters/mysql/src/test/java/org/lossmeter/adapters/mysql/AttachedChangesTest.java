package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lossmeter.adapters.mysql.MysqlStatements.executeStatements;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapter.ProbeDataCleaner;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.testkit.ServerCluster;

@Tag("extended")
class AttachedChangesTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  /** One cluster serves the three checks, because its start takes most of the time. */
  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void utf16ClusterRevealsARestoredSettingAndDropsOnlyItsTable(String type, @TempDir Path directory)
      throws IOException {
    cluster.startCluster(directory, type, "database.settings.character_set_server=utf16");
    assertThat(ServerCluster.awaitReply(cluster.sendWrite(NODE_1, "row")))
        .isEqualTo("ACKNOWLEDGED");
    DatabaseLogin login = MysqlStatements.getLogin(cluster);
    ClusterObserver attached = cluster.attachCluster(login);

    assertThat(attached.describeServer(NODE_1).settings())
        .doesNotContainKey(RuntimeChanges.SETTING);
    executeStatements(cluster, NODE_1, "SET GLOBAL sync_binlog = 0", "SET GLOBAL sync_binlog = 1");
    assertThat(attached.describeServer(NODE_1).settings())
        .containsEntry(RuntimeChanges.SETTING, "sync_binlog");

    ProbeDataCleaner cleaner = (ProbeDataCleaner) attached;
    assertThatThrownBy(() -> cleaner.deleteProbeData(NODE_1)).hasMessageContaining("DROP");
    assertThat(listProbeTables()).contains(",");
    executeStatements(cluster, NODE_1, cleaner.formatDeleteCommand());
    String otherTable = ProbeTable.forAttempt(cluster.getContext().plan().attemptId()).name();
    assertThat(listProbeTables()).isEqualTo(otherTable);
  }

  private String listProbeTables() throws IOException {
    return MysqlStatements.queryText(
        cluster,
        NODE_1,
        "SELECT GROUP_CONCAT(table_name) FROM information_schema.tables WHERE table_name LIKE 'lossmeter%' AND table_name NOT LIKE '%accounts'");
  }
}

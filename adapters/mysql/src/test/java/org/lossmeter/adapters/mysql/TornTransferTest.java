package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.sql.AccountTable;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.recording.Transfer;
import org.lossmeter.recording.observation.RestoreObservation;

@Tag("extended")
class TornTransferTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @Test
  void restoreFindsAnAccountThatDiffersFromItsTransfers(@TempDir Path directory)
      throws IOException {
    cluster.startCluster(
        directory, "mariadb", "load.workload=transfer", "load.accounts=10", "fault.count=2");
    ClusterAdmin admin = cluster.getAdmin();
    String accounts = AccountTable.forAttempt(cluster.getContext().plan().attemptId()).name();
    Transfer transfer = Transfer.of(1, 1, 10);
    String update =
        "UPDATE "
            + accounts
            + " SET balance = balance + %s, transfer_count = transfer_count + 1 WHERE account = %s";
    MysqlStatements.executeStatements(
        cluster,
        NODE_1,
        "START TRANSACTION",
        MysqlStatements.formatProbeInsert(cluster, 1),
        update.formatted(-transfer.amount(), transfer.fromAccount()),
        update.formatted(transfer.amount(), transfer.toAccount()),
        "COMMIT");
    MysqlStatements.runWithRetries(() -> admin.restoreReplication(NODE_1));
    assertThat(cluster.restoreNode(NODE_2, NODE_1, RowReader.NO_CURSOR)).isEmpty();

    for (String node : List.of(NODE_1, NODE_2)) {
      MysqlStatements.executeStatements(
          cluster, node, "SET sql_log_bin = 0", update.formatted(5, 0));
    }

    assertThat(cluster.restoreNode(NODE_2, NODE_1, RowReader.NO_CURSOR))
        .extracting(RestoreObservation::kind)
        .contains(RestoreObservation.Kind.MISSING_ROWS);
    assertThatThrownBy(() -> admin.restoreReplication(NODE_1))
        .hasMessage("database-1 has accounts that differ from its stored transfers: 1");
  }
}

package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.testkit.ServerCluster;

@Tag("extended")
class LargeEventTest {
  private static final int VALUE_BYTES = 15 << 20;

  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  /** The row has three values, so its event spans three packets unless it is compressed. */
  @ParameterizedTest
  @CsvSource({"mariadb, DO 0", "mysql, SET SESSION binlog_transaction_compression = ON"})
  void readSkipsTheLargeRowOfAnotherTable(String type, String sessionSql, @TempDir Path directory)
      throws Exception {
    cluster.startCluster(directory, type, "replication.mode=async");
    MysqlStatements.executeStatements(
        cluster,
        NODE_1,
        sessionSql,
        "SET SESSION binlog_format = ROW",
        "CREATE TABLE documents (id INT PRIMARY KEY, a LONGBLOB, b LONGBLOB, c LONGBLOB)",
        "INSERT INTO documents VALUES (1, %1$s, %1$s, %1$s)"
            .formatted("REPEAT('a', " + VALUE_BYTES + ")"),
        MysqlStatements.formatProbeInsert(cluster, 1));
    SqlRow file =
        MysqlStatements.runQuery(
            cluster,
            NODE_1,
            session ->
                session.queryRows("SHOW BINARY LOGS").stream()
                    .reduce((first, second) -> second)
                    .orElseThrow());
    BinlogFileReader reader =
        new BinlogFileReader(
            cluster.getContext(),
            file.getText("Log_name"),
            BinlogFileReader.FIRST_EVENT_OFFSET,
            Long.parseLong(file.getText("File_size")));
    AtomicInteger rowCount = new AtomicInteger();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    reader.readRows(
        NODE_1,
        (key, keyOffset, keyLength, value, valueOffset, valueLength) -> rowCount.incrementAndGet());

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(3L * VALUE_BYTES);
    assertThat(rowCount).hasValue(1);
  }
}

package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.LogCoverage;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.sql.ParallelReads;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlConnector;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.sql.SqlStateReader;
import org.lossmeter.recording.RowSink;

/** Reads the probe table by partition and the binary log by file, each in parallel. */
record MysqlRowReader(AdapterContext context) implements RowReader {
  private static final Duration LIST_TIMEOUT = Duration.ofSeconds(20);
  private static final int LOG_THREAD_COUNT = 8;

  /** An attached cluster's log holds its other data, so it is not read. */
  @Override
  public boolean isLogReadable() {
    return context.plan().settings().database().cluster() == null;
  }

  @Override
  public void readState(String node, Supplier<RowSink> sinks) throws IOException {
    List<String> partitions =
        IntStream.range(0, NodeSchema.PARTITION_COUNT)
            .mapToObj(index -> "PARTITION (p" + index + ")")
            .toList();
    SqlStateReader.readTable(
        createConnector(),
        node,
        ProbeTable.forAttempt(context.plan().attemptId()),
        partitions,
        sinks);
  }

  @Override
  public LogCoverage readLog(String node, Supplier<RowSink> sinks) throws IOException {
    List<BinlogFileReader> files = new ArrayList<>();
    try (SqlSessionPool pool = new SqlSessionPool(createConnector())) {
      pool.runUpdate(
          node,
          LIST_TIMEOUT,
          session -> {
            for (SqlRow file : session.queryRows("SHOW BINARY LOGS")) {
              files.add(
                  new BinlogFileReader(
                      context.plan(), file.getText("Log_name"), file.getLong("File_size")));
            }
          });
    }
    int threadCount = Math.min(files.size(), LOG_THREAD_COUNT);
    ParallelReads.readPartitions(
        IntStream.range(0, threadCount).boxed().toList(),
        threadCount,
        firstIndex -> {
          RowSink sink = sinks.get();
          for (int index = firstIndex; index < files.size(); index += threadCount) {
            files.get(index).readRows(node, sink);
          }
        });
    return files.get(0).isFirstFile() ? LogCoverage.COMPLETE : LogCoverage.PURGED;
  }

  @Override
  public void close() {
    // Each read closes its own connections.
  }

  private SqlConnector createConnector() {
    return new MysqlConnector(
        context, node -> context.plan().getProcess(node).address(), NodeSchema.ADMIN_USER);
  }
}

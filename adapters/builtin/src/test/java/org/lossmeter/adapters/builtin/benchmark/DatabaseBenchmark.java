package org.lossmeter.adapters.builtin.benchmark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.database.log.WriteAheadLog;
import org.lossmeter.database.state.StateStore;
import org.lossmeter.recording.RowCollector;

/**
 * Measures three built-in database processes without the harness: CPU, disk and memory per write,
 * the bulk reads and a restart. journal/state-store.md gives the command.
 *
 * <p>Arguments: {@code DIRECTORY WRITES WRITES_PER_SECOND CONNECTIONS [KEY=VALUE]...}
 */
public final class DatabaseBenchmark {
  private static final List<String> NODES = List.of("database-1", "database-2", "database-3");
  private static final String PRIMARY = NODES.get(0);
  private static final long WARM_UP_WRITES = 600_000;

  private final BenchmarkCluster cluster;

  private DatabaseBenchmark(BenchmarkCluster cluster) {
    this.cluster = cluster;
  }

  public static void main(String[] arguments) throws Exception {
    try (BenchmarkCluster cluster =
        new BenchmarkCluster(
            Path.of(arguments[0]), List.of(arguments).subList(4, arguments.length))) {
      new DatabaseBenchmark(cluster)
          .runMeasurements(
              Long.parseLong(arguments[1]),
              Long.parseLong(arguments[2]),
              Integer.parseInt(arguments[3]));
    }
  }

  private void runMeasurements(long writeCount, long writesPerSecond, int connectionCount)
      throws Exception {
    for (String node : NODES) {
      cluster.startNode(node, 1);
    }
    ClusterAdmin admin = cluster.admin;
    admin.initializeCluster();
    BenchmarkLoad load =
        new BenchmarkLoad(
            new BenchmarkRows(cluster.plan),
            cluster.adapter.createWriteClient(cluster.context),
            PRIMARY,
            connectionCount);
    load.sendWrites(WARM_UP_WRITES, writesPerSecond);
    List<Duration> startCpuTimes = NODES.stream().map(cluster::readCpuTime).toList();
    long startNanos = System.nanoTime();
    load.sendWrites(writeCount, writesPerSecond);
    printElapsedTime("load", startNanos);
    long rowCount = WARM_UP_WRITES + writeCount;
    for (String node : NODES) {
      System.out.printf(
          "%s: %.2f us CPU per write, %s%n",
          node,
          cluster.readCpuTime(node).minus(startCpuTimes.get(NODES.indexOf(node))).toNanos()
              / 1e3
              / writeCount,
          Files.readAllLines(Path.of("/proc/" + cluster.processes.get(node).pid() + "/status"))
              .stream()
              .filter(line -> line.startsWith("VmHWM"))
              .findFirst()
              .orElseThrow());
    }
    admin.prepareFinalRead(PRIMARY, Duration.ofMinutes(1));
    measureRead(StateStore.FILE_NAME, rowCount);
    measureRead(WriteAheadLog.FILE_NAME, rowCount);

    cluster.processes.get(PRIMARY).destroyForcibly().waitFor();
    startNanos = System.nanoTime();
    cluster.startNode(PRIMARY, 2);
    await()
        .pollInterval(Duration.ofMillis(5))
        .until(() -> admin.getStatus(PRIMARY).applied().offset() == rowCount);
    printElapsedTime("restart", startNanos);
  }

  private void measureRead(String fileName, long rowCount) throws IOException {
    RowCollector collector = new RowCollector(cluster.plan.attemptId());
    long startNanos = System.nanoTime();
    try (RowReader reader = cluster.adapter.createRowReader(cluster.context)) {
      if (fileName.equals(StateStore.FILE_NAME)) {
        reader.readState(PRIMARY, collector::createSink);
      } else {
        reader.readLog(PRIMARY, collector::createSink);
      }
    }
    assertThat(collector.finish().valid().getCardinality()).isEqualTo(rowCount);
    printElapsedTime("read " + fileName, startNanos);
    System.out.printf(
        "%s: %.2f bytes per write%n",
        fileName,
        (double) Files.size(cluster.getDataDirectory(PRIMARY).resolve(fileName)) / rowCount);
  }

  private static void printElapsedTime(String phase, long startNanos) {
    System.out.printf("%s: %.2f s%n", phase, (System.nanoTime() - startNanos) / 1e9);
  }
}

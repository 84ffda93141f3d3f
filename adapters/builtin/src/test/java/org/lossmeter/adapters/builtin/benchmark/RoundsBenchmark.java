package org.lossmeter.adapters.builtin.benchmark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.agrona.IoUtil;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.database.log.LogBatchBuilder;
import org.lossmeter.database.log.LogPosition;
import org.lossmeter.database.log.WriteAheadLog;
import org.lossmeter.database.state.StateStore;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.RowCollector;
import org.lossmeter.storage.FileStorage;
import org.lossmeter.storage.Storage;

/**
 * Measures a round's read and restore on tables of several sizes, alternately.
 * journal/incremental-reads-and-restore.md gives the command.
 *
 * <p>Arguments: {@code DIRECTORY ROUNDS ROW_COUNT...}
 */
public final class RoundsBenchmark {
  private static final String PRIMARY = "database-1";
  private static final String REPLICA = "database-2";
  private static final int WRITES_PER_SECOND = 60_000;
  private static final int ROUND_WRITES = 10 * WRITES_PER_SECOND;
  private static final int BATCH_ROWS = WRITES_PER_SECOND / 50;

  private final BenchmarkCluster cluster;
  private final long initialRowCount;
  private final BenchmarkLoad load;
  private int replicaIncarnation;

  private RoundsBenchmark(BenchmarkCluster cluster, long initialRowCount) throws IOException {
    this.cluster = cluster;
    this.initialRowCount = initialRowCount;
    BenchmarkRows rows = new BenchmarkRows(cluster.plan);
    writeInitialLog(rows);
    cluster.startNode(PRIMARY, 1);
    cluster.admin.promote(PRIMARY, 1, List.of(REPLICA), true);
    load = new BenchmarkLoad(rows, cluster.adapter.createWriteClient(cluster.context), PRIMARY, 8);
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createDirectory(Path.of(arguments[0]));
    List<BenchmarkCluster> clusters = new ArrayList<>();
    try {
      List<RoundsBenchmark> benchmarks = new ArrayList<>();
      for (String rowCount : List.of(arguments).subList(2, arguments.length)) {
        BenchmarkCluster cluster =
            new BenchmarkCluster(
                directory.resolve(rowCount),
                List.of(
                    "database.nodes=2", "replication.mode=async", "failover.require_quorum=false"));
        clusters.add(cluster);
        RoundsBenchmark benchmark = new RoundsBenchmark(cluster, Long.parseLong(rowCount));
        benchmark.measureRejoin("empty disk");
        benchmarks.add(benchmark);
      }
      for (int round = 0; round < Integer.parseInt(arguments[1]); round++) {
        for (RoundsBenchmark benchmark : benchmarks) {
          benchmark.measureRead();
          benchmark.measureRestart(round % 2 == 1);
        }
      }
    } finally {
      clusters.forEach(BenchmarkCluster::close);
      IoUtil.delete(directory.toFile(), true);
    }
  }

  /** The primary builds its state from this log. */
  private void writeInitialLog(BenchmarkRows rows) throws IOException {
    Path directory = cluster.getDataDirectory(PRIMARY);
    Storage storage = FileStorage.open(directory, directory.resolveSibling("generator"));
    LogBatchBuilder batch = new LogBatchBuilder(LogPosition.computeEpoch(1, 0), 0);
    ByteBuffer row = ByteBuffer.allocate(64);
    try (WriteAheadLog log = new WriteAheadLog(storage)) {
      while (batch.getTotalRecordCount() < initialRowCount) {
        for (int index = 0; index < BATCH_ROWS; index++) {
          rows.generateRow(
              (key, value) ->
                  batch.addRecord(
                      row.clear().put(key).put(value).array(),
                      0,
                      key.length,
                      key.length,
                      value.length));
        }
        log.appendBatches(batch.finishBatch());
      }
    }
  }

  private void measureRead() throws IOException {
    RowCollector state = new RowCollector(cluster.plan.attemptId());
    RowCollector log = new RowCollector(cluster.plan.attemptId());
    try (RowReader reader = cluster.adapter.createRowReader(cluster.context)) {
      String cursor = reader.takeCursor(PRIMARY, RowReader.NO_CURSOR);
      load.sendWrites(ROUND_WRITES, Integer.MAX_VALUE);
      long startNanos = System.nanoTime();
      reader.awaitBacklog(PRIMARY, Duration.ofMinutes(1));
      assertThat(reader.readNewRows(PRIMARY, cursor, state::createSink, log::createSink)).isTrue();
      IdentitySet stored = state.finish().valid();
      IdentitySet logged = log.finish().valid();
      System.out.printf(
          "%d rows, read: %.3f s, %d rows of the state%n",
          initialRowCount, (System.nanoTime() - startNanos) / 1e9, stored.getCardinality());
      assertThat(stored.intersect(logged).getCardinality()).isEqualTo(ROUND_WRITES);
    }
  }

  private void measureRestart(boolean damaged) throws Exception {
    awaitReplica();
    cluster.processes.get(REPLICA).destroyForcibly().waitFor();
    if (damaged) {
      try (FileChannel log =
          FileChannel.open(
              cluster.getDataDirectory(REPLICA).resolve(WriteAheadLog.FILE_NAME),
              StandardOpenOption.WRITE)) {
        log.truncate(log.size() - StateStore.DEFAULT_MEMTABLE_BYTES);
      }
    }
    measureRejoin(damaged ? "damaged log tail" : "restart");
  }

  /** Starts the replica under load and waits until it has caught up. */
  private void measureRejoin(String label) throws IOException {
    try (RowReader reader = cluster.adapter.createRowReader(cluster.context)) {
      reader.awaitBacklog(PRIMARY, Duration.ofMinutes(10));
    }
    AtomicBoolean finished = new AtomicBoolean();
    CompletableFuture<Void> writes =
        CompletableFuture.runAsync(
            () -> {
              while (!finished.get()) {
                load.sendWrites(WRITES_PER_SECOND, WRITES_PER_SECOND);
              }
            });
    long startCount = cluster.admin.getStatus(PRIMARY).applied().offset();
    long startNanos = System.nanoTime();
    cluster.startNode(REPLICA, ++replicaIncarnation);
    cluster.admin.repoint(REPLICA, 1, PRIMARY);
    awaitReplica();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf(
        "%d rows, %s: %.2f s, %.2f core-seconds of the replica, %.0f writes/s%n",
        initialRowCount,
        label,
        seconds,
        cluster.readCpuTime(REPLICA).toMillis() / 1e3,
        (cluster.admin.getStatus(PRIMARY).applied().offset() - startCount) / seconds);
    finished.set(true);
    writes.join();
  }

  private void awaitReplica() {
    await()
        .atMost(Duration.ofMinutes(10))
        .pollInterval(Duration.ofMillis(1))
        .ignoreException(IOException.class)
        .untilAsserted(() -> cluster.admin.restoreReplication(PRIMARY));
  }
}

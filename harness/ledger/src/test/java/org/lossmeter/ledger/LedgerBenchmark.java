package org.lossmeter.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

/**
 * Measures three nodes and their writers in one process, on real sockets and files: a paced load,
 * capacity, catch-up under the paced load, and the seal with a checked read of every entry.
 *
 * <p>Arguments: an empty directory, the stream count, and the total number of bulk entries.
 */
public final class LedgerBenchmark {
  private static final int ENTRY_BYTES = 1_000;
  private static final long BATCH_INTERVAL_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Long.getLong("ledger.batchMillis", 10));
  private static final int PACED_SECONDS = 10;

  private final LedgerCluster cluster;
  private final List<NumberedStream> streams;

  private interface Phase {
    void run() throws Exception;
  }

  private LedgerBenchmark(LedgerCluster cluster, int streamCount) {
    this.cluster = cluster;
    streams =
        IntStream.range(0, streamCount)
            .mapToObj(index -> cluster.openWriter("stream-" + index))
            .toList();
  }

  public static void main(String[] arguments) throws Exception {
    try (LedgerCluster cluster =
        new LedgerCluster(Path.of(arguments[0]), 3, /* quorumTimeoutSeconds= */ 2)) {
      cluster.startNodes(1, 2, 3);
      cluster.awaitInService(1, 2, 3);
      new LedgerBenchmark(cluster, Integer.parseInt(arguments[1]))
          .runPhases(Long.parseLong(arguments[2]));
    }
  }

  private void runPhases(long bulkEntryCount) throws Exception {
    LedgerSession session = cluster.openSession();
    measurePhase(
        "append " + bulkEntryCount + " entries",
        () ->
            streams.stream()
                .map(stream -> stream.appendEntries(bulkEntryCount / streams.size(), ENTRY_BYTES))
                .toList()
                .forEach(LedgerCluster::awaitResult));
    measureUnderLoad("warm-up", () -> TimeUnit.SECONDS.sleep(PACED_SECONDS));
    measureUnderLoad("healthy", () -> TimeUnit.SECONDS.sleep(PACED_SECONDS));
    cluster.stopNodes(1);
    measureUnderLoad("restart with an intact disk", () -> restartNode(1));
    cluster.stopNodes(2);
    Files.delete(cluster.getFile(2));
    measureUnderLoad("restart with an empty disk", () -> restartNode(2));
    measurePhase(
        "seal and read",
        () -> NumberedStream.verifyStreams(session, LedgerCluster.awaitResult(session.seal())));
  }

  private void restartNode(int number) throws IOException {
    cluster.startNodes(number);
    cluster.awaitInService(number);
  }

  private void measureUnderLoad(String name, Phase phase) throws Exception {
    Histogram commitNanos = new SynchronizedHistogram(3);
    ScheduledExecutorService pacer = Executors.newSingleThreadScheduledExecutor();
    pacer.scheduleAtFixedRate(
        () -> appendBatch(commitNanos), 0, BATCH_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
    try {
      measurePhase(name, phase);
    } finally {
      pacer.shutdown();
    }
    System.out.printf(
        "  append to commit: p50 %.1f ms, p99 %.1f ms, max %.1f ms%n",
        commitNanos.getValueAtPercentile(50) / 1e6,
        commitNanos.getValueAtPercentile(99) / 1e6,
        commitNanos.getMaxValue() / 1e6);
  }

  private void appendBatch(Histogram commitNanos) {
    long startNanos = System.nanoTime();
    for (NumberedStream stream : streams) {
      stream
          .appendEntries(1, ENTRY_BYTES)
          .thenRun(() -> commitNanos.recordValue(System.nanoTime() - startNanos));
    }
  }

  private static void measurePhase(String name, Phase phase) throws Exception {
    long startNanos = System.nanoTime();
    long startCpuNanos = readCpuNanos();
    phase.run();
    System.out.printf(
        "%s: %.2f s, CPU %.2f s%n",
        name, (System.nanoTime() - startNanos) / 1e9, (readCpuNanos() - startCpuNanos) / 1e9);
  }

  private static long readCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}

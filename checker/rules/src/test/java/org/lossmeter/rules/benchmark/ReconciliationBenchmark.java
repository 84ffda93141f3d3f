package org.lossmeter.rules.benchmark;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.ProbeCodec;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RowCollector;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.RowSink;
import org.lossmeter.result.LossWindow;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.trial.Reconciler;
import org.lossmeter.rules.trial.RecordingBuilder;

/**
 * Times one scan of synthetic rows plus their reconciliation, and checks the lost set by identity.
 *
 * <p>Arguments: {@code METHOD ORDER WRITE_COUNT THREAD_COUNT}. The method {@code generate} only
 * generates the rows and {@code checksum} also verifies them, which is the roofline of {@code
 * collector}. Reads peak memory from Linux's /proc. Results are in journal/reconciliation.md.
 */
public final class ReconciliationBenchmark {
  private final SyntheticRows rows;
  private final SyntheticRows.Order order;
  private final int threadCount;

  private ReconciliationBenchmark(SyntheticRows rows, SyntheticRows.Order order, int threadCount) {
    this.rows = rows;
    this.order = order;
    this.threadCount = threadCount;
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    ReconciliationBenchmark benchmark =
        new ReconciliationBenchmark(
            new SyntheticRows(Long.parseLong(args[2])),
            SyntheticRows.Order.valueOf(args[1].toUpperCase(Locale.ROOT)),
            Integer.parseInt(args[3]));
    long startNanos = System.nanoTime();
    benchmark.runMethod(args[0]);
    double wallSeconds = (System.nanoTime() - startNanos) / 1e9;
    double cpuSeconds =
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
    System.out.printf(
        Locale.ROOT,
        "%s wall_s=%.2f cpu_s=%.1f peak_rss_mib=%d%n",
        String.join(" ", args),
        wallSeconds,
        cpuSeconds,
        readPeakResidentKib() / 1024);
  }

  private void runMethod(String method) throws InterruptedException {
    switch (method) {
      case "generate" ->
          scanRows(() -> (key, keyOffset, keyLength, value, valueOffset, valueLength) -> {});
      case "checksum" -> scanRows(ReconciliationBenchmark::createChecksumSink);
      case "collector" -> {
        RowCollector collector = new RowCollector(SyntheticRows.ATTEMPT_ID);
        scanRows(collector::createSink);
        reconcileScan(collector.finish());
      }
      default -> throw new IllegalArgumentException("unknown method " + method);
    }
  }

  private void scanRows(Supplier<RowSink> sinkFactory) throws InterruptedException {
    List<Thread> threads =
        IntStream.range(0, threadCount)
            .mapToObj(
                partition ->
                    new Thread(
                        () -> rows.sendPartition(order, partition, threadCount, sinkFactory.get())))
            .toList();
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      thread.join();
    }
  }

  private void reconcileScan(RowScan scan) {
    TrialResult result =
        Reconciler.reconcile(
            new Recording(
                new RecordingBuilder().build().trial(),
                List.of(),
                rows.createOutcomes(),
                List.of(),
                scan,
                scan));
    IdentitySet lost = new IdentitySet();
    for (LossWindow window : result.lossWindows()) {
      window
          .ranges()
          .forEach(
              range -> lost.add(window.clientId(), range.firstSequence(), range.lastSequence()));
    }
    if (!lost.equals(rows.createLostSet()) || !result.anomalies().isEmpty()) {
      throw new IllegalStateException(
          "the lost set differs from the omitted rows: " + result.counts());
    }
  }

  private static RowSink createChecksumSink() {
    ProbeCodec codec = new ProbeCodec(SyntheticRows.ATTEMPT_ID);
    return (key, keyOffset, keyLength, value, valueOffset, valueLength) -> {
      if (!codec.isValid(key, keyOffset, keyLength, value, valueOffset, valueLength)) {
        throw new IllegalStateException("a generated row has a wrong checksum");
      }
    };
  }

  private static long readPeakResidentKib() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/status")).stream()
        .filter(line -> line.startsWith("VmHWM:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}

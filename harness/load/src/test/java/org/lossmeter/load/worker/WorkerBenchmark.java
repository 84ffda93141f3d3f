package org.lossmeter.load.worker;

import com.sun.management.ThreadMXBean;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.adapter.WriteListener;
import org.lossmeter.load.StreamReplay;
import org.lossmeter.load.WorkerStatus;
import org.lossmeter.recording.Outcome;
import org.lossmeter.settings.ProcessConfiguration;

/**
 * Measures the CPU time of a worker without sockets, and the replay of its stream. Arguments: a
 * scratch directory, the simulated seconds, then settings as {@code KEY=VALUE}.
 */
public final class WorkerBenchmark implements LedgerStream, WriteClient {
  private final StreamReplay replay = new StreamReplay();
  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final List<byte[]> bufferedEntries = new ArrayList<>();
  private long nowNanos;
  private long entryCount;
  private long entryBytes;
  private long replayNanos;

  private record AcknowledgingConnection(WriteListener listener) implements WriteConnection {
    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void send(byte[] key, int keyLength, byte[] value, int valueLength) {
      listener.onReply(Outcome.ACKNOWLEDGED);
    }

    @Override
    public void flush() {}

    @Override
    public void close() {
      listener.onClosed();
    }
  }

  private WorkerBenchmark() {}

  public static void main(String[] args) throws IOException {
    new WorkerBenchmark()
        .measureWorker(
            SimulatedWorker.createConfiguration(
                Path.of(args[0]), 1, Arrays.copyOfRange(args, 2, args.length)),
            Long.parseLong(args[1]));
  }

  private void measureWorker(ProcessConfiguration configuration, long seconds) throws IOException {
    Worker worker =
        new Worker(
            configuration,
            this,
            new EmbeddedChannel().eventLoop(),
            listener -> this,
            () -> nowNanos,
            (kind, node, details, micros) -> {});
    runTicks(worker, 100);
    worker.startLoad(0);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    long startNanos = threads.getCurrentThreadCpuTime();
    runTicks(worker, TimeUnit.SECONDS.toMillis(seconds));
    double workerNanos = (double) (threads.getCurrentThreadCpuTime() - startNanos - replayNanos);
    double allocatedBytes = (double) (threads.getCurrentThreadAllocatedBytes() - startBytes);
    CompletableFuture<WorkerStatus> stopped = worker.stopLoad();
    runTicks(worker, 1_000);
    replayEntries();
    long writeCount = stopped.join().scheduledSlots();
    long replayedCount =
        replay.buildOutcomes().getIdentities(Outcome.ACKNOWLEDGED).getCardinality();
    if (replayedCount != writeCount) {
      throw new IllegalStateException(
          "replayed " + replayedCount + " of " + writeCount + " writes");
    }
    System.out.printf(
        Locale.ROOT,
        "%d writes, replay %.2f s; per write: %.0f ns, %.2f B allocated, %.2f B of entries%n",
        writeCount,
        replayNanos / 1e9,
        workerNanos / writeCount,
        allocatedBytes / writeCount,
        (double) entryBytes / writeCount);
  }

  private void runTicks(Worker worker, long count) {
    for (long tick = 0; tick < count; tick++) {
      nowNanos += TimeUnit.MILLISECONDS.toNanos(1);
      worker.handleTick();
      worker.onCommit(entryCount);
    }
  }

  @Override
  public void appendEntry(byte[] entry) {
    entryCount++;
    entryBytes += entry.length;
    bufferedEntries.add(entry);
    if (bufferedEntries.size() == 500) {
      replayEntries();
    }
  }

  /** Replays in batches, because the worker evicts the replay's state from the CPU cache. */
  private void replayEntries() {
    long startNanos = threads.getCurrentThreadCpuTime();
    bufferedEntries.forEach(entry -> replay.acceptEntry("worker-1.1", entry));
    bufferedEntries.clear();
    replayNanos += threads.getCurrentThreadCpuTime() - startNanos;
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public long getBacklogBytes() {
    return 0;
  }

  @Override
  public CompletableFuture<WriteConnection> connect(
      String node, EventLoop loop, WriteListener listener) {
    return CompletableFuture.completedFuture(new AcknowledgingConnection(listener));
  }

  @Override
  public void close() {}
}

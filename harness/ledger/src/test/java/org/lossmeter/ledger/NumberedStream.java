package org.lossmeter.ledger;

import io.netty.channel.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.lossmeter.network.Dialer;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.SealedStream;
import org.lossmeter.settings.AttemptPlan;

/** A stream whose entries start with their own index. Usable from any thread. */
final class NumberedStream implements LedgerWriter.Listener {
  private final EventLoop loop;
  private final LedgerWriter writer;
  private final CompletableFuture<Void> fence = new CompletableFuture<>();
  private final Deque<PendingCommit> pendingCommits = new ArrayDeque<>();
  private long requestedCount;
  private long appendedCount;
  private int entryBytes;

  private record PendingCommit(long entryCount, CompletableFuture<Void> result) {}

  NumberedStream(AttemptPlan plan, Dialer dialer, EventLoop loop, String name) {
    this.loop = loop;
    writer = LedgerWriter.open(plan, dialer, loop, name, this);
  }

  /** Appends as fast as backpressure allows, and completes when all entries are committed. */
  CompletableFuture<Void> appendEntries(long entryCount, int bytesPerEntry) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          requestedCount += entryCount;
          entryBytes = bytesPerEntry;
          pendingCommits.add(new PendingCommit(requestedCount, result));
          appendWhileWritable();
        });
    return result;
  }

  CompletableFuture<Void> awaitFence() {
    return fence;
  }

  /** Reads every stream of {@code seal}, and checks that each entry arrives once and in order. */
  static void verifyStreams(LedgerSession session, SealEvidence seal) {
    List<CompletableFuture<Void>> reads = new ArrayList<>();
    for (SealedStream stream : seal.streams()) {
      AtomicLong nextIndex = new AtomicLong();
      Consumer<byte[]> consumer =
          entry -> checkIndex(ByteBuffer.wrap(entry).getLong(), nextIndex.getAndIncrement());
      reads.add(
          session
              .readStream(stream, consumer)
              .thenRun(() -> checkIndex(nextIndex.get(), stream.entryCount())));
    }
    reads.forEach(LedgerCluster::awaitResult);
  }

  @Override
  public void onCommit(long committedEntryCount) {
    while (!pendingCommits.isEmpty() && pendingCommits.peek().entryCount() <= committedEntryCount) {
      pendingCommits.remove().result().complete(null);
    }
    appendWhileWritable();
  }

  @Override
  public void onFenced() {
    fence.complete(null);
  }

  private static void checkIndex(long actual, long expected) {
    if (actual != expected) {
      throw new IllegalStateException("Entry index is " + actual + ", expected " + expected);
    }
  }

  private void appendWhileWritable() {
    while (appendedCount < requestedCount && writer.isWritable()) {
      writer.append(ByteBuffer.allocate(entryBytes).putLong(appendedCount++).array());
    }
  }
}

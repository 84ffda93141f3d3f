package org.lossmeter.ledger.client;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lossmeter.ledger.protocol.Membership;
import org.lossmeter.ledger.protocol.Message.Entries;
import org.lossmeter.ledger.protocol.Message.Fetch;
import org.lossmeter.ledger.protocol.Message.Status;
import org.lossmeter.ledger.protocol.Network;
import org.lossmeter.ledger.protocol.StreamPrefix;
import org.lossmeter.recording.SealedStream;

/** Reads streams, a few at a time, each from any node that has its entries. */
final class StreamReader {
  private static final int MAX_ACTIVE_READS = 4;
  private static final int TIMEOUT_TICKS = 2;

  private final Network network;

  /** Whether each node has sent a status since it last failed to serve a read. */
  private final boolean[] responsive;

  private final Deque<Read> queuedReads = new ArrayDeque<>();
  private final List<Read> activeReads = new ArrayList<>();
  private int lastAssignedNodeIndex;

  private static final class Read {
    final String stream;
    final long endIndex;

    /** Null unless the whole stream is read after the seal. */
    final @Nullable SealedStream sealed;

    final Consumer<byte[]> consumer;
    final CompletableFuture<Void> result = new CompletableFuture<>();
    long nextIndex;
    long digest;
    int nodeIndex;
    int idleTicks;

    Read(
        String stream,
        long firstIndex,
        long endIndex,
        @Nullable SealedStream sealed,
        Consumer<byte[]> consumer) {
      this.stream = stream;
      this.nextIndex = firstIndex;
      this.endIndex = endIndex;
      this.sealed = sealed;
      this.consumer = consumer;
    }
  }

  StreamReader(Membership membership, Network network) {
    this.network = network;
    responsive = new boolean[membership.nodeCount()];
  }

  CompletableFuture<Void> readStream(SealedStream stream, Consumer<byte[]> consumer) {
    return enqueueRead(new Read(stream.name(), 0, stream.entryCount(), stream, consumer));
  }

  CompletableFuture<Void> readCommitted(
      String stream, long firstIndex, long endIndex, Consumer<byte[]> consumer) {
    return enqueueRead(new Read(stream, firstIndex, endIndex, null, consumer));
  }

  private CompletableFuture<Void> enqueueRead(Read read) {
    queuedReads.add(read);
    startReads();
    return read.result;
  }

  void handleStatus(int nodeIndex, Status status) {
    responsive[nodeIndex] = status.isInService();
  }

  void handleTick() {
    for (Read read : activeReads) {
      if (++read.idleTicks >= TIMEOUT_TICKS) {
        read.idleTicks = 0;
        switchNode(read);
        sendFetch(read);
      }
    }
  }

  void handleEntries(int nodeIndex, Entries reply) {
    for (Read read : List.copyOf(activeReads)) {
      if (!read.stream.equals(reply.stream()) || read.nextIndex != reply.firstIndex()) {
        continue;
      }
      if (!reply.entries().isEmpty()) {
        read.nodeIndex = nodeIndex;
        advanceRead(read, reply.entries());
      } else if (nodeIndex == read.nodeIndex) {
        switchNode(read);
        if (responsive[read.nodeIndex]) {
          sendFetch(read);
        }
      }
    }
    startReads();
  }

  private void startReads() {
    while (activeReads.size() < MAX_ACTIVE_READS && !queuedReads.isEmpty()) {
      Read read = queuedReads.remove();
      activeReads.add(read);
      lastAssignedNodeIndex = findNextNode(lastAssignedNodeIndex);
      read.nodeIndex = lastAssignedNodeIndex;
      advanceRead(read, List.of());
    }
  }

  private void advanceRead(Read read, List<byte[]> entries) {
    // A node outside the seal's majority may hold uncommitted entries past the sealed length.
    int consumedCount = (int) Math.min(entries.size(), read.endIndex - read.nextIndex);
    read.nextIndex += consumedCount;
    read.idleTicks = 0;
    boolean complete = read.nextIndex == read.endIndex;
    if (!complete) {
      // The node reads the next segment while this one is consumed.
      sendFetch(read);
    }
    try {
      for (byte[] entry : entries.subList(0, consumedCount)) {
        read.digest = StreamPrefix.extendDigest(read.digest, ByteBuffer.wrap(entry));
        read.consumer.accept(entry);
      }
      if (complete) {
        checkDigest(read);
        activeReads.remove(read);
        read.result.complete(null);
      }
    } catch (RuntimeException e) {
      activeReads.remove(read);
      read.result.completeExceptionally(e);
    }
  }

  private static void checkDigest(Read read) {
    SealedStream actual =
        new StreamPrefix(read.stream, read.nextIndex, read.digest).toSealedStream();
    if (read.sealed != null && !actual.equals(read.sealed)) {
      throw new IllegalStateException(
          "Digest mismatch: read " + actual + ", sealed " + read.sealed);
    }
  }

  private void switchNode(Read read) {
    responsive[read.nodeIndex] = false;
    read.nodeIndex = findNextNode(read.nodeIndex);
  }

  /** Returns the next responsive node after {@code nodeIndex}, or the next node if none is. */
  private int findNextNode(int nodeIndex) {
    for (int step = 1; step <= responsive.length; step++) {
      int candidate = (nodeIndex + step) % responsive.length;
      if (responsive[candidate]) {
        return candidate;
      }
    }
    return (nodeIndex + 1) % responsive.length;
  }

  private void sendFetch(Read read) {
    network.send(read.nodeIndex, new Fetch(read.stream, read.nextIndex));
  }
}

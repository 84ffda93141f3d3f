package org.lossmeter.ledger.node;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.lossmeter.ledger.log.LedgerLog;
import org.lossmeter.ledger.protocol.Message.Entries;
import org.lossmeter.ledger.protocol.Message.Fetch;
import org.lossmeter.ledger.protocol.Message.Status;
import org.lossmeter.ledger.protocol.Network;
import org.lossmeter.ledger.protocol.StreamPrefix;

/**
 * Copies the entries that peers report and this node lacks. It serves a lagging node, a restarted
 * node and the seal's write-back alike.
 */
final class PeerFetcher {
  private static final int MAX_PENDING_FETCHES = 4;
  private static final long FETCH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A peer that reported {@code entryCount} durable entries of a stream. */
  private record Source(int peerIndex, long entryCount) {}

  private record PendingFetch(Source source, long firstIndex, long sentNanos) {}

  private final LedgerLog log;
  private final Network network;

  /** In insertion order, so that streams are served round-robin. */
  private final Map<String, Source> queuedStreams = new LinkedHashMap<>();

  private final Map<String, PendingFetch> pendingFetches = new HashMap<>();

  PeerFetcher(LedgerLog log, Network network) {
    this.log = log;
    this.network = network;
  }

  void handleStatus(int peerIndex, Status status) {
    for (StreamPrefix prefix : status.streams()) {
      if (prefix.entryCount() > log.getAppendedCount(prefix.name())
          && !pendingFetches.containsKey(prefix.name())) {
        queuedStreams.put(prefix.name(), new Source(peerIndex, prefix.entryCount()));
      }
    }
  }

  void handleEntries(Entries reply) {
    log.appendEntries(reply.stream(), reply.firstIndex(), reply.entries());
    PendingFetch fetch = pendingFetches.get(reply.stream());
    if (fetch != null && fetch.firstIndex() == reply.firstIndex()) {
      pendingFetches.remove(reply.stream());
      if (!reply.entries().isEmpty()) {
        queuedStreams.put(reply.stream(), fetch.source());
      }
    }
  }

  /** Abandons peers that do not answer. The next status of any peer queues their streams again. */
  void expireFetches(long nowNanos) {
    Iterator<PendingFetch> fetches = pendingFetches.values().iterator();
    while (fetches.hasNext()) {
      PendingFetch fetch = fetches.next();
      if (nowNanos - fetch.sentNanos() > FETCH_TIMEOUT_NANOS) {
        fetches.remove();
        queuedStreams.values().removeIf(source -> source.peerIndex() == fetch.source().peerIndex());
      }
    }
  }

  void sendFetches(long nowNanos) {
    while (!queuedStreams.isEmpty()
        && pendingFetches.size() < MAX_PENDING_FETCHES
        && log.isWritable()) {
      String stream = queuedStreams.keySet().iterator().next();
      Source source = Objects.requireNonNull(queuedStreams.remove(stream));
      long firstIndex = log.getAppendedCount(stream);
      if (firstIndex < source.entryCount()) {
        pendingFetches.put(stream, new PendingFetch(source, firstIndex, nowNanos));
        network.send(source.peerIndex(), new Fetch(stream, firstIndex));
      }
    }
  }
}

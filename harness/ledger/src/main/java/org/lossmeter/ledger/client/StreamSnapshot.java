package org.lossmeter.ledger.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.lossmeter.ledger.protocol.Membership;
import org.lossmeter.ledger.protocol.Message;
import org.lossmeter.ledger.protocol.Message.Entries;
import org.lossmeter.ledger.protocol.Message.Status;
import org.lossmeter.ledger.protocol.Network;
import org.lossmeter.ledger.protocol.Participant;
import org.lossmeter.ledger.protocol.Quorum;
import org.lossmeter.ledger.protocol.StreamPrefix;

/**
 * Reads the longest copy of each stream among a majority of the nodes. That has every committed
 * entry, and may have later ones. It supersedes no controller and fences no writer.
 */
public final class StreamSnapshot implements Participant {
  private static final long TICK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Network network;
  private final Quorum<Status> statuses;
  private final StreamReader reader;
  private final CompletableFuture<Void> majority = new CompletableFuture<>();
  private final CompletableFuture<List<Status>> sources = new CompletableFuture<>();
  private final Map<Integer, Status> latestStatuses = new HashMap<>();
  private final CompletableFuture<Void> completion;
  private volatile boolean minorityAccepted;

  /**
   * {@code consumer} gets the name and each entry of the streams that {@code nameFilter} accepts.
   */
  public StreamSnapshot(
      Membership membership,
      Network network,
      Predicate<String> nameFilter,
      BiConsumer<String, byte[]> consumer) {
    this.network = network;
    statuses = new Quorum<>(membership.nodeCount());
    reader = new StreamReader(membership, network);
    completion =
        sources.thenCompose(replies -> readStreams(measureStreams(replies, nameFilter), consumer));
  }

  /** Completes once a majority of the nodes has replied. */
  public CompletableFuture<?> awaitMajority() {
    return majority;
  }

  /**
   * Starts the read at the next tick, from the nodes that have replied. It can then lack committed
   * entries. Any thread may call it.
   */
  public void acceptMinority() {
    minorityAccepted = true;
  }

  public CompletableFuture<Void> awaitCompletion() {
    return completion;
  }

  @Override
  public long getTickIntervalNanos() {
    return TICK_INTERVAL_NANOS;
  }

  @Override
  public void handleTick(long nowNanos) {
    network.broadcast(MajorityProbe.REQUEST);
    reader.handleTick();
    if (minorityAccepted) {
      sources.complete(latestStatuses.values().stream().filter(Status::isInService).toList());
    }
  }

  @Override
  public void handleConnect(int nodeIndex, long nowNanos) {
    network.send(nodeIndex, MajorityProbe.REQUEST);
  }

  @Override
  public void handleReply(int nodeIndex, Message reply, long nowNanos) {
    if (reply instanceof Entries entries) {
      reader.handleEntries(nodeIndex, entries);
    } else if (reply instanceof Status status) {
      reader.handleStatus(nodeIndex, status);
      statuses.putReply(nodeIndex, status);
      latestStatuses.put(nodeIndex, status);
      List<Status> replies = statuses.findMajority(status.epoch(), Status::isInService);
      if (!replies.isEmpty()) {
        sources.complete(replies);
        majority.complete(null);
      }
    }
  }

  private static Map<String, Long> measureStreams(
      List<Status> replies, Predicate<String> nameFilter) {
    return replies.stream()
        .flatMap(status -> status.streams().stream())
        .filter(prefix -> nameFilter.test(prefix.name()))
        .collect(Collectors.toMap(StreamPrefix::name, StreamPrefix::entryCount, Math::max));
  }

  private CompletableFuture<Void> readStreams(
      Map<String, Long> entryCounts, BiConsumer<String, byte[]> consumer) {
    return CompletableFuture.allOf(
        entryCounts.entrySet().stream()
            .map(
                stream ->
                    reader.readCommitted(
                        stream.getKey(),
                        0,
                        stream.getValue(),
                        entry -> consumer.accept(stream.getKey(), entry)))
            .toArray(CompletableFuture<?>[]::new));
  }
}

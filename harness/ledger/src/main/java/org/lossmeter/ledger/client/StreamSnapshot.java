package org.lossmeter.ledger.client;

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
  private final CompletableFuture<List<Status>> majority = new CompletableFuture<>();
  private final CompletableFuture<Void> completion;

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
        majority.thenCompose(replies -> readStreams(measureStreams(replies, nameFilter), consumer));
  }

  /** Completes once a majority of the nodes has replied. */
  public CompletableFuture<?> awaitMajority() {
    return majority;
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
      List<Status> replies = statuses.findMajority(status.epoch(), Status::isInService);
      if (!replies.isEmpty()) {
        majority.complete(replies);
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

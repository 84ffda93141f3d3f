package org.lossmeter.ledger.client;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.lossmeter.ledger.protocol.Message.Status;
import org.lossmeter.ledger.protocol.Quorum;
import org.lossmeter.ledger.protocol.StreamPrefix;

/**
 * Finds the lengths of streams whose writers have exited, without a fence: the prefixes that a
 * majority of the nodes report identically. They are durable on that majority, and the nodes
 * converge by fetching from each other.
 */
final class EndedStreams {
  final CompletableFuture<Map<String, Long>> entryCounts = new CompletableFuture<>();
  private final Predicate<String> nameFilter;
  private final Quorum<Status> statuses;

  EndedStreams(int nodeCount, Predicate<String> nameFilter) {
    this.nameFilter = nameFilter;
    statuses = new Quorum<>(nodeCount);
  }

  void handleStatus(int nodeIndex, Status status) {
    if (!status.isInService()) {
      return;
    }
    statuses.putReply(nodeIndex, status);
    Map<String, Long> reported = selectEntryCounts(status);
    if (!statuses
        .findMajority(status.epoch(), other -> selectEntryCounts(other).equals(reported))
        .isEmpty()) {
      entryCounts.complete(reported);
    }
  }

  private Map<String, Long> selectEntryCounts(Status status) {
    return status.streams().stream()
        .filter(prefix -> nameFilter.test(prefix.name()))
        .collect(Collectors.toMap(StreamPrefix::name, StreamPrefix::entryCount));
  }
}

package org.lossmeter.ledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.lossmeter.ledger.LedgerWriter;
import org.lossmeter.ledger.protocol.Limits;
import org.lossmeter.ledger.protocol.Membership;
import org.lossmeter.ledger.protocol.Message;
import org.lossmeter.ledger.protocol.Message.Append;
import org.lossmeter.ledger.protocol.Message.Fenced;
import org.lossmeter.ledger.protocol.Message.Resend;
import org.lossmeter.ledger.protocol.Message.Vote;
import org.lossmeter.ledger.protocol.Network;
import org.lossmeter.ledger.protocol.Participant;
import org.lossmeter.ledger.protocol.Quorum;

/** The state machine of a stream's only writer. See {@link LedgerWriter} for the contract. */
public final class StreamWriter implements Participant {
  private static final long TICK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int WRITABLE_BACKLOG_BYTES = 2 << 20;
  private static final int MAX_BACKLOG_BYTES = 32 << 20;
  private static final int RESEND_MESSAGE_BYTES = 256 << 10;

  /**
   * Committed entries are kept up to this size, to bridge a node from peer fetch to live appends.
   */
  private static final int MAX_COMMITTED_BYTES = 1 << 20;

  private final String stream;
  private final Network network;
  private final LedgerWriter.Listener listener;
  private final int majoritySize;
  private final Quorum<Vote> votes;
  private final long[] votedCounts;
  private final boolean[] resentSinceTick;
  private final Deque<byte[]> committedEntries = new ArrayDeque<>();
  private final Deque<byte[]> uncommittedEntries = new ArrayDeque<>();
  private long committedBytes;
  private long backlogBytes;
  private long committedCount;
  private long appendedCountAtTick;
  private boolean fenced;

  public StreamWriter(
      Membership membership, String stream, Network network, LedgerWriter.Listener listener) {
    Limits.checkSize("the stream name", stream.getBytes(UTF_8).length, Limits.MAX_NAME_BYTES);
    this.stream = stream;
    this.network = network;
    this.listener = listener;
    majoritySize = membership.getMajoritySize();
    votes = new Quorum<>(membership.nodeCount());
    votedCounts = new long[membership.nodeCount()];
    resentSinceTick = new boolean[membership.nodeCount()];
  }

  /** Sends {@code entry} to every node and returns its index. */
  public long append(byte[] entry) {
    Limits.checkSize("the ledger entry", entry.length, Limits.MAX_VALUE_BYTES);
    Limits.checkSize("the uncommitted entries", backlogBytes + entry.length, MAX_BACKLOG_BYTES);
    long index = getAppendedCount();
    uncommittedEntries.add(entry);
    backlogBytes += entry.length;
    if (!fenced) {
      network.broadcast(new Append(stream, index, List.of(entry)));
    }
    return index;
  }

  public boolean isWritable() {
    return !fenced && backlogBytes < WRITABLE_BACKLOG_BYTES;
  }

  public long getBacklogBytes() {
    return backlogBytes;
  }

  @Override
  public long getTickIntervalNanos() {
    return TICK_INTERVAL_NANOS;
  }

  /** Probes the nodes that are a whole tick behind, or all nodes if the commit is. */
  @Override
  public void handleTick(long nowNanos) {
    for (int nodeIndex = 0; nodeIndex < votedCounts.length; nodeIndex++) {
      if (Math.min(votedCounts[nodeIndex], committedCount) < appendedCountAtTick) {
        sendProbe(nodeIndex);
      }
    }
    appendedCountAtTick = getAppendedCount();
    Arrays.fill(resentSinceTick, false);
  }

  @Override
  public void handleConnect(int nodeIndex, long nowNanos) {
    sendProbe(nodeIndex);
  }

  @Override
  public void handleReply(int nodeIndex, Message reply, long nowNanos) {
    if (fenced) {
      return;
    }
    if (reply instanceof Vote vote) {
      handleVote(nodeIndex, vote);
    } else if (reply instanceof Resend resend) {
      resendEntries(nodeIndex, resend.firstIndex());
    } else if (reply instanceof Fenced) {
      fenced = true;
      listener.onFenced();
    }
  }

  private void handleVote(int nodeIndex, Vote vote) {
    votes.putReply(nodeIndex, vote);
    votedCounts[nodeIndex] = vote.durableCount();
    List<Vote> majority =
        votes.findMajority(vote.epoch(), other -> other.durableCount() > committedCount);
    if (!majority.isEmpty() && !uncommittedEntries.isEmpty()) {
      majority.sort(Comparator.comparingLong(Vote::durableCount));
      commitEntries(majority.get(majority.size() - majoritySize).durableCount());
    }
    releaseEntries();
  }

  private void commitEntries(long durableCount) {
    while (committedCount < durableCount && !uncommittedEntries.isEmpty()) {
      byte[] entry = uncommittedEntries.remove();
      backlogBytes -= entry.length;
      committedEntries.add(entry);
      committedBytes += entry.length;
      committedCount++;
    }
    listener.onCommit(committedCount);
  }

  private void releaseEntries() {
    long lowestVotedCount = committedCount;
    for (long votedCount : votedCounts) {
      lowestVotedCount = Math.min(lowestVotedCount, votedCount);
    }
    while (getFirstRetainedIndex() < lowestVotedCount || committedBytes > MAX_COMMITTED_BYTES) {
      committedBytes -= committedEntries.remove().length;
    }
  }

  /** Resends at most once per tick. A node that needs released entries gets them from its peers. */
  private void resendEntries(int nodeIndex, long firstIndex) {
    if (resentSinceTick[nodeIndex] || firstIndex < getFirstRetainedIndex()) {
      return;
    }
    resentSinceTick[nodeIndex] = true;
    Iterator<byte[]> entries =
        Stream.concat(committedEntries.stream(), uncommittedEntries.stream())
            .skip(firstIndex - getFirstRetainedIndex())
            .iterator();
    long index = firstIndex;
    while (entries.hasNext()) {
      List<byte[]> batch = new ArrayList<>();
      int batchBytes = 0;
      while (entries.hasNext() && batchBytes < RESEND_MESSAGE_BYTES) {
        byte[] entry = entries.next();
        batch.add(entry);
        batchBytes += Integer.BYTES + entry.length;
      }
      network.send(nodeIndex, new Append(stream, index, batch));
      index += batch.size();
    }
  }

  private void sendProbe(int nodeIndex) {
    if (!fenced) {
      network.send(nodeIndex, new Append(stream, getAppendedCount(), List.of()));
    }
  }

  private long getAppendedCount() {
    return committedCount + uncommittedEntries.size();
  }

  private long getFirstRetainedIndex() {
    return committedCount - committedEntries.size();
  }
}

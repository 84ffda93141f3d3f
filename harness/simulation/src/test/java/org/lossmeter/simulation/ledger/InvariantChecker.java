package org.lossmeter.simulation.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.SealedStream;

/** Compares what writers and controllers were told with each other and with the nodes' disks. */
final class InvariantChecker {
  private final List<SimulatedNode> nodes;
  private final List<SimulatedWriter> writers;
  private final Map<String, String> decisions = new HashMap<>();

  /** By machine and writer: the committed count when the node was last dead there. */
  private final Map<SimulatedNode, long[]> catchUpCounts = new HashMap<>();

  private SealEvidence seal;
  private boolean sealRequested;
  private boolean majorityLostBeforeSeal;
  private long longestOutageMillis;
  private long longestOutageAfterSealNanos;

  InvariantChecker(List<SimulatedNode> nodes, List<SimulatedWriter> writers) {
    this.nodes = nodes;
    this.writers = writers;
  }

  /** Runs after every event. */
  void checkState() {
    for (SimulatedWriter writer : writers) {
      Invariant.COMMITS_ARE_DURABLE.check(
          isDurable(writer.getStream(), writer.getCommittedCount()));
      if (seal != null) {
        long sealedCount =
            seal.streams().stream()
                .filter(stream -> stream.name().equals(writer.getStream()))
                .mapToLong(SealedStream::entryCount)
                .sum();
        Invariant.SEAL_CONTAINS_COMMITS.check(writer.getCommittedCount() <= sealedCount);
        Invariant.SEAL_IS_DURABLE.check(isDurable(writer.getStream(), sealedCount));
      }
    }
    int failedCount = 0;
    for (SimulatedNode node : nodes) {
      failedCount += hasFailedOnEveryMachine(node) ? 1 : 0;
    }
    majorityLostBeforeSeal |= !sealRequested && isMajority(failedCount);
  }

  void recordSealRequest() {
    sealRequested = true;
  }

  /** Records that a majority of in-service nodes is paused from now on. */
  void recordOutage(long durationNanos) {
    if (seal != null) {
      longestOutageAfterSealNanos = Math.max(longestOutageAfterSealNanos, durationNanos);
    }
    if (!sealRequested) {
      longestOutageMillis =
          Math.max(longestOutageMillis, TimeUnit.NANOSECONDS.toMillis(durationNanos));
    }
  }

  boolean hasLostMajorityAfterSeal() {
    return seal != null
        && longestOutageAfterSealNanos > TimeUnit.MILLISECONDS.toNanos(seal.quorumTimeoutMillis());
  }

  void checkSeal(SealEvidence result) {
    Invariant.MAJORITY_LOSS_PREVENTS_SEAL.check(!majorityLostBeforeSeal);
    long gapMillis = result.longestQuorumGapMillis();
    Invariant.GAPS_ARE_REPORTED.check(
        longestOutageMillis <= gapMillis && gapMillis <= result.quorumTimeoutMillis());
    Invariant.DECISIONS_AGREE.check(seal == null || seal.equals(result));
    seal = result;
  }

  /** Every proposed value starts with its key. */
  void checkDecision(String key, byte[] value) {
    String text = new String(value, UTF_8);
    decisions.putIfAbsent(key, text);
    Invariant.DECISIONS_AGREE.check(text.startsWith(key) && text.equals(decisions.get(key)));
  }

  Set<String> copyDecidedKeys() {
    return Set.copyOf(decisions.keySet());
  }

  void checkRead(SealedStream stream, List<byte[]> entries) {
    Object[] expected =
        writers.stream()
            .filter(writer -> writer.getStream().equals(stream.name()))
            .flatMap(writer -> writer.getEntries().stream())
            .limit(stream.entryCount())
            .toArray();
    Invariant.READS_MATCH_APPENDS.check(
        entries.size() == stream.entryCount() && Arrays.deepEquals(expected, entries.toArray()));
  }

  private boolean isDurable(String stream, long entryCount) {
    int lackingCount = 0;
    for (SimulatedNode node : nodes) {
      if (node.isInService() && node.getDisk().getDurableCount(stream) < entryCount) {
        lackingCount++;
      }
    }
    return !isMajority(lackingCount);
  }

  /** A former machine serves until it hears of its replacement. */
  private boolean hasFailedOnEveryMachine(SimulatedNode node) {
    boolean failed = true;
    for (SimulatedNode machine = node; machine != null; machine = machine.getPredecessor()) {
      failed &= machine.isReplaced() || isDeadOrBehind(machine);
    }
    return failed;
  }

  private boolean isDeadOrBehind(SimulatedNode node) {
    if (!node.hasStarted() || node.isInService()) {
      return false;
    }
    long[] requiredCounts = catchUpCounts.computeIfAbsent(node, absent -> new long[writers.size()]);
    if (!node.isAlive()) {
      Arrays.setAll(requiredCounts, index -> writers.get(index).getCommittedCount());
      return true;
    }
    return IntStream.range(0, writers.size())
        .anyMatch(
            index ->
                node.getDisk().getDurableCount(writers.get(index).getStream())
                    < requiredCounts[index]);
  }

  private boolean isMajority(int nodeCount) {
    return 2 * nodeCount > nodes.size();
  }
}

package org.lossmeter.coordinator.attempt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.lossmeter.recording.FailoverEvidence;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.report.DataFiles;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;

/**
 * Decides which database and ledger files an attempt keeps. Each decision is stored in the
 * attempt's directory, so that the budget holds across restarts. Thread-safe.
 */
public final class DataRetention {
  private final boolean keepAll;
  private long remainingBytes;

  public DataRetention(boolean keepAll, long budgetBytes) {
    this.keepAll = keepAll;
    this.remainingBytes = budgetBytes;
  }

  public static boolean isKept(Path attemptDirectory) {
    return Files.exists(attemptDirectory.resolve(DataFiles.KEPT));
  }

  /** Subtracts what an earlier coordinator kept from the budget. */
  public synchronized void restoreDecision(Path attemptDirectory) throws IOException {
    remainingBytes -= DataFiles.read(attemptDirectory.resolve(DataFiles.KEPT)).bytes();
  }

  /** Returns the processes whose data is kept, and records the decision. */
  synchronized Set<String> decideRetention(
      Path attemptDirectory,
      TrialResult result,
      boolean lossExpected,
      Map<String, Long> bytesByProcess)
      throws IOException {
    boolean ackMissing =
        result.verdict() == Verdict.LOSS
            || (result.counts() != null && result.counts().acknowledgedLogOnly() > 0)
            || (result.roundLoss() != null && result.roundLoss().lower() > 0)
            || result.roundFindings().stream().anyMatch(round -> round.acknowledgedLogOnly() > 0);
    boolean anomaly =
        result.reasons().contains(Reason.ANOMALY)
            || result.roundFindings().stream()
                .anyMatch(round -> round.reasons().contains(Reason.ANOMALY));
    if (!(keepAll || (ackMissing && !lossExpected) || anomaly)) {
      return Set.of();
    }
    Set<String> kept = new TreeSet<>();
    long availableBytes = remainingBytes;
    for (String process : sortByValue(result, bytesByProcess)) {
      long bytes = bytesByProcess.getOrDefault(process, 0L);
      if (keepAll || (bytes > 0 && bytes <= availableBytes)) {
        availableBytes -= bytes;
        kept.add(process);
      }
    }
    recordDecision(attemptDirectory, bytesByProcess, kept);
    return kept;
  }

  /** Replaces any earlier decision about the attempt. */
  synchronized void recordDecision(
      Path attemptDirectory, Map<String, Long> bytesByProcess, Set<String> kept)
      throws IOException {
    Map<String, Long> keptBytes = new TreeMap<>(bytesByProcess);
    keptBytes.keySet().retainAll(kept);
    Map<String, Long> droppedBytes = new TreeMap<>(bytesByProcess);
    droppedBytes
        .entrySet()
        .removeIf(entry -> kept.contains(entry.getKey()) || entry.getValue() == 0);
    remainingBytes += DataFiles.read(attemptDirectory.resolve(DataFiles.KEPT)).bytes();
    DataFiles.write(attemptDirectory.resolve(DataFiles.KEPT), keptBytes);
    DataFiles.write(attemptDirectory.resolve(DataFiles.DROPPED), droppedBytes);
    restoreDecision(attemptDirectory);
  }

  /**
   * First come the nodes that acknowledged the lost writes, which may still hold them; then the
   * node that was read; then the others, smallest first.
   */
  private static List<String> sortByValue(TrialResult result, Map<String, Long> bytesByProcess) {
    String readNode =
        Optional.ofNullable(result.trial())
            .map(TrialRecord::failover)
            .map(FailoverEvidence::newPrimary)
            .orElse("");
    return bytesByProcess.keySet().stream()
        .sorted(
            Comparator.comparingLong(
                    (String process) -> -result.lostByNode().getOrDefault(process, 0L))
                .thenComparing(process -> !process.equals(readNode))
                .thenComparingLong(process -> bytesByProcess.getOrDefault(process, 0L))
                .thenComparing(Comparator.naturalOrder()))
        .toList();
  }
}

package org.lossmeter.coordinator.attempt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.lossmeter.recording.Reason;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;

/**
 * Decides which attempts keep their database and ledger files. Each decision to keep is a file in
 * the attempt's directory, so that the budget holds across restarts. Thread-safe.
 */
public final class DataRetention {
  private static final String FILE_NAME = "kept-data.json";

  private record KeptData(long bytes) {}

  private final boolean keepAll;
  private long remainingBytes;

  public DataRetention(boolean keepAll, long budgetBytes) {
    this.keepAll = keepAll;
    this.remainingBytes = budgetBytes;
  }

  public static boolean isKept(Path attemptDirectory) {
    return Files.exists(attemptDirectory.resolve(FILE_NAME));
  }

  /** Charges the budget for what an earlier coordinator kept. */
  public synchronized void restoreDecision(Path attemptDirectory) throws IOException {
    remainingBytes -=
        JsonFiles.readIfExists(attemptDirectory.resolve(FILE_NAME), KeptData.class)
            .map(KeptData::bytes)
            .orElse(0L);
  }

  /** Returns whether to keep the {@code dataBytes} of an attempt, and records it if so. */
  public synchronized boolean decideRetention(
      Path attemptDirectory, TrialResult result, boolean lossExpected, long dataBytes)
      throws IOException {
    boolean unexpected =
        (result.verdict() == Verdict.LOSS && !lossExpected)
            || result.reasons().contains(Reason.ANOMALY);
    if (!keepAll && (!unexpected || dataBytes >= remainingBytes)) {
      return false;
    }
    remainingBytes -= dataBytes;
    JsonFiles.writeDurably(attemptDirectory.resolve(FILE_NAME), new KeptData(dataBytes));
    return true;
  }
}

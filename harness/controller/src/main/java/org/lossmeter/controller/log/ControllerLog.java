package org.lossmeter.controller.log;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.lossmeter.common.Json;
import org.lossmeter.controller.async.LoadClock;
import org.lossmeter.controller.port.LedgerPort;
import org.lossmeter.ledger.DecisionCompression;
import org.lossmeter.ledger.LedgerSession;

/**
 * The attempt's progress, as single-decree decisions of the ledger. A successor adopts every entry
 * that its predecessors may have decided.
 */
public final class ControllerLog {
  /** Separates these entries from the decisions of the ledger itself, such as its seal. */
  private static final String KEY_PREFIX = "controller/";

  /** Covers one round and the end of the attempt. */
  private static final int RESERVED_BYTES = 1 << 20;

  private final LedgerPort ledger;
  private final LoadClock clock;
  private final Map<String, Entry> recovered = new TreeMap<>();
  private long totalBytes;

  /** {@code millis} is the time of the proposal, which no time inside {@code value} exceeds. */
  record Entry(long millis, JsonNode value) {}

  public ControllerLog(LedgerPort ledger, LoadClock clock) {
    this.ledger = ledger;
    this.clock = clock;
  }

  /** Must complete before any other call. */
  public CompletableFuture<Void> recoverEntries() {
    return ledger
        .recoverDecisions()
        .thenAccept(
            decisions ->
                decisions.forEach(
                    (name, bytes) -> {
                      totalBytes += bytes.length;
                      if (name.startsWith(KEY_PREFIX)) {
                        recovered.put(name.substring(KEY_PREFIX.length()), decodeEntry(bytes));
                      }
                    }));
  }

  /** Returns the time of the predecessors' last entry, or 0. */
  public long getRecoveredMillis() {
    return recovered.values().stream().mapToLong(Entry::millis).max().orElse(0);
  }

  /** Returns a number that is higher than that of each predecessor that made a decision. */
  public int getGeneration() {
    return recovered.size();
  }

  /** Returns the value that an earlier controller decided for {@code key}. */
  public <T> Optional<T> findRecovered(LogKey<T> key) {
    return Optional.ofNullable(recovered.get(key.name())).map(entry -> decodeValue(entry, key));
  }

  /** The result differs from {@code proposal} if an earlier proposal won. */
  public <T> CompletableFuture<T> decideValue(LogKey<T> key, T proposal) {
    Entry entry = new Entry(clock.getMillis(), Json.getMapper().valueToTree(proposal));
    byte[] encoded = DecisionCompression.compressValue(Json.toBytes(entry));
    totalBytes += encoded.length;
    return ledger
        .decideValue(KEY_PREFIX + key.name(), encoded)
        .thenApply(bytes -> decodeValue(decodeEntry(bytes), key));
  }

  /**
   * Returns the recovered value of {@code key}, or else runs {@code task} and decides its result.
   */
  public <T> CompletableFuture<T> computeOnce(LogKey<T> key, Supplier<CompletableFuture<T>> task) {
    return findRecovered(key)
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> task.get().thenCompose(value -> decideValue(key, value)));
  }

  /** Returns whether the ledger's limit on all decisions may not allow another round. */
  public boolean isNearlyFull() {
    return totalBytes + RESERVED_BYTES > LedgerSession.MAX_TOTAL_DECISION_BYTES;
  }

  private static Entry decodeEntry(byte[] bytes) {
    return Json.fromBytes(DecisionCompression.decompressValue(bytes), Entry.class);
  }

  private static <T> T decodeValue(Entry entry, LogKey<T> key) {
    return Json.getMapper().convertValue(entry.value(), key.type());
  }
}

package org.lossmeter.controller.log;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Json;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.async.LoadClock;
import org.lossmeter.controller.port.LedgerPort;
import org.lossmeter.controller.port.RecordingPort;
import org.lossmeter.controller.port.StoredRows;
import org.lossmeter.ledger.DecisionCompression;
import org.lossmeter.ledger.LedgerSession;

/**
 * The attempt's progress, as single-decree decisions of the ledger. A replacement controller adopts
 * every entry that its predecessors may have decided.
 */
public final class ControllerLog {
  /** Separates these entries from the decisions of the ledger itself, such as its seal. */
  private static final String KEY_PREFIX = "controller/";

  /** Covers one round and the end of the attempt. */
  private static final int RESERVED_BYTES = 1 << 20;

  /** How many large values a replacement controller loads at once. */
  private static final int LOAD_CONCURRENCY = 16;

  private final LedgerPort ledger;
  private final RecordingPort recording;
  private final LoadClock clock;
  private final Map<String, Entry> recovered = new TreeMap<>();

  /** The recovered {@link LargeValue}s, which stay compressed until they are needed. */
  private final Map<StoredRows, byte[]> recoveredValues = new HashMap<>();

  private final List<CompletableFuture<?>> pendingDecisions = new ArrayList<>();
  private long totalBytes;
  private boolean closed;

  /**
   * Has either {@code value}, or the {@code location} of a {@link LargeValue}. {@code millis} is
   * the time of the proposal, which no time inside the value exceeds. {@code generation} is the
   * proposer's.
   */
  record Entry(
      long millis, int generation, @Nullable JsonNode value, @Nullable StoredRows location) {}

  public ControllerLog(LedgerPort ledger, RecordingPort recording, LoadClock clock) {
    this.recording = recording;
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
                    }))
        .thenCompose(unused -> loadLargeValues());
  }

  /**
   * Decides a predecessor's {@code proposal}, and adds it to the recovered entries. Has no effect
   * if its key is decided, or if a later controller has continued without it.
   */
  public CompletableFuture<Void> adoptProposal(DecisionProposal proposal) {
    byte[] encoded = proposal.decodeEntry();
    int generation = decodeEntry(encoded).generation();
    if (recovered.containsKey(proposal.key())
        || recovered.values().stream().anyMatch(entry -> entry.generation() > generation)) {
      return Futures.createCompleted();
    }
    return decideBytes(proposal.key(), encoded)
        .thenAccept(entry -> recovered.put(proposal.key(), entry))
        .thenCompose(unused -> loadLargeValues());
  }

  private CompletableFuture<Void> loadLargeValues() {
    List<StoredRows> locations =
        recovered.values().stream()
            .map(Entry::location)
            .filter(Objects::nonNull)
            .filter(location -> !recoveredValues.containsKey(location))
            .toList();
    return Futures.awaitAll(
        IntStream.range(0, LOAD_CONCURRENCY)
            .mapToObj(
                first ->
                    Futures.runInOrder(
                        IntStream.iterate(
                                first,
                                index -> index < locations.size(),
                                index -> index + LOAD_CONCURRENCY)
                            .mapToObj(locations::get)
                            .toList(),
                        location ->
                            recording
                                .loadBytes(location)
                                .thenAccept(bytes -> recoveredValues.put(location, bytes)))));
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
    return Optional.ofNullable(recovered.get(key.name()))
        .map(
            entry ->
                entry.location() == null
                    ? decodeValue(entry, key)
                    : decodeJson(
                        Objects.requireNonNull(recoveredValues.get(entry.location())), key.type()));
  }

  /** The result differs from {@code proposal} if an earlier proposal won. */
  public <T> CompletableFuture<T> decideValue(LogKey<T> key, T proposal) {
    return decideValue(key, proposal, DecisionProposal.Store.NONE);
  }

  /**
   * Decides a value that may be a finding. {@code store} gets it before the ledger, because the
   * controller may end right after the decision, and have no replacement.
   */
  public <T> CompletableFuture<T> decideValue(
      LogKey<T> key, T proposal, DecisionProposal.Store store) {
    CompletableFuture<T> result = new CompletableFuture<>();
    if (!closed) {
      // The caller's callbacks have run when this future completes.
      CompletableFuture<?> delivery =
          proposeValue(key, proposal, store)
              .handle(
                  (value, failure) ->
                      failure == null
                          ? result.complete(value)
                          : result.completeExceptionally(failure));
      pendingDecisions.removeIf(CompletableFuture::isDone);
      pendingDecisions.add(delivery);
    }
    return result;
  }

  /**
   * Completes when the ledger has answered every proposal so far. Later ones are not sent and never
   * complete, so the attempt makes no further progress.
   */
  public CompletableFuture<Void> closeLog() {
    closed = true;
    return Futures.awaitAll(pendingDecisions.stream());
  }

  private <T> CompletableFuture<T> proposeValue(
      LogKey<T> key, T proposal, DecisionProposal.Store store) {
    long millis = clock.getMillis();
    if (!(proposal instanceof LargeValue)) {
      return decideEntry(
              key,
              new Entry(millis, getGeneration(), Json.getMapper().valueToTree(proposal), null),
              store)
          .thenApply(entry -> decodeValue(entry, key));
    }
    byte[] encoded = encodeJson(proposal);
    return recording
        .storeBytes(encoded)
        .thenCompose(
            location ->
                decideEntry(key, new Entry(millis, getGeneration(), null, location), store)
                    .thenCompose(
                        entry ->
                            location.equals(entry.location())
                                ? CompletableFuture.completedFuture(encoded)
                                : recording.loadBytes(Objects.requireNonNull(entry.location()))))
        .thenApply(bytes -> decodeJson(bytes, key.type()));
  }

  private CompletableFuture<Entry> decideEntry(
      LogKey<?> key, Entry entry, DecisionProposal.Store store) {
    byte[] encoded = encodeJson(entry);
    return store
        .storeProposal(DecisionProposal.encodeEntry(key.name(), encoded))
        .thenCompose(unused -> decideBytes(key.name(), encoded));
  }

  private CompletableFuture<Entry> decideBytes(String name, byte[] encoded) {
    totalBytes += encoded.length;
    return ledger.decideValue(KEY_PREFIX + name, encoded).thenApply(ControllerLog::decodeEntry);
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
    return decodeJson(bytes, Entry.class);
  }

  private static byte[] encodeJson(Object value) {
    return DecisionCompression.compressValue(Json.toBytes(value));
  }

  private static <T> T decodeJson(byte[] bytes, Class<T> type) {
    return Json.fromBytes(DecisionCompression.decompressValue(bytes), type);
  }

  private static <T> T decodeValue(Entry entry, LogKey<T> key) {
    return Json.getMapper().convertValue(entry.value(), key.type());
  }
}

package org.lossmeter.controller.log;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.controller.async.Futures;

/** The entries of the {@link ControllerLog} whose names are a prefix and an index from 0. */
public final class LogSequence<T> {
  private final ControllerLog log;
  private final String prefix;
  private final Class<T> type;
  private CompletableFuture<?> lastDecision = Futures.createCompleted();
  private int entryCount;

  public LogSequence(ControllerLog log, String prefix, Class<T> type) {
    this.log = log;
    this.prefix = prefix;
    this.type = type;
  }

  /** Returns the values of earlier controllers. New entries follow them. */
  public List<T> recoverValues() {
    List<T> values = new ArrayList<>();
    while (true) {
      Optional<T> value = log.findRecovered(createKey(entryCount));
      if (value.isEmpty()) {
        return values;
      }
      values.add(value.get());
      entryCount++;
    }
  }

  /**
   * Values are decided one after the other, so a replacement controller recovers a prefix of them.
   */
  public CompletableFuture<?> appendValue(T value) {
    return appendValue(value, DecisionProposal.Store.NONE);
  }

  /** Like the other overload. {@code store} gets the entry before the ledger. */
  public CompletableFuture<?> appendValue(T value, DecisionProposal.Store store) {
    LogKey<T> key = createKey(entryCount++);
    lastDecision = lastDecision.thenCompose(unused -> log.decideValue(key, value, store));
    return lastDecision;
  }

  private LogKey<T> createKey(int index) {
    return new LogKey<>(prefix + index, type);
  }
}

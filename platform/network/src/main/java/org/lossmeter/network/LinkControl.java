package org.lossmeter.network;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Changes the rules on a set of connections. A future completes once the change is in effect. */
public interface LinkControl {
  CompletableFuture<Void> addRule(LinkRule rule);

  /** Adds {@code rules} in one step, where that is faster than adding each. */
  default CompletableFuture<Void> addRules(List<LinkRule> rules) {
    return CompletableFuture.allOf(
        rules.stream().map(this::addRule).toArray(CompletableFuture<?>[]::new));
  }

  /** Removes every rule named {@code id}, which releases the bytes that only those rules held. */
  CompletableFuture<Void> removeRules(String id);

  /**
   * Lists each direction that had a connection under the rules named {@code id}, also after their
   * removal.
   */
  CompletableFuture<List<LinkCount>> listCounts(String id);

  /**
   * Discards what {@code deadProcess} sent over links that are stalled or delayed, including bytes
   * still in socket buffers. Call it before removing those rules: delivering the bytes would save
   * writes that a real failure loses.
   */
  CompletableFuture<Void> discardFrom(String deadProcess);
}

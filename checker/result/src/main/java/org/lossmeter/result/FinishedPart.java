package org.lossmeter.result;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * What an attempt had finished when its rounds ended early. A continuation runs the trial's other
 * rounds.
 *
 * @param roundCount the rounds that are not repeated, whether or not they were conclusive
 * @param counts the writes of those rounds, except one that found a loss before its settled
 *     primary's read
 * @param usesRerun whether neither a failed machine nor an interruption ended the rounds, so that
 *     the cause may recur in every continuation
 */
public record FinishedPart(
    int roundCount,
    Counts counts,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean usesRerun) {
  public FinishedPart(int roundCount, Counts counts) {
    this(roundCount, counts, /* usesRerun= */ false);
  }
}

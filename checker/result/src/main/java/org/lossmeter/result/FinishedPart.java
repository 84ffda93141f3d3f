package org.lossmeter.result;

/**
 * What an attempt had finished when a failed machine or an interruption ended it. A continuation
 * runs the trial's other rounds.
 *
 * @param roundCount the rounds that are not repeated, whether or not they were conclusive
 * @param counts the writes of those rounds, except one that found a loss before its settled
 *     primary's read
 */
public record FinishedPart(int roundCount, Counts counts) {}

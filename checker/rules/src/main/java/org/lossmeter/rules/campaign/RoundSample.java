package org.lossmeter.rules.campaign;

import java.util.List;

/**
 * The rounds of one profile and fault.
 *
 * @param cleanCounts the rounds without loss of each independent trial
 * @param eventCount the rounds of all trials that lost writes or may have
 */
public record RoundSample(List<Integer> cleanCounts, int eventCount) {
  public long countCleanRounds() {
    return cleanCounts.stream().mapToLong(Integer::longValue).sum();
  }
}

package org.lossmeter.network.link;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.lossmeter.network.LinkRule;

/**
 * The combined effect of the rules on one direction of a link.
 *
 * @param bytesPerSecond 0 without a limit
 * @param counters the affected count of each distinct rule ID
 */
public record Impairment(
    boolean stalled,
    boolean reset,
    long delayNanos,
    int bytesPerSecond,
    double lossShare,
    List<AtomicLong> counters) {
  public static final Impairment NONE = new Impairment(false, false, 0, 0, 0, List.of());

  public static Impairment combineRules(
      List<LinkRule> rules, Function<String, AtomicLong> counterById) {
    if (rules.isEmpty()) {
      return NONE;
    }
    return new Impairment(
        rules.stream().anyMatch(rule -> rule.kind() == LinkRule.Kind.STALL),
        rules.stream().anyMatch(rule -> rule.kind() == LinkRule.Kind.RESET),
        rules.stream()
            .filter(rule -> rule.kind() == LinkRule.Kind.DELAY)
            .mapToLong(rule -> rule.delay().toNanos())
            .sum(),
        rules.stream()
            .filter(rule -> rule.kind() == LinkRule.Kind.LIMIT)
            .mapToInt(LinkRule::bytesPerSecond)
            .min()
            .orElse(0),
        rules.stream()
            .filter(rule -> rule.kind() == LinkRule.Kind.LOSS)
            .mapToDouble(LinkRule::lossShare)
            .reduce(0, (first, second) -> first + second - first * second),
        rules.stream().map(LinkRule::id).distinct().map(counterById).toList());
  }

  boolean hasRules() {
    return !counters.isEmpty();
  }

  void addAffectedCount(long count) {
    counters.forEach(counter -> counter.addAndGet(count));
  }
}

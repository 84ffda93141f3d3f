package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Sums the results of a campaign's attempts, which its totals must equal. */
final class CampaignSums {
  private static final List<String> COUNT_NAMES = List.of("issued", "acknowledged_present", "lost");

  private final Map<String, Long> countsByName = new TreeMap<>();

  /** The same for the attempts without a conclusive round, which a rerun may replace. */
  private final Map<String, Long> replaceableCountsByName = new TreeMap<>();

  private long conclusiveRoundCount;
  private long lowerBound;

  void addAttempt(JsonNode result) {
    boolean valid = !result.required("verdict").asText().equals("invalid");
    List<JsonNode> rounds = new ArrayList<>();
    result.path(valid ? "rounds" : "kept_rounds").forEach(rounds::add);
    if (valid && rounds.isEmpty()) {
      rounds.add(result);
    }
    List<JsonNode> numbers = rounds.stream().map(round -> round.path("number")).toList();
    // An invalid attempt's round that is not kept counts only if it found a loss.
    long otherLossCount =
        result
            .path("round_findings")
            .valueStream()
            .filter(round -> !valid && !numbers.contains(round.required("number")))
            .filter(round -> round.requiredAt("/loss_bounds/lower").asLong() > 0)
            .count();
    long conclusiveCount =
        rounds.stream().filter(CampaignSums::isConclusive).count() + otherLossCount;
    conclusiveRoundCount += conclusiveCount;
    lowerBound += result.path(valid ? "loss_bounds" : "round_loss").path("lower").asLong();
    Map<String, Long> sums = conclusiveCount > 0 ? countsByName : replaceableCountsByName;
    (valid ? Stream.of(result) : rounds.stream())
        .map(part -> part.required("counts"))
        .forEach(
            counts ->
                COUNT_NAMES.forEach(
                    name -> sums.merge(name, counts.required(name).asLong(), Long::sum)));
  }

  void checkTotals(JsonNode totals, CheckReport report) {
    for (String name : COUNT_NAMES) {
      long actual = totals.path("counts").path(name).asLong();
      long expected = countsByName.getOrDefault(name, 0L);
      if (actual != expected + replaceableCountsByName.getOrDefault(name, 0L)) {
        expectEqual(name, actual, expected, report);
      }
    }
    expectEqual(
        "failovers + recoveries",
        totals.required("failovers").asLong() + totals.path("recoveries").asLong(),
        conclusiveRoundCount,
        report);
    expectEqual("loss_bounds.lower", totals.at("/loss_bounds/lower").asLong(), lowerBound, report);
  }

  private static boolean isConclusive(JsonNode round) {
    return List.of("loss", "zero_loss").contains(round.required("verdict").asText());
  }

  private static void expectEqual(String name, long actual, long expected, CheckReport report) {
    report.expectTrue(
        Promise.CONTINUATION,
        actual == expected,
        "the campaign has %s=%d, and its attempts %d".formatted(name, actual, expected));
  }
}

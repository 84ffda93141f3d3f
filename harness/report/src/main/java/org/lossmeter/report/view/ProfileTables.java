package org.lossmeter.report.view;

import static org.lossmeter.common.Numbers.formatCount;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Numbers;
import org.lossmeter.report.view.Timings.Distribution;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.Counts;
import org.lossmeter.rules.trial.VerdictRules;

/** A profile's tables by fault, which the text, Markdown and HTML reports share. */
public final class ProfileTables {
  public static final String TIMING_NOTE =
      "Downtime: a round's longest time without an ack to any client; acks of writes that were later lost count as uptime. Latency: from send to ack, in the seconds before each fault; the median round is shown.";

  public static final List<String> COLUMN_NOTES =
      List.of(
          "Round: one injection of the fault. It is conclusive if it lost writes or proves that it lost none.",
          "Recoveries: conclusive rounds in which the same node resumed as primary. The others are failovers.",
          "Upper bound: lost writes, plus acknowledged or uncovered writes that no query returns.",
          "Indeterminate: absent writes that are not lost. Except for those in the upper bound, no client got an ack for them: they timed out or were rejected.",
          "Uncovered: writes with no certain outcome, because their client died, was cut off or may have discarded the reply.",
          "Worst window: where the client that lost the most lost its writes. -760..+3 runs from 760 writes before its last one before the fault to 3 writes after it.",
          "Unresolved: invalid or inconclusive attempts that may hide a loss, so that no rerun replaces them.",
          "Risk: the 95% upper bound on the probability of any loss; what is unresolved counts as a loss. The risk per failover leaves out recoveries. The rounds of a trial share its processes, so the risk per trial is given too.",
          "Needed: further rounds without loss that bring the risk per round to the target.",
          TIMING_NOTE);

  private ProfileTables() {}

  public static Table tabulateCounts(ProfileView view) {
    return createBuilder(view)
        .addNumbers("Failovers", row -> formatCount(row.totals().failovers()))
        .addNumbers("Recoveries", row -> formatCount(row.totals().recoveries()))
        .addNumbers("With loss", row -> formatCell(row, counts -> row.totals().countWithLoss()))
        .addNumbers("Acknowledged", row -> formatCell(row, Counts::countAcknowledged))
        .addNumbers(
            "Lost",
            row ->
                row.totals().counts() == null ? Phrases.NO_EVIDENCE : formatCell(row, Counts::lost))
        .addNumbers(
            "Upper bound",
            row -> formatCell(row, counts -> VerdictRules.computeLossBounds(counts).upper()))
        .addNumbers("Indeterminate", row -> formatCell(row, Counts::indeterminate))
        .addNumbers("Uncovered", row -> formatCell(row, Counts::countUncovered))
        .addNumbers(
            "Worst window",
            row -> row.worstWindow() == null ? "-" : row.worstWindow().formatOffsets())
        .build();
  }

  public static Table tabulateEvidence(ProfileView view) {
    return createBuilder(view)
        .addNumbers("Invalid attempts", row -> formatCount(row.totals().invalidAttempts()))
        .addNumbers(
            "Inconclusive attempts", row -> formatCount(row.totals().inconclusiveAttempts()))
        .addNumbers("Unresolved", row -> formatCount(row.totals().unresolvedAttempts()))
        .addNumbers("Inconclusive rounds", row -> formatCount(row.totals().inconclusiveRounds()))
        .addNumbers("Risk per round", row -> formatBound(row.lossProbabilityBound()))
        .addNumbers("Risk per failover", row -> formatBound(row.failoverLossProbabilityBound()))
        .addNumbers("Risk per trial", row -> formatBound(row.trialLossProbabilityBound()))
        .addNumbers(
            "Needed (" + Phrases.formatPercent(view.getTargetBound()) + ")",
            row ->
                Optional.ofNullable(view.countRoundsNeeded(row))
                    .map(Numbers::formatCount)
                    .orElse("-"))
        .build();
  }

  public static Table tabulateTimings(ProfileView view) {
    Map<CampaignRow, Timings> cache = new HashMap<>();
    Function<CampaignRow, Timings> timings =
        row -> cache.computeIfAbsent(row, view::computeTimings);
    return createBuilder(view)
        .addNumbers("Downtime min", row -> timings.apply(row).formatDowntime(Distribution::min))
        .addNumbers("Downtime median", row -> timings.apply(row).formatDowntime(Distribution::p50))
        .addNumbers("Downtime p90", row -> timings.apply(row).formatDowntime(Distribution::p90))
        .addNumbers("Downtime p99", row -> timings.apply(row).formatDowntime(Distribution::p99))
        .addNumbers("Downtime max", row -> formatMaxDowntime(timings.apply(row)))
        .addNumbers(
            "Latency median", row -> timings.apply(row).formatMedianLatency(Distribution::p50))
        .addNumbers("Latency p99", row -> timings.apply(row).formatTailLatency(Distribution::p50))
        .addNumbers(
            "Worst round's p99", row -> timings.apply(row).formatTailLatency(Distribution::max))
        .build();
  }

  static String formatMaxDowntime(Timings timings) {
    return timings.unrecoveredRounds() == 0
        ? timings.formatDowntime(Distribution::max)
        : formatCount(timings.unrecoveredRounds()) + " never resumed";
  }

  private static Table.Builder<CampaignRow> createBuilder(ProfileView view) {
    return new Table.Builder<>(view.getProfile().rows()).addText("Fault", Phrases::describeFault);
  }

  private static String formatCell(CampaignRow row, ToLongFunction<Counts> accessor) {
    Counts counts = row.totals().counts();
    return counts == null ? "-" : formatCount(accessor.applyAsLong(counts));
  }

  private static String formatBound(@Nullable Double bound) {
    return bound == null ? "-" : Phrases.formatPercent(bound);
  }
}

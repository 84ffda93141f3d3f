package org.lossmeter.report.view;

import static org.lossmeter.common.Numbers.formatCount;

import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.lossmeter.report.view.Timings.Distribution;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.Counts;
import org.lossmeter.result.Forecast;

/** A profile's tables by fault, which the text, Markdown and HTML reports share. */
final class ProfileTables {
  static final List<String> TIMING_NOTES =
      List.of(
          "Downtime: a round's total time without an ack to any client. Acks of writes that were later lost count as uptime.",
          "Longest gap: the longest single time without an ack, in any round.",
          "Latency: from send to ack, in the seconds before each fault. The median round is shown.");

  static final List<String> COUNT_NOTES =
      List.of(
          "Failovers and recoveries: conclusive rounds, which lost writes or prove that they lost none. In a recovery, the same node resumed as primary.",
          "Upper bound: lost writes, plus those that may have been acknowledged and that a new primary may lack.",
          "Indeterminate: absent writes that are not lost. Except for those in the upper bound, no client got an ack for them: they timed out or were rejected.",
          "Uncovered: writes with no certain outcome, because their client died, was cut off or may have discarded the reply.",
          "Worst window: where the client that lost the most lost its writes. -760..+3 runs from 760 writes before its last one before the fault to 3 writes after it.");

  static final List<String> EVIDENCE_NOTES =
      List.of(
          "Unresolved rounds: the database may have hidden a loss, which rules out a yes. Uncovered rounds: a harness failure left writes unverified. The risk counts both as losses; other inconclusive rounds cannot hide one, and leave the sample.",
          "The risk per failover leaves out recoveries. The risks per round and per failover allow for the stated correlation between the rounds of one trial. The risk per trial holds at any correlation.",
          "Needed: further trials like those so far, and their rounds, that bring the risk to the target if all are clean. Short trials need fewer rounds than long ones.",
          "Proof: whether any profile lost writes under the fault on the same type of database. A yes needs that, unless accept_unproven waives it.");

  private ProfileTables() {}

  static Table tabulateCounts(ProfileView view) {
    return createBuilder(view)
        .addNumbers("Failovers", row -> formatCount(row.totals().failovers()))
        .addNumbers("Recoveries", row -> formatCount(row.totals().recoveries()))
        .addNumbers("With loss", row -> formatCell(row, counts -> row.totals().countWithLoss()))
        .addNumbers("Acknowledged", row -> formatCell(row, Counts::countAcknowledged))
        .addNumbers(
            "Lost",
            row ->
                row.lossBounds() == null
                    ? Phrases.NO_EVIDENCE
                    : formatCount(row.lossBounds().lower()))
        .addNumbers(
            "Upper bound",
            row ->
                row.lossBounds() == null || !row.totals().hasUpperBound()
                    ? Table.NO_VALUE
                    : formatCount(row.lossBounds().upper()))
        .addNumbers("Indeterminate", row -> formatCell(row, Counts::indeterminate))
        .addNumbers("Uncovered", row -> formatCell(row, Counts::countUncovered))
        .addNumbers(
            "Worst window",
            row -> row.worstWindow() == null ? Table.NO_VALUE : row.worstWindow().formatOffsets())
        .build();
  }

  static Table tabulateEvidence(ProfileView view) {
    return createBuilder(view)
        .addNumbers("Invalid attempts", row -> formatCount(row.totals().invalidAttempts()))
        .addNumbers(
            "Inconclusive attempts", row -> formatCount(row.totals().inconclusiveAttempts()))
        .addNumbers("Inconclusive rounds", row -> formatCount(row.totals().inconclusiveRounds()))
        .addNumbers("Unresolved rounds", row -> formatCount(row.totals().unresolvedRounds()))
        .addNumbers("Uncovered rounds", row -> formatCount(row.totals().uncoveredRounds()))
        .addNumbers("Risk per round", row -> formatBound(row.lossProbabilityBound()))
        .addNumbers("Risk per failover", row -> formatBound(row.failoverLossProbabilityBound()))
        .addNumbers("Risk per trial", row -> formatBound(row.trialLossProbabilityBound()))
        .addNumbers("Trials needed", row -> formatNeed(view, row, Forecast.Row::trialCount))
        .addNumbers("Rounds needed", row -> formatNeed(view, row, Forecast.Row::roundCount))
        .addText("Proof", ProfileTables::describeProof)
        .build();
  }

  private static String formatNeed(
      ProfileView view, CampaignRow row, ToLongFunction<Forecast.Row> accessor) {
    return view.findNeed(row)
        .map(need -> formatCount(accessor.applyAsLong(need)))
        .orElse(Table.NO_VALUE);
  }

  private static String describeProof(CampaignRow row) {
    return row.unprovenAccepted() ? "waived" : row.controlProof().getLabel().replace('_', ' ');
  }

  static Table tabulateTimings(ProfileView view) {
    return createTimingTable(
        "Fault",
        view.getProfile().rows().stream()
            .map(row -> Map.entry(Phrases.describeFault(row), view.computeTimings(row)))
            .toList());
  }

  /** Compares the profiles that ran several faults, each over all of its faults. */
  static Table compareTimings(List<ProfileView> views) {
    return createTimingTable(
        "Profile",
        views.stream()
            .filter(view -> view.getProfile().rows().size() > 1)
            .map(view -> Map.entry(view.formatLabel(), view.computeTimings()))
            .toList());
  }

  private static Table createTimingTable(String title, List<Map.Entry<String, Timings>> rows) {
    return new Table.Builder<>(rows)
        .addText(title, Map.Entry::getKey)
        .addNumbers("Downtime min", row -> row.getValue().formatDowntime(Distribution::min))
        .addNumbers("Downtime median", row -> row.getValue().formatDowntime(Distribution::p50))
        .addNumbers("Downtime p90", row -> row.getValue().formatDowntime(Distribution::p90))
        .addNumbers("Downtime p99", row -> row.getValue().formatDowntime(Distribution::p99))
        .addNumbers("Downtime max", row -> formatMaxDowntime(row.getValue()))
        .addNumbers("Longest gap", row -> row.getValue().formatLongestGap())
        .addNumbers("Latency median", row -> row.getValue().formatMedianLatency(Distribution::p50))
        .addNumbers("Latency p99", row -> row.getValue().formatTailLatency(Distribution::p50))
        .addNumbers("Worst round's p99", row -> row.getValue().formatTailLatency(Distribution::max))
        .build();
  }

  private static String formatMaxDowntime(Timings timings) {
    return timings.unrecoveredRounds() == 0
        ? timings.formatDowntime(Distribution::max)
        : formatCount(timings.unrecoveredRounds()) + " never resumed";
  }

  private static Table.Builder<CampaignRow> createBuilder(ProfileView view) {
    return new Table.Builder<>(view.getProfile().rows()).addText("Fault", Phrases::describeFault);
  }

  private static String formatCell(CampaignRow row, ToLongFunction<Counts> accessor) {
    Counts counts = row.totals().counts();
    return counts == null ? Table.NO_VALUE : formatCount(accessor.applyAsLong(counts));
  }

  private static String formatBound(@Nullable Double bound) {
    return bound == null ? Table.NO_VALUE : Phrases.formatPercent(bound);
  }
}

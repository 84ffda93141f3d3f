package org.lossmeter.report.format;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Csv;
import org.lossmeter.report.CampaignReport;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.report.view.Timings;
import org.lossmeter.result.Answer;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.Counts;
import org.lossmeter.result.Forecast;

/** A campaign's rows as CSV. A row without evidence has empty cells, not zeros. */
public final class CsvReport {
  /** The first characters that make a spreadsheet evaluate a cell. */
  private static final Pattern FORMULA_START = Pattern.compile("[=+\\-@\\s]");

  private record Column(
      String title, BiFunction<ProfileView, CampaignRow, @Nullable Object> accessor) {
    Column(String title, Function<CampaignRow, @Nullable Object> rowAccessor) {
      this(title, (view, row) -> rowAccessor.apply(row));
    }
  }

  private CsvReport() {}

  public static String format(CampaignReport report) throws IOException {
    List<Column> columns = listColumns(report.result());
    StringBuilder text = new StringBuilder();
    text.append(Csv.formatLine(columns.stream().map(Column::title).toList()));
    for (ProfileView view : report.result().describeProfiles()) {
      for (CampaignRow row : view.getProfile().rows()) {
        text.append(
            Csv.formatLine(
                columns.stream().map(column -> column.accessor().apply(view, row)).toList()));
      }
    }
    return text.toString();
  }

  private static List<Column> listColumns(CampaignResult result) {
    return List.of(
        createTextColumn("profile", CampaignRow::profile),
        createTextColumn("fault", CampaignRow::fault),
        createTextColumn("expectation", row -> row.expectation().getLabel()),
        createTextColumn("result", row -> Phrases.describeLoss(row.totals())),
        new Column("unplanned_database_fault", CampaignRow::unplannedDatabaseFault),
        new Column("failovers", row -> row.totals().failovers()),
        new Column("failovers_with_loss", row -> row.totals().failoversWithLoss()),
        createCountColumn("issued", Counts::issued),
        createCountColumn("acknowledged", Counts::countAcknowledged),
        new Column("lost", row -> row.lossBounds() == null ? null : row.lossBounds().lower()),
        new Column(
            "loss_upper_bound",
            row ->
                row.lossBounds() == null || !row.totals().hasUpperBound()
                    ? null
                    : row.lossBounds().upper()),
        createCountColumn("unanswered_absent", Counts::unansweredAbsent),
        createCountColumn("rejected_absent", Counts::rejectedAbsent),
        createCountColumn("uncovered_absent", Counts::uncoveredAbsent),
        createCountColumn("uncovered_present", Counts::uncoveredPresent),
        new Column(
            "worst_window_first_offset",
            row -> row.worstWindow() == null ? null : row.worstWindow().firstOffset()),
        new Column(
            "worst_window_last_offset",
            row -> row.worstWindow() == null ? null : row.worstWindow().lastOffset()),
        new Column("invalid_attempts", row -> row.totals().invalidAttempts()),
        new Column("inconclusive_attempts", row -> row.totals().inconclusiveAttempts()),
        new Column("loss_probability_bound", CampaignRow::lossProbabilityBound),
        new Column("target_bound", (view, row) -> view.getTargetBound()),
        new Column(
            "failovers_needed",
            (view, row) -> view.findNeed(row).map(Forecast.Row::roundCount).orElse(null)),
        createTextColumn("settings_digest", CampaignRow::settingsDigest),
        createTextColumn("build_version", CampaignRow::buildVersion),
        new Column("answer", (view, row) -> view.findAnswer().map(Answer::getLabel).orElse(null)),
        new Column("nights_needed", (view, row) -> view.countCampaignsNeeded()),
        new Column("campaign_verdict", (view, row) -> result.verdict().getLabel()),
        new Column("variant", CampaignRow::variant),
        new Column(
            "server_versions",
            (view, row) -> escapeFormula(String.join("; ", view.getServers().versions()))),
        new Column("recoveries", row -> row.totals().recoveries()),
        new Column("recoveries_with_loss", row -> row.totals().recoveriesWithLoss()),
        createCountColumn("acknowledged_log_only", Counts::acknowledgedLogOnly),
        new Column("unresolved_attempts", row -> row.totals().unresolvedAttempts()),
        new Column("uncounted_faults", row -> row.totals().uncountedFaults()),
        new Column("repeated_seeds", CampaignRow::repeatedSeeds),
        new Column("legacy_format", (view, row) -> view.getProfile().hasLegacyFormat()),
        new Column("rounds_per_trial", CampaignRow::roundsPerTrial),
        new Column("inconclusive_rounds", row -> row.totals().inconclusiveRounds()),
        new Column("trial_loss_probability_bound", CampaignRow::trialLossProbabilityBound),
        new Column("failover_loss_probability_bound", CampaignRow::failoverLossProbabilityBound),
        new Column(
            "round_loss",
            row -> row.totals().roundLoss() == null ? null : row.totals().roundLoss().lower()),
        new Column("control_proof", row -> row.controlProof().getLabel()),
        createTimingColumn(
            "downtime_p50_millis", Timings::writeDowntimeMillis, Timings.Distribution::p50),
        createTimingColumn(
            "downtime_p99_millis", Timings::writeDowntimeMillis, Timings.Distribution::p99),
        createTimingColumn(
            "downtime_max_millis", Timings::writeDowntimeMillis, Timings.Distribution::max),
        new Column(
            "unrecovered_rounds", (view, row) -> view.computeTimings(row).unrecoveredRounds()),
        createTimingColumn(
            "latency_p50_micros", Timings::steadyLatencyP50Micros, Timings.Distribution::p50),
        createTimingColumn(
            "latency_p99_micros", Timings::steadyLatencyP99Micros, Timings.Distribution::p50),
        createTimingColumn(
            "total_downtime_p50_millis", Timings::totalDowntimeMillis, Timings.Distribution::p50),
        createTimingColumn(
            "total_downtime_p99_millis", Timings::totalDowntimeMillis, Timings.Distribution::p99),
        createTimingColumn(
            "total_downtime_max_millis", Timings::totalDowntimeMillis, Timings.Distribution::max),
        new Column("unresolved_rounds", row -> row.totals().unresolvedRounds()),
        new Column("uncovered_rounds", row -> row.totals().uncoveredRounds()),
        new Column("correlation", (view, row) -> view.getProfile().correlation()),
        new Column(
            "trials_needed",
            (view, row) -> view.findNeed(row).map(Forecast.Row::trialCount).orElse(null)));
  }

  private static Column createTextColumn(String title, Function<CampaignRow, String> accessor) {
    return new Column(title, row -> escapeFormula(accessor.apply(row)));
  }

  private static Column createCountColumn(String title, ToLongFunction<Counts> accessor) {
    return new Column(
        title,
        row -> row.totals().counts() == null ? null : accessor.applyAsLong(row.totals().counts()));
  }

  private static Column createTimingColumn(
      String title,
      Function<Timings, Timings.@Nullable Distribution> accessor,
      Function<Timings.Distribution, Long> statistic) {
    return new Column(
        title,
        (view, row) ->
            Optional.ofNullable(accessor.apply(view.computeTimings(row)))
                .map(statistic)
                .orElse(null));
  }

  private static String escapeFormula(String text) {
    return FORMULA_START.matcher(text).lookingAt() ? "'" + text : text;
  }
}

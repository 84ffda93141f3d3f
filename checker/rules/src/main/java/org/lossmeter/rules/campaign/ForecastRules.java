package org.lossmeter.rules.campaign;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Lists;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.Forecast;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.TrialSummary;

/** Estimates the further evidence that a yes needs, by the rule that decides the answer. */
record ForecastRules(
    ProfileSummary profile, Function<String, TrialPlan> plans, double targetBound) {

  Forecast createForecast() {
    List<CampaignRow> rows = profile.rows();
    List<Forecast.Row> needs = new ArrayList<>();
    rows.forEach(row -> needs.add(forecastRow(row, sampleRounds(row))));
    // One fault must meet the target by failovers alone; the one that gets there first is chosen.
    IntStream.range(0, rows.size())
        .filter(index -> rows.get(index).totals().failovers() > 0)
        .boxed()
        .min(
            Comparator.comparingLong(
                    (Integer index) ->
                        countCampaigns(rows.get(index), forecastFailovers(rows.get(index))))
                .thenComparingLong(index -> forecastFailovers(rows.get(index)).roundCount()))
        .ifPresent(index -> needs.set(index, forecastFailovers(rows.get(index))));
    return new Forecast(List.copyOf(needs), countCampaigns(needs));
  }

  private RoundSample sampleRounds(CampaignRow row) {
    return RowRules.sampleRounds(profile.listTrials(row), row.countAssumedLosses());
  }

  private Forecast.Row forecastFailovers(CampaignRow row) {
    return forecastRow(
        row, RowRules.sampleFailovers(profile.listTrials(row), row.countAssumedLosses()));
  }

  /** A row without a clean round is expected to have trials of the planned length. */
  private Forecast.Row forecastRow(CampaignRow row, RoundSample sample) {
    RoundSample planned =
        new RoundSample(List.of(plans.apply(row.settingsDigest()).roundCount()), 0);
    boolean started = sample.countCleanRounds() > 0;
    long trialCount =
        ConfidenceBound.countTrialsNeeded(
            sample, (started ? sample : planned).cleanCounts(), targetBound, profile.correlation());
    RoundSample typical = started ? sampleRounds(row) : planned;
    long roundCount =
        divideRoundingUp(trialCount * typical.countCleanRounds(), typical.cleanCounts().size());
    CampaignTotals totals = row.totals();
    return new Forecast.Row(
        trialCount,
        roundCount,
        roundCount * totals.recoveries() / Math.max(1, totals.countConclusive()));
  }

  private @Nullable Long countCampaigns(List<Forecast.Row> needs) {
    List<CampaignRow> rows = profile.rows();
    if (profile.totals().failovers() == 0
        || rows.stream().anyMatch(row -> row.totals().countConclusive() == 0)) {
      return null;
    }
    return IntStream.range(0, rows.size())
        .mapToLong(index -> countCampaigns(rows.get(index), needs.get(index)))
        .max()
        .orElseThrow();
  }

  /** A later campaign is expected to skip as many trials as those that have ended. */
  private long countCampaigns(CampaignRow row, Forecast.Row need) {
    List<TrialSummary> trials = profile.listTrials(row);
    int startedCount = Lists.countMatches(trials, trial -> !trial.attempts().isEmpty());
    int expectedCount =
        Lists.countMatches(trials, trial -> trial.pending() || !trial.attempts().isEmpty());
    return divideRoundingUp(
        need.roundCount() * startedCount * TrialSummary.listCampaignIds(profile.trials()).size(),
        Math.max(1L, expectedCount) * row.totals().countConclusive());
  }

  private static long divideRoundingUp(long dividend, long divisor) {
    return (dividend + divisor - 1) / divisor;
  }
}

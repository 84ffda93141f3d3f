package org.lossmeter.rules.campaign;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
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
    rows.forEach(row -> needs.add(forecastRow(row, RowRules::sampleRounds)));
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

  private Forecast.Row forecastFailovers(CampaignRow row) {
    return forecastRow(row, RowRules::sampleFailovers);
  }

  private int countPlannedRounds(CampaignRow row) {
    return plans.apply(row.settingsDigest()).roundCount();
  }

  /** Omits the trials that are running or await a continuation, whose length is not final. */
  private List<TrialSummary> listFinishedTrials(CampaignRow row) {
    return profile.listTrials(row).stream()
        .filter(trial -> !trial.attempts().isEmpty() && !trial.pending())
        .filter(
            trial -> AttemptChain.findOpenChain(trial.attempts(), trial.expectation()).isEmpty())
        .toList();
  }

  /**
   * Further trials are expected to resemble the finished ones. Without a clean round of those, they
   * have the planned length.
   */
  private Forecast.Row forecastRow(
      CampaignRow row, BiFunction<List<TrialSummary>, Integer, RoundSample> sampler) {
    RoundSample sample = sampler.apply(profile.listTrials(row), row.countAssumedLosses());
    RoundSample planned = new RoundSample(List.of(countPlannedRounds(row)), 0);
    List<TrialSummary> finished = listFinishedTrials(row);
    RoundSample finishedSample = sampler.apply(finished, 0);
    boolean measured = finishedSample.countCleanRounds() > 0;
    long trialCount =
        ConfidenceBound.countTrialsNeeded(
            sample,
            (measured ? finishedSample : planned).cleanCounts(),
            targetBound,
            profile.correlation());
    RoundSample typical = measured ? RowRules.sampleRounds(finished, 0) : planned;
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
    List<TrialSummary> finished = listFinishedTrials(row);
    int conclusiveCount = RowRules.sumTrials(finished).countConclusive();
    int expectedCount =
        Lists.countMatches(trials, trial -> trial.pending() || !trial.attempts().isEmpty());
    return divideRoundingUp(
        need.roundCount()
            * (conclusiveCount == 0 ? 1 : finished.size())
            * TrialSummary.listCampaignIds(profile.trials()).size(),
        Math.max(1L, expectedCount)
            * (conclusiveCount == 0 ? countPlannedRounds(row) : conclusiveCount));
  }

  private static long divideRoundingUp(long dividend, long divisor) {
    return (dividend + divisor - 1) / divisor;
  }
}

package org.lossmeter.report.comparison;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lossmeter.report.view.Timings;
import org.lossmeter.result.Answer;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.Difference;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.RoundMetric;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.campaign.ComparisonRules;
import org.lossmeter.rules.campaign.RowRules;

/**
 * Everything that differs between two profiles.
 *
 * @param a null if only the other side has the profile; likewise {@code b}
 */
public record ProfileComparison(
    @Nullable Side a,
    @Nullable Side b,
    List<ValueChange> changes,
    List<Fault> faults,
    Difference latencyP50Micros,
    Difference latencyP99Micros,
    Difference writesPerSecond) {

  /**
   * One of the two profiles.
   *
   * @param answer the worst of its variants; null for a control or a calibration
   */
  public record Side(String profile, Expectation expectation, @Nullable Answer answer) {
    static @Nullable Side of(ComparisonSide side) {
      if (side.views().isEmpty()) {
        return null;
      }
      ProfileSummary first = side.views().get(0).getProfile();
      return new Side(
          first.name(),
          first.expectation(),
          side.views().stream()
              .flatMap(view -> view.findAnswer().stream())
              .max(Comparator.naturalOrder())
              .orElse(null));
    }
  }

  /**
   * The results of one fault.
   *
   * @param a null if the fault did not run on that side; likewise {@code b}
   * @param lossRate the share of the conclusive rounds that lost writes
   */
  public record Fault(
      String fault,
      @Nullable FaultSide a,
      @Nullable FaultSide b,
      Difference lossRate,
      Difference downtimeMicros) {}

  /**
   * The counts of one fault on one side.
   *
   * @param unrecoveredRounds rounds whose acks never resumed; the downtime leaves them out
   */
  public record FaultSide(CampaignTotals totals, int unrecoveredRounds) {
    static @Nullable FaultSide of(List<TrialSummary> trials) {
      return trials.isEmpty()
          ? null
          : new FaultSide(
              RowRules.sumTrials(trials),
              Timings.ofAttempts(TrialSummary.listAttempts(trials)).unrecoveredRounds());
    }
  }

  public static ProfileComparison of(ComparisonSide a, ComparisonSide b) {
    double correlation = Math.max(a.findCorrelation(), b.findCorrelation());
    return new ProfileComparison(
        Side.of(a),
        Side.of(b),
        ValueChanges.listChanges(a, b),
        FaultPair.pairFaults(a, b).stream()
            .map(
                pair ->
                    compareFault(
                        pair.formatLabel(),
                        a.listTrials(pair.a()),
                        b.listTrials(pair.b()),
                        correlation))
            .toList(),
        ComparisonRules.compareMetric(RoundMetric.LATENCY_P50, a.listTrials(), b.listTrials()),
        ComparisonRules.compareMetric(RoundMetric.LATENCY_P99, a.listTrials(), b.listTrials()),
        ComparisonRules.compareMetric(RoundMetric.THROUGHPUT, a.listTrials(), b.listTrials()));
  }

  private static Fault compareFault(
      String label, List<TrialSummary> trialsA, List<TrialSummary> trialsB, double correlation) {
    return new Fault(
        label,
        FaultSide.of(trialsA),
        FaultSide.of(trialsB),
        ComparisonRules.compareLossRates(trialsA, trialsB, correlation),
        ComparisonRules.compareMetric(RoundMetric.DOWNTIME, trialsA, trialsB));
  }

  /** Returns the name on side B, or else on side A. */
  public String findProfileName() {
    return Objects.requireNonNull(b == null ? a : b).profile();
  }
}

package org.lossmeter.coordinator.status;

import io.prometheus.metrics.model.snapshots.Labels;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lossmeter.agent.service.MetricFamilies;
import org.lossmeter.common.Lists;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.report.status.CampaignStatus;
import org.lossmeter.report.status.CampaignStatus.Fault;
import org.lossmeter.report.status.CampaignStatus.Profile;
import org.lossmeter.result.Answer;
import org.lossmeter.result.Counts;

/**
 * Formats a campaign's status for Prometheus. Every series is a gauge, because later evidence can
 * withdraw the findings of a running attempt.
 */
public final class CampaignMetrics {
  private final MetricFamilies families = new MetricFamilies();
  private final CampaignStatus status;

  private CampaignMetrics(CampaignStatus status) {
    this.status = status;
  }

  public static String formatMetrics(CampaignStatus status) {
    CampaignMetrics metrics = new CampaignMetrics(status);
    metrics.addCampaignSeries();
    metrics.addAnswers();
    metrics.addByFault("rounds", fault -> fault.totals().countConclusive());
    metrics.addByFault("rounds_with_loss", fault -> fault.totals().countWithLoss());
    metrics.addByFault("rounds_inconclusive", fault -> fault.totals().inconclusiveRounds());
    metrics.addByFault("rounds_unresolved", fault -> fault.totals().unresolvedRounds());
    metrics.addByFault("rounds_uncovered", fault -> fault.totals().uncoveredRounds());
    metrics.addByFault("attempts", fault -> fault.totals().attempts());
    metrics.addByFault("attempts_invalid", fault -> fault.totals().invalidAttempts());
    metrics.addByFault(
        "writes_acknowledged",
        fault ->
            Objects.requireNonNullElse(fault.totals().counts(), Counts.ZERO).countAcknowledged());
    metrics.addByFault(
        "writes_lost", fault -> LossBounds.ZERO.add(fault.totals().lossBounds()).lower());
    metrics.addByFault(
        "loss_probability_bound",
        fault -> Objects.requireNonNullElse(fault.lossProbabilityBound(), 1.0));
    metrics.addByFault("trials_needed", Fault::trialsNeeded);
    return metrics.families.formatText();
  }

  private void addCampaignSeries() {
    CampaignStatus.Trials trials = status.trials();
    families.addFamily(
        "campaign_trials",
        Map.of(
            Labels.of("state", "finished"), trials.finished(),
            Labels.of("state", "running"), trials.running(),
            Labels.of("state", "queued"), trials.queued()));
    Map<Labels, Number> machines = new HashMap<>();
    Lists.groupBy(status.machines(), CampaignStatus.Machine::state)
        .forEach((state, group) -> machines.put(Labels.of("state", state), group.size()));
    families.addFamily("campaign_machines", machines);
    Map<Labels, Number> findings = new HashMap<>();
    for (CampaignStatus.FindingKind kind : CampaignStatus.FindingKind.values()) {
      findings.put(
          Labels.of("kind", kind.getLabel()),
          Lists.countMatches(status.findings(), finding -> finding.kind() == kind));
    }
    families.addFamily("campaign_findings", findings);
    if (status.campaignId() != null && status.targetBound() != null) {
      families.addFamily(
          "campaign_target_bound",
          Map.of(Labels.of("campaign", status.campaignId()), status.targetBound()));
    }
  }

  private void addAnswers() {
    Map<Labels, Number> samples = new HashMap<>();
    for (Profile profile : status.profiles()) {
      if (profile.answer() != null) {
        for (Answer answer : Answer.values()) {
          samples.put(
              createLabels(profile).add("answer", answer.getLabel()),
              answer == profile.answer() ? 1 : 0);
        }
      }
    }
    families.addFamily("campaign_answer", samples);
  }

  private void addByFault(String name, Function<Fault, @Nullable Number> metric) {
    Map<Labels, Number> samples = new HashMap<>();
    for (Profile profile : status.profiles()) {
      for (Fault fault : profile.faults()) {
        Number value = metric.apply(fault);
        if (value != null) {
          samples.put(createLabels(profile).add("fault", fault.fault()), value);
        }
      }
    }
    families.addFamily("campaign_" + name, samples);
  }

  private static Labels createLabels(Profile profile) {
    Labels labels =
        Labels.of("profile", profile.name(), "expectation", profile.expectation().getLabel());
    return profile.variant() == null ? labels : labels.add("variant", profile.variant().toString());
  }
}

package org.lossmeter.coordinator.campaign;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.lossmeter.common.Numbers;
import org.lossmeter.common.UsageException;
import org.lossmeter.coordinator.attempt.ProgressText;
import org.lossmeter.coordinator.campaign.TrialShapes.Shape;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.placement.Placement;
import org.lossmeter.coordinator.placement.Placer;
import org.lossmeter.coordinator.placement.ResourceModel;
import org.lossmeter.coordinator.placement.Resources;
import org.lossmeter.report.CampaignBuilder;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.view.PlanForecast;

/** Estimates the resources and the time that a campaign needs. Performs no I/O. */
public final class CampaignEstimate {
  private static final Duration DEFAULT_TARGET_DURATION = Duration.ofHours(8);

  private final CampaignPlan plan;
  private final List<MachineLoad> machines;
  private final CampaignLimits limits;
  private final Map<Shape, Integer> trialCounts = new LinkedHashMap<>();

  public CampaignEstimate(CampaignPlan plan, List<MachineLoad> machines, CampaignLimits limits) {
    this.plan = plan;
    this.machines = machines;
    this.limits = limits;
    TrialShapes shapes = new TrialShapes();
    for (CampaignTrial trial : plan.trials()) {
      trialCounts.merge(shapes.estimateShape(trial), 1, Integer::sum);
    }
  }

  public List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    long faultCount =
        plan.trials().stream().mapToLong(trial -> trial.settings().fault().count()).sum();
    lines.add(
        "Planned: %s%s."
            .formatted(
                Numbers.formatCount(plan.trials().size(), "trial"),
                faultCount > plan.trials().size()
                    ? " with " + Numbers.formatCount(faultCount, "round")
                    : ""));
    trialCounts.forEach(
        (shape, count) ->
            lines.add(
                "  %s of about %s, each with %s"
                    .formatted(
                        Numbers.formatCount(count, "trial"),
                        ProgressText.formatElapsed(shape.duration()),
                        computeDemand(shape))));
    lines.add(describeRequirement());
    lines.add(
        "Usable on %s: %s."
            .formatted(
                Numbers.formatCount(machines.size(), "machine"), Placer.sumCapacity(machines)));
    try {
      lines.add(describeDuration());
    } catch (UsageException e) {
      lines.add("The campaign cannot run there: " + e.getMessage() + ".");
    }
    lines.addAll(PlanForecast.formatLines(buildPlannedResult()));
    return lines;
  }

  private CampaignResult buildPlannedResult() {
    CampaignBuilder builder = plan.createDraftBuilder();
    for (CampaignTrial trial : plan.trials()) {
      builder.addTrial(trial.id(), trial.profile(), trial.expectation(), trial.settings());
    }
    return builder.build();
  }

  /** Sizes the machines for the shape that takes the most time in total. */
  private String describeRequirement() {
    Duration target = Objects.requireNonNullElse(limits.deadline(), DEFAULT_TARGET_DURATION);
    Shape dominant = Collections.max(trialCounts.keySet(), Comparator.comparing(this::sumDuration));
    long batchCount = target.dividedBy(dominant.duration());
    if (batchCount == 0) {
      return "A single trial takes longer than " + formatHours(target) + ".";
    }
    Duration total =
        trialCounts.keySet().stream().map(this::sumDuration).reduce(Duration.ZERO, Duration::plus);
    long parallelCount =
        (long) Math.ceil((double) total.toMillis() / dominant.duration().toMillis() / batchCount);
    return "Needed to finish in %s: %s at once, with %s."
        .formatted(
            formatHours(target),
            Numbers.formatCount(parallelCount, "trial"),
            computeDemand(dominant).times(parallelCount));
  }

  private String describeDuration() {
    Duration shared = Duration.ZERO;
    Duration longest = Duration.ZERO;
    int longestParallelCount = 1;
    int limit = Math.min(limits.maxParallel(), plan.trials().size());
    for (Map.Entry<Shape, Integer> entry : trialCounts.entrySet()) {
      Shape shape = entry.getKey();
      Placer.requirePlacement(shape.demand(), machines);
      int parallelCount = Placer.countConcurrentTrials(shape.demand(), machines, limit);
      shared = shared.plus(sumDuration(shape).dividedBy(parallelCount));
      int batchCount = (entry.getValue() + parallelCount - 1) / parallelCount;
      if (shape.duration().multipliedBy(batchCount).compareTo(longest) > 0) {
        longest = shape.duration().multipliedBy(batchCount);
        longestParallelCount = parallelCount;
      }
    }
    Duration total = Collections.max(List.of(shared, longest));
    return "Estimated duration there, without reruns: %s (%s), with up to %s at once."
        .formatted(
            formatHours(total),
            ProgressText.formatElapsed(total),
            Numbers.formatCount(longestParallelCount, "trial"));
  }

  private Resources computeDemand(Shape shape) {
    return Placer.findPlacement(shape.demand(), machines)
        .map(Placement::sumResources)
        .orElseGet(() -> ResourceModel.sumResources(shape.demand().processes()));
  }

  private Duration sumDuration(Shape shape) {
    return shape.duration().multipliedBy(trialCounts.getOrDefault(shape, 0));
  }

  private static String formatHours(Duration duration) {
    return String.format(Locale.ROOT, "%,.2f hours", duration.toSeconds() / 3600.0);
  }
}

package org.lossmeter.coordinator.campaign;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.lossmeter.common.Numbers;
import org.lossmeter.common.UsageException;
import org.lossmeter.coordinator.attempt.ProgressText;
import org.lossmeter.coordinator.campaign.TrialShapes.Shape;
import org.lossmeter.coordinator.fleet.Reservations;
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

  /** The search for the number of concurrent trials advances by this fraction of it. */
  private static final int SEARCH_STEP_DIVISOR = 100;

  private final TrialShapes shapes = new TrialShapes();
  private final List<Shape> trialShapes;
  private final CampaignPlan plan;
  private final List<MachineLoad> machines;
  private final CampaignLimits limits;
  private final Map<Shape, Integer> trialCounts;

  public CampaignEstimate(CampaignPlan plan, List<MachineLoad> machines, CampaignLimits limits) {
    this.plan = plan;
    this.machines = machines;
    this.limits = limits;
    this.trialShapes = plan.trials().stream().map(shapes::estimateShape).toList();
    this.trialCounts = shapes.countShapes(plan.trials());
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
    lines.addAll(describeRequirements());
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
  private List<String> describeRequirements() {
    Duration target = Objects.requireNonNullElse(limits.deadline(), DEFAULT_TARGET_DURATION);
    if (trialShapes.stream().anyMatch(shape -> shape.duration().compareTo(target) > 0)) {
      return List.of("A single trial takes longer than " + formatHours(target) + ".");
    }
    Shape dominant = findDominantShape();
    int parallelCount = findParallelCount(target, /* staggered= */ false);
    Resources demand = computeDemand(dominant);
    Resources required = demand.times(parallelCount);
    List<String> lines = new ArrayList<>();
    lines.add(
        "Needed to finish in %s: %s at once, with %s."
            .formatted(formatHours(target), Numbers.formatCount(parallelCount, "trial"), required));
    if (dominant.growth().allowsStaggering()) {
      int staggeredCount = findParallelCount(target, /* staggered= */ true);
      long diskBytes = Math.round(sumStaggeredDiskBytes(staggeredCount));
      if (diskBytes < required.diskBytes() && staggeredCount < trialShapes.size()) {
        lines.add(
            "  With the staggered starts that a smaller disk gets: %s at once, with %s."
                .formatted(
                    Numbers.formatCount(staggeredCount, "trial"),
                    demand.times(staggeredCount).withDiskBytes(diskBytes)));
      }
    }
    lines.add(
        "  Those are usable amounts: %.0f%% of a machine's cores and memory, less what fits no whole trial."
            .formatted(100 * Reservations.USABLE_SHARE));
    return lines;
  }

  /** Returns how many concurrent trials meet {@code target}, or the number of all trials. */
  private int findParallelCount(Duration target, boolean staggered) {
    int count = (int) Math.max(1, sumDurations().dividedBy(target));
    while (count < trialShapes.size() && simulateCampaign(count, staggered).compareTo(target) > 0) {
      count += 1 + count / SEARCH_STEP_DIVISOR;
    }
    return Math.min(count, trialShapes.size());
  }

  private Duration simulateCampaign(int parallelCount, boolean staggered) {
    return CampaignTimeline.computeDuration(
        trialShapes,
        shape ->
            new StartSchedule(
                parallelCount,
                staggered ? shape.duration().dividedBy(parallelCount) : Duration.ZERO,
                Resources.NONE),
        StartRamp.NONE);
  }

  private Duration sumDurations() {
    return trialCounts.keySet().stream()
        .map(this::sumDuration)
        .reduce(Duration.ZERO, Duration::plus);
  }

  /** The shapes take turns, so each has its share of the time. */
  private double sumStaggeredDiskBytes(long parallelCount) {
    Duration total = sumDurations();
    return trialCounts.keySet().stream()
        .mapToDouble(
            shape ->
                (double) shape.sumResources().diskBytes()
                    * shape.growth().computePeakShare(parallelCount)
                    * (double) sumDuration(shape).toMillis()
                    / (double) total.toMillis())
        .sum();
  }

  private String describeDuration() {
    Map<Shape, StartSchedule> schedules = new HashMap<>();
    for (Shape shape : trialCounts.keySet()) {
      Placer.requirePlacement(shape.demand(), machines);
      schedules.put(
          shape, StartSchedule.compute(shape, trialCounts, limits.maxParallel(), machines));
    }
    List<Shape> ordered =
        StartOrder.predictOrder(
                plan.trials(), shapes, limits.maxParallel(), Placer.sumCapacity(machines))
            .stream()
            .map(shapes::estimateShape)
            .toList();
    StartRamp ramp =
        StartRamp.simulateStarts(
            ordered.stream().limit(limits.maxParallel()).map(Shape::demand).toList(), machines);
    Duration total =
        CampaignTimeline.computeDuration(
            ordered, shape -> Objects.requireNonNull(schedules.get(shape)), ramp);
    return "Estimated duration there, without reruns: %s (%s), with up to %s at once."
        .formatted(
            formatHours(total),
            ProgressText.formatElapsed(total),
            Numbers.formatCount(
                Objects.requireNonNull(schedules.get(findDominantShape())).parallelCount(),
                "trial"));
  }

  private Shape findDominantShape() {
    return Collections.max(trialCounts.keySet(), Comparator.comparing(this::sumDuration));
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

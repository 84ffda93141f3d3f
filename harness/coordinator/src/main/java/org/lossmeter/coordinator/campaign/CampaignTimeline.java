package org.lossmeter.coordinator.campaign;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Function;
import org.apache.commons.lang3.ObjectUtils;
import org.lossmeter.coordinator.campaign.TrialShapes.Shape;

/** Simulates a campaign whose trials start in order, each as soon as its schedule allows. */
final class CampaignTimeline {
  /** Absorbs the rounding errors of a sum of shares. */
  private static final double SHARE_TOLERANCE = 1e-6;

  /** {@code share} is the trial's part of all machines. */
  private record RunningTrial(Duration endTime, double share) {}

  private CampaignTimeline() {}

  /** Returns when the last trial ends. */
  static Duration computeDuration(
      List<Shape> trials, Function<Shape, StartSchedule> schedules, StartRamp ramp) {
    PriorityQueue<RunningTrial> running =
        new PriorityQueue<>(Comparator.comparing(RunningTrial::endTime));
    Queue<Duration> startTimes = new ArrayDeque<>();
    double usedShare = 0;
    Duration now = Duration.ZERO;
    Duration dueTime = Duration.ZERO;
    Duration lastEndTime = Duration.ZERO;
    for (Shape shape : trials) {
      StartSchedule schedule = schedules.apply(shape);
      double share = 1.0 / schedule.parallelCount();
      while (!running.isEmpty()) {
        Duration nextEndTime = running.element().endTime;
        if (usedShare + share <= 1 + SHARE_TOLERANCE) {
          Duration rampTime = ramp.findStartTime(running.size() + 1);
          if (nextEndTime.compareTo(rampTime) > 0) {
            now = ObjectUtils.max(now, rampTime);
            break;
          }
        }
        usedShare -= running.remove().share;
        now = ObjectUtils.max(now, nextEndTime);
      }
      if (schedule.isStaggered()) {
        now = ObjectUtils.max(now, dueTime);
        dueTime = StaggeredStarts.computeNextDueTime(dueTime, now, schedule.interval());
      }
      if (startTimes.size() >= ramp.getSetupCount()) {
        Duration setupDuration = ObjectUtils.min(SetupLimit.TYPICAL_DURATION, shape.duration());
        now = ObjectUtils.max(now, startTimes.remove().plus(setupDuration));
      }
      startTimes.add(now);
      Duration endTime = now.plus(shape.duration());
      running.add(new RunningTrial(endTime, share));
      usedShare += share;
      lastEndTime = ObjectUtils.max(lastEndTime, endTime);
    }
    return lastEndTime;
  }
}

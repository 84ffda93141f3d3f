package org.lossmeter.coordinator.campaign;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.MachineInfo;
import org.lossmeter.coordinator.campaign.Admission.Start;
import org.lossmeter.coordinator.campaign.FleetAttempts.Outcome;
import org.lossmeter.coordinator.fleet.Reservations;
import org.lossmeter.coordinator.fleet.SlowMachines;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.report.CampaignInfo;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.settings.NetworkCapacity;

/**
 * Runs a campaign in virtual time with the production queue, admission, placement and reservations.
 * A killed coordinator loses all of those, and its replacement has only the attempts.
 */
final class FleetSimulation {
  private static final MachineInfo MACHINE = new MachineInfo(2, 8L << 30, 40L << 30, "", 0);
  private static final double TICK_SECONDS = 15;
  private static final double COORDINATOR_DOWNTIME_SECONDS = 300;

  record Summary(double elapsedSeconds, int peakAttemptCount, CampaignResult result) {}

  private record Attempt(AttemptKey key, Start start, Outcome outcome) {}

  /** What exists only in the memory of one coordinator. */
  private final class Coordinator {
    final TrialQueue queue = new TrialQueue(plan);
    final Reservations reservations = new Reservations(NetworkCapacity.DEFAULT);
    final SlowMachines slowMachines = new SlowMachines(() -> (long) (nowSeconds * 1e9), line -> {});
    final Admission admission = new Admission(CampaignLimits.NONE, reservations, slowMachines);
    final Map<AttemptKey, Runnable> releases = new HashMap<>();

    Coordinator() {
      agents.forEach(agent -> reservations.updateCapacity(agent, MACHINE));
      results.forEach(queue::recordResult);
      running.forEach(this::adoptAttempt);
    }

    void adoptAttempt(Attempt attempt) {
      queue.recordStart(attempt.key);
      releases.put(attempt.key, reservations.reserveResources(attempt.start.placement()));
    }

    void collectAttempt(Attempt attempt) {
      AttemptSummary summary = attempt.outcome.summary();
      results.put(attempt.key, summary);
      releases.remove(attempt.key).run();
      queue.recordResult(attempt.key, summary);
      admission.recordCompletion(
          attempt.start.trial(),
          attempt.start.placement(),
          summary,
          Duration.ofSeconds((long) nowSeconds));
    }

    void startTrials() {
      Duration elapsed = Duration.ofSeconds((long) nowSeconds);
      List<CampaignTrial> queued = queue.listQueuedTrials();
      List<CampaignTrial> trials = admission.selectTrials(queued, running.size(), elapsed);
      for (Start start : admission.placeTrials(trials, queued, listMachines(), elapsed)) {
        admission.recordStart(start, elapsed);
        String trialId = start.trial().id();
        int number = queue.getNextAttemptNumber(trialId);
        AttemptKey key = new AttemptKey(trialId, number, trialId + "-" + number);
        Outcome outcome =
            attempts.runAttempt(
                start,
                key,
                nowSeconds,
                rounds ->
                    admission.shouldMoveAttempt(
                        trialId,
                        start.trial().settings(),
                        start.placement(),
                        rounds,
                        this::listMachines));
        Attempt attempt = new Attempt(key, start, outcome);
        running.add(attempt);
        adoptAttempt(attempt);
      }
    }

    List<MachineLoad> listMachines() {
      return reservations.listMachines().stream()
          .filter(
              machine ->
                  attempts.lossSeconds().getOrDefault(machine.agent(), Double.MAX_VALUE)
                      > nowSeconds)
          .map(slowMachines::applyHealth)
          .toList();
    }
  }

  private final CampaignPlan plan;
  private final List<Endpoint> agents;
  private final FleetAttempts attempts;
  private final Map<AttemptKey, AttemptSummary> results = new LinkedHashMap<>();
  private final PriorityQueue<Attempt> running =
      new PriorityQueue<>(Comparator.comparingDouble(attempt -> attempt.outcome.endSeconds()));
  private double nowSeconds;

  FleetSimulation(CampaignPlan plan, List<Endpoint> agents, FleetAttempts attempts) {
    this.plan = plan;
    this.agents = agents;
    this.attempts = attempts;
  }

  /** The coordinator is killed at each of the ascending {@code killSeconds}. */
  Summary runCampaign(List<Double> killSeconds) {
    Deque<Double> kills = new ArrayDeque<>(killSeconds);
    Coordinator coordinator = new Coordinator();
    int peakAttemptCount = 0;
    while (true) {
      if (!kills.isEmpty() && kills.peek() <= nowSeconds) {
        nowSeconds = kills.remove() + COORDINATOR_DOWNTIME_SECONDS;
        coordinator = new Coordinator();
      }
      while (!running.isEmpty() && running.peek().outcome.endSeconds() <= nowSeconds) {
        coordinator.collectAttempt(running.remove());
      }
      coordinator.startTrials();
      peakAttemptCount = Math.max(peakAttemptCount, running.size());
      if (running.isEmpty()) {
        return new Summary(
            nowSeconds,
            peakAttemptCount,
            coordinator.queue.buildResult(
                new CampaignInfo("campaign", Instant.EPOCH.toString(), plan.answerSettings())));
      }
      nowSeconds += TICK_SECONDS;
    }
  }
}

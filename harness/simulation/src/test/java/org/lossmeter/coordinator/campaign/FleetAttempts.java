package org.lossmeter.coordinator.campaign;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.lossmeter.common.Endpoint;
import org.lossmeter.coordinator.campaign.Admission.Start;
import org.lossmeter.coordinator.placement.ResourceModel;
import org.lossmeter.recording.Reason;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Continuation;
import org.lossmeter.result.Counts;
import org.lossmeter.result.FinishedPart;
import org.lossmeter.result.RoundTally;
import org.lossmeter.result.Verdict;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.simulation.trial.SafeAttempts;
import org.lossmeter.simulation.trial.SafeAttempts.MachineLoss;

/**
 * Decides when and how an attempt of {@link FleetSimulation} ends. The trial simulation and the
 * checker give its result, unless its machine is slow: then every further round is {@code
 * under_load}.
 *
 * @param lossSeconds when each failing machine is lost
 * @param slowSeconds when each such machine becomes slow for good
 */
record FleetAttempts(
    SafeAttempts source, Map<Endpoint, Double> lossSeconds, Map<Endpoint, Double> slowSeconds) {
  /** The controller's move and the contact timeout; see journal/lost-machines.md. */
  private static final double LOSS_DETECTION_SECONDS = 120;

  private static final double DEGRADED_ATTEMPT_SECONDS = 40;
  private static final double DURATION_SPREAD = 0.05;

  record Outcome(double endSeconds, AttemptSummary summary) {}

  /** {@code shouldMove} gets the numbers of the slow rounds after each of them. */
  Outcome runAttempt(
      Start start, AttemptKey key, double startSeconds, Predicate<Set<Integer>> shouldMove) {
    TrialSettings settings = start.trial().createAttemptSettings(key.number());
    Outcome outcome = decideOutcome(start, settings, startSeconds, shouldMove);
    AttemptSummary summary = outcome.summary;
    return new Outcome(
        outcome.endSeconds,
        summary
            .withAttemptId(key.attemptId())
            .withRecordingDigest(key.attemptId())
            .withEvidence(
                summary
                    .evidence()
                    .withSeed(settings.seed())
                    .withContinuation(
                        Continuation.parseLabels(start.trial().continuationLabels()))));
  }

  private Outcome decideOutcome(
      Start start,
      TrialSettings settings,
      double startSeconds,
      Predicate<Set<Integer>> shouldMove) {
    int roundCount = settings.fault().count();
    double roundSeconds =
        (double) ResourceModel.estimateDuration(settings).toSeconds()
            / roundCount
            * new SplittableRandom(settings.seed())
                .nextDouble(1 - DURATION_SPREAD, 1 + DURATION_SPREAD);
    double endSeconds = startSeconds + roundCount * roundSeconds;
    Endpoint dataAgent = start.placement().listDataPathAgents().get(0);
    double slowStart = slowSeconds.getOrDefault(dataAgent, Double.MAX_VALUE);
    if (slowStart < endSeconds) {
      int cleanCount = (int) Math.max(0, (slowStart - startSeconds) / roundSeconds);
      int finishedCount =
          cleanCount == 0 ? 0 : countRoundsUntilMove(cleanCount, roundCount, shouldMove);
      return new Outcome(
          startSeconds + Math.max(DEGRADED_ATTEMPT_SECONDS, finishedCount * roundSeconds),
          describeSlowAttempt(settings, cleanCount, finishedCount));
    }
    List<MachineLoss> losses = new ArrayList<>();
    start
        .placement()
        .processesByAgent()
        .forEach(
            (agent, processes) -> {
              double seconds = lossSeconds.getOrDefault(agent, Double.MAX_VALUE);
              if (seconds < endSeconds) {
                losses.add(
                    new MachineLoss(
                        agent.equals(dataAgent)
                            ? Role.DATABASE.formatName(1)
                            : processes.get(0).name(),
                        1 + (int) ((seconds - startSeconds) / roundSeconds)));
              }
            });
    losses.sort(Comparator.comparingInt(MachineLoss::round));
    AttemptSummary summary = source.runAttempt(settings.fault().type(), roundCount, losses);
    return new Outcome(
        summary.verdict() == Verdict.INVALID
            ? startSeconds
                + losses.get(losses.size() - 1).round() * roundSeconds
                + LOSS_DETECTION_SECONDS
            : endSeconds,
        summary);
  }

  private static int countRoundsUntilMove(
      int cleanCount, int roundCount, Predicate<Set<Integer>> shouldMove) {
    Set<Integer> rounds = new HashSet<>();
    for (int number = cleanCount + 1; number < roundCount; number++) {
      rounds.add(number);
      if (shouldMove.test(rounds)) {
        return number + 1;
      }
    }
    return roundCount;
  }

  private AttemptSummary describeSlowAttempt(
      TrialSettings settings, int cleanCount, int finishedCount) {
    int roundCount = settings.fault().count();
    boolean moved = finishedCount > 0 && finishedCount < roundCount;
    AttemptSummary clean = source.runAttempt(settings.fault().type(), roundCount, List.of());
    AttemptEvidence evidence =
        clean
            .evidence()
            .withFaultBegan(finishedCount > 0)
            .withInterrupted(moved)
            .withRounds(
                new RoundTally(
                    roundCount, cleanCount, 0, 0, 0, 0, finishedCount - cleanCount, 0, 0))
            .withFinishedPart(moved ? new FinishedPart(finishedCount, Counts.ZERO) : null);
    return clean
        .withVerdict(Verdict.INCONCLUSIVE)
        .withReasons(List.of(Reason.UNDER_LOAD))
        .withReasonDetails(List.of("the machine is slow"))
        .withEvidence(evidence);
  }
}

package org.lossmeter.simulation.trial;

import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.commons.io.function.Uncheck;
import org.lossmeter.common.Endpoint;
import org.lossmeter.coordinator.attempt.AttemptInfo;
import org.lossmeter.coordinator.attempt.CollectionSimulation;
import org.lossmeter.coordinator.attempt.CollectionSimulation.Failure;
import org.lossmeter.coordinator.attempt.CollectionSimulation.Outcome;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.history.SegmentSource;
import org.lossmeter.rules.history.UncommittedHistory;
import org.lossmeter.rules.trial.Reconciler;

/**
 * Collects an attempt without a committed recording, with and without a failure of that collection.
 */
final class CollectionChecker {
  private CollectionChecker() {}

  /** {@code seed} selects the failure and its agents. {@code aborted} is the attempt's record. */
  static void checkCollection(long seed, CollectionSimulation collection, TrialRecord aborted) {
    TrialRecord trial = AttemptInfo.of(collection.plan()).createInvalidRecord(aborted.invalidity());
    Function<SegmentSource, TwinRuns.Findings> checker =
        segments ->
            TwinRuns.Findings.of(
                Reconciler.reconcile(
                    UncommittedHistory.createRecording(trial, List.of(), segments)));
    TwinRuns.Findings expected = checker.apply(collection.joinSegments());
    int failureCount = Failure.values().length;
    Failure failure = List.of(Failure.values()).get((int) (seed % failureCount));
    // A lost minority blocks nothing, although it may hold the only copy of a segment.
    boolean affectsAll = failure == Failure.LONG_PARTITION || seed / failureCount % 2 == 0;
    Random random = new Random(seed);
    Set<Endpoint> affected =
        collection.segmentsByAgent().keySet().stream()
            .filter(agent -> affectsAll || random.nextBoolean())
            .collect(Collectors.toSet());

    Outcome<TwinRuns.Findings> reference =
        Uncheck.get(() -> collection.collectTwice(failure, Set.of(), checker)).get(0);
    List<Outcome<TwinRuns.Findings>> outcomes =
        Uncheck.get(() -> collection.collectTwice(failure, affected, checker));

    String evidence =
        "%s of %s gave %s, and no failure %s".formatted(failure, affected, outcomes, reference);
    TrialInvariant.COMPLETE_COLLECTION_HAS_EVERY_FINDING.check(
        reference.findings().equals(expected)
            && (!outcomes.get(0).complete() || outcomes.get(0).findings().equals(expected)),
        evidence + " instead of " + expected);
    TrialInvariant.COMPLETE_COLLECTION_HAS_EVERY_FINDING.check(
        failure != Failure.LONG_PARTITION || !outcomes.get(0).complete(), evidence);
    TrialInvariant.FAILED_COLLECTION_COSTS_ONLY_TIME.check(
        outcomes.get(1).equals(reference), evidence);
  }
}

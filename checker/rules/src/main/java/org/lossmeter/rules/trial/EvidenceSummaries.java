package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.FailoverEvidence;
import org.lossmeter.recording.FaultEvidence;
import org.lossmeter.recording.LoadEvidence;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;

/**
 * Condenses observations into the {@code fault_evidence}, {@code failover} and {@code load} of a
 * result's trial. No recording stores them.
 */
final class EvidenceSummaries {
  private EvidenceSummaries() {}

  static TrialRecord addSummaries(TrialRecord trial, Observations observed) {
    return trial
        .with()
        .faultEvidence(summarizeFault(trial, observed))
        .failover(summarizeFailover(observed))
        .load(summarizeLoad(observed))
        .build();
  }

  private static FaultEvidence summarizeFault(TrialRecord trial, Observations observations) {
    TrialFacts facts = TrialFacts.of(trial, observations, new RoleHistory(observations.roles()));
    List<FaultEvidence> rounds =
        IntStream.rangeClosed(1, Math.max(1, observations.rounds().size()))
            .mapToObj(number -> RoundRules.assessFault(facts, observations, number))
            .toList();
    return new FaultEvidence(
        rounds.stream().allMatch(FaultEvidence::completed),
        rounds.stream().flatMap(round -> round.steps().stream()).toList(),
        rounds.stream()
            .flatMap(round -> round.unplannedDatabaseFaults().stream())
            .distinct()
            .toList(),
        new StepRules(facts, observations.harnessSteps(), Long.MAX_VALUE).assessSteps());
  }

  /** Describes the first round. Returns null if its old or new primary is unknown. */
  private static @Nullable FailoverEvidence summarizeFailover(Observations observations) {
    RoundObservation round = observations.rounds().stream().findFirst().orElse(null);
    ReadObservation read = round == null ? null : round.read();
    if (round == null || read == null) {
      return null;
    }
    RoleHistory history = new RoleHistory(observations.roles());
    RoleObservation current = history.findLastPrimary(read.endMillis()).orElse(null);
    if (current == null) {
      return null;
    }
    RoleObservation old = history.findOldPrimary(round).orElse(current);
    return new FailoverEvidence(
        old.node(),
        computeTerm(old, history),
        read.node(),
        computeTerm(current, history),
        round.countAcksAfterPromotion(read.node()) > 0);
  }

  /** The window is that of the first round. */
  private static LoadEvidence summarizeLoad(Observations observations) {
    Optional<RoundObservation> round = observations.rounds().stream().findFirst();
    LoadObservation start = round.map(RoundObservation::windowStart).orElse(LoadObservation.ZERO);
    LoadObservation fault = round.map(RoundObservation::faultStart).orElse(start);
    LoadObservation end = round.map(RoundObservation::promotion).orElse(fault);
    return new LoadEvidence(
        fault.countAcknowledged(),
        end.scheduled() - start.scheduled(),
        end.countOffered() - start.countOffered(),
        observations.totalLoad().skipped(),
        observations.totalLoad().ledgerStallMillis());
  }

  /** In a cluster whose nodes report no term, each promotion starts one. */
  private static long computeTerm(RoleObservation promotion, RoleHistory history) {
    return promotion.term() > 0
        ? promotion.term()
        : history.listPromotions(Long.MIN_VALUE, promotion.millis()).size();
  }
}

package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.lossmeter.common.Numbers;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.result.Counts;
import org.lossmeter.result.Deficiency;
import org.lossmeter.result.Reasons;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.TrialResult.Round;
import org.lossmeter.result.Verdict;
import org.lossmeter.result.WriteClass;

/**
 * Computes a trial's result, except its causes. Zero loss needs zero loss in every planned round.
 */
public final class Reconciler {
  private Reconciler() {}

  public static TrialResult reconcile(Recording recording) {
    Rounds rounds = new Rounds(recording);
    Classification classes = new Classification(rounds);
    Invalidity invalidity = VerdictRules.findInvalidity(recording.trial()).orElse(null);
    if (invalidity != null) {
      // Without a sealed ledger, only the controller's published bounds remain of the rounds.
      LossBounds roundLoss = classes.roundLoss.mergeMaximum(invalidity.roundLoss());
      return TrialResult.createInvalid(invalidity.withRoundLoss(roundLoss), recording.trial());
    }
    AnomalyFinder finder = new AnomalyFinder(rounds, classes);
    List<Round> results = decideRounds(rounds, classes, finder);
    Reasons reasons = Reasons.mergeRounds(results);
    String earlyEnd = rounds.observations.earlyEnd();
    int plannedCount = recording.trial().countPlannedRounds();
    if (earlyEnd != null || results.size() < plannedCount) {
      String detail = earlyEnd == null ? "" : ": " + earlyEnd;
      reasons.add(Deficiency.ROUNDS_UNFINISHED, results.size(), plannedCount, detail);
    }
    int[] clientIds = recording.outcomes().getIssued().getClientIds();
    List<Counts> clients =
        classes.countWrites(
            writes ->
                Arrays.stream(clientIds).mapToLong(id -> writes.getRanges(id).getCardinality()));
    Counts counts = clients.stream().reduce(Counts.ZERO, Counts::add);
    Verdict verdict = VerdictRules.decideVerdict(counts, reasons.listReasons());
    LossBounds bounds = VerdictRules.computeLossBounds(counts);
    List<IdentitySet> lost = rounds.splitByRound(classes.getIdentities(WriteClass.LOST));
    return TrialResult.createValid(
        recording, verdict, reasons, counts, bounds, results, finder.anomalies, lost, clients);
  }

  private static List<Round> decideRounds(
      Rounds rounds, Classification classes, AnomalyFinder finder) {
    Map<String, List<IdentitySet>> acksByNode = new HashMap<>();
    Map<String, IdentitySet> acks =
        rounds.recording.outcomes().getIdentitiesByNode(Outcome.ACKNOWLEDGED);
    acks.forEach((node, writes) -> acksByNode.put(node, rounds.splitByRound(writes)));
    List<Round> results = new ArrayList<>();
    for (Counts counts : classes.countWrites(rounds::countByRound)) {
      int number = results.size() + 1;
      RoundObservation observed = rounds.observations.getRound(number);
      Reasons reasons = new Reasons();
      if (counts.uncoveredAbsent() > 0) {
        String writes = Numbers.formatCount(counts.uncoveredAbsent(), "absent write");
        reasons.add(Deficiency.UNCOVERED_WRITES, writes);
      }
      finder.checkRound(number, reasons);
      if (rounds.recording.trial().hasFormat1()) {
        Format1Rules.checkEvidence(rounds.recording.trial(), counts, reasons);
      } else {
        new RoundEvidence(rounds, number, observed, acksByNode).checkEvidence(reasons);
      }
      Verdict verdict = VerdictRules.decideVerdict(counts, reasons.listReasons());
      LossBounds bounds = VerdictRules.computeLossBounds(counts);
      Optional<RoleObservation> oldPrimary = rounds.history.findOldPrimary(observed);
      results.add(Round.of(number, verdict, reasons, counts, bounds, oldPrimary, observed.read()));
    }
    return results;
  }
}

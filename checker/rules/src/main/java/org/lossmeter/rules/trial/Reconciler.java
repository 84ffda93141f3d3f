package org.lossmeter.rules.trial;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.TrialRecord;

/**
 * Computes a trial's result, except its causes, from its recording. Performs no I/O and reads no
 * clock.
 */
public final class Reconciler {
  private Reconciler() {}

  public static TrialResult reconcile(Recording recording) {
    TrialRecord trial = recording.trial();
    Optional<Invalidity> invalidity = VerdictRules.findInvalidity(trial);
    if (invalidity.isPresent()) {
      return TrialResult.createInvalid(invalidity.get(), trial);
    }

    Classification classification = new Classification(recording);
    List<TrialResult.ClientCounts> clients =
        Arrays.stream(recording.outcomes().getIssued().getClientIds())
            .mapToObj(
                clientId ->
                    new TrialResult.ClientCounts(clientId, classification.countWrites(clientId)))
            .toList();
    Counts counts =
        clients.stream().map(TrialResult.ClientCounts::counts).reduce(Counts.ZERO, Counts::add);
    IdentitySet lost = classification.getIdentities(WriteClass.LOST);
    List<Anomaly> anomalies = AnomalyFinder.findAnomalies(recording);
    SortedMap<Reason, String> reasons = VerdictRules.findReasons(recording, counts, anomalies);
    Map<String, Long> lostByNode = countLostByNode(recording.outcomes(), lost);
    TrialResult.Round round =
        new TrialResult.Round(
            VerdictRules.decideVerdict(counts, reasons.keySet()),
            List.copyOf(reasons.keySet()),
            counts);
    return new TrialResult(
        round.verdict(),
        round.reasons(),
        trial.fault(),
        counts,
        counts.computeLossBounds(),
        List.copyOf(reasons.values()),
        List.of(),
        lostByNode,
        List.of(round),
        trial,
        anomalies,
        computeLossWindows(recording, lost),
        clients);
  }

  private static Map<String, Long> countLostByNode(Outcomes outcomes, IdentitySet lost) {
    Map<String, Long> lostByNode = new TreeMap<>();
    outcomes
        .getIdentitiesByNode(Outcome.ACKNOWLEDGED)
        .forEach(
            (node, acknowledged) ->
                lostByNode.put(node, lost.intersect(acknowledged).getCardinality()));
    lostByNode.values().removeIf(count -> count == 0);
    return lostByNode;
  }

  private static List<LossWindow> computeLossWindows(Recording recording, IdentitySet lost) {
    Map<Integer, Marker> markers = recording.indexReferenceMarkers();
    int maxRanges =
        lost.getRangeCount() <= TrialResult.MAX_LISTED_RANGES
            ? TrialResult.MAX_LISTED_RANGES
            : Math.max(1, TrialResult.MAX_LISTED_RANGES / lost.getClientIds().length);
    return Arrays.stream(lost.getClientIds())
        .mapToObj(
            clientId ->
                LossWindow.of(clientId, lost.getRanges(clientId), markers.get(clientId), maxRanges))
        .toList();
  }
}

package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Map;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.result.Deficiency;
import org.lossmeter.result.Reasons;

/**
 * What the recording holds about one round. It finds each piece of evidence that the round lacks.
 *
 * @param acksByNode each node's acknowledged writes, split by round
 */
record RoundEvidence(
    Rounds rounds,
    int number,
    RoundObservation observed,
    Map<String, List<IdentitySet>> acksByNode) {

  void checkEvidence(Reasons reasons) {
    FaultRules.checkFault(
        FaultRules.assessFault(rounds.observations, rounds.history, number), reasons);
    if (rounds.observations.rounds().isEmpty()) {
      return;
    }
    for (String node : rounds.history.listNodes()) {
      if (rounds.observations.servers().stream().noneMatch(server -> server.node().equals(node))) {
        reasons.add(Deficiency.SERVER_UNOBSERVED, node);
      }
    }
    LoadRules load = new LoadRules(this, reasons);
    load.checkHarness();
    StepObservation first = observed.findFirstInjection().orElse(null);
    if (first == null) {
      reasons.add(Deficiency.NO_STEP);
      reasons.add(Deficiency.NO_PROMOTION);
      load.checkAcksWithoutFault();
    } else {
      load.checkAcks(first);
      new FailoverRules(this, rounds.history, reasons).checkFailover(first.startMillis());
    }
  }

  IdentitySet getAcks(String node) {
    List<IdentitySet> acks = acksByNode.get(node);
    return acks == null ? new IdentitySet() : acks.get(number - 1);
  }

  Map<Integer, Marker> getMarkers(String step) {
    return rounds.markers.apply(Marker.qualifyStep(number, step));
  }
}

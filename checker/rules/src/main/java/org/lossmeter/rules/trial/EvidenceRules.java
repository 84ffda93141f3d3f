package org.lossmeter.rules.trial;

import java.util.Map;
import java.util.Optional;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;

/** Finds each piece of evidence for zero loss that a trial's observations lack. */
final class EvidenceRules {
  private EvidenceRules() {}

  static void checkEvidence(Recording recording, Map<Reason, String> reasons) {
    Observations observations = recording.trial().observations();
    if (observations == null) {
      StepRules.checkFault(null, reasons);
      return;
    }
    StepRules.checkFault(EvidenceSummaries.summarizeFault(observations), reasons);
    RoleHistory history = new RoleHistory(observations.roles());
    for (RoundObservation round : observations.rounds()) {
      LoadRules.checkHarness(round, observations.harnessSteps(), history, reasons);
      Optional<StepObservation> first = round.findFirstInjection();
      if (first.isEmpty()) {
        reasons.put(Reason.FAULT_MISSED, "no fault step was injected");
        reasons.put(Reason.NO_FAILOVER, "no fault caused a promotion");
        LoadRules.checkAcksWithoutFault(round, reasons);
        continue;
      }
      long faultMillis = first.get().startMillis();
      history
          .findLastPrimary(faultMillis)
          .ifPresentOrElse(
              primary ->
                  LoadRules.checkAcks(
                      recording, round, first.get().name(), primary.node(), reasons),
              () ->
                  reasons.put(
                      Reason.INSUFFICIENT_ACKS, "no primary was observed before the fault"));
      FailoverRules.checkFailover(recording, round, faultMillis, history, reasons);
    }
  }
}

package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.FaultEvidence;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.result.Deficiency;
import org.lossmeter.result.Reasons;

/** Finds each piece of evidence for zero loss that a round lacks. */
public record RoundRules(Rounds rounds, int number, RoundObservation observed) {

  void checkEvidence(Reasons reasons) {
    boolean external = rounds.recording.trial().hasExternalManager();
    checkFault(assessFault(external, rounds.observations, rounds.history, number), reasons);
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

  public static FaultEvidence assessFault(
      boolean externalManager, Observations observed, RoleHistory history, int number) {
    RoundObservation round = observed.getRound(number);
    List<String> unplanned = new ArrayList<>();
    observed.unplannedFaults().forEach(fault -> unplanned.add(fault.describeFault()));
    // The primary must be the initial one, or the one that the previous round read.
    long faultMillis =
        round.findFirstInjection().map(StepObservation::startMillis).orElse(round.findEndMillis());
    long startMillis = number == 1 ? Long.MIN_VALUE : observed.getRound(number - 1).findEndMillis();
    if (number == 1
        || !history.listPrimaries(startMillis).equals(history.listPrimaries(faultMillis))) {
      history.listPromotions(startMillis, faultMillis).stream()
          .skip(number == 1 ? 1 : 0)
          .forEach(promotion -> unplanned.add(promotion.node() + " was promoted before the fault"));
    }
    for (ServerObservation server : observed.finalServers()) {
      if (!observed.servers().contains(server)) {
        unplanned.add("the version or settings of " + server.node() + " changed after set-up");
      }
    }
    StepRules steps = new StepRules(externalManager, history, round.steps(), round.findEndMillis());
    return new FaultEvidence(round.completed(), steps.assessSteps(), unplanned, List.of());
  }

  static void checkFault(@Nullable FaultEvidence fault, Reasons reasons) {
    if (fault == null) {
      reasons.add(Deficiency.NO_FAULT_EVIDENCE);
      return;
    }
    if (fault.steps().isEmpty()) {
      reasons.add(Deficiency.NO_STEP);
    }
    fault.steps().stream()
        .filter(step -> !step.effective())
        .forEach(step -> reasons.add(Deficiency.STEP_WITHOUT_EFFECT, step.step(), step.detail()));
    if (!fault.completed()) {
      reasons.add(Deficiency.STEPS_UNFINISHED);
    }
    fault.unplannedDatabaseFaults().forEach(text -> reasons.add(Deficiency.UNPLANNED_FAULT, text));
  }

  IdentitySet getAcks(String node) {
    return rounds.getAcks(number, node);
  }

  Map<Integer, Marker> getMarkers(String step) {
    return rounds.markers.apply(Marker.qualifyStep(number, step));
  }
}

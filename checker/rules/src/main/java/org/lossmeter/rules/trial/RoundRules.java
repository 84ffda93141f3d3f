package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.FaultEvidence;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.result.ReasonDetail;
import org.lossmeter.result.Reasons;

/** Finds each piece of evidence for zero loss that a round lacks. */
public record RoundRules(Rounds rounds, int number, RoundObservation observed) {

  /** Returns the nodes whose acks name a process or term that no poll saw as primary. */
  public Set<String> listUnobservedPrimaries() {
    return new UnobservedPrimaries(this, new PrimaryAcks(this))
        .listCandidates().stream()
            .filter(UnobservedPrimaries.Candidate::certain)
            .map(UnobservedPrimaries.Candidate::node)
            .collect(Collectors.toSet());
  }

  void checkEvidence(Reasons reasons) {
    TrialFacts facts = TrialFacts.of(rounds.recording.trial(), rounds.observations, rounds.history);
    checkFault(assessFault(facts, rounds.observations, number), reasons);
    if (number > rounds.recordedRoundCount) {
      return;
    }
    rounds.history.listNodes().stream()
        .filter(node -> !wasDescribed(node))
        .forEach(node -> reasons.add(ReasonDetail.SERVER_UNOBSERVED, node));
    rounds.observations.servers().stream()
        .flatMap(server -> Stream.ofNullable(server.settings().get(ServerObservation.UNREAD_FILES)))
        .distinct()
        .forEach(files -> reasons.add(ReasonDetail.SERVER_FILE_UNREAD, files));
    LoadRules load = new LoadRules(this, facts, reasons);
    load.checkHarness();
    StepObservation first = observed.findFirstInjection().orElse(null);
    if (first == null) {
      reasons.add(ReasonDetail.NO_STEP);
      reasons.add(ReasonDetail.NO_PROMOTION);
      load.checkAcksWithoutFault();
    } else {
      ManagerFailureRule.checkRound(this, first.startMillis(), reasons);
      StepTimingRules timing =
          new StepTimingRules(observed, rounds.observations.roles(), rounds.history);
      timing.checkSteps(first, reasons);
      timing.checkImmediateRestart(rounds.recording.trial().settings(), reasons);
      observed.steps().forEach(step -> PowerCutRule.checkStep(step, reasons));
      checkAgentPauses(first.startMillis(), reasons);
      load.checkAcks(first);
      ApplicationRules.checkRound(this, first, reasons);
      load.checkClientAccess(observed.findReferenceStep().orElseThrow());
      new FailoverRules(this, rounds.history, reasons).checkFailover();
    }
  }

  /** A loss that is known without the final read also needs its row in a campaign. */
  void checkUnplannedEvents(Reasons reasons) {
    TrialFacts facts = TrialFacts.of(rounds.recording.trial(), rounds.observations, rounds.history);
    new UnplannedRules(facts, rounds.observations, number)
        .describeEvents()
        .forEach(text -> reasons.add(ReasonDetail.UNPLANNED_FAULT, text));
  }

  /** A paused agent stalls the links that it relays, which changes the fault. */
  private void checkAgentPauses(long faultMillis, Reasons reasons) {
    long endMillis =
        Math.max(
            Objects.requireNonNullElse(observed.effectsEndMillis(), observed.findEndMillis()),
            observed.promotion() == null ? 0 : observed.promotion().millis());
    for (Event event : rounds.agentPauses) {
      long resumeMillis = event.readNumber(Event.MILLIS, 0);
      long pauseMillis = event.readNumber(EventKinds.PAUSE_MILLIS, 0);
      if (resumeMillis > faultMillis && event.readStartMillis() < endMillis) {
        reasons.add(ReasonDetail.AGENT_PAUSED, event.node(), pauseMillis);
      }
    }
  }

  private boolean wasDescribed(String node) {
    return rounds.observations.servers().stream().anyMatch(server -> server.node().equals(node));
  }

  public static FaultEvidence assessFault(TrialFacts facts, Observations observed, int number) {
    RoundObservation round = observed.getRound(number);
    return new FaultEvidence(
        round.completed(),
        new StepRules(facts, round.steps(), round.findEndMillis()).assessSteps(),
        new UnplannedRules(facts, observed, number).describeEvents(),
        List.of());
  }

  static void checkFault(@Nullable FaultEvidence fault, Reasons reasons) {
    if (fault == null) {
      reasons.add(ReasonDetail.NO_FAULT_EVIDENCE);
      return;
    }
    if (fault.steps().isEmpty()) {
      reasons.add(ReasonDetail.NO_STEP);
    }
    fault.steps().stream()
        .filter(step -> !step.effective())
        .forEach(step -> reasons.add(ReasonDetail.STEP_WITHOUT_EFFECT, step.step(), step.detail()));
    if (!fault.completed()) {
      reasons.add(ReasonDetail.STEPS_UNFINISHED);
    }
    fault
        .unplannedDatabaseFaults()
        .forEach(text -> reasons.add(ReasonDetail.UNPLANNED_FAULT, text));
  }

  /**
   * Returns the step whose primary a failover must replace. That is the reference step, unless an
   * earlier step had put a node in that role that served no client.
   */
  Optional<StepObservation> findFailoverStep() {
    boolean idlePrimary =
        rounds
            .history
            .findOldPrimary(observed)
            .filter(primary -> getAcksUntilRead(primary.node()).isEmpty())
            .isPresent();
    return idlePrimary ? observed.findFirstInjection() : observed.findReferenceStep();
  }

  Optional<RoleObservation> findOldPrimary() {
    return findFailoverStep().flatMap(step -> rounds.history.findLastPrimary(step.startMillis()));
  }

  /** Returns the end of the previous round, or 0. */
  long findStartMillis() {
    return number == 1 ? 0 : rounds.observations.getRound(number - 1).findEndMillis();
  }

  ClientSlots getSlots() {
    return ClientSlots.of(rounds.recording.trial().settings());
  }

  /** Omits the application's acks, which are no evidence of load. */
  IdentitySet getAcks(String node) {
    return getSlots().selectProbeWrites(rounds.getAcks(number, node));
  }

  /** Likewise. */
  IdentitySet getAcksUntilRead(String node) {
    return getSlots().selectProbeWrites(rounds.getAcksUntilRead(number, node));
  }

  Map<Integer, Marker> getMarkers(String step) {
    return rounds.markers.apply(Marker.qualifyStep(number, step));
  }
}

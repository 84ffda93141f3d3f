package org.lossmeter.simulation.trial;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.Phase;
import org.lossmeter.coordinator.attempt.AttemptInfo;
import org.lossmeter.coordinator.attempt.AttemptPoll;
import org.lossmeter.coordinator.attempt.AttemptSupervisor;
import org.lossmeter.coordinator.attempt.CollectionSimulation;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Recording;
import org.lossmeter.rules.history.SegmentList;
import org.lossmeter.rules.history.UncommittedHistory;
import org.lossmeter.rules.trial.InvalidityRules;
import org.lossmeter.settings.AttemptPlan;

/** Polls the agents of one attempt, and lets the production {@link AttemptSupervisor} decide. */
final class SimulatedCoordinator {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_MISSED_POLLS = 5;

  private final TrialEnvironment environment;
  private final AttemptSupervisor supervisor;
  private final Consumer<AttemptPlan> controllerMover;
  private final Map<Endpoint, Integer> missedPollCounts = new HashMap<>();
  private final SegmentList segments = new SegmentList();
  private AttemptProgress progress;
  private Recording recording;
  private CollectionSimulation collection;

  SimulatedCoordinator(TrialEnvironment environment, Consumer<AttemptPlan> controllerMover) {
    this.environment = environment;
    this.controllerMover = controllerMover;
    supervisor = new AttemptSupervisor(environment.plan());
  }

  /** Returns null until the attempt has ended. */
  Recording getRecording() {
    return recording;
  }

  /** Returns null unless the attempt has ended without a committed recording. */
  CollectionSimulation getCollection() {
    return collection;
  }

  void followAttempt() {
    AttemptPoll poll = pollAgents();
    Duration elapsed = Duration.ofNanos(environment.getSimulator().getNowNanos());
    Optional<Invalidity> end =
        supervisor.findEnd(
            poll, progress, elapsed, InvalidityRules.describeLostAgents("the leases expired"));
    if (end.isPresent()) {
      recording =
          collectRecording(
              poll,
              progress != null && progress.abort() != null
                  ? end.get()
                  : poll.confirmMajority(
                      end.get(), () -> environment.ledger().confirmMajority().isDone()));
      return;
    }
    if (supervisor.moveLostController(poll, elapsed)) {
      controllerMover.accept(supervisor.getPlan());
    }
    environment.getSimulator().scheduleTask(POLL_INTERVAL_NANOS, this::followAttempt);
  }

  private AttemptPoll pollAgents() {
    Map<Endpoint, AttemptStatus> statuses = new LinkedHashMap<>();
    Set<Endpoint> lostAgents = new LinkedHashSet<>();
    environment
        .machines()
        .forEach(
            (endpoint, machine) -> {
              if (!machine.isReachable()) {
                if (missedPollCounts.merge(endpoint, 1, Integer::sum) > MAX_MISSED_POLLS) {
                  lostAgents.add(endpoint);
                }
                return;
              }
              missedPollCounts.remove(endpoint);
              AttemptStatus status =
                  machine
                      .serveCall(machine.getAgent()::getAttempt)
                      .exceptionally(rejection -> null)
                      .join();
              if (status == null || !status.active()) {
                lostAgents.add(endpoint);
              }
              if (status != null) {
                statuses.put(endpoint, status);
                segments.addAll(machine.getAgent().segments);
              }
            });
    AttemptStatus controllerStatus = statuses.get(getControllerAgent());
    if (controllerStatus != null && controllerStatus.progress() != null) {
      progress = controllerStatus.progress();
    }
    return new AttemptPoll(
        supervisor.getPlan(),
        progress == null ? Phase.SETUP : progress.phase(),
        statuses,
        lostAgents);
  }

  private Recording collectRecording(AttemptPoll poll, Invalidity invalidity) {
    return poll.statuses().keySet().stream()
        .map(agent -> environment.machines().get(agent).getAgent().getCommitted())
        .filter(Objects::nonNull)
        .findFirst()
        .orElseGet(
            () ->
                createInvalidRecording(
                    poll, isBeforeFault(poll) ? invalidity.markBeforeFault() : invalidity));
  }

  private boolean isBeforeFault(AttemptPoll poll) {
    AttemptPlan plan = supervisor.getPlan();
    return poll.phase() != Phase.DONE
        && !poll.hasFaultBegun()
        && poll.statuses()
            .keySet()
            .containsAll(
                plan.controllerGeneration() > 0 ? plan.getAgents() : List.of(getControllerAgent()));
  }

  private Recording createInvalidRecording(AttemptPoll poll, Invalidity invalidity) {
    Map<Endpoint, SegmentList> segmentsByAgent = new LinkedHashMap<>();
    for (Endpoint agent : poll.statuses().keySet()) {
      segmentsByAgent.put(agent, new SegmentList());
      segmentsByAgent.get(agent).addAll(environment.machines().get(agent).getAgent().segments);
    }
    collection = new CollectionSimulation(supervisor.getPlan(), segmentsByAgent);
    return UncommittedHistory.createRecording(
        AttemptInfo.of(environment.plan()).createInvalidRecord(invalidity), List.of(), segments);
  }

  private Endpoint getControllerAgent() {
    return supervisor.getPlan().getProcess(ControllerLinks.CONTROLLER).agent();
  }
}

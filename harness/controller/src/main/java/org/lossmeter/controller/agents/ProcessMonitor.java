package org.lossmeter.controller.agents;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.async.LoadClock;
import org.lossmeter.controller.async.Timers;
import org.lossmeter.controller.log.ControllerLog;
import org.lossmeter.controller.log.LogSequence;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/**
 * Polls every agent, which also keeps it from stopping the attempt, and turns the replies into
 * timed {@link UnplannedFault}s. Each agent has its own loop, so a silent one delays no other.
 */
public final class ProcessMonitor {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(10);

  private final AttemptPlan plan;
  private final AgentGroup agents;
  private final Timers timers;
  private final LoadClock clock;

  private final Map<String, Sample> samples = new TreeMap<>();
  private final Map<String, ProcessStatus> statuses = new TreeMap<>();
  private final List<UnplannedFault> savedFaults = new ArrayList<>();
  private final List<UnplannedFault> unsavedFaults = new ArrayList<>();
  private final AgentContacts contacts;
  private final ControllerMoves moves;
  private final LogSequence<Checkpoint> checkpointLog;
  private Runnable periodicListener = () -> {};

  /** The counters of a process at the last poll that its agent answered. */
  record Sample(long millis, Map<UnplannedFault.Kind, Long> counts) {
    long getCount(UnplannedFault.Kind kind) {
      return counts.getOrDefault(kind, 0L);
    }
  }

  /**
   * The faults since the previous checkpoint, and the state from which a replacement controller
   * continues.
   */
  record Checkpoint(
      List<UnplannedFault> faults,
      Map<String, Sample> samples,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
          List<ControllerMoves.Move> moves) {}

  public ProcessMonitor(
      AttemptPlan plan, AgentGroup agents, Timers timers, LoadClock clock, ControllerLog log) {
    this.plan = plan;
    this.agents = agents;
    this.timers = timers;
    this.clock = clock;

    this.contacts = new AgentContacts(timers);
    this.moves = new ControllerMoves(agents, timers);
    this.checkpointLog = new LogSequence<>(log, "processes/", Checkpoint.class);
  }

  /** Calls {@code listener} after each periodic poll of an agent. */
  public void startPolling(Consumer<ProcessReport> listener) {
    periodicListener = () -> listener.accept(getReport());
    agents.getAll().forEach(this::startPollingAgent);
  }

  /** Follows the ledger nodes to their machines in {@code newPlan}. */
  public void updatePlan(AttemptPlan newPlan) {
    for (ProcessPlan node : newPlan.getProcesses(Role.LEDGER)) {
      statuses.computeIfPresent(
          node.name(), (name, status) -> status.address().equals(node.address()) ? status : null);
    }
    agents.updatePlan(newPlan).forEach(this::startPollingAgent);
  }

  /** The polls end when {@code agent} no longer hosts a process. */
  private void startPollingAgent(AgentPort agent) {
    timers.repeatInBackground(
        POLL_INTERVAL,
        () ->
            awaitReplyOrLoss(agent, periodicListener)
                .thenApply(unused -> !agents.getAll().contains(agent)));
  }

  /** Adopts the checkpoints of earlier controllers. Call it once the load's clock runs. */
  public void startRecording() {
    plan.processes().stream()
        .filter(
            process ->
                plan.settings().database().cluster() == null || !process.role().isUnderTest())
        .forEach(process -> samples.put(process.name(), new Sample(0, Map.of())));
    List<ControllerMoves.Move> savedMoves = List.of();
    for (Checkpoint saved : checkpointLog.recoverValues()) {
      savedFaults.addAll(saved.faults());
      samples.putAll(saved.samples());
      savedMoves = saved.moves();
    }
    Sample controller = Objects.requireNonNull(samples.get(ControllerMoves.CONTROLLER));
    List<AgentPort> formerAgents = agents.listFormerControllerAgents();
    if (savedMoves.size() < formerAgents.size()) {
      contacts.addEarlierSilence(
          formerAgents.get(formerAgents.size() - 1),
          Duration.ofMillis(plan.controllerSilenceMillis()));
    }
    moves.startPolling(savedMoves, controller, clock.getMillis());
  }

  /** Polls the agents of {@code processes}, and returns the status of those that were reported. */
  public CompletableFuture<List<ProcessStatus>> pollProcesses(Collection<String> processes) {
    return pollHosts(processes, clock.getMillis())
        .thenApply(
            unused -> processes.stream().map(statuses::get).filter(Objects::nonNull).toList());
  }

  /** Polls every agent, and waits only briefly for those that host nothing but ledger nodes. */
  public CompletableFuture<ProcessReport> requestReport() {
    return agents
        .callAll(agent -> pollAgent(agent, clock.getMillis()))
        .thenApply(unused -> getReport());
  }

  /** Polls the ledger nodes that are down in {@code earlier}, whose statuses may be outdated. */
  public CompletableFuture<Optional<String>> confirmMajorityLoss(ProcessReport earlier) {
    return pollHosts(earlier.listFailedLedgerNodes(), clock.getMillis())
        .thenApply(unused -> getReport().retainDownSince(earlier).findMajorityLoss());
  }

  /** Separates the faults of a round whose read ended at {@code readEndMillis} from later ones. */
  public CompletableFuture<?> saveCheckpoint(long readEndMillis) {
    return pollHosts(agents.listNonLedgerProcesses(), readEndMillis)
        .thenCompose(unused -> decideCheckpoint());
  }

  private CompletableFuture<?> decideCheckpoint() {
    Checkpoint checkpoint =
        new Checkpoint(List.copyOf(unsavedFaults), Map.copyOf(samples), moves.listMoves());
    savedFaults.addAll(unsavedFaults);
    unsavedFaults.clear();
    return checkpointLog.appendValue(checkpoint);
  }

  /**
   * Polls the agents that the attempt needs, or ran its controller on, until each has replied or is
   * lost.
   */
  public CompletableFuture<Void> awaitRepliesOrLosses() {
    return awaitRepliesOrLosses(agents.listRequiredAgents());
  }

  CompletableFuture<Void> awaitRepliesOrLosses(List<AgentPort> needed) {
    return Futures.awaitAll(
        Stream.concat(
            needed.stream().map(agent -> awaitReplyOrLoss(agent, () -> {})),
            moves.listPendingPolls().stream()));
  }

  private CompletableFuture<Void> awaitReplyOrLoss(AgentPort agent, Runnable pollListener) {
    return timers.repeatUntil(
        AgentContacts.RETRY_INTERVAL, () -> checkReplyOrLoss(agent, pollListener));
  }

  private CompletableFuture<Boolean> checkReplyOrLoss(AgentPort agent, Runnable pollListener) {
    return pollAgent(agent, clock.getMillis())
        .thenRun(pollListener)
        .thenApply(unused -> !contacts.isSilent(agent));
  }

  /**
   * Returns whether an agent of {@link #awaitRepliesOrLosses} has stopped replying, and is not lost
   * yet.
   */
  public boolean hasSilentAgent() {
    return agents.listRequiredAgents().stream().anyMatch(contacts::isSilent)
        || !moves.listPendingPolls().isEmpty();
  }

  public boolean isLost(AgentPort agent) {
    return contacts.isLost(agent);
  }

  /** Returns the agents that replied to their last poll, and run the attempt. */
  public List<AgentPort> listResponsiveAgents() {
    return agents.getAll().stream()
        .filter(agent -> !contacts.isSilent(agent) && !contacts.isLost(agent))
        .toList();
  }

  /** Leaves out the failures that only ended an earlier controller. */
  List<UnplannedFault> listFaultsOfCurrentMachines() {
    return Stream.concat(savedFaults.stream(), unsavedFaults.stream())
        .filter(
            fault ->
                !fault.process().equals(ControllerMoves.CONTROLLER)
                    || fault.kind() != UnplannedFault.Kind.AGENT_RESTARTED)
        .toList();
  }

  public List<UnplannedFault> listFaults() {
    return Stream.of(savedFaults, unsavedFaults, moves.listFaults()).flatMap(List::stream).toList();
  }

  /** Returns what the last polls reported. */
  public ProcessReport getReport() {
    return new ProcessReport(plan, new TreeMap<>(statuses));
  }

  private CompletableFuture<Void> pollHosts(Collection<String> processes, long millis) {
    return Futures.awaitAll(
        agents.getHosts(processes).stream().map(agent -> pollAgent(agent, millis)));
  }

  private CompletableFuture<Void> pollAgent(AgentPort agent, long millis) {
    // A poll from before startRecording has no valid time.
    boolean recording = !samples.isEmpty();
    return contacts
        .pollAgent(agent)
        .thenAccept(
            reply -> {
              List<String> hosted = agents.listHostedProcesses(agent);
              hosted.forEach(statuses::remove);
              for (ProcessStatus status : reply.map(AttemptStatus::processes).orElse(List.of())) {
                if (status.role() != Role.LEDGER || hosted.contains(status.name())) {
                  statuses.put(status.name(), status);
                }
              }
              if (recording) {
                hosted.forEach(process -> recordPoll(process, millis));
              }
            });
  }

  private void recordPoll(String process, long pollMillis) {
    Sample previous = samples.get(process);
    if (previous == null) {
      return;
    }
    // A fault that is seen after a checkpoint must end after it, even in the same millisecond.
    long millis = Math.max(previous.millis() + 1, pollMillis);
    ProcessStatus status = statuses.get(process);
    boolean lost = contacts.isLost(agents.getHost(process));
    if (lost || status == null) {
      addFault(
          lost ? UnplannedFault.Kind.AGENT_LOST : UnplannedFault.Kind.AGENT_UNREACHABLE,
          process,
          previous.millis(),
          millis);
      return;
    }
    // A restarted agent counts from 0 again.
    boolean restarted =
        status.getUnplannedCount(UnplannedFault.Kind.AGENT_RESTARTED)
            > previous.getCount(UnplannedFault.Kind.AGENT_RESTARTED);
    Map<UnplannedFault.Kind, Long> counts = new EnumMap<>(UnplannedFault.Kind.class);
    for (UnplannedFault.Kind kind : UnplannedFault.Kind.values()) {
      long knownCount = restarted ? 0 : previous.getCount(kind);
      if (status.getUnplannedCount(kind) > knownCount) {
        addFault(kind, process, previous.millis(), millis);
      }
      counts.put(kind, Math.max(knownCount, status.getUnplannedCount(kind)));
    }
    counts.values().removeIf(count -> count == 0);
    samples.put(process, new Sample(Math.max(previous.millis(), pollMillis), counts));
  }

  /** Extends the fault of the previous poll, if that reported the same. */
  private void addFault(
      UnplannedFault.Kind kind, String process, long startMillis, long endMillis) {
    Optional<UnplannedFault> continued =
        unsavedFaults.stream()
            .filter(fault -> fault.kind() == kind && fault.process().equals(process))
            .filter(fault -> fault.overlaps(startMillis - 1, Long.MAX_VALUE))
            .findFirst();
    continued.ifPresent(unsavedFaults::remove);
    unsavedFaults.add(
        new UnplannedFault(
            kind,
            process,
            "",
            continued.map(UnplannedFault::startMillis).orElse(startMillis),
            Math.max(endMillis, continued.map(UnplannedFault::endMillis).orElse(endMillis))));
  }
}

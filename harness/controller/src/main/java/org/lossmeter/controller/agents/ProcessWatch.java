package org.lossmeter.controller.agents;

import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.async.LoadClock;
import org.lossmeter.controller.async.Timers;
import org.lossmeter.controller.log.ControllerLog;
import org.lossmeter.controller.log.LogKey;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.rules.trial.HarnessFailureRules;
import org.lossmeter.settings.AttemptPlan;

/**
 * Polls every agent, which also renews the attempt's leases, and turns the replies into timed
 * {@link UnplannedFault}s. Each agent has its own loop, so a silent one delays no other.
 */
public final class ProcessWatch {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(10);

  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private final AttemptPlan plan;
  private final AgentGroup agents;
  private final Timers timers;
  private final LoadClock clock;
  private final ControllerLog log;
  private final Map<String, Sample> samples = new TreeMap<>();
  private final Map<String, ProcessStatus> statuses = new TreeMap<>();
  private final List<UnplannedFault> savedFaults = new ArrayList<>();
  private final List<UnplannedFault> unsavedFaults = new ArrayList<>();
  private final Map<AgentPort, Long> silenceStartNanos = new HashMap<>();
  private final Set<AgentPort> lostAgents = new HashSet<>();
  private int checkpointCount;

  /** The counters of a process at the last poll that its agent answered. */
  record Sample(long millis, Map<UnplannedFault.Kind, Long> counts) {
    long getCount(UnplannedFault.Kind kind) {
      return counts.getOrDefault(kind, 0L);
    }
  }

  /** The faults since the previous checkpoint, and the samples from which a successor continues. */
  record Checkpoint(List<UnplannedFault> faults, Map<String, Sample> samples) {}

  public ProcessWatch(
      AttemptPlan plan, AgentGroup agents, Timers timers, LoadClock clock, ControllerLog log) {
    this.plan = plan;
    this.agents = agents;
    this.timers = timers;
    this.clock = clock;
    this.log = log;
  }

  /** Calls {@code listener} after each periodic poll of an agent. */
  public void startPolling(Consumer<ProcessReport> listener) {
    for (AgentPort agent : agents.getAll()) {
      timers.superviseTask(
          timers.repeatUntil(
              POLL_INTERVAL,
              () ->
                  pollAgent(agent, clock.getMillis())
                      .thenRun(() -> listener.accept(getReport()))
                      .thenApply(unused -> false)));
    }
  }

  /** Adopts the checkpoints of earlier controllers. Call it once the load's clock runs. */
  public void startRecording() {
    plan.processes().stream()
        .filter(
            process ->
                plan.settings().database().cluster() == null || !process.role().isUnderTest())
        .forEach(process -> samples.put(process.name(), new Sample(0, Map.of())));
    for (Optional<Checkpoint> saved = log.findRecovered(getNextKey());
        saved.isPresent();
        saved = log.findRecovered(getNextKey())) {
      savedFaults.addAll(saved.get().faults());
      samples.putAll(saved.get().samples());
      checkpointCount++;
    }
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

  /** Separates the faults of a round whose read ended at {@code readEndMillis} from later ones. */
  public CompletableFuture<?> saveCheckpoint(long readEndMillis) {
    return pollHosts(agents.listNonLedgerProcesses(), readEndMillis)
        .thenCompose(
            unused -> {
              Checkpoint checkpoint =
                  new Checkpoint(List.copyOf(unsavedFaults), Map.copyOf(samples));
              LogKey<Checkpoint> key = getNextKey();
              checkpointCount++;
              savedFaults.addAll(unsavedFaults);
              unsavedFaults.clear();
              return log.decideValue(key, checkpoint);
            });
  }

  /** Polls the agents that the attempt needs until each has replied or is lost. */
  public CompletableFuture<Void> awaitRepliesOrLosses() {
    return Futures.awaitAll(
        agents.getHosts(agents.listNonLedgerProcesses()).stream().map(this::awaitReplyOrLoss));
  }

  private CompletableFuture<Void> awaitReplyOrLoss(AgentPort agent) {
    return timers.repeatUntil(
        RETRY_INTERVAL,
        () -> pollAgent(agent, clock.getMillis()).thenApply(unused -> !isSilent(agent)));
  }

  /** Returns whether an agent that the attempt needs has stopped replying, and is not lost yet. */
  public boolean hasSilentAgent() {
    return agents.getHosts(agents.listNonLedgerProcesses()).stream().anyMatch(this::isSilent);
  }

  private boolean isSilent(AgentPort agent) {
    return silenceStartNanos.containsKey(agent) && !lostAgents.contains(agent);
  }

  public List<UnplannedFault> listFaults() {
    return Stream.concat(savedFaults.stream(), unsavedFaults.stream()).toList();
  }

  private ProcessReport getReport() {
    return new ProcessReport(plan, new TreeMap<>(statuses));
  }

  private CompletableFuture<Void> pollHosts(Collection<String> processes, long millis) {
    return Futures.awaitAll(
        agents.getHosts(processes).stream().map(agent -> pollAgent(agent, millis)));
  }

  private CompletableFuture<Void> pollAgent(AgentPort agent, long millis) {
    // A poll from before startRecording has no valid time.
    boolean recording = !samples.isEmpty();
    long requestNanos = timers.getNanos();
    return timers
        .awaitReply(agent.getAttempt(), AgentGroup.REPLY_TIMEOUT)
        .handle(
            (reply, failure) -> {
              recordContact(agent, requestNanos, reply, failure);
              List<String> hosted = agents.listHostedProcesses(agent);
              hosted.forEach(statuses::remove);
              if (reply != null) {
                reply.processes().forEach(status -> statuses.put(status.name(), status));
              }
              if (recording) {
                hosted.forEach(process -> recordPoll(process, millis));
              }
              return null;
            });
  }

  private void recordContact(
      AgentPort agent,
      long requestNanos,
      @Nullable AttemptStatus reply,
      @Nullable Throwable failure) {
    boolean lost;
    if (reply != null) {
      silenceStartNanos.remove(agent);
      lost = !reply.active();
    } else {
      // The silence runs from one failure to a later request, so that one late timeout is no loss.
      long startNanos = silenceStartNanos.computeIfAbsent(agent, absent -> timers.getNanos());
      lost =
          isRefusal(failure)
              || HarnessFailureRules.isLost(Duration.ofNanos(requestNanos - startNanos));
    }
    if (lost) {
      lostAgents.add(agent);
    } else {
      lostAgents.remove(agent);
    }
  }

  /** A subclass of {@link ConnectException} reports a timeout. */
  private static boolean isRefusal(@Nullable Throwable failure) {
    return failure != null
        && (failure.getClass() == ConnectException.class || isRefusal(failure.getCause()));
  }

  private void recordPoll(String process, long pollMillis) {
    Sample previous = samples.get(process);
    if (previous == null) {
      return;
    }
    // A fault that is seen after a checkpoint must end after it, even in the same millisecond.
    long millis = Math.max(previous.millis() + 1, pollMillis);
    ProcessStatus status = statuses.get(process);
    boolean lost = lostAgents.contains(agents.getHost(process));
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

  private LogKey<Checkpoint> getNextKey() {
    return new LogKey<>("processes/" + checkpointCount, Checkpoint.class);
  }
}

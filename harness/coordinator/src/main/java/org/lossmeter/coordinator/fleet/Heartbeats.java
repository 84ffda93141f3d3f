package org.lossmeter.coordinator.fleet;

import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.lossmeter.control.AgentApi;
import org.lossmeter.control.MachineInfo;

/**
 * Probes every agent from one timer thread. A heartbeat refreshes the machine's capacity and makes
 * a missing claim, which fences an older coordinator on machines that join late.
 */
final class Heartbeats {
  private static final long INTERVAL_SECONDS = 3;
  private static final long PROBE_TIMEOUT_SECONDS = 20;

  /** Longer than the failure detector waits: on a congested network, a late reply still counts. */
  private static final long REPLY_TIMEOUT_SECONDS = 60;

  private final Collection<Machine> machines;
  private final Reservations reservations;
  private final Consumer<String> log;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  /** Starts at the wall clock, so that it also exceeds the claims on unreachable agents. */
  private final AtomicLong generation = new AtomicLong(System.currentTimeMillis());

  private volatile boolean fenced;

  /** Empty before the start and after the stop. */
  private volatile String runId = "";

  Heartbeats(Collection<Machine> machines, Reservations reservations, Consumer<String> log) {
    this.machines = machines;
    this.reservations = reservations;
    this.log = log;
  }

  /** Raises the generation above a predecessor's, whatever its clock was. Call before starting. */
  void observeClaim(MachineInfo info) {
    generation.accumulateAndGet(info.generation() + 1, Math::max);
  }

  /** Returns once the first heartbeat has completed on every machine that is not lost. */
  void start(String newRunId) {
    runId = newRunId;
    probeMachines(machines.stream().filter(machine -> !machine.isLost()).toList());

    timer.scheduleWithFixedDelay(
        () -> sendHeartbeats(), INTERVAL_SECONDS, INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  /** Sends a heartbeat to each of {@code recipients}, and waits for the replies. */
  void probeMachines(Collection<Machine> recipients) {
    recipients.stream()
        .map(
            machine ->
                sendHeartbeat(machine)
                    .completeOnTimeout(false, PROBE_TIMEOUT_SECONDS, TimeUnit.SECONDS))
        .toList()
        .forEach(CompletableFuture::join);
  }

  long getGeneration() {
    return generation.get();
  }

  boolean isFenced() {
    return fenced;
  }

  /** Also releases the claims, so that the next run need not wait for them to expire. */
  void stop() {
    timer.shutdownNow();
    if (!runId.isEmpty()) {
      runId = "";
      machines.stream()
          .filter(machine -> !machine.isLost())
          .map(
              machine ->
                  renewClaim(machine).completeOnTimeout(false, INTERVAL_SECONDS, TimeUnit.SECONDS))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private CompletableFuture<Boolean> renewClaim(Machine machine) {
    return machine
        .getClient()
        .getApi()
        .renewClaim(generation.get(), runId)
        .orTimeout(REPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .handle((renewed, failure) -> failure == null);
  }

  private void sendHeartbeats() {
    for (Machine machine : machines) {
      sendHeartbeat(machine);
    }
  }

  /** Returns whether the agent answered. A failure counts as a missed heartbeat. */
  private CompletableFuture<Boolean> sendHeartbeat(Machine machine) {
    if (machine.recordHeartbeatSent()) {
      log.accept("Machine " + machine.getEndpoint() + " is lost; continuing without it.");
    }
    AgentApi api = machine.getClient().getApi();
    return api.getMachine()
        .orTimeout(REPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .thenCompose(
            info -> {
              if (info.generation() > generation.get()) {
                fenced = true;
              }
              reservations.updateCapacity(machine.getEndpoint(), info);
              return info.generation() == generation.get()
                  ? CompletableFuture.allOf()
                  : api.claim(generation.get()).orTimeout(REPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            })
        .thenCompose(claimed -> renewClaim(machine))
        .handle(
            (renewed, failure) -> {
              if (failure == null && machine.recordHeartbeatReply()) {
                log.accept("Machine " + machine.getEndpoint() + " is reachable.");
              }
              return failure == null;
            });
  }
}

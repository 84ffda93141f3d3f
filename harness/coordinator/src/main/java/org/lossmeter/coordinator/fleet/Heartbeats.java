package org.lossmeter.coordinator.fleet;

import java.io.IOException;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.lossmeter.control.AgentApi;
import org.lossmeter.control.AgentClient;
import org.lossmeter.control.MachineInfo;

/**
 * Probes every agent from one timer thread. A heartbeat refreshes the machine's capacity and makes
 * a missing claim, which fences an older coordinator on machines that join late.
 */
final class Heartbeats {
  static final long INTERVAL_SECONDS = 3;
  private static final long PROBE_TIMEOUT_SECONDS = 20;

  /** Longer than the failure detector waits: on a congested network, a late reply still counts. */
  private static final long REPLY_TIMEOUT_SECONDS = 60;

  private final Membership membership;
  private final Reservations reservations;
  private final Consumer<String> log;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  /** Starts at the wall clock, so that it also exceeds the claims on unreachable agents. */
  private final AtomicLong generation = new AtomicLong(System.currentTimeMillis());

  private volatile boolean fenced;

  /** Empty before the start and after the stop. */
  private volatile String runId = "";

  Heartbeats(Membership membership, Reservations reservations, Consumer<String> log) {
    this.membership = membership;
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
    probeMachines(membership.listMembers().stream().filter(machine -> !machine.isLost()).toList());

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

  /** Asks an added agent to accept this run. */
  CompletableFuture<Void> joinRun(AgentClient client) {
    String currentRunId = runId;
    return fenced || currentRunId.isEmpty()
        ? CompletableFuture.failedFuture(new IOException("this run has ended"))
        : client
            .getApi()
            .joinRun(generation.get(), currentRunId)
            .orTimeout(PROBE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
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
      membership.listMembers().stream()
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
    for (Machine machine : membership.listMembers()) {
      if (!machine.isReleased()) {
        sendHeartbeat(machine);
      }
    }
  }

  /** Returns whether the agent answered. A failure counts as a missed heartbeat. */
  private CompletableFuture<Boolean> sendHeartbeat(Machine machine) {
    if (machine.recordHeartbeatSent()
        && !(machine.isRemoved() && reservations.isIdle(machine.getEndpoint()))) {
      log.accept("Machine " + machine.getEndpoint() + " is lost; continuing without it.");
    }
    AgentApi api = machine.getClient().getApi();
    return api.getMachine()
        .orTimeout(REPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .thenCompose(
            info -> {
              if (machine.isRemoved() && info.generation() != generation.get()) {
                // The operator has given the machine to another run, or has reinstalled it.
                machine.markReleased();
                throw new CompletionException(
                    new IOException(machine.getEndpoint() + " has left this run"));
              }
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

package org.lossmeter.failover;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.ManagerApi;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.Failures;
import org.lossmeter.network.EventLoops;
import org.lossmeter.process.EventLog;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link FailoverStateMachine} against a real cluster. The state machine is confined to one
 * event loop, and each blocking {@link ClusterAdmin} call has its own thread, so a node that hangs
 * delays no other node. Thread-safe.
 */
public final class FailoverManager implements ManagerApi, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailoverManager.class);

  /** A refused fence is repeated at every tick. */
  private static final int MAX_EVENTS_PER_COMMAND = 2;

  private final ClusterAdmin admin;
  private final EventLog eventLog;
  private final FailoverStateMachine stateMachine;
  private final EventLoop loop = EventLoops.createGroup(1, "failover").next();
  private final ExecutorService commandExecutor;
  private final List<CompletableFuture<Void>> pendingSwitchovers = new ArrayList<>();
  private final Map<NodeCommand, Integer> failureCounts = new ConcurrentHashMap<>();
  private final Future<?> ticks;

  /** Starts to manage the database nodes of {@code plan}. The caller closes {@code admin}. */
  public FailoverManager(AttemptPlan plan, ClusterAdmin admin, EventLog eventLog) {
    this.admin = admin;
    this.eventLog = eventLog;
    List<String> nodes = plan.getProcesses(Role.DATABASE).stream().map(ProcessPlan::name).toList();
    commandExecutor =
        Executors.newFixedThreadPool(nodes.size(), new DefaultThreadFactory("node-command", true));
    stateMachine =
        new FailoverStateMachine(
            nodes, plan.settings(), admin.getPositionUnit(), new ClusterOutput());
    ticks =
        loop.scheduleWithFixedDelay(
            () -> runDecision(() -> stateMachine.handleTick(System.nanoTime())),
            0,
            stateMachine.getTickInterval().toNanos(),
            TimeUnit.NANOSECONDS);
  }

  /** Completes once a new primary has confirmed its role. */
  @Override
  public CompletableFuture<Void> requestSwitchover() {
    return CompletableFuture.supplyAsync(this::startSwitchover, loop)
        .thenCompose(Function.identity());
  }

  private CompletableFuture<Void> startSwitchover() {
    stateMachine.requestSwitchover();
    CompletableFuture<Void> promotion = new CompletableFuture<>();
    pendingSwitchovers.add(promotion);
    return promotion;
  }

  private void handleProbeResult(
      NodeCommand probe, @Nullable NodeStatus status, @Nullable Throwable failure) {
    if (failure == null) {
      stateMachine.handleReply(probe, status, System.nanoTime());
    } else if (Failures.unwrapFailure(failure) instanceof IOException) {
      stateMachine.handleFailure(probe);
    } else {
      throw new IllegalStateException(probe + " failed unexpectedly", failure);
    }
  }

  private void runCommand(NodeCommand command) {
    try {
      NodeStatus status = callAdmin(command);
      submitDecision(() -> stateMachine.handleReply(command, status, System.nanoTime()));
    } catch (IOException e) {
      LOGGER.warn("{} failed: {}", command, e.toString());
      recordFailure(command, e);
      submitDecision(() -> stateMachine.handleFailure(command));
    }
  }

  /** Only a node that has just answered is promoted, whereas a fence may well meet a dead one. */
  private void recordFailure(NodeCommand command, IOException failure) {
    boolean ownFailure =
        command instanceof NodeCommand.Promote
            || (command instanceof NodeCommand.Fence && failure instanceof PermanentSetupException);
    if (ownFailure && failureCounts.merge(command, 1, Integer::sum) <= MAX_EVENTS_PER_COMMAND) {
      eventLog.record(
          EventKinds.COMMAND_FAILED,
          command.node(),
          Map.of("error", String.valueOf(failure.getMessage())));
    }
  }

  private @Nullable NodeStatus callAdmin(NodeCommand command) throws IOException {
    LOGGER.info("{}", command);
    if (command instanceof NodeCommand.Fence fence) {
      return admin.fence(fence.node(), fence.term());
    }
    if (command instanceof NodeCommand.Promote promote) {
      admin.promote(promote.node(), promote.term(), promote.replicas(), promote.applyBacklog());
    } else if (command instanceof NodeCommand.Repoint repoint) {
      admin.repoint(repoint.node(), repoint.term(), repoint.primary());
    }
    return null;
  }

  private synchronized void submitDecision(Runnable decision) {
    if (!loop.isShuttingDown()) {
      loop.execute(() -> runDecision(decision));
    }
  }

  /** A scheduled executor would swallow an exception and leave the cluster unmanaged. */
  private synchronized void runDecision(Runnable decision) {
    try {
      if (!loop.isShuttingDown()) {
        decision.run();
      }
    } catch (RuntimeException | Error e) {
      Thread.currentThread()
          .getUncaughtExceptionHandler()
          .uncaughtException(Thread.currentThread(), e);
    }
  }

  @Override
  public synchronized void close() {
    ticks.cancel(false);
    EventLoops.shutDownGroup(loop);
    commandExecutor.shutdownNow();
  }

  private final class ClusterOutput implements FailoverStateMachine.Output {
    @Override
    public void sendCommand(NodeCommand command) {
      if (command instanceof NodeCommand.Probe) {
        admin
            .requestStatus(command.node(), loop)
            .whenComplete(
                (status, failure) ->
                    submitDecision(() -> handleProbeResult(command, status, failure)));
      } else {
        commandExecutor.execute(() -> runCommand(command));
      }
    }

    @Override
    public void recordEvent(String kind, String node, Map<String, String> details) {
      eventLog.record(kind, node, details);
      if (kind.equals(EventKinds.PROMOTION)) {
        pendingSwitchovers.forEach(promotion -> promotion.complete(null));
        pendingSwitchovers.clear();
      }
    }
  }
}

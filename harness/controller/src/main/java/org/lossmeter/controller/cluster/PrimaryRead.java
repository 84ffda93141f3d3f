package org.lossmeter.controller.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.common.Failures;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.rules.trial.InvalidityRules;
import org.lossmeter.rules.trial.UnreachableSuccessors;

/**
 * Reads the node that clients would now use: the only writable one, whatever its term. A read that
 * a restart or an election overlaps is repeated. A former primary is not read while {@link
 * UnreachableSuccessors} names a node.
 */
public final class PrimaryRead<T> {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);

  private final TrialContext context;
  private final RoleMonitor monitor;
  private final SettleCondition settleCondition;
  private final List<StepObservation> steps;
  private final Supplier<List<StepObservation>> harnessSteps;
  private final Function<String, CompletableFuture<T>> reader;
  private long successorDeadlineMillis = Long.MAX_VALUE;

  /** Has either {@code read} and the reader's {@code value}, or {@code failure}. */
  public record Result<T>(
      @Nullable ReadObservation read, @Nullable T value, @Nullable Invalidity failure) {
    public static <T> Result<T> ofFailure(Invalidity failure) {
      return new Result<>(null, null, failure);
    }
  }

  /** {@code reader} reads the node with the given name. {@code steps} are those of the round. */
  public PrimaryRead(
      TrialContext context,
      SettleCondition settleCondition,
      List<StepObservation> steps,
      Supplier<List<StepObservation>> harnessSteps,
      Function<String, CompletableFuture<T>> reader) {
    this.context = context;
    this.monitor = context.monitor();
    this.settleCondition = settleCondition;
    this.steps = steps;
    this.harnessSteps = harnessSteps;
    this.reader = reader;
  }

  /**
   * Returns the first uninterrupted read. Failures are retried for {@code failover.deadline} after
   * the first.
   */
  public CompletableFuture<Result<T>> readPrimary() {
    return attemptRead()
        .exceptionallyCompose(
            failure ->
                context
                    .timers()
                    .callWithRetries(
                        "the read", context.getFailoverSettings().deadline(), this::attemptRead))
        .exceptionally(
            failure ->
                Result.ofFailure(
                    InvalidityRules.describeFailedRead(Failures.describeFailure(failure))));
  }

  /** A cluster that does not settle is still read, so that its loss is counted. */
  private CompletableFuture<Result<T>> attemptRead() {
    return monitor
        .probeReachableNodes()
        .thenCompose(unused -> settleCondition.awaitSettled())
        .thenCompose(
            settled ->
                monitor.waitUntil(
                    context.getFailoverSettings().settleTime(),
                    () -> monitor.listPrimaries().size() == 1))
        .thenCompose(found -> pollSuccessorsAndRead(List.of()));
  }

  /** Another successor can go silent while the agents of {@code polledNodes} reply. */
  private CompletableFuture<Result<T>> pollSuccessorsAndRead(List<String> polledNodes) {
    List<RoleObservation> primaries = monitor.listPrimaries();
    if (primaries.size() != 1) {
      return CompletableFuture.completedFuture(describeUnreadableCluster(primaries));
    }
    List<String> candidates = createSuccessorRules().listCandidates();
    if (!polledNodes.containsAll(candidates)) {
      return context
          .processMonitor()
          .pollProcesses(candidates)
          .thenCompose(unused -> pollSuccessorsAndRead(candidates));
    }
    List<String> successors = listUnreachableSuccessors();
    return successors.isEmpty()
        ? readNode(primaries.get(0))
        : awaitSuccessors(primaries.get(0), successors);
  }

  private CompletableFuture<Result<T>> awaitSuccessors(
      RoleObservation formerPrimary, List<String> successors) {
    long nowMillis = context.clock().getMillis();
    successorDeadlineMillis =
        Math.min(
            successorDeadlineMillis,
            nowMillis + context.getFailoverSettings().deadline().toMillis());
    Duration timeout = Duration.ofMillis(successorDeadlineMillis - nowMillis);
    Invalidity failure =
        InvalidityRules.describeUnreachableSuccessors(formerPrimary.node(), successors);
    return monitor
        .waitUntil(timeout, () -> listUnreachableSuccessors().isEmpty())
        .thenCompose(
            reachable ->
                reachable
                    ? attemptRead()
                    : CompletableFuture.completedFuture(Result.ofFailure(failure)));
  }

  private List<String> listUnreachableSuccessors() {
    return createSuccessorRules().listNodes(context.processMonitor().listFaults());
  }

  private UnreachableSuccessors createSuccessorRules() {
    return new UnreachableSuccessors(monitor.getHistory(), steps, harnessSteps.get());
  }

  private Result<T> describeUnreadableCluster(List<RoleObservation> primaries) {
    return Result.ofFailure(
        InvalidityRules.describeUnreadableCluster(
            primaries.stream().map(RoleObservation::node).toList(), listReachableNodes()));
  }

  /** Reads once, and fails unless {@code primary} was the only promotion throughout. */
  private CompletableFuture<Result<T>> readNode(RoleObservation primary) {
    String node = primary.node();
    boolean settled = settleCondition.findPrimary().isPresent();
    long startMillis = context.clock().getMillis();
    return reader
        .apply(node)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    new IOException(
                        "reading " + node + " failed: " + Failures.describeFailure(failure),
                        failure)))
        .thenCompose(
            value ->
                confirmRead(primary, startMillis, settled)
                    .thenApply(read -> new Result<>(read, value, null)));
  }

  /** A node that the read has kept busy may need a second request to reply. */
  private CompletableFuture<ReadObservation> confirmRead(
      RoleObservation primary, long startMillis, boolean wasSettled) {
    return monitor
        .probeReachableNodes()
        .thenCompose(
            unused -> monitor.waitUntil(REPLY_TIMEOUT, () -> !monitor.listPrimaries().isEmpty()))
        .thenCompose(
            unused -> {
              long endMillis = context.clock().getMillis();
              boolean uninterrupted =
                  monitor.getHistory().isUninterrupted(primary, startMillis, endMillis)
                      && (!wasSettled || settleCondition.findPrimary().isPresent());
              return uninterrupted
                  ? CompletableFuture.completedFuture(
                      new ReadObservation(primary.node(), startMillis, endMillis))
                  : CompletableFuture.failedFuture(
                      new IOException(
                          "a restart or an election overlapped the read of " + primary.node()));
            });
  }

  private List<String> listReachableNodes() {
    return monitor.listStatuses().stream().map(NodeStatus::node).toList();
  }
}

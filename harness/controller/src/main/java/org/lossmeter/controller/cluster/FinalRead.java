package org.lossmeter.controller.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.common.Failures;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.port.RecordingPort;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.ServerObservation;

/**
 * Reads the node that clients would now use: the only writable one, whatever its term. A read that
 * a restart or an election overlaps is repeated.
 */
public final class FinalRead {
  /** Limits the wait until the primary has applied its own log. */
  private static final Duration APPLY_TIMEOUT = Duration.ofMinutes(2);

  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(10);

  private final TrialContext context;
  private final RoleMonitor monitor;
  private final RecordingPort recording;
  private final SettleCondition settleCondition;

  /** Either {@code read} or {@code failure} is null. */
  public record Result(
      @Nullable ReadObservation read,
      boolean logReadable,
      List<ServerObservation> servers,
      @Nullable Invalidity failure) {
    static Result ofFailure(Reason reason, String detail) {
      return new Result(null, false, List.of(), new Invalidity(reason, detail));
    }
  }

  public FinalRead(TrialContext context, RecordingPort recording, SettleCondition settleCondition) {
    this.context = context;
    this.monitor = context.monitor();
    this.recording = recording;
    this.settleCondition = settleCondition;
  }

  /**
   * Returns the first uninterrupted read. Failures are retried for {@code failover.deadline} after
   * the first.
   */
  public CompletableFuture<Result> readPrimary() {
    return attemptRead()
        .exceptionallyCompose(
            failure ->
                context
                    .timers()
                    .callWithRetries(
                        "the final read",
                        context.getFailoverSettings().deadline(),
                        this::attemptRead))
        .exceptionally(
            failure ->
                Result.ofFailure(Reason.FINAL_READ_FAILED, Failures.describeFailure(failure)));
  }

  /** A cluster that does not settle is still read, so that its loss is counted. */
  private CompletableFuture<Result> attemptRead() {
    return monitor
        .probeReachableNodes()
        .thenCompose(unused -> settleCondition.awaitSettled())
        .thenCompose(
            settled ->
                monitor.waitUntil(
                    context.getFailoverSettings().settleTime(),
                    () -> monitor.listPrimaries().size() == 1))
        .thenCompose(
            found -> {
              List<RoleObservation> primaries = monitor.listPrimaries();
              return primaries.size() == 1
                  ? readNode(primaries.get(0))
                  : CompletableFuture.completedFuture(describeUnreadableCluster(primaries));
            });
  }

  private Result describeUnreadableCluster(List<RoleObservation> primaries) {
    return primaries.isEmpty()
        ? Result.ofFailure(
            Reason.NO_PRIMARY,
            "there is no primary among the reachable nodes " + listReachableNodes())
        : Result.ofFailure(
            Reason.MULTIPLE_PRIMARIES,
            "the failover tool left the primaries "
                + primaries.stream().map(RoleObservation::node).toList());
  }

  private CompletableFuture<Result> readNode(RoleObservation primary) {
    String node = primary.node();
    boolean settled = settleCondition.findPrimary().isPresent();
    long startMillis = context.clock().getMillis();
    return context
        .timers()
        .awaitReply(
            context.cluster().prepareFinalRead(node, APPLY_TIMEOUT),
            APPLY_TIMEOUT.plus(REPLY_TIMEOUT))
        .thenCompose(unused -> recording.readRows(node))
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    new IOException(
                        "reading " + node + " failed: " + Failures.describeFailure(failure),
                        failure)))
        .thenCompose(
            logReadable ->
                context
                    .timers()
                    .collectReplies(
                        listReachableNodes(), REPLY_TIMEOUT, context.cluster()::describeServer)
                    .thenCompose(
                        servers ->
                            confirmRead(primary, startMillis, settled)
                                .thenApply(
                                    read ->
                                        new Result(
                                            read,
                                            logReadable,
                                            List.copyOf(servers.values()),
                                            null))));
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
                  monitor.listPrimaries().equals(List.of(primary))
                      && monitor.getHistory().listPromotions(startMillis, endMillis).isEmpty()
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

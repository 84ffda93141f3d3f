package org.lossmeter.controller.round;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.cluster.PrimaryRead;
import org.lossmeter.controller.cluster.RoleMonitor;
import org.lossmeter.controller.cluster.SettleCondition;
import org.lossmeter.controller.log.LogKey;
import org.lossmeter.recording.observation.RoleObservation;

/**
 * Reads each primary that is elected while the fault goes on, before a failback or a rejoin can
 * hide its loss. No step waits for these reads, so a short-lived primary stays unread.
 */
final class IntermediateReads {
  private static final Duration ACK_TIMEOUT = Duration.ofSeconds(2);

  private final TrialContext context;
  private final RoundPlan round;
  private final RoundReader reader;
  private final List<RoundRead> reads = new ArrayList<>();
  private CompletableFuture<?> lastDecision = Futures.createCompleted();
  private @Nullable RoleObservation lastPromotion;
  private boolean stopped;

  /** Adopts the reads of earlier controllers. */
  IntermediateReads(TrialContext context, RoundPlan round, RoundReader reader) {
    this.context = context;
    this.round = round;
    this.reader = reader;
    for (Optional<RoundRead> read = context.log().findRecovered(getNextKey());
        read.isPresent();
        read = context.log().findRecovered(getNextKey())) {
      reads.add(read.get());
    }
  }

  /**
   * Starts a read for each promotion after {@code faultMillis} that is the only one while {@code
   * due} holds.
   */
  void startWatching(long faultMillis, BooleanSupplier due) {
    RoleMonitor monitor = context.monitor();
    context
        .timers()
        .superviseTask(
            context
                .timers()
                .waitUntil(
                    () -> {
                      if (!stopped && due.getAsBoolean()) {
                        monitor
                            .findElectedPrimary(
                                lastPromotion == null ? faultMillis : lastPromotion.millis())
                            .filter(promotion -> monitor.listPrimaries().equals(List.of(promotion)))
                            .ifPresent(this::readPrimary);
                      }
                      return stopped;
                    }));
  }

  /** Abandons the unfinished reads, and returns the others once they are decided. */
  CompletableFuture<List<RoundRead>> stopWatching() {
    stopped = true;
    return lastDecision.thenApply(unused -> List.copyOf(reads));
  }

  /** A failed read leaves the primary unread, which the rules see. */
  private void readPrimary(RoleObservation promotion) {
    lastPromotion = promotion;
    new PrimaryRead<>(
            context,
            new SettleCondition(context, promotion.millis(), Duration.ZERO),
            this::scanNode)
        .readNode(promotion)
        .thenAccept(
            result -> {
              if (!stopped) {
                saveRead(
                    Objects.requireNonNull(result.value())
                        .createRead(Objects.requireNonNull(result.read())));
              }
            });
  }

  /**
   * The cluster has not settled, so {@code node} may have a successor that the controller cannot
   * reach, and lack its acks. Only a node that clients still use after the checkpoint is compared
   * with them.
   */
  private CompletableFuture<RoundReader.Scan> scanNode(String node) {
    return reader
        .scanNode(node, RowReader.NO_CURSOR)
        .thenCompose(
            scan ->
                context
                    .timers()
                    .awaitReply(context.workers().awaitAck(node), ACK_TIMEOUT)
                    .thenApply(unused -> scan));
  }

  private void saveRead(RoundRead read) {
    LogKey<RoundRead> key = getNextKey();
    reads.add(read);
    lastDecision =
        CompletableFuture.allOf(lastDecision, reader.publishLoss(read))
            .thenCompose(unused -> context.log().decideValue(key, read));
    context.timers().superviseTask(lastDecision);
  }

  private LogKey<RoundRead> getNextKey() {
    return round.createKey("read/" + reads.size(), RoundRead.class);
  }
}

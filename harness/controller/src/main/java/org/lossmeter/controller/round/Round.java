package org.lossmeter.controller.round;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.cluster.SettleCondition;
import org.lossmeter.controller.fault.HarnessFaults;
import org.lossmeter.controller.log.DecisionProposal;
import org.lossmeter.controller.log.LogKey;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;

/**
 * One injection of the trial's fault under a running load, until the cluster has settled and its
 * primary can be read.
 */
public final class Round {
  /** How long clients may need to find a new primary, beyond {@code load.timeout}. */
  private static final Duration RECONNECT_TIMEOUT = Duration.ofSeconds(2);

  private final TrialContext context;
  private final RoundPlan plan;
  private final HarnessFaults harnessFaults;
  private final Publisher publisher;
  private final FaultStage faultStage;
  private final IntermediateReads intermediateReads;
  private @Nullable PromotionCounters promotionCounters;

  /** Null until the effects have ended. */
  private @Nullable RoundReport faultReport;

  /** Leaves the round's possible findings with the agents. */
  interface Publisher {
    /** Precedes the decision of the last read of {@code report}. */
    CompletableFuture<?> proposeRead(
        DecisionProposal decision, CompletableFuture<?> stepEffects, Supplier<RoundReport> report);

    /** Precedes the decision of a {@code report} that withholds the fault. */
    CompletableFuture<?> proposeDegradation(DecisionProposal decision, RoundReport report);

    /** Follows the decision of an intermediate read. */
    void publishReads();
  }

  /** Adopts what earlier controllers decided for the round. */
  Round(
      TrialContext context,
      RoundPlan plan,
      HarnessFaults harnessFaults,
      RoundReader reader,
      Publisher publisher) {
    this.publisher = publisher;
    this.context = context;
    this.plan = plan;
    this.harnessFaults = harnessFaults;
    this.faultStage = new FaultStage(context, plan, harnessFaults, this::monitorPromotions);
    this.intermediateReads =
        new IntermediateReads(
            context, plan, reader, this::createReadStore, publisher::publishReads);
    this.faultReport = context.log().findRecovered(getEndKey()).orElse(null);
  }

  /** Returns the steps and the decided reads so far. */
  RoundReport describeProgress() {
    return Objects.requireNonNullElseGet(faultReport, faultStage::describeProgress)
        .withIntermediateReads(intermediateReads.listDecidedReads());
  }

  /** Updates the steps' effects for {@link #describeProgress}. */
  CompletableFuture<Void> fetchEffects() {
    return faultReport == null ? faultStage.fetchEffects() : Futures.createCompleted();
  }

  private DecisionProposal.Store createReadStore(RoundRead read) {
    List<RoundRead> reads =
        Stream.concat(intermediateReads.listDecidedReads().stream(), Stream.of(read)).toList();
    return decision ->
        publisher.proposeRead(
            decision, fetchEffects(), () -> describeProgress().withIntermediateReads(reads));
  }

  private CompletableFuture<RoundReport> decideEnd(RoundReport report) {
    DecisionProposal.Store store =
        report.degraded()
            ? decision -> publisher.proposeDegradation(decision, report)
            : DecisionProposal.Store.NONE;
    return context.log().decideValue(getEndKey(), report, store);
  }

  private LogKey<RoundReport> getEndKey() {
    return plan.createKey("end", RoundReport.class);
  }

  /** Returns the condition that must hold before the primary of {@code round} is read. */
  public static SettleCondition createSettleCondition(
      TrialContext context, RoundObservation round) {
    Duration settleTime = context.getFailoverSettings().settleTime();
    if (round.findFirstInjection().isEmpty()) {
      return new SettleCondition(context, 0, Duration.ZERO);
    }
    return new SettleCondition(
        context,
        Objects.requireNonNullElseGet(round.effectsEndMillis(), context.clock()::getMillis),
        settleTime);
  }

  /** Returns whether this controller or an earlier one may have injected a step. */
  boolean hasFaultBegun() {
    return faultStage.hasBegun();
  }

  /**
   * The load is steady from {@code steadyMillis}, and the first step is due at {@code dueMillis}.
   */
  CompletableFuture<RoundReport> runFault(long steadyMillis, long dueMillis) {
    return context
        .log()
        .findRecovered(getEndKey())
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> faultStage.runStage(steadyMillis, dueMillis).thenCompose(this::decideEnd))
        .thenApply(
            report -> {
              faultReport = report;
              harnessFaults.signalReferenceStep();
              report
                  .observation()
                  .findFirstInjection()
                  .ifPresent(step -> monitorPromotions(step.startMillis()));
              if (promotionCounters != null) {
                promotionCounters.updateCounters();
              }
              return report;
            });
  }

  /**
   * Waits until the cluster has settled and its primary has acknowledged writes, or that has timed
   * out. Returns {@code report} with the counters at the last promotion and the reads so far.
   */
  CompletableFuture<RoundReport> awaitSettled(RoundReport report) {
    PromotionCounters counters = promotionCounters;
    if (counters == null) {
      return CompletableFuture.completedFuture(
          report.withSettlement(plan.draw(), report.observation().promotion(), List.of()));
    }
    return awaitServingPrimary(report, counters);
  }

  /**
   * Returns {@code report}, with the step of {@link NodeReturn} if the cluster needed it to settle.
   */
  CompletableFuture<RoundReport> awaitNodeReturn(RoundReport report) {
    PromotionCounters counters = promotionCounters;
    if (counters == null) {
      return CompletableFuture.completedFuture(report);
    }
    context.progress().setActivity("waiting for the cluster to settle");
    return restartDeadNodesIfDue(report.observation(), counters).thenApply(report::withObservation);
  }

  private CompletableFuture<RoundObservation> restartDeadNodesIfDue(
      RoundObservation round, PromotionCounters counters) {
    NodeReturn nodeReturn = new NodeReturn(context, plan);
    if (nodeReturn.hasBegun()) {
      return nodeReturn.restartDeadNodes(round);
    }
    SettleCondition condition = createSettleCondition(context, round);
    return condition
        .awaitSettled()
        .thenCompose(
            settled ->
                settled && nodeReturn.isDueWithoutAck()
                    ? awaitAcknowledgment(condition, counters)
                        .thenApply(unused -> !hasNewAck(condition, counters))
                    : CompletableFuture.completedFuture(!settled && nodeReturn.isDue()))
        .thenCompose(
            due ->
                due
                    ? nodeReturn.restartDeadNodes(round)
                    : CompletableFuture.completedFuture(round));
  }

  private CompletableFuture<RoundReport> awaitServingPrimary(
      RoundReport report, PromotionCounters counters) {
    faultReport = report;
    SettleCondition condition = createSettleCondition(context, report.observation());
    return condition
        .awaitSettled()
        .thenCompose(
            settled ->
                settled
                    ? awaitAcknowledgment(condition, counters)
                    : CompletableFuture.completedFuture(false))
        .thenCompose(
            acknowledged -> {
              counters.stopMonitoring();
              return counters.updateCounters();
            })
        .thenCompose(
            promotion ->
                intermediateReads
                    .stopMonitoring()
                    .thenApply(
                        reads ->
                            report
                                .withSettlement(plan.draw(), promotion, reads)
                                .withBlockedReads(intermediateReads.listBlockedNodes())));
  }

  private void monitorPromotions(long faultMillis) {
    if (promotionCounters == null) {
      promotionCounters =
          new PromotionCounters(context, plan.getIdPrefix() + "promotion/", faultMillis);
      promotionCounters.startMonitoring();
      intermediateReads.startMonitoring(faultMillis, faultStage::mayChangePrimary);
    }
  }

  /**
   * A primary may need {@code failover.deadline} for a replica to catch up, but only if one is
   * reachable. Clients that await the former primary reconnect only after {@code load.timeout}.
   */
  private CompletableFuture<Boolean> awaitAcknowledgment(
      SettleCondition condition, PromotionCounters counters) {
    Duration reconnectTime = context.plan().settings().load().timeout().plus(RECONNECT_TIMEOUT);
    long reconnectedMillis = context.clock().getMillis() + reconnectTime.toMillis();
    Duration timeout =
        Collections.max(
            List.of(
                context.getFailoverSettings().deadline(),
                reconnectTime.minusMillis(context.clock().getMillis() - condition.fromMillis())));
    return context
        .monitor()
        .waitAcrossGaps(
            condition.fromMillis(),
            timeout,
            Duration.ZERO,
            () ->
                hasNewAck(condition, counters)
                    || (context.monitor().listStatuses().size() <= 1
                        && context.clock().getMillis() >= reconnectedMillis));
  }

  private boolean hasNewAck(SettleCondition condition, PromotionCounters counters) {
    CompletableFuture<LoadObservation> atPromotion = counters.updateCounters();
    return atPromotion.isDone()
        && condition
            .findPrimary()
            .map(RoleObservation::node)
            .filter(
                node ->
                    context.workers().getKnownCounters().countAcknowledgedBy(node)
                        > atPromotion.join().countAcknowledgedBy(node))
            .isPresent();
  }
}

package org.lossmeter.settings;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.common.fact.ReferenceStep;

/** When the rounds of a trial are due, as offsets from the start of its load. */
public record RoundSchedule(TrialSettings settings) {
  /** Measured at 790; see journal/bugs/controller-heap-with-many-clients.md. */
  private static final long CONTROLLER_BYTES_PER_CLIENT_ROUND = 1024;

  private static final long MIN_STEADY_MILLIS = 1_000;
  private static final long MAX_STEADY_MILLIS = 5_000;

  private static final long MAX_WARM_UP_SECONDS = 20;

  /** The warm-up takes at most this fraction of the load. */
  private static final int WARM_UP_DIVISOR = 20;

  /** A round is delayed by up to this fraction of the interval between rounds. */
  private static final int JITTER_DIVISOR = 10;

  private static final Duration READ_AND_RESTORE_ESTIMATE = Duration.ofSeconds(2);

  /** The election and the clients' reconnection; see journal/campaign-tail.md for both figures. */
  private static final Duration PROMOTION_ESTIMATE = Duration.ofMillis(500);

  private static final Duration RESTART_ESTIMATE = Duration.ofMillis(1_200);
  private static final int ESTIMATE_DRAW_COUNT = 16;

  /** The controller ends the rounds when its ledger decisions reach this size. */
  private static final long MAX_DECISION_BYTES = 7L << 20;

  /** A round's decisions hold each node's roles and each step's effects; see journal/rounds.md. */
  private static final int DECISION_BYTES_PER_NODE = 1_500;

  private static final int DECISION_BYTES_PER_STEP = 1_200;

  /** A worker is a peer of link steps, and has a checkpoint in each read. */
  private static final int DECISION_BYTES_PER_WORKER_STEP = 3;

  private static final int DECISION_BYTES_PER_WORKER = 20;

  /** A round has about 15 samples of each worker. */
  private static final long CONTROLLER_BYTES_PER_WORKER_ROUND = 4096;

  /**
   * Spreads the rounds evenly from {@code fault.at} to the end of the load. {@code round} counts
   * from 1. A round begins later if its predecessor has not ended.
   */
  public Duration computeOffset(int round) {
    FaultSettings fault = settings.fault();
    if (round == 1 && (fault.count() == 1 || fault.at() != null)) {
      return settings.computeFaultOffset();
    }
    Duration first =
        Objects.requireNonNullElse(fault.at(), computeWarmUp().plus(computeSteadyTime()));
    long intervalMillis =
        Math.max(0, settings.load().computeDuration().minus(first).toMillis() / fault.count());
    long jitterMillis =
        new SplittableRandom(settings.seed() ^ ((long) round << Integer.SIZE))
            .nextLong(intervalMillis / JITTER_DIVISOR + 1);
    return first.plusMillis((round - 1) * intervalMillis + jitterMillis);
  }

  /**
   * Like {@link #computeOffset(int)}, for a load that has these counters at {@code elapsed}. {@code
   * load.writes} makes up for skipped slots, so the round is postponed by their time, up to the
   * load's configured duration.
   */
  public Duration computeOffset(int round, Duration elapsed, long sentCount, long skippedCount) {
    LoadSettings load = settings.load();
    if (load.writes() == null) {
      return computeOffset(round);
    }
    // A burst makes up for skipped slots. Neither counter includes a worker that has not replied.
    double missingCount =
        Math.min((double) skippedCount, load.computeSlotsThrough(elapsed.toNanos()) - sentCount);
    double delayedCount = Math.max(0, Math.min(missingCount, (double) load.writes()));
    return computeOffset(round).plusMillis(Math.round(1e3 * delayedCount / load.rate()));
  }

  /** Returns the shortest load between a restore and the next round's first step. */
  public Duration computeSteadyTime() {
    if (settings.load().isSaturating()) {
      return Duration.ofMillis(MAX_STEADY_MILLIS);
    }
    long intervalMillis = settings.load().computeDuration().toMillis() / settings.fault().count();
    return Duration.ofMillis(
        Math.max(MIN_STEADY_MILLIS, Math.min(MAX_STEADY_MILLIS, intervalMillis)));
  }

  /** Returns how long the load probably runs. It does not depend on the seed. */
  public Duration estimateLoadDuration() {
    Duration configured = settings.load().computeDuration();
    Duration outages =
        computeMean(this::estimateDisconnectedTime).multipliedBy(settings.fault().count());
    // load.writes makes up for the slots that outages skip.
    return coverRounds(settings.load().writes() == null ? configured : configured.plus(outages));
  }

  /**
   * Returns the controller's live heap for the rounds' markers, samples and reads, with one read
   * per round.
   */
  public long estimateControllerBytes() {
    return (CONTROLLER_BYTES_PER_CLIENT_ROUND * settings.load().clients()
            + CONTROLLER_BYTES_PER_WORKER_ROUND * settings.load().workers())
        * settings.fault().count();
  }

  /** Returns how many writes the load probably issues at most. It does not depend on the seed. */
  public long estimateWriteCount() {
    LoadSettings load = settings.load();
    return load.computeWriteCount(coverRounds(load.computeDuration()));
  }

  /** Returns how many rounds probably fit into the ledger. It does not depend on the seed. */
  public long estimateMaxCount() {
    long stepCount = streamSampleSteps().count();
    long roundBytes =
        DECISION_BYTES_PER_STEP * stepCount / ESTIMATE_DRAW_COUNT
            + (long) DECISION_BYTES_PER_NODE * settings.database().nodes();
    long workerBytes =
        settings.load().workers()
            * (DECISION_BYTES_PER_WORKER
                + DECISION_BYTES_PER_WORKER_STEP * stepCount / ESTIMATE_DRAW_COUNT);
    // Compression frees half of roundBytes for the workers.
    return MAX_DECISION_BYTES / Math.max(roundBytes, roundBytes / 2 + workerBytes);
  }

  /** Returns {@code loadDuration}, or the probable end of the last round if that is later. */
  public Duration coverRounds(Duration loadDuration) {
    return coverRounds(loadDuration, 1);
  }

  /**
   * Like {@link #coverRounds(Duration)}, for rounds that take {@code slowdown} times as long
   * because of their reads and restores. A single round has neither under load.
   */
  public Duration coverRounds(Duration loadDuration, double slowdown) {
    int count = settings.fault().count();
    double factor = count == 1 ? 1 : slowdown;
    Duration round = Duration.ofNanos(Math.round(estimateRoundDuration().toNanos() * factor));
    // A round's duration includes the steady time before it.
    Duration firstStep =
        count == 1 || settings.fault().at() != null
            ? settings.computeMaxFaultOffset()
            : computeSteadyTime();
    return Collections.max(
        List.of(
            loadDuration, firstStep.minus(computeSteadyTime()).plus(round.multipliedBy(count))));
  }

  /** The load before the first round's steady time, in which the processes compile their code. */
  private Duration computeWarmUp() {
    return Duration.ofSeconds(
        Math.min(
            MAX_WARM_UP_SECONDS, settings.load().computeDuration().toSeconds() / WARM_UP_DIVISOR));
  }

  private Stream<List<FaultStep>> streamSampleRounds() {
    return IntStream.rangeClosed(1, ESTIMATE_DRAW_COUNT)
        .mapToObj(round -> RoundDraw.drawRound(settings.withSeed(0), round).steps());
  }

  private Stream<FaultStep> streamSampleSteps() {
    return streamSampleRounds().flatMap(List::stream);
  }

  private Duration computeMean(Function<List<FaultStep>, Duration> estimator) {
    return streamSampleRounds()
        .map(estimator)
        .reduce(Duration.ZERO, Duration::plus)
        .dividedBy(ESTIMATE_DRAW_COUNT);
  }

  /** Clients keep sending to a primary that is paused or cut off, but not to one that has died. */
  private Duration estimateDisconnectedTime(List<FaultStep> steps) {
    List<FaultStep> remainder =
        steps.stream().dropWhile(step -> !step.name().equals(ReferenceStep.NAME)).toList();
    long restartCount = remainder.stream().filter(step -> step.action() == Action.RESTART).count();
    return remainder.isEmpty() || !remainder.get(0).hasImpact(ActionProperties.Impact.EXIT)
        ? Duration.ZERO
        : Collections.max(
            List.of(
                settings.failover().detectionTimeout().plus(PROMOTION_ESTIMATE),
                sumWaits(remainder.stream()).plus(RESTART_ESTIMATE.multipliedBy(restartCount))));
  }

  private static Duration sumWaits(Stream<FaultStep> steps) {
    return steps
        .filter(step -> step.action() == Action.WAIT)
        .map(step -> Objects.requireNonNullElse(step.duration(), Duration.ZERO))
        .reduce(Duration.ZERO, Duration::plus);
  }

  private Duration estimateRoundDuration() {
    return computeSteadyTime()
        .plus(computeMean(this::estimateFaultDuration))
        .plus(settings.failover().settleTime())
        .plus(READ_AND_RESTORE_ESTIMATE);
  }

  /** Returns the time from the first step until the failover, or until the last effect ends. */
  private Duration estimateFaultDuration(List<FaultStep> steps) {
    Duration elapsed = Duration.ZERO;
    Duration effectsEnd = Duration.ZERO;
    for (FaultStep step : steps) {
      Duration duration = Objects.requireNonNullElse(step.duration(), Duration.ZERO);
      if (step.action() == Action.HEAL) {
        effectsEnd = Duration.ZERO;
      } else if (step.action() == Action.WAIT) {
        elapsed = step.awaitsCondition() ? elapsed : elapsed.plus(duration);
      } else if (step.action() != Action.EXTERNAL) {
        effectsEnd = Collections.max(List.of(effectsEnd, elapsed.plus(duration)));
      }
    }
    return Collections.max(
        List.of(effectsEnd, elapsed.plus(settings.failover().detectionTimeout())));
  }
}

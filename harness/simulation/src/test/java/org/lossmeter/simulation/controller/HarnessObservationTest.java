package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.recording.observation.HarnessObservation;
import org.lossmeter.rules.trial.OfferRule;
import org.lossmeter.rules.trial.RoundLoad;

/** A stall begins at 10 s, and database-2 is promoted at 13 s. */
class HarnessObservationTest {
  private static final String STALL =
      "{action: link-stall, target: primary, peers: replicas, duration: 60s}";

  @ParameterizedTest
  @ValueSource(longs = {0, 1_500})
  void recordsAnOutageAtTheEndOfALongFault(long outageMillis) {
    FakeTrial trial = createTrial(STALL);
    trial.runAt(70_000 - outageMillis, () -> trial.worker.stopped = outageMillis > 0);
    trial.runAt(72_000, () -> trial.worker.stopped = false);

    RoundLoad load = trial.runLoad();
    HarnessObservation harness = load.observed().harness();

    assertThat(harness.scheduled()).isBetween(64_700L, 65_100L);
    assertThat(harness.scheduled() - harness.offered()).isCloseTo(outageMillis, within(300L));
    assertThat(new OfferRule(load).computeOutageMillis()).isCloseTo(outageMillis, within(300L));
  }

  @Test
  void countsTheRefusalsAtTheConnectionLimitFromTheFirstInjection() {
    FakeTrial trial = createTrial(STALL);
    trial.runAt(2_000, () -> trial.worker.limitRefusalCount += 5);
    trial.runAt(30_000, () -> trial.worker.limitRefusalCount++);

    assertThat(trial.runRound().harness().limitRefusalCount()).isEqualTo(1);
  }

  @Test
  void missedPollsAreNoOutage() {
    FakeTrial trial = createTrial(STALL);
    trial.runAt(30_000, () -> trial.worker.replyDelayMillis = 5_000);
    trial.runAt(35_000, () -> trial.worker.replyDelayMillis = 0);

    assertThat(new OfferRule(trial.runLoad()).computeOutageMillis()).isLessThan(50);
  }

  @ParameterizedTest
  @CsvSource({"none, 0", "controller, 800", "worker, 0", "agent, 800", "action, 0"})
  void recordsWhatDelaysALaterStep(String cause, long expectedMillis) {
    FakeTrial trial = createTrial(STALL, "{action: wait, duration: 2s}", FakeTrial.KILL);
    trial.runAt(
        11_950,
        () -> {
          if (cause.equals("controller")) {
            trial.stopController(12_800);
          }
          trial.worker.markerDelayMillis = cause.equals("worker") ? 800 : 0;
          trial.agent.stepReplyDelayMillis = List.of("agent", "action").contains(cause) ? 800 : 0;
          trial.agent.eventDelayMillis = cause.equals("agent") ? 800 : 0;
        });

    HarnessObservation.Delay delay =
        trial
            .runRound()
            .harness()
            .delays()
            .getOrDefault("fault", new HarnessObservation.Delay(12_000, 12_000));

    assertThat(delay.dueMillis()).isCloseTo(12_000, within(50L));
    assertThat(delay.millis()).isCloseTo(12_000 + expectedMillis, within(50L));
  }

  @Test
  void recordsAHealThatASlowAgentDelays() {
    FakeTrial trial =
        createTrial(
            STALL, FakeTrial.KILL, "{action: wait, duration: 2s}", "{name: heal, action: heal}");
    trial.agent.revertReplyDelayMillis = 2_000;
    trial.runAt(11_950, () -> trial.agent.eventDelayMillis = 2_000);

    assertThat(trial.runRound().harness().delays())
        .extractingByKey("heal")
        .satisfies(
            delay -> assertThat(delay.millis() - delay.dueMillis()).isCloseTo(2_000, within(50L)));
  }

  /** The primary's machine pauses from {@code leadMillis} before the kill until 200 ms after it. */
  @ParameterizedTest
  @CsvSource({
    "none, 400, true",
    "none, 100, false",
    "link, 400, true",
    "link, 100, false",
    "stop, 400, false"
  })
  void recordsAPauseThatBeganBeforeTheMarker(
      String earlierStep, long leadMillis, boolean expected) {
    boolean first = earlierStep.equals("none");
    FakeTrial trial =
        first
            ? createTrial(FakeTrial.KILL)
            : createTrial(
                earlierStep.equals("link")
                    ? STALL
                    : "{action: signal, signal: stop, target: primary}",
                "{action: wait, duration: 2s}",
                FakeTrial.KILL);
    long killMillis = first ? 10_000 : 12_000;
    trial.runAt(
        killMillis - leadMillis,
        () -> {
          trial.worker.capacity = 0;
          trial.cluster.silentNodes.add("database-1");
          trial.agent.stepReplyDelayMillis = 200;
        });
    trial.runAt(killMillis + 50, () -> trial.agent.eventDelayMillis = 100);
    trial.runAt(
        killMillis + 200,
        () -> {
          trial.worker.capacity = 1_000;
          trial.agent.eventDelayMillis = 0;
        });

    Map<String, Long> deliveryMillis = trial.runRound().deliveryMillis();
    assertThat(deliveryMillis.getOrDefault("fault", 0L))
        .isCloseTo(expected ? (first ? 200 : 600) : 0, within(100L));
  }

  @Test
  void waitForATriggerIsNoDelay() {
    FakeTrial trial =
        createTrial(
            STALL,
            "{name: fault, action: signal, signal: kill, target: primary, trigger: promotion, offset: 1s}");

    assertThat(trial.runRound().harness().delays()).isEmpty();
  }

  /** The hook's kill takes effect at 12 s. */
  @ParameterizedTest
  @CsvSource({
    "false, 10000, true",
    "false, 9000, false",
    "false, 12000, false",
    "true, 12800, true",
    "true, 12000, true",
    "true, 10000, false"
  })
  void loadWhoseRepliesAreAllDiscardedCountsAsDropped(
      boolean external, long stallMillis, boolean dropped) {
    FakeTrial trial =
        createTrial(
            external
                ? "{name: fault, action: external, hook: kill, target: primary}"
                : FakeTrial.KILL);
    trial.runAt(stallMillis - 300, () -> trial.worker.repliesStalled = true);
    trial.runAt(stallMillis + 300, () -> trial.worker.repliesStalled = false);
    trial.runAt(12_000, () -> trial.cluster.removeNode("database-1"));

    assertThat(wereRepliesStalled(trial)).isEqualTo(dropped);
  }

  /** Unlike a killed primary, a partitioned one can still acknowledge. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repliesDiscardedDuringAPartitionCountAsDropped(boolean stalled) {
    FakeTrial trial =
        createTrial(
            "{name: fault, action: link-stall, target: primary, peers: replicas}",
            "{action: wait, duration: 5s}");
    trial.runAt(11_700, () -> trial.worker.repliesStalled = stalled);
    trial.runAt(12_300, () -> trial.worker.repliesStalled = false);

    assertThat(wereRepliesStalled(trial)).isEqualTo(stalled);
  }

  private static boolean wereRepliesStalled(FakeTrial trial) {
    RoundLoad load = trial.runLoad();
    return new OfferRule(load).wereRepliesStalled(load.observed().steps().get(0));
  }

  private static FakeTrial createTrial(String... steps) {
    FakeTrial trial = new FakeTrial("fault.steps=" + List.of(steps));
    trial.electAt(13_000, "database-2", 2);
    return trial;
  }
}

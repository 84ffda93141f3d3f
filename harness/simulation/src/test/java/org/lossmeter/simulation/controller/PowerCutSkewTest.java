package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.observation.CutSkew;
import org.lossmeter.simulation.kernel.Simulator;

/** One power cut of two machines with unrelated clocks. */
class PowerCutSkewTest {
  private final FakeTrial trial =
      new FakeTrial(
          "fault.steps=[{name: fault, action: power-cut, targets: [database-1, database-2]}]");
  private final FakeAgent otherAgent = trial.moveToOwnAgent("database-2");

  PowerCutSkewTest() {
    otherAgent.bootMillis = -7_654_321;
    trial.electAt(14_000, "database-3", 2);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "80, 0", "200, 0", "206, 6", "900, 700"})
  void slowRequestDelaysACutOnlyBeyondTheLead(long delayMillis, long expectedMillis) {
    otherAgent.cutRequestDelayMillis = delayMillis;

    CutSkew skew = runAndGetSkew();

    assertThat(getTrueSkewMillis()).isEqualTo(expectedMillis);
    assertThat(skew).isEqualTo(new CutSkew(expectedMillis * 1000, expectedMillis * 1000));
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1, 60000, 0, 1, 60000",
    "40, 40, 2, 0, 40, 2",
    "70, 10, 0, 30, 40, 30",
    "10, 70, 0, 30, 40, 30"
  })
  void boundCoversTheErrorOfTheRoundTrips(
      long requestMillis,
      long replyMillis,
      long wallClockOffsetMillis,
      long trueSkewMillis,
      long boundMillis,
      long wallClockMillis) {
    otherAgent.clockRequestDelayMillis = requestMillis;
    otherAgent.clockReplyDelayMillis = replyMillis;
    otherAgent.wallClockOffsetMillis = wallClockOffsetMillis;

    CutSkew skew = runAndGetSkew();

    assertThat(getTrueSkewMillis()).isEqualTo(trueSkewMillis);
    assertThat(skew).isEqualTo(new CutSkew(boundMillis * 1000, wallClockMillis * 1000));
  }

  @Test
  void agentsThatShareAClockHaveNoError() {
    otherAgent.bootMillis = trial.agent.bootMillis;
    trial.agent.clockReplyDelayMillis = 20;
    otherAgent.clockRequestDelayMillis = 70;
    otherAgent.clockReplyDelayMillis = 30;

    assertThat(runAndGetSkew()).isEqualTo(new CutSkew(0, 0));
    assertThat(getTrueSkewMillis()).isZero();
  }

  @Test
  void withoutAClockTheRequestBoundsTheSkew() {
    otherAgent.powerClockReadable = false;
    otherAgent.cutRequestDelayMillis = 80;

    assertThat(runAndGetSkew()).isEqualTo(new CutSkew(80_000, 80_000));
    assertThat(getTrueSkewMillis()).isEqualTo(80);
  }

  private CutSkew runAndGetSkew() {
    return trial.runRound().steps().get(0).cutSkew();
  }

  private long getTrueSkewMillis() {
    return Math.abs(otherAgent.cutNanos - trial.agent.cutNanos) / Simulator.MILLISECOND;
  }
}

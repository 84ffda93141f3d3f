package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StopRequestTest {
  /** The faults are due at about 10 s, 70 s and 130 s. */
  @ParameterizedTest
  @CsvSource({"11000,1", "40000,1", "77000,2", "150000,3"})
  void stopRequestEndsTheLoadAfterTheCurrentRound(long requestMillis, int expectedRoundCount) {
    FakeTrial trial =
        new FakeTrial(
            "load.duration=190s",
            "fault.count=3",
            "fault.steps=[{name: fault, action: signal, signal: kill, target: primary}]");
    AtomicLong term = new AtomicLong(1);
    trial.agent.killListener =
        () ->
            trial.electAt(
                trial.simulator.getNowMillis() + 3_000,
                "database-" + (term.get() % 3 + 1),
                term.incrementAndGet());
    trial.runAt(requestMillis, () -> trial.stopRequest.complete(null));

    assertThat(trial.runToRecording().invalidity()).isNull();
    assertThat(trial.getObservations().interrupted()).isTrue();
    assertThat(trial.getObservations().rounds())
        .hasSize(expectedRoundCount)
        .allMatch(round -> round.completed() && round.read() != null);
    assertThat(trial.simulator.getNowMillis()).isLessThan(requestMillis + 15_000);
  }
}

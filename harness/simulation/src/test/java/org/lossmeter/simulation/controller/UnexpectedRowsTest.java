package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.Reason;

/** The reads return one row from after their cut. */
class UnexpectedRowsTest {
  private final FakeTrial trial = FakeTrial.ofRounds(2).electAfterEachKill();

  @ParameterizedTest
  @CsvSource({"1, 1000000, true", "9999, 1, true", "2, 1, false"})
  void segmentKeepsARowThatNoClientHadReserved(int clientId, long sequence, boolean expected) {
    trial.rows.reserved.add(2, 1, 10);
    trial.rows.extraRows.add(clientId, sequence, sequence);
    trial.runToRecording();

    assertThat(trial.agent.segments.listFindingsOfEachPrefix())
        .filteredOn(round -> round.number() == 1 && round.finished())
        .isNotEmpty()
        .allMatch(round -> round.reasons().contains(Reason.ANOMALY) == expected);
  }
}

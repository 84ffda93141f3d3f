package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each ledger node has its own agent, so the controller's statuses of them differ in age. */
class LedgerPollTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void majorityIsLostOnlyIfItsNodesAreDownAtOnce(boolean overlapping) {
    FakeTrial trial = new FakeTrial("load.duration=42s", "fault.at=40s");
    FakeAgent secondAgent = trial.moveToOwnAgent("ledger-2");
    FakeAgent thirdAgent = trial.moveToOwnAgent("ledger-3");
    trial.runAt(5_000, () -> thirdAgent.exitedProcesses.add("ledger-3"));
    trial.runAt(overlapping ? 23_000 : 13_000, thirdAgent.exitedProcesses::clear);
    trial.runAt(15_000, () -> secondAgent.exitedProcesses.add("ledger-2"));
    trial.runAt(23_000, secondAgent.exitedProcesses::clear);
    trial.electAfterEachKill();

    if (overlapping) {
      assertThat(trial.runToAbort().toString()).contains("ledger-2, ledger-3 are dead");
    } else {
      assertThat(trial.runToRecording().invalidity()).isNull();
    }
  }
}

package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.recording.observation.StepObservation;

/** A harness step without a duration begins with the primary's kill at 10 s. */
class HarnessEffectsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{name: open, action: disk-stall, target: ledgers}",
        "{name: open, action: link-stall, target: worker-1, peers: controller}",
        "{name: open, action: link-stall, target: controller, peers: ledgers}"
      })
  void effectEndsOnceTheFailoverToolHasReacted(String step) {
    FakeTrial trial = createTrial(step);
    trial.electAt(17_000, "database-2", 2);
    trial.runToRecording();

    assertThat(trial.agent.revertedMillis.get("open")).isBetween(17_000L, 17_200L);
    assertThat(trial.getObservations().harnessSteps())
        .extracting(StepObservation::endMillis)
        .containsExactly(trial.agent.revertedMillis.get("open"));
  }

  @Test
  void ledgerStallBesideAStoppedManagerEndsAtTheDeadline() {
    FakeTrial trial =
        createTrial(
            "{name: manager, action: signal, signal: stop, target: failover-manager}, "
                + "{name: open, action: disk-stall, target: ledgers}");
    trial.agent.killListener = () -> trial.ledger.getProcess().addSuspension(this);
    trial.agent.revertListener =
        () -> {
          if (trial.agent.revertedMillis.containsKey("open")) {
            trial.ledger.getProcess().removeSuspension(this);
          }
        };
    trial.runToRecording();

    assertThat(trial.agent.revertedMillis.get("open")).isBetween(40_000L, 40_200L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{name: open, action: disk-stall, target: ledgers}",
        "{name: open, action: link-stall, target: controller, peers: ledgers}"
      })
  void replacementEndsALedgerStallBeforeItNeedsTheLedger(String step) {
    FakeTrial trial = createTrial(step);
    trial.runAt(10_200, () -> trial.ledger.getProcess().addSuspension(this));
    trial.runAt(10_300, trial::startController);
    trial.electAt(13_000, "database-2", 2);
    trial.agent.revertListener =
        () -> {
          if (trial.agent.revertedMillis.containsKey("open")) {
            trial.ledger.getProcess().removeSuspension(this);
          }
        };

    assertThat(trial.runToRecording().invalidity()).isNull();
  }

  private static FakeTrial createTrial(String steps) {
    return FakeTrial.ofRounds(1, "harness_faults=[{at: fault, steps: [" + steps + "]}]");
  }
}

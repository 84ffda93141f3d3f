package org.lossmeter.rules.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Recording;
import org.lossmeter.result.CalibrationOutcome;
import org.lossmeter.result.CalibrationOutcome.Status;
import org.lossmeter.rules.trial.RoundsBuilder;

class CalibrationRulesTest {
  private final RoundsBuilder builder = new RoundsBuilder(1, 1);

  /** Ten planted writes are lost. The parameters describe one more write. */
  @ParameterizedTest
  @CsvSource({
    "ACKNOWLEDGED,true,true,PASSED",
    "UNANSWERED,true,true,PASSED",
    "UNCOVERED,true,true,PASSED",
    "REJECTED,true,true,FAILED",
    "ACKNOWLEDGED,true,false,FAILED",
    "ACKNOWLEDGED,false,true,FAILED"
  })
  void comparesEachWrite(Outcome outcome, boolean planted, boolean absent, Status expected) {
    IdentitySet lost = builder.injectFault();
    IdentitySet all = lost.union(builder.sendWrites(1, outcome));
    Recording recording =
        builder.build(builder.createRows(absent ? all : lost)).withPlanted(planted ? all : lost);

    assertThat(CalibrationRules.compareIdentities(recording).status()).isEqualTo(expected);
  }

  @Test
  void showsNothingWithoutPlantedLoss() {
    builder.injectFault();

    assertThat(CalibrationRules.compareIdentities(builder.build(builder.createRows())).status())
        .isEqualTo(Status.NOTHING_PLANTED);
  }

  @Test
  void sumsOutcomes() {
    assertThat(
            CalibrationRules.addOutcomes(
                new CalibrationOutcome(Status.PASSED, 5, 4, 1, 0, 0),
                new CalibrationOutcome(Status.FAILED, 9, 3, 2, 4, 7)))
        .isEqualTo(new CalibrationOutcome(Status.FAILED, 14, 7, 3, 4, 7));
  }
}

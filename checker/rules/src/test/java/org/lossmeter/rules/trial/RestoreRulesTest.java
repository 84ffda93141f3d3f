package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.recording.observation.StepObservation;

class RestoreRulesTest {
  private static final String NODE = "database-1";

  @ParameterizedTest
  @CsvSource({
    "APPLIED, 1, 0",
    "APPLIED, , 0",
    "UNCONFIRMED, 1, 0",
    "APPLIED, 0, 1",
    "UNCONFIRMED, , 1",
    "SKIPPED, , 1"
  })
  void onlyAWipeThatReachedTheNodeExplainsItsDamage(
      StepObservation.Status status, Long effectCount, int expectedCount) {
    List<StepEffect> effects =
        effectCount == null ? List.of() : List.of(StepEffect.ofProcess(NODE, effectCount));
    StepObservation wipe =
        ObservationFactory.createStep(
            "wipe", "wipe", List.of(NODE), List.of(), 0, 0L, status, "", effects);
    RoundObservation round =
        RoundObservation.NONE
            .withFurtherSteps(List.of(wipe), 0L)
            .withRestore(
                List.of(
                    new RestoreObservation(1, NODE, RestoreObservation.Kind.MISSING_ROWS, 4, "")));

    assertThat(RestoreRules.listUnexplainedDamage(round)).hasSize(expectedCount);
  }
}

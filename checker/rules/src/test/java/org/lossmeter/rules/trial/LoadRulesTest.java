package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Json;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.result.Reasons;

class LoadRulesTest {
  @Test
  void requiresNinetySevenPercentToBeOffered() {
    assertThat(LoadRules.hasOfferShortfall(970, 1_000)).isFalse();
    assertThat(LoadRules.hasOfferShortfall(969, 1_000)).isTrue();
  }

  @Test
  void emptyScheduleIsNoLoad() {
    Reasons reasons = new Reasons();
    LoadRules.checkOffered(0, 0, reasons);

    assertThat(reasons.listReasons()).containsExactly(Reason.UNDER_LOAD);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {}                                             |
      {"window_start": null}                         | UNDER_LOAD, INSUFFICIENT_ACKS
      {"promotion": null}                            | UNDER_LOAD
      {"window_start": {"sent": 999999, "acknowledged_by_node": {}}} | UNDER_LOAD
      {"samples": null}                              | UNDER_LOAD
      {"fault_start": null}                          | INSUFFICIENT_ACKS
      {"fault_start": {"acknowledged_by_node": {}}}  | NO_ACKS_BEFORE_FAULT
      """)
  void missingCountersAreNoEvidence(String replacedFields, String expectedReasons)
      throws IOException {
    RoundsBuilder builder = new RoundsBuilder(1, 1).addCleanRounds(1);
    Rounds rounds = new Rounds(builder.build(builder.createRows()));
    ObjectNode fields = Json.getMapper().valueToTree(rounds.observations.getRound(1));
    fields.setAll((ObjectNode) Json.getMapper().readTree(replacedFields));
    RoundObservation round = Json.getMapper().convertValue(fields, RoundObservation.class);
    Reasons reasons = new Reasons();
    LoadRules rules =
        new LoadRules(
            new RoundRules(rounds, 1, round),
            TrialFacts.of(rounds.recording.trial(), rounds.observations, rounds.history),
            reasons);

    rules.checkHarness();
    rules.checkAcks(round.steps().get(0));

    assertThat(reasons.listReasons())
        .hasToString("[" + Objects.toString(expectedReasons, "") + "]");
    assertThat(reasons.listDetails()).noneMatch(detail -> detail.contains(" -"));
  }
}

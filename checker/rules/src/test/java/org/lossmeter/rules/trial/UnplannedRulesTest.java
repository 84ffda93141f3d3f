package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.rules.trial.StepFixture.PRIMARY;
import static org.lossmeter.rules.trial.StepFixture.REPLICA;
import static org.lossmeter.rules.trial.StepFixture.createHook;
import static org.lossmeter.rules.trial.StepFixture.createStep;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.fact.ActionProperties.Evidence;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.recording.observation.UnplannedFault;

/** The reads of the three rounds end at 10 s, 20 s and 30 s. */
class UnplannedRulesTest {
  private List<StepObservation> firstRoundSteps = List.of();

  @ParameterizedTest
  @CsvSource({
    "5000, 10000, 1",
    "10000, 10001, 2",
    "9999, 20001, 123",
    "30000, 31000, ''",
    ", , 123"
  })
  void faultAffectsOnlyTheRoundsThatItOverlaps(
      Long startMillis, Long endMillis, String expectedRounds) {
    assertThat(listAffectedRounds(REPLICA, startMillis, endMillis)).isEqualTo(expectedRounds);
  }

  @Test
  void faultOfARouterAffectsItsRound() {
    assertThat(listAffectedRounds("proxy", 11_000L, 12_000L)).isEqualTo("2");
  }

  @Test
  void faultOfALedgerNodeAffectsNoRound() {
    assertThat(listAffectedRounds("ledger-1", 0L, 30_000L)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "replica, 2000, 9000, ''",
    "replica, 2000, 11000, ''",
    "replica, 1999, 9000, 1",
    "replica, 10000, 11000, 2",
    "primary, 2000, 9000, 1"
  })
  void hookExplainsTheFaultsOfItsTargetThatBeginInItsRound(
      String process, long startMillis, long endMillis, String expectedRounds) {
    firstRoundSteps =
        List.of(
            createStep(Impact.PAUSE, PRIMARY, 1_000, 1_500),
            createHook(Evidence.STATE_CHANGES, REPLICA, 2_100L));

    assertThat(listAffectedRounds(process, startMillis, endMillis)).isEqualTo(expectedRounds);
  }

  @Test
  void promotionBeforeTheFirstFaultAndAChangedServerAreUnplanned() {
    StepFixture fixture = new StepFixture();
    fixture.observeRole(500, REPLICA, NodeRole.PRIMARY, 2);
    fixture.observeRole(600, REPLICA, NodeRole.REPLICA, 2);
    fixture.observeRole(600, PRIMARY, NodeRole.REPLICA, 2);
    ServerObservation unchanged = new ServerObservation(PRIMARY, "1", new TreeMap<>());
    Observations observed =
        ObservationFactory.createObservations(
            List.of(),
            List.of(createRound(List.of(), 10_000)),
            List.of(),
            List.of(),
            List.of(unchanged),
            List.of(unchanged, new ServerObservation(REPLICA, "2", new TreeMap<>())),
            false,
            LoadObservation.ZERO,
            null);

    assertThat(new UnplannedRules(fixture.createFacts(), observed, 1).describeEvents())
        .containsExactly(
            "replica was promoted before the fault",
            "the version or settings of replica changed after set-up");
  }

  private String listAffectedRounds(String process, Long startMillis, Long endMillis) {
    List<RoundObservation> rounds =
        List.of(
            createRound(firstRoundSteps, 10_000),
            createRound(List.of(), 20_000),
            createRound(List.of(), 30_000));
    UnplannedFault fault =
        new UnplannedFault(UnplannedFault.Kind.STOPPED, process, "", startMillis, endMillis);
    Observations observed =
        ObservationFactory.createObservations(
            List.of(),
            rounds,
            List.of(),
            List.of(fault),
            List.of(),
            List.of(),
            false,
            LoadObservation.ZERO,
            null);
    return IntStream.rangeClosed(1, rounds.size())
        .filter(
            number ->
                !new UnplannedRules(new StepFixture().createFacts(), observed, number)
                    .describeEvents()
                    .isEmpty())
        .mapToObj(Integer::toString)
        .collect(Collectors.joining());
  }

  private static RoundObservation createRound(List<StepObservation> steps, long endMillis) {
    return new RoundObservation(
        steps,
        true,
        null,
        null,
        null,
        null,
        null,
        new ReadObservation(PRIMARY, endMillis, endMillis));
  }
}

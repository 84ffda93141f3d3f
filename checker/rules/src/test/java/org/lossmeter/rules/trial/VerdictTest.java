package org.lossmeter.rules.trial;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.lossmeter.common.Json;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;

class VerdictTest {
  private record Defect(Reason reason, Consumer<RecordingBuilder> mutation) {}

  private final RecordingBuilder builder =
      new RecordingBuilder().addPresent(1, 1, 100, Outcome.ACKNOWLEDGED);
  private final RoundsBuilder rounds = new RoundsBuilder(1, 2);

  /** Each mutation follows the fault, and returns the writes that the new primary lacks. */
  private record RoundDefect(Reason reason, Function<RoundsBuilder, IdentitySet> mutation) {}

  static Stream<RoundDefect> listInconclusiveDefects() {
    return Stream.of(
        new RoundDefect(Reason.UNCOVERED_ABSENT, trial -> trial.sendWrites(1, Outcome.UNCOVERED)),
        new RoundDefect(
            Reason.ANOMALY,
            trial -> {
              trial.sendWrites(1, Outcome.REJECTED);
              return new IdentitySet();
            }),
        new RoundDefect(
            Reason.UNPLANNED_DATABASE_FAULT,
            trial -> {
              trial.unplannedFaults.add(
                  new UnplannedFault(UnplannedFault.Kind.EXITED, "database-3", ""));
              return new IdentitySet();
            }));
  }

  static Stream<Defect> listInvalidDefects() {
    return Stream.of(
        new Defect(
            Reason.NO_PRIMARY,
            trial -> trial.invalidity = new Invalidity(Reason.NO_PRIMARY, "none")),
        new Defect(Reason.LEDGER_MAJORITY_LOST, trial -> trial.seal = null),
        new Defect(
            Reason.LEDGER_MAJORITY_LOST,
            trial -> trial.seal = new SealEvidence(1, List.of(), 2_000, 2_001)));
  }

  @Test
  void quorumGapOfExactlyTheTimeoutIsValid() {
    RecordingBuilder recording = new RecordingBuilder();
    recording.seal = new SealEvidence(1, List.of(), 2_000, 2_000);
    assertThat(VerdictRules.findInvalidity(recording.build().trial())).isEmpty();
  }

  @Test
  void requiresObservations() {

    assertThat(builder.reconcile().verdict()).isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void allowsTimeoutsRejectionsAndPresentUncoveredWritesInZeroLoss() {
    rounds.injectFault();
    IdentitySet absent =
        rounds.sendWrites(10, Outcome.UNANSWERED).union(rounds.sendWrites(2, Outcome.REJECTED));
    rounds.sendWrites(8, Outcome.UNCOVERED);
    Recording recording =
        rounds.build(new ReadRows(rounds.createRows(absent).state(), RowScan.empty()));

    TrialResult result =
        Reconciler.reconcile(recording.withTrial(recording.trial().withLogReadable(false)));

    assertThat(result.verdict()).isEqualTo(Verdict.ZERO_LOSS);
    assertThat(result.lossBounds()).isEqualTo(LossBounds.ZERO);
  }

  @Test
  void missedFaultIsInconclusiveUnlessOneWriteIsLost() {
    rounds.effectCount = 0;
    rounds.injectFault();
    IdentitySet lost = rounds.sendWrites(0, 1, Outcome.ACKNOWLEDGED);
    assertThat(rounds.reconcile().verdict()).isEqualTo(Verdict.INCONCLUSIVE);

    TrialResult withLoss = rounds.reconcile(lost);
    assertThat(withLoss.verdict()).isEqualTo(Verdict.LOSS);
    assertThat(withLoss.reasons()).containsExactly(Reason.FAULT_MISSED);
  }

  @ParameterizedTest
  @MethodSource("listInconclusiveDefects")
  void isInconclusiveUnlessOneWriteIsLost(RoundDefect defect) {
    rounds.injectFault();
    IdentitySet absent = defect.mutation().apply(rounds);
    IdentitySet lost = rounds.sendWrites(0, 1, Outcome.ACKNOWLEDGED);
    assertThat(rounds.reconcile(absent).verdict()).isEqualTo(Verdict.INCONCLUSIVE);

    TrialResult withLoss = rounds.reconcile(absent, lost);
    assertThat(withLoss.verdict()).isEqualTo(Verdict.LOSS);
    assertThat(withLoss.reasons()).containsExactly(defect.reason());
  }

  @ParameterizedTest
  @MethodSource("listInvalidDefects")
  void publishesNoCountsWhenInvalid(Defect defect) {
    defect.mutation().accept(builder.addAbsent(3, 1, 1, Outcome.ACKNOWLEDGED));

    TrialResult result = builder.reconcile();
    assertThat(result.verdict()).isEqualTo(Verdict.INVALID);
    assertThat(result.reasons()).containsExactly(defect.reason());
    assertThat(new String(Json.toIndentedBytes(result), UTF_8))
        .doesNotContain("\"counts\"", "\"loss_bounds\"", "\"lost\"");
  }
}

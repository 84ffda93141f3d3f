package org.lossmeter.rules.trial;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.rules.trial.RecordingBuilder.createFaultEvidence;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.lossmeter.common.Json;
import org.lossmeter.recording.FailoverEvidence;
import org.lossmeter.recording.FaultEvidence;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.LoadEvidence;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;

class VerdictTest {
  private record Defect(Reason reason, Consumer<RecordingBuilder> mutation) {}

  private final RecordingBuilder builder =
      new RecordingBuilder().addPresent(1, 1, 100, Outcome.ACKNOWLEDGED);

  static Stream<Defect> listInconclusiveDefects() {
    return Stream.of(
        new Defect(Reason.UNCOVERED_ABSENT, trial -> trial.addAbsent(2, 1, 1, Outcome.UNCOVERED)),
        new Defect(Reason.ANOMALY, trial -> trial.addPresent(2, 1, 1, Outcome.REJECTED)),
        new Defect(Reason.FAULT_MISSED, trial -> trial.faultEvidence = null),
        new Defect(
            Reason.FAULT_MISSED,
            trial ->
                trial.faultEvidence = new FaultEvidence(true, List.of(), List.of(), List.of())),
        new Defect(
            Reason.FAULT_MISSED, trial -> trial.faultEvidence = createFaultEvidence(true, false)),
        new Defect(
            Reason.FAULT_INTERRUPTED,
            trial -> trial.faultEvidence = createFaultEvidence(false, true)),
        new Defect(
            Reason.UNPLANNED_DATABASE_FAULT,
            trial -> trial.faultEvidence = createFaultEvidence(true, true, "database-3 exited")),
        new Defect(Reason.NO_FAILOVER, trial -> trial.failover = null),
        new Defect(
            Reason.NO_FAILOVER,
            trial -> trial.failover = new FailoverEvidence("a", 1, "a", 1, true)),
        new Defect(
            Reason.NO_FAILOVER,
            trial -> trial.failover = new FailoverEvidence("a", 1, "b", 2, false)),
        new Defect(
            Reason.NO_ACKS_BEFORE_FAULT,
            trial -> trial.load = new LoadEvidence(0, 1_000, 1_000, 0, 0)),
        new Defect(Reason.UNDER_LOAD, trial -> trial.load = null),
        new Defect(Reason.UNDER_LOAD, trial -> trial.load = new LoadEvidence(5, 0, 0, 0, 0)),
        new Defect(Reason.UNDER_LOAD, trial -> trial.load = new LoadEvidence(5, 1_000, 969, 0, 0)));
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
  void requiresObservationsAfterFormat1() {
    assertThat(builder.reconcile().verdict()).isEqualTo(Verdict.ZERO_LOSS);

    builder.formatVersion = TrialRecord.FORMAT_VERSION;

    assertThat(builder.reconcile().verdict()).isEqualTo(Verdict.INCONCLUSIVE);
  }

  @Test
  void allowsTimeoutsPresentUncoveredWritesAndMinimumLoadInZeroLoss() {
    builder
        .addAbsent(1, 101, 110, Outcome.UNANSWERED)
        .addAbsent(1, 111, 112, Outcome.REJECTED)
        .addPresent(1, 113, 120, Outcome.UNCOVERED);
    builder.load = new LoadEvidence(1, 1_000, 970, 0, 0);
    builder.logReadable = false;

    assertThat(builder.reconcile().verdict()).isEqualTo(Verdict.ZERO_LOSS);
    assertThat(builder.reconcile().lossBounds()).isEqualTo(new LossBounds(0, 0));
  }

  @ParameterizedTest
  @MethodSource("listInconclusiveDefects")
  void isInconclusiveUnlessOneWriteIsLost(Defect defect) {
    defect.mutation().accept(builder);
    assertThat(builder.reconcile().verdict()).isEqualTo(Verdict.INCONCLUSIVE);

    TrialResult withLoss = builder.addAbsent(3, 1, 1, Outcome.ACKNOWLEDGED).reconcile();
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

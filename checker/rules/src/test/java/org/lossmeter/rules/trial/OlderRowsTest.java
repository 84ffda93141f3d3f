package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.lossmeter.result.Verdict.INCONCLUSIVE;
import static org.lossmeter.result.Verdict.LOSS;
import static org.lossmeter.result.Verdict.ZERO_LOSS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Json;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.result.Anomaly;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;

/** Checks what later rounds and restores find of the 60 rows of round 1. */
class OlderRowsTest {
  private final RoundsBuilder builder = new RoundsBuilder(4, 2);
  private final IdentitySet old = builder.sendWrites(10, Outcome.ACKNOWLEDGED);

  @BeforeEach
  void finishFirstRound() {
    builder.addCleanRounds(1);
  }

  @Test
  void rowsThatOnePrimaryLacksAreLostInItsRound() {
    builder.addCleanRounds(1).injectFault();
    builder.finishRound(builder.createRows(old), true);
    TrialResult result = assertVerdicts(ZERO_LOSS, ZERO_LOSS, LOSS, ZERO_LOSS);
    assertThat(result.lossBounds()).isEqualTo(new LossBounds(20, 20));
    assertThat(result.rounds())
        .extracting(round -> round.counts().issued())
        .containsExactly(40L, 40L, 60L, 40L);
    assertThat(result.rounds().get(2).lostByNode()).isEqualTo(Map.of("database-1", 20L));
    assertThat(result.rounds().get(2).reasonDetails())
        .containsExactly("the reads found 20 reappeared; the reads found 20 disappeared");
  }

  @Test
  void writeThatWasOnlyInALogCountsOnceAndLeavesNoLosingRoundClean() {
    RoundsBuilder trial = new RoundsBuilder(3, 1);
    IdentitySet writes = trial.injectFault();
    trial.finishRound(
        new ReadRows(trial.createRows(writes).state(), trial.createRows().log()), true);
    trial.injectFault();
    trial.finishRound(trial.createRows(), true);
    trial.injectFault();

    TrialResult result = trial.reconcile(writes);

    assertThat(result.lossBounds()).isEqualTo(new LossBounds(10, 10));
    assertThat(result.rounds())
        .extracting(TrialResult.Round::verdict)
        .containsExactly(LOSS, ZERO_LOSS, INCONCLUSIVE);
  }

  @Test
  void unverifiedPrimaryMayHaveLackedRowsThatALaterRoundLoses() {
    builder.addCleanRounds(1).changeLastRound(round -> setOlderRowCount(round, null));
    builder.injectFault();
    builder.finishRound(builder.createRows(old), true);

    TrialResult result = assertVerdicts(ZERO_LOSS, INCONCLUSIVE, LOSS, ZERO_LOSS);

    assertThat(result.rounds().get(1).lossBounds()).isEqualTo(new LossBounds(0, 80));
    assertThat(result.lossBounds()).isEqualTo(new LossBounds(20, 120));
  }

  @Test
  void rowsThatStayMissingCountOnce() {
    builder.injectFault();
    builder.finishRound(builder.createRows(old), true);
    builder.injectFault();
    builder.finishRound(builder.createRows(old), true);
    builder.injectFault();
    assertThat(builder.reconcile(old).rounds())
        .extracting(TrialResult.Round::verdict)
        .containsExactly(ZERO_LOSS, LOSS, ZERO_LOSS, ZERO_LOSS);
  }

  @Test
  void secondLossOfAWriteLeavesNeitherRoundClean() {
    builder.injectFault();
    builder.finishRound(builder.createRows(old), true);
    builder.addCleanRounds(1).injectFault();
    builder.finishRound(builder.createRows(old), true);
    assertThat(builder.reconcile(old).rounds())
        .extracting(TrialResult.Round::verdict)
        .containsExactly(ZERO_LOSS, LOSS, ZERO_LOSS, INCONCLUSIVE);
  }

  @Test
  void olderRowThatIsOnlyInTheLogIsNotLost() {
    builder.injectFault();
    builder.finishRound(
        new ReadRows(builder.createRows(old).state(), builder.createRows().log()), true);
    builder.addCleanRounds(1);
    assertThat(assertVerdicts(ZERO_LOSS, INCONCLUSIVE, ZERO_LOSS, ZERO_LOSS).lossBounds())
        .isEqualTo(new LossBounds(0, 20));
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(longs = {0, 99, 101})
  void countOtherThanTheVerifiedRowsIsNotClean(Long olderRowCount) {
    builder.addCleanRounds(2).changeLastRound(round -> setOlderRowCount(round, olderRowCount));
    TrialResult result = assertVerdicts(ZERO_LOSS, ZERO_LOSS, INCONCLUSIVE, ZERO_LOSS);
    assertThat(result.reasons()).containsExactly(Reason.UNREAD_PRIMARY);
    assertThat(result.reasonDetails().get(0)).contains("the rows of the earlier rounds");
  }

  @Test
  void lateRowDoesNotHideADeletedOne() {
    VerifiedRows verified = new VerifiedRows(old);
    IdentitySet late = builder.sendWrites(0, 1, Outcome.UNANSWERED);
    ReadRows rows = new ReadRows(RowScan.of(late), RowScan.empty());
    assertThat(verified.needsCompleteRead(rows, 19)).isTrue();
    assertThat(verified.needsCompleteRead(rows, 20)).isFalse();
    assertThat(verified.needsCompleteRead(rows, 21)).isTrue();
    assertThat(verified.needsCompleteRead(rows, 0)).as("a complete read").isFalse();
  }

  @Test
  void completeReadRecordsOnlyTheRowsOfItsRound() {
    builder.injectFault();
    builder.finishRound(builder.createRows(), true);
    ReadRows recorded = builder.reads.get(Marker.formatReadName(2, 0));
    assertThat(recorded.state().rowCount()).isEqualTo(40);
    assertThat(recorded.log()).isEqualTo(recorded.state());
  }

  @ParameterizedTest
  @CsvSource({
    "MISSING_ROWS,3,database-2 lacked 3 rows that its own position includes",
    "MISSING_ROWS,0,database-2 lacked rows that its own position includes",
    "UNREADABLE,0,database-2 did not start on its own files: detail"
  })
  void damageThatTheRestoreFindsIsAnAnomalyOfItsRound(
      RestoreObservation.Kind kind, long rowCount, String expected) {
    builder.addCleanRounds(1).changeLastRound(round -> addRestore(round, kind, rowCount));
    builder.addCleanRounds(1);
    TrialResult result = assertVerdicts(ZERO_LOSS, INCONCLUSIVE, ZERO_LOSS, ZERO_LOSS);
    assertThat(result.rounds().get(1).reasonDetails()).containsExactly(expected);
    assertThat(result.anomalies())
        .extracting(Anomaly::kind, Anomaly::count)
        .containsExactly(tuple(Anomaly.Kind.DAMAGED_NODE, 1L));
  }

  @ParameterizedTest
  @EnumSource(names = {"REWOUND", "ROWS_CORRECTED", "REBUILT"})
  void repairReachesTheResultAndIsNoAnomaly(RestoreObservation.Kind kind) {
    builder.addCleanRounds(2).changeLastRound(round -> addRestore(round, kind, 5));
    JsonNode result =
        Json.getMapper().valueToTree(assertVerdicts(ZERO_LOSS, ZERO_LOSS, ZERO_LOSS, ZERO_LOSS));
    assertThat(result.at("/trial/observations/rounds/2/restore/0/row_count").asLong()).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({
    "wipe,database-2,applied,0",
    "wipe,database-2,skipped,1",
    "wipe,database-3,applied,1",
    "power-cut,database-2,applied,1"
  })
  void onlyAWipeOfThatNodeExplainsDamage(
      String action, String target, String status, int expectedCount) {
    builder
        .addCleanRounds(1)
        .changeLastRound(
            round -> {
              ObjectNode json =
                  Json.getMapper()
                      .valueToTree(addRestore(round, RestoreObservation.Kind.MISSING_ROWS, 3));
              json.withObject("/steps/0")
                  .put("action", action)
                  .put("status", status)
                  .putArray("targets")
                  .add(target);
              return Json.getMapper().convertValue(json, RoundObservation.class);
            });
    assertThat(builder.reconcile().anomalies()).hasSize(expectedCount);
  }

  private static RoundObservation addRestore(
      RoundObservation round, RestoreObservation.Kind kind, long rowCount) {
    return round.withRestore(
        List.of(new RestoreObservation(2, "database-2", kind, rowCount, "detail")));
  }

  /** Adds a last round whose primary has every write. */
  private TrialResult assertVerdicts(Verdict... expected) {
    builder.injectFault();
    TrialResult result = builder.reconcile();
    assertThat(result.rounds()).extracting(TrialResult.Round::verdict).containsExactly(expected);
    return result;
  }

  private static RoundObservation setOlderRowCount(RoundObservation round, Long olderRowCount) {
    ObjectNode json = Json.getMapper().valueToTree(round);
    json.withObject("/read").put("older_row_count", olderRowCount);
    return Json.getMapper().convertValue(json, RoundObservation.class);
  }
}

package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.result.Anomaly;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;

/** Three rounds, of which the final read's log holds only the last. */
class PurgedLogTest {
  private final RoundsBuilder builder = new RoundsBuilder(3, 2).addCleanRounds(1);

  @Test
  void logsOfTheRoundsCoverThePurgedRows() {
    builder.addCleanRounds(1);

    TrialResult result = finishTrial(/* roundLogsComplete= */ true);

    assertThat(result.verdict()).isEqualTo(Verdict.ZERO_LOSS);
    assertThat(result.logUnchecked()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"true,false,20,0", "true,true,0,20", "false,false,0,20"})
  void rowInNoLogIsAnAnomalyUnlessItsLogMayHaveBeenPurged(
      boolean roundLogsComplete,
      boolean cursorRefused,
      long expectedStateOnlyCount,
      long expectedUncheckedCount) {
    IdentitySet unlogged = builder.injectFault();
    builder.finishRound(
        new ReadRows(builder.createRows().state(), builder.createRows(unlogged).log()),
        cursorRefused);
    if (cursorRefused) {
      builder.events.add(
          new Event(
              "controller",
              EventKinds.COMPLETE_READ,
              "database-3",
              Map.of("read", Marker.formatReadName(2, 0))));
    }

    TrialResult result = finishTrial(roundLogsComplete);

    assertThat(result.anomalies()).allMatch(anomaly -> anomaly.kind() == Anomaly.Kind.STATE_ONLY);
    assertThat(result.anomalies().stream().mapToLong(Anomaly::count).sum())
        .isEqualTo(expectedStateOnlyCount);
    assertThat(result.logUnchecked()).isEqualTo(expectedUncheckedCount);
    assertThat(result.rounds().get(1).verdict())
        .isEqualTo(expectedStateOnlyCount > 0 ? Verdict.INCONCLUSIVE : Verdict.ZERO_LOSS);
  }

  /** The event {@code complete_read} is missing, as after the loss of the controller's machine. */
  @ParameterizedTest
  @CsvSource({"true,INCONCLUSIVE", "false,ZERO_LOSS"})
  void readStatesWhetherItsLogWasComplete(boolean logComplete, Verdict expected) {
    addRoundWithUnloggedRows(logComplete);

    assertThat(finishTrial(/* roundLogsComplete= */ true).rounds().get(1).verdict())
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"true,INCONCLUSIVE", "false,ZERO_LOSS"})
  void keptRoundComparesItsStateWithItsLog(boolean logComplete, Verdict expected) {
    addRoundWithUnloggedRows(logComplete);
    builder.invalidity = InvalidityRules.describeLostAgents("").withMajorityConfirmed(true);
    Recording recording = builder.build(ReadRows.empty());

    TrialResult result =
        Reconciler.reconcile(recording.withTrial(recording.trial().withLogReadable(false)));

    assertThat(result.keptRounds())
        .extracting(TrialResult.Round::verdict)
        .containsExactly(Verdict.ZERO_LOSS, expected);
  }

  @ParameterizedTest
  @CsvSource({"1,INCONCLUSIVE,0", "2,ZERO_LOSS,20"})
  void lastRoundMustBeInALogThatBeginsTwoRoundsEarlier(
      int firstRetainedRound, Verdict expected, long expectedUncheckedCount) {
    IdentitySet purged =
        firstRetainedRound == 1
            ? new IdentitySet()
            : builder.outcomes.getIssued().union(new IdentitySet());
    builder.addCleanRounds(1);
    IdentitySet unlogged = builder.injectFault();
    Recording recording =
        builder.build(
            new ReadRows(builder.createRows().state(), builder.createRows(purged, unlogged).log()));

    TrialResult result =
        Reconciler.reconcile(
            recording.withTrial(recording.trial().markLogPurged().withRoundLogsComplete(true)));

    assertThat(result.rounds().get(2).verdict()).isEqualTo(expected);
    assertThat(result.logUnchecked()).isEqualTo(expectedUncheckedCount);
  }

  private void addRoundWithUnloggedRows(boolean logComplete) {
    IdentitySet unlogged = builder.injectFault();
    builder.finishRound(
        new ReadRows(builder.createRows().state(), builder.createRows(unlogged).log()), true);
    builder.changeLastRound(
        round -> {
          ReadObservation read = round.read();
          return round.withRead(
              new ReadObservation(
                  read.node(),
                  read.startMillis(),
                  read.endMillis(),
                  read.name(),
                  read.since(),
                  read.olderRowCount(),
                  logComplete));
        });
  }

  private TrialResult finishTrial(boolean roundLogsComplete) {
    IdentitySet purged = builder.outcomes.getIssued().union(new IdentitySet());
    builder.injectFault();
    RowScan state = builder.createRows().state();
    Recording recording = builder.build(new ReadRows(state, builder.createRows(purged).log()));
    return Reconciler.reconcile(
        recording.withTrial(
            recording.trial().markLogPurged().withRoundLogsComplete(roundLogsComplete)));
  }
}

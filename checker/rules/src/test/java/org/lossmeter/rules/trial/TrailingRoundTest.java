package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.AttemptRules;

/** The first of two rounds is read by 5,100 ms. Its primary then acknowledges 7 more writes. */
class TrailingRoundTest {
  private final RoundsBuilder builder = new RoundsBuilder(2, 1).addCleanRounds(1);
  private final IdentitySet laterAcks = builder.sendWrites(7, Outcome.ACKNOWLEDGED);

  TrailingRoundTest() {
    builder.topology = MachineFaults.TOPOLOGY;
  }

  @Test
  void lossOfAnUnplannedFailoverLeavesTheFinishedRoundClean() {
    builder.promoteNode(1);

    TrialResult result = builder.reconcile(laterAcks);

    assertThat(result.rounds())
        .extracting(TrialResult.Round::verdict)
        .containsExactly(Verdict.ZERO_LOSS, Verdict.LOSS);
    assertThat(result.rounds().get(1).lossBounds()).isEqualTo(new LossBounds(7, 7));
    assertThat(result.rounds().get(1).reasons()).contains(Reason.UNPLANNED_DATABASE_FAULT);
    assertThat(result.reasonDetails()).contains("1 of 2 rounds ran");
    assertThat(AttemptRules.assessAttempt(result, null).rounds().unplannedLosses()).isOne();
  }

  @Test
  void olderWritesThatAnUnplannedFailoverLosesCountInTheTrailingRound() {
    builder.promoteNode(1);

    assertThat(builder.reconcile(builder.outcomes.getIssued()).rounds())
        .extracting(round -> round.lossBounds().lower())
        .containsExactly(0L, 27L);
  }

  @ParameterizedTest
  @CsvSource({
    "EXITED, database-2, 5101, 2",
    "EXITED, worker-1, 5101, 2",
    "EXITED, database-2, 5100, 1",
    "AGENT_LOST, ledger-1, 5101, 1",
    "REPLICATION_DOWN, database-2, 5101, 1"
  })
  void lossStaysInTheFinishedRoundWithoutALaterUnplannedEvent(
      UnplannedFault.Kind kind, String process, long endMillis, int expectedNumber) {
    builder.unplannedFaults.add(new UnplannedFault(kind, process, "", endMillis - 1, endMillis));

    assertThat(builder.reconcile(laterAcks).rounds())
        .filteredOn(round -> round.verdict() == Verdict.LOSS)
        .extracting(TrialResult.Round::number)
        .containsExactly(expectedNumber);
  }

  @Test
  void laterGapInTheObservationsLeavesTheFinishedRoundVerified() {
    builder.sendWrites(1, Outcome.UNCOVERED);
    builder.roles.add(RoleObservation.ofGap(6_000, "database-2", /* unmeasured= */ true));
    builder.invalidity = InvalidityRules.describeLostAgents("");

    assertThat(builder.reconcile().roundFindings())
        .singleElement()
        .matches(findings -> !findings.hasFinding() && findings.issued() == 20);
  }
}

package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.result.RoundTally;
import org.lossmeter.rules.campaign.AttemptRules;

/** Slot 0 is a probe client, and slot 1 is the application's. */
class WorkerFailuresTest {
  private final RoundsBuilder builder = new RoundsBuilder(3, 2);

  WorkerFailuresTest() {
    builder.applicationClientCount = 1;
    builder.topology = MachineFaults.TOPOLOGY;
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "machine", "ledger", "worker"})
  void laterFailureDoesNotExplainAHungApplication(String failure) {
    builder.injectFault();
    IdentitySet hung = builder.sendWrites(1, 5, Outcome.UNCOVERED);
    builder.finishRound(builder.createRows(hung), false);
    switch (failure) {
      case "machine" ->
          builder.invalidity = InvalidityRules.describeLostAgents("").withMajorityConfirmed(true);
      case "ledger" -> builder.invalidity = new Invalidity(Reason.LEDGER_MAJORITY_LOST, "");
      case "worker" -> replaceWorker();
      default -> {}
    }
    builder.injectFault();
    builder.finishRound(builder.createRows(hung), false);

    assertClasses(hung, /* expectedUnresolved= */ 1, /* expectedUncovered= */ 0);
  }

  @Test
  void deadWorkerExplainsItsRoundAlthoughItsSuccessorIsIdle() {
    builder.injectFault();
    IdentitySet unrecorded = builder.sendWrites(3, Outcome.UNCOVERED);
    builder.replaceClient(0);
    builder.replaceClient(1);
    builder.finishRound(builder.createRows(unrecorded), false);

    assertClasses(unrecorded, /* expectedUnresolved= */ 0, /* expectedUncovered= */ 1);
  }

  @ParameterizedTest
  @CsvSource({"worker-1,0,1", "ledger-1,1,0"})
  void workerWithoutASuccessorNeedsARecordedFailure(
      String failedProcess, int expectedUnresolved, int expectedUncovered) {
    builder.injectFault();
    IdentitySet unrecorded = builder.sendWrites(3, Outcome.UNCOVERED);
    builder.unplannedFaults.add(
        new UnplannedFault(UnplannedFault.Kind.EXITED, failedProcess, "", 2_000L, 2_100L));

    assertClasses(unrecorded, expectedUnresolved, expectedUncovered);
  }

  @Test
  void deathDoesNotExplainAWriteThatTheWorkerOutlived() {
    builder.injectFault();
    IdentitySet hung = builder.sendWrites(1, 1, Outcome.UNCOVERED);
    builder.sendWrites(1, 1, Outcome.ACKNOWLEDGED);
    replaceWorker();
    builder.finishRound(builder.createRows(hung), false);

    assertClasses(hung, /* expectedUnresolved= */ 1, /* expectedUncovered= */ 0);
  }

  @ParameterizedTest
  @CsvSource({"message,1,0", "outcomes_unaffected,0,1"})
  void deathDoesNotExplainAnApplicationThatHadFailedInThatRound(
      String detail, int expectedUnresolved, int expectedUncovered) {
    builder.injectFault();
    IdentitySet hung = builder.sendWrites(1, 5, Outcome.UNCOVERED);
    builder.events.add(
        new Event("worker-1", EventKinds.APPLICATION_PROBLEM, "", Map.of(detail, "true"))
            .withMillis(2_000));
    replaceWorker();
    builder.finishRound(builder.createRows(hung), false);

    assertClasses(hung, expectedUnresolved, expectedUncovered);
  }

  private void replaceWorker() {
    builder.replaceClient(0);
    builder.replaceClient(1);
    builder.sendWrites(1, Outcome.ACKNOWLEDGED);
  }

  private void assertClasses(IdentitySet absent, int expectedUnresolved, int expectedUncovered) {
    assertThat(AttemptRules.assessAttempt(builder.reconcile(absent), null).rounds())
        .extracting(RoundTally::unresolved, RoundTally::uncovered)
        .containsExactly(expectedUnresolved, expectedUncovered);
  }
}

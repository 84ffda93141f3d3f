package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RoundFindings;

class MissingEventsTest {
  /** The first round's read ends at 6,100 ms. */
  @ParameterizedTest
  @CsvSource({"6099, true", "6100, false"})
  void affectsOnlyRoundsThatEndAfterTheLastTransfer(long transferMillis, boolean unverified) {
    RoundsBuilder builder = new RoundsBuilder(2, 1);
    builder.injectFault();
    builder.addStep("restart", "database-1", 3_500);
    builder.finishRound(builder.createRows(), false);
    builder.injectFault();
    for (long millis : List.of(transferMillis, 9_000L)) {
      builder.events.add(
          new Event("controller-1", EventKinds.EVENTS_MISSING, "worker-1", Map.of())
              .withMillis(millis));
    }

    assertThat(builder.reconcile().rounds().get(0).reasons().contains(Reason.UNREAD_PRIMARY))
        .isEqualTo(unverified);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void roundStaysVerifiedIfItsEventsAreLostLater(boolean verified) {
    RoundsBuilder builder = new RoundsBuilder(2, 1);
    builder.injectFault();
    builder.addStep("restart", "database-1", 3_500);
    builder.finishRound(builder.createRows(), false);
    builder.changeLastRound(round -> round.withPrimariesVerified(verified));
    builder.events.add(new Event("controller-1", EventKinds.EVENTS_MISSING, "worker-1", Map.of()));

    assertThat(builder.reconcile().reasons().contains(Reason.UNREAD_PRIMARY)).isEqualTo(!verified);
  }

  /** A late ack run of database-1 is the only sign that it served after the read of database-2. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void unreadRoundKeepsItsBoundsIfItsEventsAreLostLater(boolean restarted, boolean runLost) {
    RoundsBuilder builder = new RoundsBuilder(2, 1);
    builder.injectFault();
    if (restarted) {
      builder.addStep("restart", "database-3", 3_500);
    }
    builder.readIntermediatePrimary(builder.createRows(), true);
    builder.promoteNode(-1);
    builder.sendWrites(5, Outcome.ACKNOWLEDGED);
    builder.finishRound(builder.createRows(), false);
    builder.events.add(
        new Event("worker-1", EventKinds.ACKS_STARTED, "database-1", Map.of()).withMillis(6_000));
    builder.addCleanRounds(1);
    Recording complete = builder.build(builder.createRows());
    List<RoundFindings> findings = Reconciler.listRoundFindings(complete);
    assertThat(findings.get(0).lossBounds()).isEqualTo(new LossBounds(0, 5));

    builder.changeRound(1, VerifiedRound.listNewRounds(complete, findings).get(0)::markRound);
    builder.events.removeIf(event -> runLost);
    builder.events.add(new Event("controller-1", EventKinds.EVENTS_MISSING, "worker-2", Map.of()));

    assertThat(builder.reconcile().rounds().get(0).lossBounds()).isEqualTo(new LossBounds(0, 5));
  }

  @Test
  void unreadRoundIsNotVerifiedWithoutItsEvents() {
    RoundsBuilder builder = new RoundsBuilder(2, 1);
    builder.injectFault();
    builder.addStep("restart", "database-1", 3_500);
    builder.finishRound(builder.createRows(), false);
    builder.events.add(new Event("controller-1", EventKinds.EVENTS_MISSING, "worker-1", Map.of()));
    Recording recording = builder.build(builder.createRows());

    assertThat(VerifiedRound.listNewRounds(recording, Reconciler.listRoundFindings(recording)))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"worker-1, true", "failover-manager, false"})
  void onlyTheEventsOfAWorkerVerifyARestart(String process, boolean unverified) {
    RoundsBuilder builder = new RoundsBuilder(1, 1);
    builder.topology = MachineFaults.TOPOLOGY;
    builder.injectFault();
    builder.addStep("restart", "database-1", 3_500);
    builder.events.add(new Event("controller-1", EventKinds.EVENTS_MISSING, process, Map.of()));

    assertThat(builder.reconcile().reasons().contains(Reason.UNREAD_PRIMARY)).isEqualTo(unverified);
  }
}

package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.Reason;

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

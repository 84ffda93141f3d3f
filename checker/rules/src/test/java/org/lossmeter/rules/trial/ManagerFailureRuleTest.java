package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Event;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.result.Verdict;

class ManagerFailureRuleTest {
  @ParameterizedTest
  @CsvSource({
    "NO_PRIMARY, command_failed:2 command_failed:2, HARNESS_FAILED",
    "NO_PRIMARY, command_failed:2 process_exit:1 command_failed:2, HARNESS_FAILED",
    "NO_PRIMARY, command_failed:2 command_failed:3, NO_PRIMARY",
    "NO_PRIMARY, command_failed:2 process_exit:2 command_failed:2, NO_PRIMARY",
    "NO_PRIMARY, command_failed:2 command_failed:2 promotion:3, NO_PRIMARY",
    "MULTIPLE_PRIMARIES, command_failed:2 command_failed:2, MULTIPLE_PRIMARIES"
  })
  void onlyRepeatedFailuresOnALiveNodeAreAttributedToTheHarness(
      Reason reason, String history, Reason expectedReason) {
    // Agents deliver events out of order, so the list is reversed.
    List<Event> events = new ArrayList<>();
    for (String entry : history.split(" ", -1)) {
      String[] parts = entry.split(":", -1);
      events.add(
          0,
          new Event("source", parts[0], "database-" + parts[1], Map.of("error", "timeout"))
              .withMillis(events.size()));
    }

    Invalidity attributed =
        ManagerFailureRule.attributeFailure(new Invalidity(reason, "detail"), events);

    assertThat(attributed.reason()).isEqualTo(expectedReason);
    assertThat(attributed.cause()).isNull();
  }

  /**
   * The commands fail in round 2, whose promotion comes {@code promotionMillis} after its fault.
   */
  @ParameterizedTest
  @CsvSource({"100, ZERO_LOSS", "101, INCONCLUSIVE"})
  void roundWhoseCommandsFailedUntilTheDeadlineIsNotClean(long promotionMillis, Verdict expected) {
    Recording clean =
        MachineFaults.editTrial(
            createCleanRecording(),
            trial -> trial.withObject("/settings/failover").put("deadline", "100ms"));
    long faultMillis = findFaultMillis(clean);
    Event failure =
        new Event("source", "command_failed", "database-3", Map.of("error", "refused"))
            .withMillis(faultMillis);
    Event promotion =
        new Event("source", "promotion", "database-1", Map.of())
            .withMillis(faultMillis + promotionMillis);

    assertSecondVerdict(
        new Recording(
                clean.trial(),
                List.of(failure, failure, promotion),
                clean.outcomes(),
                clean.markers(),
                clean.state(),
                clean.log())
            .withReads(clean.reads()),
        expected);
  }

  @Test
  void failedCommandsAffectNoLaterRound() {
    RoundsBuilder builder = new RoundsBuilder(3, 1).addCleanRounds(3);
    Event failure =
        new Event("source", "command_failed", "database-3", Map.of("error", "refused"))
            .withMillis(findFaultMillis(createCleanRecording()));
    builder.events.addAll(List.of(failure, failure));

    assertSecondVerdict(builder.build(builder.createRows()), Verdict.INCONCLUSIVE);
    assertThat(builder.reconcile().reasonDetails())
        .singleElement()
        .asString()
        .endsWith("database-3: refused");
  }

  @ParameterizedTest
  @CsvSource({"STOPPED, INCONCLUSIVE", "EXITED, INCONCLUSIVE", "AGENT_UNREACHABLE, ZERO_LOSS"})
  void roundWhoseManagerWasDownWithoutAStepIsNotClean(UnplannedFault.Kind kind, Verdict expected) {
    Recording clean = createCleanRecording();

    assertSecondVerdict(
        MachineFaults.addFault(clean, kind, "failover-manager", findFaultMillis(clean)), expected);
  }

  /** The events end at the first round's read, or at the second's. */
  @ParameterizedTest
  @CsvSource({
    "0ms, 1, INCONCLUSIVE",
    "0ms, 2, ZERO_LOSS",
    "999ms, 1, INCONCLUSIVE",
    "1s, 1, ZERO_LOSS"
  })
  void roundWithoutTheManagersEventsIsCleanOnlyAfterATimelyFailover(
      String deadline, int lastFetchedRound, Verdict expected) {
    Recording clean =
        MachineFaults.editTrial(
            MachineFaults.addFault(
                createCleanRecording(),
                UnplannedFault.Kind.AGENT_UNREACHABLE,
                "failover-manager",
                0),
            trial -> trial.withObject("/settings/failover").put("deadline", deadline));
    Event gap =
        new Event("controller", "events_missing", "failover-manager", Map.of())
            .withMillis(clean.trial().observations().getRound(lastFetchedRound).findEndMillis());
    Recording recording =
        new Recording(
                clean.trial(),
                List.of(gap),
                clean.outcomes(),
                clean.markers(),
                clean.state(),
                clean.log())
            .withReads(clean.reads());

    assertThat(Reconciler.reconcile(recording).rounds().get(1).verdict()).isEqualTo(expected);
  }

  private static Recording createCleanRecording() {
    RoundsBuilder builder = new RoundsBuilder(3, 1).addCleanRounds(3);
    return builder.build(builder.createRows());
  }

  private static long findFaultMillis(Recording recording) {
    return recording
        .trial()
        .observations()
        .getRound(2)
        .findFirstInjection()
        .orElseThrow()
        .startMillis();
  }

  private static void assertSecondVerdict(Recording recording, Verdict expected) {
    assertThat(Reconciler.reconcile(recording).rounds())
        .extracting(round -> round.verdict())
        .containsExactly(Verdict.ZERO_LOSS, expected, Verdict.ZERO_LOSS);
  }
}

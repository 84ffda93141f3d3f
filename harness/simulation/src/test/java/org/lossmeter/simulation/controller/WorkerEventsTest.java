package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.Reason;

/** The primary is killed at 10 s and database-2 is promoted at 13 s. Its log is not linear. */
class WorkerEventsTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void publishedFindingsHaveAPrimaryThatOnlyItsAcksReveal(boolean served) {
    FakeTrial trial = createTrial(2);
    trial.rows.lastAckProcess = served ? "second" : "first";
    trial.runToRecording();

    assertThat(listPublishedReasons(trial).contains(Reason.UNREAD_PRIMARY)).isEqualTo(served);
  }

  @Test
  void intermediateReadPublishesAHiddenPrimary() {
    FakeTrial trial = createTrial(1);
    trial.rows.lastAckProcess = "second";
    trial.runAt(13_500, () -> trial.cluster.setReplica("database-1", 2, null));
    trial.runToRecording();

    assertThat(trial.agent.segments.listFindingsOfEachPrefix().get(0).reasons())
        .contains(Reason.UNREAD_PRIMARY);
  }

  /** The primary keeps its process and answers polls until the hook kills it at 12.9 s. */
  @ParameterizedTest
  @CsvSource({"first, false", "second, true", "'', true"})
  void reconnectJustBeforeAHooksKillLeavesNoPrimaryUnverified(
      String processIdentity, boolean unverified) {
    FakeTrial trial =
        createTrial(
            2, "fault.steps=[{name: fault, action: external, hook: kill, target: primary}]");
    trial.rows.lastAckProcess = processIdentity;
    trial.runAt(12_900, () -> trial.cluster.removeNode("database-1"));
    trial.agent.restoreListener =
        () -> trial.ledger.awaitMajorityLoss().complete("two nodes are dead");
    trial.runToAbort();

    assertThat(listPublishedReasons(trial).contains(Reason.UNREAD_PRIMARY)).isEqualTo(unverified);
  }

  @Test
  void delayedRequestsDoNotShiftAnEvent() {
    FakeTrial trial = createTrial(1);
    recordAcks(trial, 12_000);
    trial.runAt(15_000, () -> trial.agent.eventDelayMillis = 4_000);
    trial.runToRecording();

    assertThat(listMillis(trial, EventKinds.ACKS_STARTED)).containsExactly(12_000L);
  }

  @Test
  void eventsKeepTheClockOfTheirControllerAcrossAnUnmeasuredGap() {
    FakeTrial trial = createTrial(1);
    trial.runAt(15_000, trial::killController);
    trial.runAt(15_000, trial.worker::clearPosition);
    trial.runAt(25_000, trial::startController);
    List.of(12_000, 20_000, 26_000).forEach(millis -> recordAcks(trial, millis));
    trial.runToRecording();

    long takeoverMillis = trial.worker.lastStartMillis;
    assertThat(takeoverMillis).isBetween(13_000L, 15_000L);
    assertThat(listMillis(trial, EventKinds.ACKS_STARTED))
        .containsExactly(12_000L, takeoverMillis - 1, takeoverMillis + 1_000);
  }

  @Test
  void eventsFollowAMachineClockThatDrifts() {
    FakeTrial trial = createTrial(1);
    recordAcks(trial, 1_000);
    trial.runAt(5_000, () -> trial.agent.bootMillis -= 300);
    recordAcks(trial, 12_000);
    trial.runToRecording();

    assertThat(listMillis(trial, EventKinds.ACKS_STARTED)).containsExactly(1_000L, 12_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void eventsAreMissingIfTheirControllerNeverMeasuredTheMachineClock(boolean replaced) {
    FakeTrial trial = createTrial(1);
    trial.agent.eventDelayMillis = 1_000;
    if (replaced) {
      trial.runAt(15_500, () -> trial.agent.eventDelayMillis = 0);
      trial.runAt(15_600, trial::startController);
    }
    trial.runToRecording();

    assertThat(listMillis(trial, EventKinds.EVENTS_MISSING)).containsExactly(0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failedTransferLeavesOnlyARestartThatServedUnverified(boolean served) {
    FakeTrial trial = createTrial(2);
    trial.agent.eventsReadable = false;
    trial.rows.lastAckProcess = served ? "second" : "first";
    trial.runAt(16_000, () -> trial.cluster.setReplica("database-1", 2, "database-2"));
    trial.runToRecording();

    assertThat(listMillis(trial, EventKinds.EVENTS_MISSING)).containsExactly(0L);
    assertThat(listPublishedReasons(trial).contains(Reason.UNREAD_PRIMARY)).isEqualTo(served);
  }

  @Test
  void keepsTheEventsOfFinishedRoundsIfALaterTransferFails() {
    FakeTrial trial = createTrial(2);
    recordAcks(trial, 12_000);
    trial.agent.restoreListener = () -> trial.agent.eventsReadable = false;
    trial.runToRecording();

    assertThat(listMillis(trial, EventKinds.ACKS_STARTED)).containsExactly(12_000L);
    assertThat(listMillis(trial, EventKinds.EVENTS_MISSING))
        .containsExactly(trial.getRead().endMillis());
  }

  @Test
  void failedTransferAlsoNamesTheBuiltinManager() {
    FakeTrial trial = createTrial(1);
    trial.agent.eventsReadable = false;

    trial.runToRecording();

    assertThat(trial.stagedEvents)
        .filteredOn(event -> event.kind().equals(EventKinds.EVENTS_MISSING))
        .extracting(Event::node)
        .containsExactly("worker-1", "failover-manager");
  }

  @Test
  void replacementWithoutATransferKeepsOnlyTheManagersEvents() {
    FakeTrial trial = createTrial(2);
    trial.runAt(
        12_000,
        () ->
            trial.agent.recordEvent(
                new Event("failover-manager", EventKinds.COMMAND_FAILED, "database-2", Map.of())));
    trial.runAt(22_000, () -> trial.agent.eventsReadable = false);
    trial.runAt(22_001, trial::startController);

    trial.runToRecording();

    assertThat(listMillis(trial, EventKinds.COMMAND_FAILED)).containsExactly(12_000L);
    assertThat(trial.stagedEvents)
        .filteredOn(event -> event.kind().equals(EventKinds.EVENTS_MISSING))
        .extracting(event -> event.readNumber(Event.MILLIS, -1))
        .containsExactly(0L, trial.getRead().endMillis());
  }

  private static FakeTrial createTrial(int roundCount, String... overrides) {
    FakeTrial trial = FakeTrial.ofRounds(roundCount, overrides);
    trial.cluster.linearLog = null;
    trial.rows.firstNodeAckCount = 10;
    trial.rows.readsPerPrimary = 2;
    trial.electAt(13_000, "database-2", 2);
    return trial;
  }

  private static void recordAcks(FakeTrial trial, long startMillis) {

    Event start = new Event("worker-1", EventKinds.ACKS_STARTED, "database-1", Map.of());
    Event stop = new Event("worker-1", EventKinds.ACKS_STOPPED, "database-1", Map.of());
    trial.runAt(startMillis, () -> trial.agent.recordEvent(start));
    trial.runAt(startMillis + 50, () -> trial.agent.recordEvent(stop));
  }

  private static List<Reason> listPublishedReasons(FakeTrial trial) {
    return trial.agent.segments.listFindings().get(0).reasons();
  }

  private static List<Long> listMillis(FakeTrial trial, String kind) {
    return trial.stagedEvents.stream()
        .filter(event -> event.kind().equals(kind) && !event.node().equals("failover-manager"))
        .map(event -> event.readNumber(Event.MILLIS, 0))
        .toList();
  }
}

package org.lossmeter.load.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.KnownIssue;
import org.lossmeter.load.Checkpoint;
import org.lossmeter.load.RateSchedule;
import org.lossmeter.load.StreamReplay;
import org.lossmeter.load.WorkerStatus;
import org.lossmeter.recording.IdentityRange;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.history.AckOrigin;

class WorkerTest {
  @TempDir Path directory;

  private SimulatedWorker createWorker(int incarnation, String... overrides) throws IOException {
    return new SimulatedWorker(
        SimulatedWorker.createConfiguration(directory, incarnation, overrides));
  }

  private SimulatedWorker startWorker(String... overrides) throws IOException {
    SimulatedWorker simulated = createWorker(1, overrides);
    simulated.startLoad();
    return simulated;
  }

  @Test
  void lateTickAppendsItsOutcomesBeforeItSendsTheDueWrites() throws IOException {
    SimulatedWorker simulated = startWorker();
    simulated.runTicks(5);
    List<Integer> writeCountsAtAppend = new ArrayList<>();
    simulated.ledger.appendListener =
        () -> writeCountsAtAppend.add(simulated.database.writes.size());
    simulated.advanceClock(100);
    simulated.runTicks(1);

    assertThat(writeCountsAtAppend).containsExactly(5);
    assertThat(simulated.database.writes).hasSize(106);
  }

  @Test
  void sendsNothingBeforeFirstReservationCommits() throws IOException {
    SimulatedWorker simulated = createWorker(1);
    simulated.ledgerCommits = false;
    simulated.startLoad();
    simulated.runTicks(100);
    assertThat(simulated.getStatus().state()).isEqualTo(WorkerStatus.State.CONNECTING);
    assertThat(simulated.database.writes).isEmpty();
  }

  /** The limit is {@code n + 4 sqrt(c n) + 8 c} for 10 clients and 500 writes, and one batch. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "load.stages=[{duration: 10s, rate: 500}, {duration: 1s, rate: 20000}]",
        "load.stages=[{duration: 1s, rate: 20000}, {duration: 5s, rate: 500}]",
        "load.rate=auto"
      })
  void lostMachineLeavesOnlyTheCurrentRatesReservationUncovered(String rate) throws IOException {
    SimulatedWorker simulated = createWorker(1, rate);
    if (rate.endsWith("auto")) {
      simulated.worker.setRateSchedule(RateSchedule.UNCHANGED.withChange(0, 500));
    }
    simulated.startLoad();
    simulated.runTicks(8_500);

    assertThat(simulated.countUncoveredWrites(/* machineSurvived= */ false))
        .isBetween(375L, 863L + 50);
    simulated.runTicks(3_000);
    assertThat(simulated.getStatus().sent()).isEqualTo(simulated.getStatus().scheduledSlots());
  }

  @Test
  void killedWorkerLeavesUnder100MillisUncoveredOnASlowDatabase() throws IOException {
    SimulatedWorker simulated = startWorker();
    simulated.runTicks(1_000);
    assertThat(simulated.countUncoveredWrites(/* machineSurvived= */ true)).isLessThan(100);

    simulated.databaseReplies = false;
    simulated.runTicks(300);

    long uncoveredCount = simulated.countUncoveredWrites(/* machineSurvived= */ true);
    assertThat(uncoveredCount).isLessThanOrEqualTo(300);
    KnownIssue.expectStatedLimit(
        "slow-writes-uncovered",
        "to be less than: 100",
        () -> assertThat(uncoveredCount).isLessThan(100));
  }

  @Test
  void starvedWorkerDatesAnAckByItsArrival() throws IOException {
    SimulatedWorker simulated = startWorker();
    simulated.databaseReplies = false;
    simulated.runTicks(200);
    long arrivalMillis = simulated.getNowMillis();

    simulated.databaseReplies = true;
    simulated.advanceClock(222);
    simulated.runTicks(1);

    long errorMillis = simulated.ackStartMillis.get(0) - arrivalMillis;
    KnownIssue.expectStatedLimit(
        "starved-worker-downtime",
        "to be between: [0L, 100L]",
        () -> assertThat(errorMillis).isBetween(0L, 100L));
  }

  @Test
  void followsStagesAndContinuesLastRate() throws IOException {
    SimulatedWorker simulated =
        startWorker("load.stages=[{duration: 1s, rate: 500}, {duration: 1s, rate: 4000}]");
    simulated.runTicks(1_000);
    assertThat(simulated.getStatus().sent()).isBetween(499L, 500L);
    simulated.worker.startLoad(0);
    simulated.runTicks(2_000);
    assertThat(simulated.getStatus().sent()).isBetween(8_499L, 8_500L);
  }

  @Test
  void stallsWhileLedgerDoesNotCommitAndDropsNoOutcome() throws IOException {
    SimulatedWorker simulated = startWorker();
    simulated.ledgerCommits = false;
    simulated.runTicks(5_000);
    WorkerStatus stalled = simulated.getStatus();
    simulated.runTicks(5_000);
    assertThat(simulated.getStatus().offeredSlots())
        .isEqualTo(stalled.sent())
        .isBetween(1_000L, 1_480L);
    assertThat(simulated.getStatus().ledgerBacklogBytes()).isEqualTo(stalled.ledgerBacklogBytes());
    assertThat(simulated.getStatus().ledgerStallMillis()).isBetween(8_000L, 9_000L);

    simulated.ledgerCommits = true;
    simulated.runTicks(1_000);
    CompletableFuture<WorkerStatus> stopped = simulated.worker.stopLoad();
    simulated.runTicks(100);
    assertThat(stopped).isCompleted();
    assertThat(stopped.join().acknowledged()).isGreaterThan(stalled.sent() + 990);
    assertThat(simulated.countUncoveredWrites(false)).isZero();
  }

  @Test
  void stallsOnFullBacklogDespiteLongReservation() throws IOException {
    SimulatedWorker simulated = startWorker("ledger.reservation=1m");
    simulated.ledger.maxBacklogBytes = 500;
    simulated.ledgerCommits = false;
    simulated.runTicks(5_000);
    assertThat(simulated.getStatus().ledgerBacklogBytes()).isBetween(500L, 600L);
    assertThat(simulated.getStatus().ledgerStallMillis()).isGreaterThan(4_000);
  }

  @Test
  void slowClientsNeverExhaustReservationsWithCommitsEvery100Millis() throws IOException {
    SimulatedWorker simulated = startWorker("load.clients=1000", "load.clients_per_connection=100");
    simulated.ledgerCommits = false;
    for (int commit = 0; commit < 600; commit++) {
      simulated.runTicks(100);
      simulated.ledger.commitEntries(simulated.ledger.entries.size());
    }
    assertThat(simulated.getStatus().sent())
        .isPositive()
        .isEqualTo(simulated.getStatus().scheduledSlots());
  }

  @Test
  void recordsTimeoutOnlyAfterCloseAndKeepsLateAck() throws IOException {
    SimulatedWorker simulated = startWorker("load.clients=1", "load.timeout=200ms");
    simulated.databaseReplies = false;
    simulated.runTicks(199);
    SimulatedDatabase.Connection connection = simulated.database.connections.get(0);
    assertThat(connection.closing).isFalse();
    simulated.runTicks(100);
    assertThat(connection.closing).isTrue();
    assertThat(simulated.getStatus().unanswered()).isZero();

    connection.sendReply(Outcome.ACKNOWLEDGED);
    connection.finishClose();
    assertThat(simulated.getStatus().acknowledged()).isEqualTo(1);
    assertThat(simulated.getStatus().unanswered()).isEqualTo(simulated.database.writes.size() - 1);
  }

  @Test
  void readsPendingRepliesAfterPauseLongerThanTimeout() throws IOException {
    SimulatedWorker simulated = startWorker();
    simulated.databaseReplies = false;
    simulated.runTicks(50);
    simulated.advanceClock(10_000);
    simulated.runTicks(1);
    assertThat(simulated.database.connections)
        .hasSize(10)
        .noneMatch(connection -> connection.closing);
  }

  @Test
  void pauseDoesNotCountTowardsTheTimeout() throws IOException {
    SimulatedWorker simulated = startWorker("load.clients=1", "load.timeout=1s");
    SimulatedDatabase.Connection connection = simulated.database.connections.get(0);
    simulated.databaseReplies = false;
    simulated.runTicks(400);
    simulated.advanceClock(10_000);
    simulated.runTicks(500);
    assertThat(connection.closing).isFalse();
    simulated.runTicks(150);
    assertThat(connection.closing).isTrue();
  }

  @Test
  void recordsPossiblyDiscardedReplyAsUncoveredBetweenAcks() throws IOException {
    SimulatedWorker simulated = startWorker("load.clients=1");
    simulated.runTicks(10);
    simulated.databaseReplies = false;
    simulated.runTicks(5);
    simulated.database.connections.get(0).sendReply(Outcome.UNCOVERED);
    simulated.databaseReplies = true;
    simulated.runTicks(200);
    simulated.worker.stopLoad();
    simulated.runTicks(100);

    Outcomes outcomes =
        simulated.replayStreams(simulated.ledger.committedCount, false).buildOutcomes();
    assertThat(outcomes.getIdentitiesByNode(Outcome.UNCOVERED).get("").contains(1, 11)).isTrue();
    assertThat(outcomes.getIdentities(Outcome.ACKNOWLEDGED).getCardinality())
        .isEqualTo(simulated.database.writes.size() - 1);
  }

  @ParameterizedTest
  @CsvSource({
    "load.on_timeout=close, 0",
    "load.on_timeout=cancel, 10",
    "load.on_timeout=both, 5",
    "seed=1, 5"
  })
  void cancelsOnTimeoutAndClosesIfNoReplyFollows(String override, int expectedCancelCount)
      throws IOException {
    SimulatedWorker simulated = startWorker("load.timeout=200ms", override);
    simulated.database.supportsCancel = true;
    simulated.databaseReplies = false;
    simulated.runTicks(1_000);
    int sentCount = simulated.database.writes.size();
    assertThat(simulated.database.connections)
        .allMatch(connection -> connection.cancelled != connection.closing)
        .filteredOn(connection -> connection.cancelled)
        .hasSize(expectedCancelCount);

    simulated.runTicks(2_000);
    assertThat(simulated.database.connections).allMatch(connection -> connection.closing);
    assertThat(simulated.database.writes).hasSize(sentCount);
  }

  @Test
  void creditsAcksToTheNodeBehindAProxy() throws IOException {
    SimulatedWorker simulated = createWorker(1);
    simulated.database.proxiedNode = Optional.of("database-3");
    simulated.startLoad();
    simulated.runTicks(100);
    assertThat(simulated.getStatus().acknowledgedByNode()).containsOnlyKeys("database-3");

    simulated.database.connections.forEach(
        connection -> connection.listener.onNodeChange("database-2"));
    simulated.runTicks(100);
    assertThat(simulated.getStatus().acknowledgedByNode())
        .containsOnlyKeys("database-2", "database-3");
  }

  @Test
  void recordsTheOriginOfEveryAck() throws IOException {
    SimulatedWorker simulated = startWorker();
    simulated.runTicks(100);
    long firstCount = simulated.getStatus().acknowledged();
    AckOrigin restarted = new AckOrigin("database-1", "restarted", "2");
    simulated.database.connections.forEach(
        connection -> connection.listener.onOriginChange(restarted));
    simulated.runTicks(100);
    long totalCount = simulated.getStatus().acknowledged();
    simulated.databaseReplies = false;
    simulated.runTicks(100);

    Map<AckOrigin, IdentitySet> acks =
        simulated
            .replayStreams(simulated.ledger.committedCount, true)
            .buildOutcomes()
            .getAcksByOrigin();

    AckOrigin unidentified = new AckOrigin("database-1", "", "after-marker-0");
    assertThat(acks).containsOnlyKeys(unidentified, restarted);
    assertThat(acks.get(unidentified).getCardinality()).isPositive().isEqualTo(firstCount);
    assertThat(acks.get(restarted).getCardinality()).isEqualTo(totalCount - firstCount);
  }

  @ParameterizedTest
  @CsvSource({"199, 200", "9999, 250"})
  void catchesUpOnAtMost250Millis(long pauseMillis, long expectedSlots) throws IOException {
    SimulatedWorker simulated = startWorker();
    simulated.advanceClock(pauseMillis);
    simulated.runTicks(1);
    assertThat(simulated.getStatus().offeredSlots())
        .isBetween(expectedSlots - 1, expectedSlots + 1);
    assertThat(simulated.getStatus().scheduledSlots()).isBetween(pauseMillis, pauseMillis + 1);
    assertThat(simulated.database.connections).allMatch(connection -> connection.flushCount == 1);
  }

  @Test
  void flushesBurstOfLargeWritesEarly() throws IOException {
    SimulatedWorker simulated = startWorker("load.clients=1", "load.payload_bytes=16384");
    simulated.advanceClock(19);
    simulated.runTicks(1);
    assertThat(simulated.database.connections.get(0).flushCount).isEqualTo(5);
  }

  @Test
  void countsSlotsOfUnwritableConnectionsAsOffered() throws IOException {
    SimulatedWorker simulated = startWorker();
    simulated.database.connections.forEach(connection -> connection.writable = false);
    simulated.runTicks(100);
    WorkerStatus status = simulated.getStatus();
    assertThat(status.skipped())
        .isPositive()
        .isEqualTo(status.offeredSlots())
        .isEqualTo(status.scheduledSlots());
  }

  @Test
  void findsNewPrimaryWhileOldPrimaryIsSilent() throws IOException {
    SimulatedWorker simulated = startWorker();
    simulated.database.silentNodes.add("database-1");
    simulated.database.close();
    simulated.runTicks(300);
    simulated.database.primary = "database-3";
    simulated.runTicks(60);
    assertThat(simulated.database.connections).hasSize(10);
    assertThat(simulated.getStatus().acknowledgedByNode()).containsOnlyKeys("database-3");
  }

  @Test
  void probesSilentNodeAgainAfterTimeout() throws IOException {
    SimulatedWorker simulated = createWorker(1);
    simulated.database.silentNodes.add("database-1");
    simulated.runTicks(100);
    simulated.database.silentNodes.clear();
    simulated.runTicks(2_100);
    assertThat(simulated.getStatus().state()).isEqualTo(WorkerStatus.State.READY);
  }

  @Test
  void beforeMarkerExcludesQueuedWritesAndUnpairedMarkersAreDropped() throws IOException {
    SimulatedWorker simulated = startWorker("load.clients=1");
    simulated.runTicks(100);
    simulated.database.connections.get(0).socketFull = true;
    simulated.runTicks(30);
    simulated.worker.markBefore("fault");
    simulated.worker.markBefore("before-only");
    simulated.runTicks(20);
    simulated.worker.markAfter("fault");
    simulated.worker.markAfter("after-only");
    simulated.runTicks(20);
    assertThat(
            simulated
                .replayStreams(simulated.ledger.committedCount, true)
                .buildMarkers()
                .listByClient())
        .containsExactly(new Marker(1, "fault", 100, 150));
  }

  @Test
  void recordsOnlyFirstMarkerPairOfStep() throws IOException {
    SimulatedWorker simulated = startWorker("load.clients=1");
    for (int pair = 0; pair < 2; pair++) {
      simulated.worker.markBefore("fault");
      simulated.runTicks(10);
      simulated.worker.markBefore("fault");
      simulated.worker.markAfter("fault");
      simulated.runTicks(20);
    }
    assertThat(
            simulated
                .replayStreams(simulated.ledger.committedCount, true)
                .buildMarkers()
                .listByClient())
        .containsExactly(new Marker(1, "fault", 0, 10));
  }

  @Test
  void checkpointWaitsForTheOutcomesUpToItsMarkerAndForTheirCommit() throws IOException {
    SimulatedWorker simulated = startWorker("load.clients=1");
    simulated.databaseReplies = false;
    simulated.runTicks(100);
    CompletableFuture<Checkpoint> checkpoint = simulated.worker.takeCheckpoint("first");
    simulated.runTicks(100);
    assertThat(checkpoint).isNotDone();
    simulated.databaseReplies = true;
    simulated.ledgerCommits = false;
    simulated.runTicks(50);
    assertThat(checkpoint).isNotDone();
    simulated.ledgerCommits = true;
    simulated.databaseReplies = false;
    simulated.runTicks(50);

    assertThat(checkpoint).as("later writes need no outcome").isDone();
    assertThat(simulated.getStatus().sent()).as("the load does not pause").isEqualTo(300);
    assertThat(selectAcks(simulated, checkpoint.join(), "first").streamRanges())
        .containsExactly(new IdentityRange(1, 1, 100));
    assertThat(simulated.worker.takeCheckpoint("first")).isCompletedExceptionally();

    simulated.databaseReplies = true;
    CompletableFuture<Checkpoint> second = simulated.worker.takeCheckpoint("second");
    simulated.runTicks(100);
    assertThat(selectAcks(simulated, second.join(), "second").streamRanges())
        .containsExactly(new IdentityRange(1, 1, 300));
  }

  @Test
  void committedPrefixReservesEveryWriteThatWasSent() throws IOException {
    SimulatedWorker simulated = startWorker("load.clients=1");
    simulated.runTicks(3_000);
    IdentitySet sent = new IdentitySet();
    sent.add(1, 1, simulated.getStatus().sent());

    Checkpoint prefix = simulated.worker.getCommittedPrefix().join();

    assertThat(
            simulated
                .replayStreams((int) prefix.entryCount(), false)
                .selectOutcomes(sent)
                .getIssued())
        .isEqualTo(sent);
  }

  private static IdentitySet selectAcks(
      SimulatedWorker simulated, Checkpoint checkpoint, String name) throws IOException {
    StreamReplay replay = simulated.replayStreams((int) checkpoint.entryCount(), false);
    IdentitySet cut = new IdentitySet();
    replay.listMarkers(name).forEach(marker -> cut.add(marker.clientId(), 1, marker.before()));
    return replay.selectOutcomes(cut).getIdentities(Outcome.ACKNOWLEDGED);
  }

  @Test
  void keepsLatestWindowMarker() throws IOException {
    SimulatedWorker simulated = startWorker("load.clients=1");
    simulated.worker.markBefore(Marker.WINDOW_STEP);
    for (int pair = 0; pair < 2; pair++) {
      simulated.runTicks(100);
      simulated.worker.markBefore(Marker.WINDOW_STEP);
      simulated.worker.markAfter(Marker.WINDOW_STEP);
    }
    simulated.runTicks(20);
    assertThat(
            simulated
                .replayStreams(simulated.ledger.committedCount, true)
                .buildMarkers()
                .listByClient())
        .containsExactly(new Marker(1, Marker.WINDOW_STEP, 200, 200));
  }

  @Test
  void restartedWorkerUsesNewClientIdsAndOffersNoEarlierSlot() throws IOException {
    SimulatedWorker simulated = createWorker(2);
    simulated.runTicks(20);
    simulated.worker.startLoad(60_000);
    simulated.runTicks(100);
    assertThat(simulated.getStatus().scheduledSlots()).isBetween(60_099L, 60_100L);
    assertThat(simulated.getStatus().offeredSlots()).isBetween(99L, 101L);
    assertThat(simulated.database.writes)
        .allMatch(write -> write.clientId > 10 && write.clientId <= 20);
  }

  @Test
  void boundsUncoveredWritesOfKilledWorker() throws IOException {
    SimulatedWorker simulated = startWorker();
    long writesPerBatch =
        simulated.configuration.plan().settings().ledger().batchInterval().toMillis();
    for (int tick = 0; tick < 400; tick++) {
      simulated.databaseReplies = tick < 200;
      simulated.runTicks(1);
      long inFlightCount = simulated.database.countWrites(Outcome.UNCOVERED);
      assertThat(simulated.countUncoveredWrites(true))
          .isBetween(inFlightCount, inFlightCount + writesPerBatch + 1);
    }
  }

  @Test
  void boundsUncoveredWritesOfDeadMachineEvenWithStalledLedger() throws IOException {
    SimulatedWorker simulated = startWorker();
    // n + 4 sqrt(c n) + 8 c, for n = 1,000 writes per reservation and c = 10 clients.
    long reservationLimit = 1_480;
    long maxInFlightCount = 2;
    for (int step = 0; step < 200; step++) {
      simulated.ledgerCommits = step < 100;
      simulated.runTicks(30);
      assertThat(simulated.countUncoveredWrites(false))
          .isBetween(1_000L, reservationLimit + maxInFlightCount);
    }
  }

  @Test
  void stopsSendingAndFailsDrainWhenFenced() throws IOException {
    SimulatedWorker simulated = startWorker();
    simulated.worker.onFenced();
    simulated.runTicks(100);
    assertThat(simulated.database.writes).isEmpty();
    assertThat(simulated.worker.stopLoad()).isCompletedExceptionally();
  }
}

package org.lossmeter.load.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.load.SlotCounters;
import org.lossmeter.load.StreamReplay;
import org.lossmeter.load.WorkerStatus;
import org.lossmeter.load.worker.SimulatedDatabase.Connection;
import org.lossmeter.load.worker.SimulatedDatabase.Write;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;

/**
 * Runs a worker through seeded faults, ends it at a random point, and compares the replayed stream
 * with what the database saw, write by write. {@code -Dsimulation.seeds} sets the number of runs.
 */
class WorkerSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("simulation.seeds", 200);

  @TempDir Path directory;

  @Test
  void replayMatchesGroundTruth() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      int currentSeed = seed;
      assertThatCode(() -> new Simulation(directory, currentSeed).runToEnd(simulated -> {}))
          .as("seed %d", seed)
          .doesNotThrowAnyException();
    }
  }

  @Test
  void detectsSendingBeforeReservationIsCommitted() {
    assertThatThrownBy(
            () ->
                runWithDefect(
                    simulated -> simulated.worker.onCommit(simulated.ledger.entries.size())))
        .hasMessageContaining("sent without a committed reservation");
  }

  private void runWithDefect(Consumer<SimulatedWorker> defect) throws IOException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      new Simulation(directory, seed).runToEnd(defect);
    }
  }

  private static final class Simulation {
    private final SplittableRandom random;
    private final SimulatedWorker simulated;
    private final SimulatedDatabase database;
    private final SimulatedLedger ledger;
    private final int clientCount;
    private final List<Marker> expectedMarkers = new ArrayList<>();
    private Map<Integer, Long> transmittedAtMarker;

    Simulation(Path directory, int seed) throws IOException {
      random = new SplittableRandom(seed);
      clientCount = random.nextInt(1, 13);
      simulated =
          new SimulatedWorker(
              SimulatedWorker.createConfiguration(
                  directory,
                  1,
                  "seed=" + seed,
                  "load.clients=" + clientCount,
                  "load.clients_per_connection=" + random.nextInt(1, clientCount + 1),
                  "load.rate=" + random.nextInt(200, 3_000),
                  "load.timeout=200ms",
                  "ledger.reservation=200ms"));
      database = simulated.database;
      database.supportsCancel = seed % 2 == 1;
      ledger = simulated.ledger;
    }

    /** Applies {@code defect} after every tick. */
    void runToEnd(Consumer<SimulatedWorker> defect) throws IOException {
      simulated.startLoad();
      for (int remaining = random.nextInt(3_000); remaining > 0; remaining--) {
        injectFault();
        simulated.runTicks(1);
        defect.accept(simulated);
        if (remaining % 250 == 0) {
          checkCounters(simulated.getStatus().slots());
          checkOutcomes(simulated.replayStreams(ledger.committedCount, false).buildOutcomes());
        }
      }
      if (random.nextBoolean()) {
        checkKill();
      } else {
        checkDrain();
      }
    }

    private void injectFault() {
      switch (random.nextInt(300)) {
        case 0 -> simulated.ledgerCommits = !simulated.ledgerCommits;
        case 1 -> simulated.databaseReplies = !simulated.databaseReplies;
        case 2 -> simulated.advanceClock(random.nextInt(600));
        case 3 -> database.primary = "database-" + random.nextInt(1, 4);
        case 4, 5 -> ledger.commitEntries(drawEntryCount());
        case 6, 7, 8 -> takeMarker();
        case 9, 10, 11 -> database.finishCloses();
        default -> injectConnectionFault();
      }
    }

    private void injectConnectionFault() {
      if (database.connections.isEmpty()) {
        return;
      }
      Connection connection = database.connections.get(random.nextInt(database.connections.size()));
      switch (random.nextInt(400)) {
        case 0 -> connection.finishClose();
        case 1 -> connection.sendReply(Outcome.REJECTED);
        case 2 -> connection.sendReply(Outcome.UNANSWERED);
        case 3 -> connection.writable = !connection.writable;
        case 4, 5, 6 -> connection.socketFull = !connection.socketFull;
        default -> connection.sendReply(Outcome.ACKNOWLEDGED);
      }
    }

    private void takeMarker() {
      String step = "step-" + expectedMarkers.size();
      if (transmittedAtMarker == null) {
        simulated.worker.markBefore(step);
        transmittedAtMarker =
            database.findLastSequences(
                write -> write.transmitted || write.outcome != Outcome.UNCOVERED);
        return;
      }
      simulated.worker.markAfter(step);
      Map<Integer, Long> sent = database.findLastSequences(write -> true);
      for (int clientId = 1; clientId <= clientCount; clientId++) {
        expectedMarkers.add(
            new Marker(
                clientId,
                step,
                transmittedAtMarker.getOrDefault(clientId, 0L),
                sent.getOrDefault(clientId, 0L)));
      }
      transmittedAtMarker = null;
    }

    private void checkCounters(SlotCounters slots) {
      assertThat(slots.sent()).isEqualTo(database.writes.size());
      assertThat(slots.acknowledged()).isEqualTo(database.countWrites(Outcome.ACKNOWLEDGED));
      assertThat(slots.scheduled())
          .isEqualTo(
              slots.sent()
                  + slots.skippedDisconnected()
                  + slots.skippedBackpressure()
                  + slots.droppedLate()
                  + slots.droppedUnreserved());
    }

    private void checkKill() throws IOException {
      if (random.nextBoolean()) {
        simulated.worker.stopLoad();
        simulated.runTicks(random.nextInt(30));
      }
      StreamReplay replay = simulated.replayStreams(drawEntryCount(), true);
      Outcomes outcomes = replay.buildOutcomes();
      checkOutcomes(outcomes);
      assertThat(outcomes.getIssued().getCardinality()).isEqualTo(database.writes.size());
      assertThat(replay.buildMarkers().listByClient()).isSubsetOf(expectedMarkers);
    }

    private void checkDrain() throws IOException {
      CompletableFuture<WorkerStatus> stopped = simulated.worker.stopLoad();
      for (int tick = 0; tick < 30_000 && !stopped.isDone(); tick++) {
        injectFault();
        simulated.runTicks(1);
      }
      assertThat(stopped).isCompleted();
      StreamReplay replay = simulated.replayStreams(ledger.committedCount, random.nextBoolean());
      Outcomes outcomes = replay.buildOutcomes();
      checkOutcomes(outcomes);
      assertThat(outcomes.getIssued().getCardinality())
          .isEqualTo(database.writes.size())
          .isEqualTo(stopped.join().sent());
      assertThat(outcomes.getIdentities(Outcome.UNCOVERED).getCardinality()).isZero();
      assertThat(replay.buildMarkers().listByClient()).isSubsetOf(expectedMarkers);
    }

    /** Every sent write is issued, once, and either uncovered or recorded with its true outcome. */
    private void checkOutcomes(Outcomes outcomes) {
      Map<Outcome, Map<String, IdentitySet>> recorded =
          Arrays.stream(Outcome.values())
              .collect(Collectors.toMap(Function.identity(), outcomes::getIdentitiesByNode));
      IdentitySet uncovered = outcomes.getIdentities(Outcome.UNCOVERED);
      IdentitySet sent = new IdentitySet();
      database.writes.forEach(write -> sent.add(write.clientId, write.sequence, write.sequence));
      assertThat(sent.getCardinality()).as("distinct identities").isEqualTo(database.writes.size());
      assertThat(sent.subtract(outcomes.getIssued()).streamRanges())
          .as("sent without a committed reservation")
          .isEmpty();
      for (Write write : database.writes) {
        IdentitySet matching = recorded.get(write.outcome).getOrDefault(write.node, uncovered);
        if (!matching.contains(write.clientId, write.sequence)
            && !uncovered.contains(write.clientId, write.sequence)) {
          fail(
              "outcome of client %d, sequence %d differs from %s on %s",
              write.clientId, write.sequence, write.outcome, write.node);
        }
      }
    }

    /** Draws a stream length that includes every committed entry. */
    private int drawEntryCount() {
      return random.nextInt(ledger.committedCount, ledger.entries.size() + 1);
    }
  }
}

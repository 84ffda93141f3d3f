package org.lossmeter.load.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.load.Checkpoint;
import org.lossmeter.load.StreamReplay;
import org.lossmeter.load.WorkerStatus;
import org.lossmeter.load.application.Program;
import org.lossmeter.load.stream.StreamNames;
import org.lossmeter.network.QueueBudget;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.OutcomeRange;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.settings.ProcessConfiguration;

/** The worker has the probe clients 1 to 10, and the application's client 11 at 100 writes/s. */
class ApplicationLoadTest {
  private static final int CLIENT_ID = 11;
  private static final int TIMEOUT_TICKS = 500;

  @TempDir Path directory;
  private final ScriptedProgram program = new ScriptedProgram();
  private SimulatedWorker simulated;

  private static final class ScriptedProgram implements Program {
    final List<String> requests = new ArrayList<>();
    final Deque<Output> outputs = new ArrayDeque<>();
    final Deque<Output> outputsAtExit = new ArrayDeque<>();

    @Override
    public void start() {}

    @Override
    public void sendLine(String line) {
      requests.add(line);
    }

    @Override
    public @Nullable Output pollOutput() {
      return outputs.poll();
    }

    @Override
    public Optional<String> findNode(String address) {
      return Optional.of("database-1").filter(node -> address.equals("db1:5432"));
    }

    @Override
    public CompletableFuture<Void> stop() {
      outputs.addAll(outputsAtExit);
      outputsAtExit.clear();
      return CompletableFuture.completedFuture(null);
    }
  }

  @BeforeEach
  void startWorker() throws IOException {
    simulated = createWorker(100, QueueBudget.PROCESS);
  }

  private SimulatedWorker createWorker(int applicationRate, QueueBudget budget) throws IOException {
    ProcessConfiguration configuration =
        SimulatedWorker.changeLoad(
            directory,
            SimulatedWorker.createConfiguration(directory, 1, "load.timeout=500ms"),
            load ->
                load.withApplication("payments")
                    .withApplicationClients(1)
                    .withApplicationRate(applicationRate));
    SimulatedWorker worker = new SimulatedWorker(configuration, program, budget);
    worker.startLoad();
    return worker;
  }

  @Test
  void sendsNoRequestWhileUnansweredWritesHoldTheMemoryBudget() throws IOException {
    SimulatedWorker limited = createWorker(10_000, new QueueBudget(96_000));
    limited.runTicks(TIMEOUT_TICKS - 100);
    assertThat(program.requests).hasSize(1_001);

    limited.runTicks(300);
    assertThat(program.requests).hasSize(2_002);
  }

  @Test
  void recordsAnswersInAnyOrderWithoutTheProbesCounters() throws IOException {
    simulated.runTicks(40);
    printLines(
        "acknowledged 11 4",
        " unanswered\t11 3\r",
        "",
        "acknowledged 11 1 db1:5432",
        "rejected 11 2");

    assertThat(program.requests)
        .containsExactly("write 11 1", "write 11 2", "write 11 3", "write 11 4");
    assertThat(stopLoad())
        .containsExactly(
            "1..1 ACKNOWLEDGED database-1",
            "2..2 REJECTED unknown-node",
            "3..3 UNANSWERED unknown-node",
            "4..4 ACKNOWLEDGED unknown-node");
    assertThat(simulated.problems).isEmpty();
    assertThat(simulated.getStatus().sent()).isEqualTo(40);
    assertThat(simulated.getStatus().acknowledgedByNode()).containsOnlyKeys("database-1");
  }

  @ParameterizedTest
  @CsvSource({
    "ok 11 1, printed a line other than",
    "acknowledged 11 1 twice today, printed a line other than",
    "acknowledged 11 99999999999999999999, printed a line other than",
    "acknowledged 11 2, without a request",
    "acknowledged 1 1, without a request",
    "unanswered 11 1;acknowledged 11 1, answered a write twice",
    "'', did not answer some writes within load.timeout (500ms)"
  })
  void writeWithoutOneValidAnswerIsUncovered(String lines, String expectedProblem)
      throws IOException {
    simulated.runTicks(10);
    for (String line : lines.split(";", -1)) {
      printLines(line);
      simulated.runTicks(2);
    }

    assertThat(stopLoad()).containsExactly("1..1 UNCOVERED ");
    assertThat(simulated.problems.get(0))
        .startsWith("the application payments ")
        .contains(expectedProblem);
  }

  @Test
  void lateAckChangesNoOutcome() throws IOException {
    simulated.runTicks(TIMEOUT_TICKS + 15);
    printLines("acknowledged 11 1");

    assertThat(stopLoad()).containsExactly("1..51 UNCOVERED ");
  }

  @ParameterizedTest
  @CsvSource({"unanswered, false", "unanswered, true", "rejected, false", "rejected, true"})
  void ackAfterAnotherRecordedAnswerMakesTheWriteUncovered(String answer, boolean byCheckpoint)
      throws IOException {
    simulated.runTicks(20);
    printLines(answer + " 11 1", "unanswered 11 2");
    if (byCheckpoint) {
      simulated.worker.takeCheckpoint("read");
    }
    simulated.runTicks(byCheckpoint ? 100 : TIMEOUT_TICKS + 100);
    printLines("acknowledged 11 1", "acknowledged 11 1", "unanswered 11 2");
    simulated.runTicks(100);

    IdentitySet writes = new IdentitySet();
    writes.add(CLIENT_ID, 1, 2);
    Outcomes committed =
        simulated.replayStreams(simulated.ledger.committedCount, true).selectOutcomes(writes);
    assertThat(committed.streamRanges(writes).map(OutcomeRange::outcome))
        .containsExactly(Outcome.UNCOVERED, Outcome.UNANSWERED);
    assertThat(simulated.problems).anyMatch(problem -> problem.contains("had reported as"));
    assertThat(stopLoad()).startsWith("1..1 UNCOVERED ", "2..2 UNANSWERED unknown-node");
  }

  @Test
  void ackAtTheProgramsExitMakesAnUnansweredWriteUncovered() throws IOException {
    simulated.runTicks(20);
    printLines("unanswered 11 1", "acknowledged 11 2");
    program.outputsAtExit.add(new Program.Line("acknowledged 11 1"));
    program.outputsAtExit.add(new Program.Line("acknowledged 11 2"));

    assertThat(stopLoad()).containsExactly("1..1 UNCOVERED ", "2..2 ACKNOWLEDGED unknown-node");
  }

  @Test
  void ackAfterTheWorkersRestartMakesAnUnansweredWriteUncovered() throws IOException {
    simulated.runTicks(30);
    printLines("unanswered 11 1", "unanswered 11 2", "acknowledged 11 3");
    simulated.runTicks(TIMEOUT_TICKS + 100);
    StreamReplay replay = simulated.replayStreams(simulated.ledger.committedCount, true);
    SimulatedWorker successor =
        new SimulatedWorker(
            SimulatedWorker.createConfiguration(
                directory, simulated.configuration.plan(), "worker-1", 2),
            program,
            QueueBudget.PROCESS);
    successor.startLoad();

    printLines(
        "acknowledged 11 1",
        "unanswered 11 2",
        "acknowledged 11 3",
        "acknowledged 11 999999999999999999");
    successor.runTicks(100);

    String stream = StreamNames.formatWorkerStream(successor.configuration);
    successor.ledger.entries.forEach(entry -> replay.acceptEntry(stream, entry));
    IdentitySet writes = new IdentitySet();
    writes.add(CLIENT_ID, 1, 3);
    for (Outcomes outcomes : List.of(replay.selectOutcomes(writes), replay.buildOutcomes())) {
      assertThat(outcomes.streamRanges(writes).map(OutcomeRange::outcome))
          .containsExactly(Outcome.UNCOVERED, Outcome.UNANSWERED, Outcome.ACKNOWLEDGED);
    }
  }

  @Test
  void everyRequestIsReservedAndSurvivesTheWorkersDeath() throws IOException {
    simulated.ledgerCommits = false;
    simulated.runTicks(3_000);

    assertThat(program.requests).hasSizeBetween(100, 200);
    for (boolean machineSurvived : List.of(true, false)) {
      Outcomes outcomes =
          simulated.replayStreams(simulated.ledger.committedCount, machineSurvived).buildOutcomes();
      assertThat(outcomes.getIdentities(Outcome.UNCOVERED).getRanges(CLIENT_ID).getCardinality())
          .isEqualTo(program.requests.size());
    }
  }

  @Test
  void markerPrecedesEachOpenWriteAndCheckpointAwaitsItsOutcome() throws IOException {
    simulated.runTicks(30);
    printLines("rejected 11 1", "acknowledged 11 3");
    simulated.runTicks(1);
    simulated.worker.markBefore("fault");
    simulated.worker.markAfter("fault");
    CompletableFuture<Checkpoint> checkpoint = simulated.worker.takeCheckpoint("read");
    simulated.runTicks(100);
    assertThat(checkpoint).isNotDone();

    printLines("unanswered 11 2");
    simulated.runTicks(100);
    assertThat(checkpoint).isCompleted();
    assertThat(simulated.replayStreams(simulated.ledger.committedCount, true).listMarkers("fault"))
        .contains(new Marker(CLIENT_ID, "fault", 1, 3));
  }

  @Test
  void eachRoundRecordsItsOwnTimeout() {
    simulated.runTicks(TIMEOUT_TICKS + 100);
    assertThat(simulated.problems).hasSize(1);

    simulated.worker.takeCheckpoint("read");
    simulated.runTicks(100);

    assertThat(simulated.problems).hasSize(2);
  }

  private void printLines(String... lines) {
    Arrays.stream(lines).map(Program.Line::new).forEach(program.outputs::add);
  }

  /** Returns the outcomes of the application's client. */
  private List<String> stopLoad() throws IOException {
    CompletableFuture<WorkerStatus> stopped = simulated.worker.stopLoad();
    simulated.runTicks(2 * TIMEOUT_TICKS);
    assertThat(stopped).isCompleted();
    return simulated
        .replayStreams(simulated.ledger.committedCount, false)
        .buildOutcomes()
        .streamRanges()
        .filter(range -> range.clientId() == CLIENT_ID)
        .map(
            range ->
                "%d..%d %s %s"
                    .formatted(
                        range.firstSequence(), range.lastSequence(), range.outcome(), range.node()))
        .toList();
  }
}

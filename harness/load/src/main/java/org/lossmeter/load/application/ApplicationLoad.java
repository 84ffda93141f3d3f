package org.lossmeter.load.application;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Durations;
import org.lossmeter.common.EventKinds;
import org.lossmeter.load.stream.ClientJournal;
import org.lossmeter.load.stream.MarkFile;
import org.lossmeter.load.worker.AckObserver;
import org.lossmeter.network.QueueBudget;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.RangeSet;
import org.lossmeter.recording.history.AckOrigin;
import org.lossmeter.settings.LoadSettings;

/**
 * Hands the scheduled writes of {@code load.application} to the user's program, and passes its
 * answers to the journal. It touches none of the probe load's counters or samples, which are the
 * evidence of load. Reads no clock, and is confined to the worker's event loop.
 */
public final class ApplicationLoad {
  /** Bounds a tick's work for a program that floods its output. */
  private static final int MAX_OUTPUTS_PER_TICK = 1_000;

  /** The heap of one entry of {@link PendingWrites}. */
  private static final int PENDING_WRITE_BYTES = 96;

  private final QueueBudget.Account memory;
  private final LoadSettings load;
  private final Program program;
  private final ClientJournal journal;
  private final MarkFile markFile;
  private final ProblemLog problems;
  private final AckObserver unattributedAcks;
  private final List<Client> clients = new ArrayList<>();
  private final Map<Integer, Client> clientsById = new HashMap<>();
  private long slotCount;
  private boolean started;

  /** Whether the program has exited for good, and whether all its output was then taken. */
  private boolean exited;

  private boolean outputEnded;

  private record Client(int id, int journalIndex, PendingWrites writes) {}

  /** The application's clients are the last of the journal's {@code clientIds}. */
  public ApplicationLoad(
      LoadSettings load,
      Program program,
      int[] clientIds,
      ClientJournal journal,
      MarkFile markFile,
      AckObserver.Listener events,
      QueueBudget budget) {
    this.memory = budget.openAccount();
    this.load = load;
    this.program = program;
    this.journal = journal;
    this.markFile = markFile;
    problems = new ProblemLog(Objects.requireNonNull(load.application()), events);
    unattributedAcks =
        new AckObserver(
            (kind, node, details, micros) ->
                events.recordEvent(EventKinds.APPLICATION_ACKS, node, Map.of(), micros));
    for (int index = clientIds.length - load.applicationClients();
        index < clientIds.length;
        index++) {
      Client client = new Client(clientIds[index], index, new PendingWrites());
      clients.add(client);
      clientsById.put(client.id(), client);
    }
  }

  public void startLoad(long elapsedMicros) {
    slotCount = countSlots(elapsedMicros);
    started = true;
    program.start();
  }

  /**
   * Gives each slot that is due to the next client in turn. It drops the slots before {@code
   * oldestMicros}, those without a reservation, and those for which the {@link QueueBudget} is
   * exhausted.
   */
  public void sendDueWrites(long oldestMicros, long elapsedMicros, long nowMicros) {
    slotCount = Math.max(slotCount, countSlots(oldestMicros));
    for (long dueCount = countSlots(elapsedMicros); slotCount < dueCount; slotCount++) {
      Client client = clients.get((int) (slotCount % clients.size()));
      long sequence =
          memory.isExhausted()
              ? ClientJournal.NOT_RESERVED
              : journal.issueSequence(client.journalIndex());
      if (sequence != ClientJournal.NOT_RESERVED) {
        markFile.storeMark(client.journalIndex(), sequence);
        memory.addBytes(PENDING_WRITE_BYTES);
        client.writes().addWrite(sequence, nowMicros);
        program.sendLine("write " + client.id() + " " + sequence);
      }
    }
  }

  /** Takes the program's output. A write from before {@code oldestAllowedMicros} has timed out. */
  public void resolveWrites(long oldestAllowedMicros, long nowMicros) {
    for (int count = 0; count < MAX_OUTPUTS_PER_TICK; count++) {
      Program.Output output = program.pollOutput();
      if (output instanceof Program.Line line) {
        handleLine(line.text(), nowMicros);
      } else if (output instanceof Program.Exit exit) {
        problems.reportProblem(ProblemLog.Kind.EXIT, exit.description(), "", nowMicros);
      } else {
        outputEnded = exited;
        break;
      }
    }
    unattributedAcks.stopIdleRuns(nowMicros);
    for (Client client : clients) {
      for (PendingWrites.Write write = client.writes().pollResolved(oldestAllowedMicros);
          write != null;
          write = client.writes().pollResolved(oldestAllowedMicros)) {
        memory.removeBytes(PENDING_WRITE_BYTES);
        recordOutcome(client, write, nowMicros);
      }
    }
  }

  /**
   * Stores how many of each client's newest writes a marker must omit. The program may hold a write
   * for any time, so only its answer shows that it preceded the marker.
   */
  public void countOpenWrites(int[] countsByJournalIndex) {
    clients.forEach(
        client ->
            countsByJournalIndex[client.journalIndex()] = client.writes().countFromOldestOpen());
  }

  /** Lets a checkpoint or the end of the load wait only for the writes without an answer. */
  public void releaseAnswers() {
    clients.forEach(client -> client.writes().releaseAnswers());
    problems.resetIntervals();
  }

  public boolean isDrained() {
    return clients.stream().allMatch(client -> client.writes().isEmpty());
  }

  /**
   * Returns whether the program was never started, or has exited and has no output left. Until
   * then, it can still retract an outcome.
   */
  public boolean stopProgram() {
    exited = !started || program.stop().isDone();
    return outputEnded;
  }

  private void handleLine(String line, long nowMicros) {
    Reply reply = Reply.parseLine(line).orElse(null);
    if (reply == null) {
      if (!line.isBlank()) {
        problems.reportProblem(
            ProblemLog.Kind.MALFORMED_LINE,
            "printed a line other than '" + Reply.SYNTAX + "', which the worker's log quotes",
            line,
            nowMicros);
      }
      return;
    }
    Client client = clientsById.get(reply.clientId());
    PendingWrites.Write write = client == null ? null : client.writes().findWrite(reply.sequence());
    if (write == null || write.outcome != null) {
      problems.reportProblem(
          ProblemLog.Kind.UNEXPECTED_ANSWER,
          "answered a write twice, after load.timeout, or without a request",
          line,
          nowMicros);
    }
    if (write == null) {
      if (reply.outcome() == Outcome.ACKNOWLEDGED && retractOutcome(client, reply)) {
        problems.reportProblem(
            ProblemLog.Kind.RETRACTION,
            "acknowledged a write that it had reported as unanswered or rejected",
            line,
            nowMicros);
      }
      return;
    }
    if (write.outcome == null) {
      write.outcome = reply.outcome();
      write.node = findNode(reply, nowMicros);
    } else if (write.outcome != reply.outcome()) {
      write.outcome = Outcome.UNCOVERED;
    }
    if (write.outcome == Outcome.ACKNOWLEDGED && write.node.equals(Outcomes.UNKNOWN_NODE)) {
      unattributedAcks.recordAck(write.node, write.sentMicros, nowMicros, /* afterCancel= */ false);
    }
  }

  /**
   * Returns whether {@code ack} may contradict a recorded answer. A program that stores its open
   * writes can acknowledge one that it got from this worker's predecessor.
   */
  private boolean retractOutcome(@Nullable Client client, Reply ack) {
    if (client != null && client.writes().isRecordedWithoutAck(ack.sequence())) {
      journal.retractOutcome(client.journalIndex(), ack.sequence());
      return true;
    }
    if (ack.clientId() < clients.get(0).id()
        && new ClientSlots(load.clients(), clients.size()).isApplicationClient(ack.clientId())
        && ack.sequence() > 0
        && ack.sequence() <= RangeSet.MAX_VALUE) {
      journal.retractFormerOutcome(ack.clientId(), ack.sequence());
      return true;
    }
    return false;
  }

  private String findNode(Reply reply, long nowMicros) {
    String address = reply.address();
    Optional<String> node = Optional.ofNullable(address).flatMap(program::findNode);
    if (node.isEmpty() && address != null && reply.outcome() == Outcome.ACKNOWLEDGED) {
      problems.reportProblem(
          ProblemLog.Kind.UNKNOWN_ADDRESS,
          "named an address that identifies no database node, so any primary may have sent those acks",
          address,
          nowMicros);
    }
    return node.orElse(Outcomes.UNKNOWN_NODE);
  }

  private void recordOutcome(Client client, PendingWrites.Write write, long nowMicros) {
    if (write.outcome == null) {
      problems.reportProblem(
          ProblemLog.Kind.TIMEOUT,
          "did not answer some writes within load.timeout (%s), so they are uncovered"
              .formatted(Durations.format(load.timeout())),
          "",
          nowMicros);
    }
    Outcome outcome = Objects.requireNonNullElse(write.outcome, Outcome.UNCOVERED);
    journal.recordOutcome(
        client.journalIndex(),
        outcome,
        outcome == Outcome.UNCOVERED ? ClientJournal.NO_ORIGIN : new AckOrigin(write.node, "", ""));
  }

  private long countSlots(long elapsedMicros) {
    return elapsedMicros * load.applicationRate() / TimeUnit.SECONDS.toMicros(1);
  }
}

package org.lossmeter.load.stream;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.history.AckOrigin;

/**
 * Issues the sequence numbers of one worker's clients and writes their reservations, outcomes and
 * markers to one ordered stream. Clients are addressed by index. Performs no I/O and reads no
 * clock. Not thread-safe.
 */
public final class ClientJournal {
  /** Returned by {@link #issueSequence} when the client's committed reservation is used up. */
  public static final long NOT_RESERVED = 0;

  /** The origin of an uncovered write. */
  public static final AckOrigin NO_ORIGIN = new AckOrigin("", "", "");

  private final Client[] clients;
  private final EntryWriter writer;
  private final List<Client> changedClients = new ArrayList<>();
  private final Deque<Reservation> uncommittedReservations = new ArrayDeque<>();
  private final Map<String, long[]> beforeByStep = new HashMap<>();
  private final Set<String> markedSteps = new HashSet<>();
  private final Deque<PendingCheckpoint> checkpoints = new ArrayDeque<>();
  private long committedEntryCount;

  private record Reservation(long entryIndex, Client client, long throughSequence) {}

  private static final class PendingCheckpoint {
    final long[] sequences;
    final LongConsumer listener;

    /**
     * The entries that hold the outcomes up to {@code sequences}, once all of those are flushed.
     */
    long entryCount = Long.MAX_VALUE;

    PendingCheckpoint(long[] sequences, LongConsumer listener) {
      this.sequences = sequences;
      this.listener = listener;
    }
  }

  private static final class Client {
    final int id;
    long windowSize;
    long sentThrough;
    long resolvedThrough;
    long reservedThrough;
    long committedThrough;
    AckOrigin origin = NO_ORIGIN;
    Outcome runOutcome = Outcome.ACKNOWLEDGED;
    long runLength;
    boolean changed;

    Client(int id, long windowSize) {
      this.id = id;
      this.windowSize = windowSize;
    }
  }

  /**
   * {@code windowSizes} gives, by client index, how far a reservation reaches beyond the last sent
   * number.
   */
  public ClientJournal(int[] clientIds, long[] windowSizes, Consumer<byte[]> entrySink) {
    writer = new EntryWriter(entrySink);
    clients = new Client[clientIds.length];
    for (int index = 0; index < clients.length; index++) {
      clients[index] = new Client(clientIds[index], windowSizes[index]);
      markChanged(clients[index]);
    }
  }

  /**
   * Returns the client's next sequence number, which the caller must send, or {@link
   * #NOT_RESERVED}.
   */
  public long issueSequence(int clientIndex) {
    Client client = clients[clientIndex];
    if (client.sentThrough == client.committedThrough) {
      return NOT_RESERVED;
    }
    markChanged(client);
    return ++client.sentThrough;
  }

  /** Replaces the constructor's {@code windowSizes}. A reservation never shrinks. */
  public void setWindowSizes(long[] windowSizes) {
    for (int index = 0; index < clients.length; index++) {
      clients[index].windowSize = windowSizes[index];
      markChanged(clients[index]);
    }
  }

  /** Resolves the client's oldest unresolved write, which was sent to {@code origin}. */
  public void recordOutcome(int clientIndex, Outcome outcome, AckOrigin origin) {
    Client client = clients[clientIndex];
    if (!client.origin.equals(origin)) {
      writeRun(client);
      writer.writeOrigin(client.id, origin);
    }
    // With the connection's own instance, the next comparison is one of identity.
    client.origin = origin;
    if (client.runOutcome != outcome) {
      writeRun(client);
      client.runOutcome = outcome;
    }
    client.runLength++;
    client.resolvedThrough++;
    markChanged(client);
  }

  /** Makes a write uncovered that was recorded as unanswered or rejected. */
  public void retractOutcome(int clientIndex, long sequence) {
    Client client = clients[clientIndex];
    writeRun(client);
    writer.writeRetraction(client.id, sequence);
  }

  /** Like {@link #retractOutcome}, for a client of an earlier incarnation of this worker. */
  public void retractFormerOutcome(int formerClientId, long sequence) {
    writer.writeFormerRetraction(formerClientId, sequence);
  }

  /**
   * Notes each client's last transmitted number. {@code queuedCounts} gives, by client index, how
   * many of the newest issued numbers may not have reached the socket. Only the first call for a
   * step has an effect, except that {@link Marker#WINDOW_STEP} may be marked again.
   */
  public void markBefore(String step, int[] queuedCounts) {
    long[] before = new long[clients.length];
    Arrays.setAll(before, index -> clients[index].sentThrough - queuedCounts[index]);
    if (markedSteps.add(step) || step.endsWith(Marker.WINDOW_STEP)) {
      beforeByStep.put(step, before);
    }
  }

  /** Writes both markers of {@code step}, or nothing without a preceding {@link #markBefore}. */
  public void markAfter(String step) {
    long[] before = beforeByStep.remove(step);
    for (int index = 0; before != null && index < clients.length; index++) {
      writer.writeMarker(
          new Marker(clients[index].id, step, before[index], clients[index].sentThrough));
    }
  }

  /**
   * Marks each client's last issued number as {@code name}. {@code listener} gets an entry count
   * once the marker and the outcomes up to it are committed within it. Returns false if {@code
   * name} was marked before.
   */
  public boolean startCheckpoint(String name, LongConsumer listener) {
    if (markedSteps.contains(name)) {
      return false;
    }
    markBefore(name, new int[clients.length]);
    checkpoints.add(
        new PendingCheckpoint(Objects.requireNonNull(beforeByStep.get(name)), listener));
    markAfter(name);
    return true;
  }

  /**
   * Emits the outcomes since the last call, and extends each reservation that is a quarter used.
   */
  public void flushEntries() {
    for (Client client : changedClients) {
      client.changed = false;
      writeRun(client);
      long extension = client.sentThrough + client.windowSize - client.reservedThrough;
      if (extension > client.windowSize / 4) {
        client.reservedThrough += extension;
        writer.writeRecord(RecordType.RESERVE, client.id, extension);
        uncommittedReservations.add(
            new Reservation(writer.getEntryCount(), client, client.reservedThrough));
      }
    }
    changedClients.clear();
    writer.flushEntries();
    for (PendingCheckpoint checkpoint : checkpoints) {
      if (checkpoint.entryCount == Long.MAX_VALUE
          && IntStream.range(0, clients.length)
              .allMatch(index -> clients[index].resolvedThrough >= checkpoint.sequences[index])) {
        checkpoint.entryCount = writer.getEntryCount();
      }
    }
    while (!checkpoints.isEmpty() && checkpoints.element().entryCount <= committedEntryCount) {
      PendingCheckpoint checkpoint = checkpoints.remove();
      checkpoint.listener.accept(checkpoint.entryCount);
    }
  }

  /** Releases every unsent number, once all writes are resolved. None is issued afterwards. */
  public void releaseReservations() {
    uncommittedReservations.clear();
    for (Client client : clients) {
      writeRun(client);
      client.windowSize = 0;
      client.committedThrough = client.sentThrough;
      writer.writeRecord(RecordType.RELEASE, client.id, client.sentThrough);
    }
  }

  public void handleCommit(long entryCount) {
    committedEntryCount = entryCount;
    while (!uncommittedReservations.isEmpty()
        && uncommittedReservations.element().entryIndex() < entryCount) {
      Reservation reservation = uncommittedReservations.remove();
      reservation.client().committedThrough = reservation.throughSequence();
    }
  }

  public int countMarkedSteps() {
    return markedSteps.size();
  }

  public long getEntryCount() {
    return writer.getEntryCount();
  }

  /** Returns whether every flushed entry is committed. */
  public boolean isCommitted() {
    return committedEntryCount == writer.getEntryCount();
  }

  private void markChanged(Client client) {
    if (!client.changed) {
      client.changed = true;
      changedClients.add(client);
    }
  }

  private void writeRun(Client client) {
    if (client.runLength > 0) {
      writer.writeRecord(RecordType.fromOutcome(client.runOutcome), client.id, client.runLength);
      client.runLength = 0;
    }
  }
}

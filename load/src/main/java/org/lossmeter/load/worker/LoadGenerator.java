package org.lossmeter.load.worker;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.AliasMethodDiscreteSampler;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.simple.RandomSource;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.load.stream.ClientJournal;
import org.lossmeter.load.stream.MarkFile;
import org.lossmeter.load.stream.StreamNames;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.TrialSettings;

/** The open loop: gives each due slot to a random client, whatever became of its earlier writes. */
final class LoadGenerator {
  /** Older slots are dropped and count as not offered, so a pause causes no unbounded burst. */
  private static final long MAX_LATENESS_MICROS = 250_000;

  /**
   * Bounds the memory for a database that reads without replying. Further slots are not offered.
   */
  private static final long MAX_WRITES_IN_FLIGHT = 4_000_000;

  private final LoadSettings load;
  private final int[] clientIds;
  private final double workerShare;
  private final DiscreteSampler clientSampler;
  private final ProbeGenerator probes;
  private final ClientJournal journal;
  private final MarkFile markFile;
  private final ConnectionPool pool;
  private final List<ClientConnection> unflushed = new ArrayList<>();
  private long elapsedMicros;
  private long scheduledCount;
  private long sentCount;
  private long skippedCount;
  private long stallMicros;

  LoadGenerator(
      ProcessConfiguration worker,
      ClientAssignment assignment,
      ClientJournal journal,
      ConnectionPool pool)
      throws IOException {
    TrialSettings settings = worker.plan().settings();
    UniformRandomProvider random =
        RandomSource.XO_SHI_RO_256_PP.create(
            settings.seed()
                ^ ((long) StreamNames.formatWorkerStream(worker).hashCode() << Integer.SIZE));
    this.load = settings.load();
    this.clientIds = assignment.computeClientIds(worker.incarnation());
    this.workerShare = Arrays.stream(assignment.getShares()).sum();
    this.clientSampler = AliasMethodDiscreteSampler.of(random, assignment.getShares());
    this.probes = new ProbeGenerator(worker.plan().attemptId(), load, random);
    this.journal = journal;
    this.markFile = new MarkFile(worker, clientIds);
    this.pool = pool;
  }

  /**
   * Joins the schedule at {@code startMicros}. Earlier slots count as scheduled and not offered.
   */
  void joinSchedule(long startMicros) {
    elapsedMicros = startMicros;
    scheduledCount = countSlots(startMicros);
  }

  /**
   * Handles the slots that are due {@code newElapsedMicros} into the schedule, with one flush per
   * connection.
   *
   * @param resolvedCount how many of the sent writes have an outcome
   * @param ledgerWritable false while the ledger's backlog is full
   */
  void sendDueWrites(
      long newElapsedMicros, long nowMicros, long resolvedCount, boolean ledgerWritable) {
    long dueCount = countSlots(newElapsedMicros);
    if (dueCount <= scheduledCount) {
      return;
    }
    long firstSlot =
        Math.max(scheduledCount, countSlots(Math.max(0, newElapsedMicros - MAX_LATENESS_MICROS)));
    boolean stalled = false;
    for (long slot = firstSlot;
        slot < dueCount && sentCount - resolvedCount < MAX_WRITES_IN_FLIGHT;
        slot++) {
      stalled |= !ledgerWritable || !offerSlot(clientSampler.sample(), nowMicros);
    }
    unflushed.forEach(ClientConnection::flushWrites);
    unflushed.clear();
    if (stalled) {
      // The time of the slots that were dropped as late is not the ledger's.
      stallMicros +=
          firstSlot > scheduledCount ? MAX_LATENESS_MICROS : newElapsedMicros - elapsedMicros;
    }
    scheduledCount = dueCount;
    elapsedMicros = newElapsedMicros;
  }

  long getScheduledCount() {
    return scheduledCount;
  }

  long getSentCount() {
    return sentCount;
  }

  long getSkippedCount() {
    return skippedCount;
  }

  long getStallMillis() {
    return TimeUnit.MICROSECONDS.toMillis(stallMicros);
  }

  /** Returns false if the ledger's backpressure kept the client from using the slot. */
  private boolean offerSlot(int clientIndex, long nowMicros) {
    ClientConnection connection = pool.findConnection(clientIndex);
    WriteConnection writable = connection == null ? null : connection.findWritable();
    if (connection == null || writable == null) {
      skippedCount++;
      return true;
    }
    long sequence = journal.issueSequence(clientIndex);
    if (sequence == ClientJournal.NOT_RESERVED) {
      return false;
    }
    markFile.storeMark(clientIndex, sequence);
    if (connection.addWrite(clientIndex, nowMicros)) {
      unflushed.add(connection);
    }
    connection.addUnflushedBytes(probes.sendProbe(writable, clientIds[clientIndex], sequence));
    sentCount++;
    return true;
  }

  private long countSlots(long micros) {
    return (long) (workerShare * load.computeSlotsThrough(TimeUnit.MICROSECONDS.toNanos(micros)));
  }
}

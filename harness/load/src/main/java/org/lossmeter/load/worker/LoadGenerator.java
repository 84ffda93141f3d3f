package org.lossmeter.load.worker;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.AliasMethodDiscreteSampler;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.simple.RandomSource;
import org.lossmeter.load.RateSchedule;
import org.lossmeter.load.SlotCounters;
import org.lossmeter.load.stream.ClientJournal;
import org.lossmeter.load.stream.MarkFile;
import org.lossmeter.load.stream.StreamNames;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.TrialSettings;

/**
 * The open loop: gives each due slot to a random client, whatever became of its earlier writes.
 * While it saturates the primary, it adds extra writes, which have no slot and are in no {@link
 * SlotCounters} but the acks.
 */
final class LoadGenerator {
  /** Older slots are dropped, so a pause causes no unbounded burst. */
  static final long MAX_LATENESS_MICROS = 250_000;

  /** Bounds the memory for a database that reads without replying. Further slots are skipped. */
  private static final long MAX_WRITES_IN_FLIGHT = 4_000_000;

  /** Extra writes that a late tick missed are not made up for. */
  private static final long MAX_EXTRA_INTERVAL_MICROS = 10_000;

  private final LoadSettings load;
  private final int[] clientIds;
  private final double workerShare;
  private final DiscreteSampler clientSampler;
  private final ProbeGenerator probeGenerator;
  private final ClientJournal journal;
  private final MarkFile markFile;
  private final ConnectionPool pool;
  private final List<ClientConnection> unflushed = new ArrayList<>();
  private RateSchedule schedule = RateSchedule.UNCHANGED;
  private long elapsedMicros;
  private long scheduledBeforeJoinCount;
  private long scheduledCount;
  private long sentCount;
  private long disconnectedCount;
  private long backpressureCount;
  private long lateCount;
  private long unreservedCount;
  private long stalledSkipCount;
  private long stallMicros;
  private boolean saturating;
  private long extraCount;
  private long extraMicros;
  private long scheduledAtExtraCount;

  /** Keeps the slot count continuous when a rate change arrives after its time. */
  private long slotOffset;

  LoadGenerator(
      ProcessConfiguration worker,
      ClientAssignment assignment,
      ClientJournal journal,
      MarkFile markFile,
      ConnectionPool pool,
      Function<UniformRandomProvider, ProbeGenerator> probeGeneratorFactory) {
    TrialSettings settings = worker.plan().settings();
    UniformRandomProvider random =
        RandomSource.XO_SHI_RO_256_PP.create(
            settings.seed()
                ^ ((long) StreamNames.formatWorkerStream(worker).hashCode() << Integer.SIZE));
    this.load = settings.load();
    this.clientIds = assignment.computeClientIds(worker.incarnation());
    this.workerShare = Arrays.stream(assignment.getShares()).sum();
    this.clientSampler = AliasMethodDiscreteSampler.of(random, assignment.getShares());
    this.probeGenerator = probeGeneratorFactory.apply(random);
    this.journal = journal;
    this.markFile = markFile;
    this.pool = pool;
  }

  void joinSchedule(long startMicros) {
    elapsedMicros = startMicros;
    scheduledCount = countSlots(startMicros);
    scheduledBeforeJoinCount = scheduledCount;
  }

  RateSchedule getSchedule() {
    return schedule;
  }

  /**
   * Applies new rates to the slots that are not due yet. A late burst keeps all its slots, so that
   * the count does not drift from the controller's.
   */
  void setSchedule(RateSchedule newSchedule) {
    long previousCount = countSlots(elapsedMicros);
    schedule = new RateSchedule(newSchedule.changes(), schedule.burst());
    slotOffset += previousCount - countSlots(elapsedMicros);
    schedule = newSchedule;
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
    lateCount += firstSlot - scheduledCount;
    long previousUnreservedCount = unreservedCount;
    for (long slot = firstSlot; slot < dueCount; slot++) {
      if (getSentCount() - resolvedCount >= MAX_WRITES_IN_FLIGHT) {
        backpressureCount++;
      } else if (ledgerWritable) {
        offerSlot(clientSampler.sample(), nowMicros);
      } else {
        unreservedCount++;
      }
    }
    flushConnections();
    if (unreservedCount > previousUnreservedCount) {
      // The time of the slots that were dropped as late is not the ledger's.
      stallMicros +=
          firstSlot > scheduledCount ? MAX_LATENESS_MICROS : newElapsedMicros - elapsedMicros;
    }
    scheduledCount = dueCount;
    elapsedMicros = newElapsedMicros;
  }

  /** Has no effect without {@code load.max_rate}. */
  void setSaturating(boolean enabled) {
    saturating = enabled && load.isSaturating();
  }

  /**
   * Offers what {@code load.max_rate} leaves of the time since the last call to random clients.
   * Those without spare capacity send nothing. Call it after {@link #sendDueWrites}.
   */
  void sendExtraWrites(long nowMicros, long resolvedCount) {
    long startMicros = Math.max(extraMicros, nowMicros - MAX_EXTRA_INTERVAL_MICROS);
    long slotCount = scheduledCount - scheduledAtExtraCount;
    extraMicros = nowMicros;
    scheduledAtExtraCount = scheduledCount;
    if (!saturating || getSentCount() - resolvedCount >= MAX_WRITES_IN_FLIGHT) {
      return;
    }
    double writesPerMicro = workerShare * load.maxRate() / 1e6;
    long offerCount =
        (long) (writesPerMicro * nowMicros) - (long) (writesPerMicro * startMicros) - slotCount;
    for (long offer = 0; offer < offerCount; offer++) {
      int clientIndex = clientSampler.sample();
      ClientConnection connection = pool.findConnection(clientIndex);
      if (connection != null
          && connection.hasSpareCapacity()
          && sendWrite(connection, clientIndex, nowMicros)) {
        extraCount++;
      }
    }
    flushConnections();
  }

  private void flushConnections() {
    unflushed.forEach(ClientConnection::flushWrites);
    unflushed.clear();
  }

  long getScheduledCount() {
    return scheduledCount;
  }

  /** Includes the extra writes. */
  long getSentCount() {
    return sentCount + extraCount;
  }

  /** {@code stalledWriteCount} is the number of sent writes that {@code conditions} stalled. */
  SlotCounters createCounters(long acknowledgedCount, long stalledWriteCount) {
    return new SlotCounters(
        scheduledCount - scheduledBeforeJoinCount,
        sentCount,
        disconnectedCount,
        backpressureCount,
        lateCount,
        unreservedCount,
        acknowledgedCount,
        stalledWriteCount + stalledSkipCount);
  }

  long getStallMillis() {
    return TimeUnit.MICROSECONDS.toMillis(stallMicros);
  }

  private void offerSlot(int clientIndex, long nowMicros) {
    ClientConnection connection = pool.findConnection(clientIndex);
    if (connection == null ? pool.hasRefusedNode() : connection.isThrottled()) {
      // Like a late slot, it was not offered to the database.
      lateCount++;
      return;
    }
    if (connection == null || !connection.isWritable()) {
      if (connection != null && connection.isOpen()) {
        backpressureCount++;
      } else {
        disconnectedCount++;
      }
      if (pool.isStalled(clientIndex, nowMicros)) {
        stalledSkipCount++;
      }
      return;
    }
    if (sendWrite(connection, clientIndex, nowMicros)) {
      sentCount++;
    } else {
      unreservedCount++;
    }
  }

  /** Returns false if the client's reservation is used up. */
  private boolean sendWrite(ClientConnection connection, int clientIndex, long nowMicros) {
    long sequence = journal.issueSequence(clientIndex);
    if (sequence == ClientJournal.NOT_RESERVED) {
      return false;
    }
    markFile.storeMark(clientIndex, sequence);
    if (connection.addWrite(clientIndex, nowMicros)) {
      unflushed.add(connection);
    }
    probeGenerator.sendProbe(connection, clientIds[clientIndex], sequence);
    return true;
  }

  private long countSlots(long micros) {
    return slotOffset
        + (long)
            (workerShare
                * schedule.computeSlotsThrough(load, TimeUnit.MICROSECONDS.toNanos(micros)));
  }
}

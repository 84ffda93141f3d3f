package org.lossmeter.volume;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.lossmeter.storage.StorageControl;

/**
 * The syncs in progress. None blocks a thread of the volume, and none reaches the host's disk: an
 * emulated power cut spares the host's cache, and a real one ends the attempt. Not thread-safe.
 */
final class SyncQueue {
  /**
   * The duration of a healthy sync, which is about that of a local SSD. An instant one would never
   * be interrupted by a power cut; see journal/fuse-volume.md.
   */
  private static final long SYNC_NANOS = TimeUnit.MICROSECONDS.toNanos(150);

  /** The interval at which a sync that a fault holds is checked. */
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long KILL_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final int FUSE_FSYNC_FDATASYNC = 1;

  private final FuseMount mount;
  private final WriteCache cache;
  private final StorageControl faults;
  private final BooleanSupplier hasPower;
  private final List<PendingSync> pendingSyncs = new ArrayList<>();

  /** Parked threads whose syncs a power cut has ended. */
  private final List<Caller> killedCallers = new ArrayList<>();

  private static final class PendingSync {
    final long requestId;
    final Caller caller;
    final Inode file;
    final long sequence;
    final boolean hasChanges;
    final boolean dataOnly;
    final long startNanos = System.nanoTime();
    long nextKillCheckNanos = startNanos + KILL_CHECK_NANOS;
    boolean affected;

    PendingSync(FuseRequest request, Inode file, WriteCache cache) {
      this.requestId = request.id();
      this.caller = new Caller(request.threadId());
      this.file = file;
      this.sequence = cache.getLastSequence();
      this.hasChanges = cache.hasUnsyncedChanges(file);
      this.dataOnly = (request.body().getInt(8) & FUSE_FSYNC_FDATASYNC) != 0;
    }

    long getEndNanos(long delayNanos) {
      return startNanos + (hasChanges ? SYNC_NANOS + delayNanos : 0);
    }
  }

  SyncQueue(FuseMount mount, WriteCache cache, StorageControl faults, BooleanSupplier hasPower) {
    this.mount = mount;
    this.cache = cache;
    this.faults = faults;
    this.hasPower = hasPower;
  }

  /** The sync covers the changes to {@code file} so far. {@link #advanceSyncs} replies. */
  void startSync(FuseRequest request, Inode file) {
    pendingSyncs.add(new PendingSync(request, file, cache));
  }

  /** Completes the syncs that are due. Returns the nanoseconds until the next call is needed. */
  long advanceSyncs() throws IOException {
    killedCallers.removeIf(Caller::reapThread);
    long timeoutNanos = killedCallers.isEmpty() ? Long.MAX_VALUE : POLL_NANOS;
    for (Iterator<PendingSync> iterator = pendingSyncs.iterator(); iterator.hasNext(); ) {
      PendingSync sync = iterator.next();
      if (advanceSync(sync)) {
        iterator.remove();
      } else {
        long remainingNanos = sync.getEndNanos(0) - System.nanoTime();
        timeoutNanos =
            Math.min(
                timeoutNanos,
                sync.affected || !hasPower.getAsBoolean()
                    ? POLL_NANOS
                    : Math.max(0, remainingNanos));
      }
    }
    return timeoutNanos;
  }

  /** Ends every sync without a success. The caller must then abort the open requests. */
  void abortSyncs() {
    for (PendingSync sync : pendingSyncs) {
      if (sync.caller.isParked()) {
        sync.caller.killProcess();
        killedCallers.add(sync.caller);
      }
    }
    pendingSyncs.clear();
  }

  /** Returns whether {@code sync} has ended. */
  private boolean advanceSync(PendingSync sync) throws IOException {
    if (sync.affected && endIfKilled(sync)) {
      return true;
    }
    long nowNanos = System.nanoTime();
    if (nowNanos - sync.getEndNanos(0) < 0) {
      return false;
    }
    boolean held =
        faults.isStalled() || nowNanos - sync.getEndNanos(faults.getSyncDelayNanos()) < 0;
    if (!hasPower.getAsBoolean()) {
      return endIfKilled(sync);
    }
    if (held && (sync.affected || !sync.caller.isAgent())) {
      holdSync(sync);
      return false;
    }
    if (sync.caller.isParked()) {
      cache.completeSync(sync.file, sync.sequence, sync.dataOnly);
      return sync.caller.releaseThread();
    }
    if (faults.isFailing() && !sync.caller.isAgent()) {
      faults.recordRefusal();
      cache.failSync(sync.file, sync.sequence);
      mount.sendStatus(sync.requestId, Errno.EIO);
    } else {
      cache.completeSync(sync.file, sync.sequence, sync.dataOnly);
      mount.sendStatus(sync.requestId, 0);
    }
    return true;
  }

  /**
   * A parked caller can no longer get an error. The result of a synchronous write may reach another
   * thread, so parking its caller would not withhold it.
   */
  private void holdSync(PendingSync sync) throws IOException {
    if (!sync.affected) {
      sync.affected = true;
      faults.recordDelay();
      if (!faults.isFailing() && !sync.file.writesSynchronously && sync.caller.parkThread()) {
        mount.sendStatus(sync.requestId, 0);
      }
    }
  }

  private boolean endIfKilled(PendingSync sync) throws IOException {
    if (sync.caller.isParked()) {
      return sync.caller.reapThread();
    }
    if (System.nanoTime() - sync.nextKillCheckNanos < 0) {
      return false;
    }
    sync.nextKillCheckNanos = System.nanoTime() + KILL_CHECK_NANOS;
    boolean killed = sync.caller.isKilled();
    if (killed) {
      mount.sendStatus(sync.requestId, Errno.EINTR);
    }
    return killed;
  }
}

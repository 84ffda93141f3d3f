package org.lossmeter.storage;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/**
 * The memory that a {@link FileStorage} or a FUSE volume shares with the agent: disk faults in one
 * direction, synced lengths in the other. Thread-safe.
 */
public final class StorageControl {
  private static final int STALLED = 0;
  private static final int DELAY_NANOS = 1;
  private static final int FULL = 2;
  private static final int AFFECTED_COUNT = 3;
  private static final int FAILING = 4;
  private static final int LAST_REFUSAL_NANOS = 5;
  private static final int VALUE_COUNT = 6;
  private static final long STALL_POLL_NANOS = 1_000_000;

  /** Less than any record, so that a power cut never leaves an unsynced record whole. */
  private static final int MAX_TORN_BYTES = 12;

  private final MappedLongs faults;
  private final Path syncedLengthDirectory;

  public StorageControl(Path runtimeDirectory) throws IOException {
    syncedLengthDirectory = Files.createDirectories(runtimeDirectory.resolve("synced-lengths"));
    faults = new MappedLongs(runtimeDirectory.resolve("disk-faults"), VALUE_COUNT);
  }

  public void setStalled(boolean stalled) {
    faults.setValue(STALLED, stalled ? 1 : 0);
  }

  public void setSyncDelay(Duration delay) {
    faults.setValue(DELAY_NANOS, delay.toNanos());
  }

  public void setFull(boolean full) {
    faults.setValue(FULL, full ? 1 : 0);
  }

  /** Makes every sync fail. */
  public void setFailing(boolean failing) {
    faults.setValue(FAILING, failing ? 1 : 0);
  }

  public boolean isStalled() {
    return faults.getValue(STALLED) != 0;
  }

  public long getSyncDelayNanos() {
    return faults.getValue(DELAY_NANOS);
  }

  public boolean isFull() {
    return faults.getValue(FULL) != 0;
  }

  public boolean isFailing() {
    return faults.getValue(FAILING) != 0;
  }

  /** Counts an operation that a fault has stalled or delayed. */
  public void recordDelay() {
    faults.incrementValue(AFFECTED_COUNT);
  }

  /** Counts an operation that a fault has made fail. */
  public void recordRefusal() {
    faults.setValue(LAST_REFUSAL_NANOS, System.nanoTime());
    faults.incrementValue(AFFECTED_COUNT);
  }

  /** Returns whether a fault made an operation fail within the last {@code interval}. */
  public boolean hasRefusedWithin(Duration interval) {
    long refusalNanos = faults.getValue(LAST_REFUSAL_NANOS);
    return refusalNanos != 0 && System.nanoTime() - refusalNanos < interval.toNanos();
  }

  /** Returns how many operations were stalled, delayed or refused so far. */
  public long getAffectedCount() {
    return faults.getValue(AFFECTED_COUNT);
  }

  /**
   * Cuts each file of a dead process back to its synced length plus a torn fragment. Returns the
   * bytes removed.
   */
  public long cutPower(Path dataDirectory, RandomGenerator random) throws IOException {
    long discardedBytes = 0;
    for (String name : FileStorage.listNames(syncedLengthDirectory)) {
      if (!Files.exists(dataDirectory.resolve(name))) {
        continue;
      }
      try (FileChannel channel =
          FileChannel.open(dataDirectory.resolve(name), StandardOpenOption.WRITE)) {
        long syncedLength = mapSyncedLength(name).getValue(0);
        long unsyncedBytes = channel.size() - syncedLength;
        if (unsyncedBytes > 0) {
          long tornBytes = random.nextLong(Math.min(unsyncedBytes, MAX_TORN_BYTES));
          channel.truncate(syncedLength + tornBytes);
          discardedBytes += unsyncedBytes - tornBytes;
        }
      }
    }
    return discardedBytes;
  }

  /** Treats every file as synced, after the agent has replaced a dead process's files. */
  public void clearSyncedLengths() throws IOException {
    for (String name : FileStorage.listNames(syncedLengthDirectory)) {
      deleteSyncedLength(name);
    }
  }

  /**
   * Ends all faults and treats every file as synced. An agent calls this for the processes of its
   * predecessor: the shared memory is never fsynced, so after a real power loss it may be stale.
   */
  public void resetState() throws IOException {
    setStalled(false);
    setSyncDelay(Duration.ZERO);
    setFull(false);
    setFailing(false);
    faults.setValue(LAST_REFUSAL_NANOS, 0);
    clearSyncedLengths();
  }

  /** A file without a synced length is durable as a whole. */
  MappedLongs trackFile(String name, long length) throws IOException {
    Path file = syncedLengthDirectory.resolve(name);
    if (Files.exists(file)) {
      return mapSyncedLength(name);
    }
    // The rename keeps a kill from leaving a length of 0 beside a durable file.
    Path temporaryFile = file.resolveSibling(name + ".new");
    MappedLongs syncedLength = new MappedLongs(temporaryFile, 1);
    syncedLength.setValue(0, length);
    Files.move(temporaryFile, file);
    return syncedLength;
  }

  void deleteSyncedLength(String name) throws IOException {
    Files.deleteIfExists(syncedLengthDirectory.resolve(name));
  }

  /**
   * Blocks while the disk is stalled and for the configured delay, and throws if the disk is
   * failing. Precedes every fsync.
   */
  void awaitDisk() throws IOException {
    if (isStalled() || getSyncDelayNanos() != 0) {
      recordDelay();
      long startNanos = System.nanoTime();
      while (isStalled() || System.nanoTime() - startNanos < getSyncDelayNanos()) {
        LockSupport.parkNanos(STALL_POLL_NANOS);
      }
    }
    if (isFailing()) {
      recordRefusal();
      throw new IOException("Input/output error (disk-error fault)");
    }
  }

  void checkSpace() throws IOException {
    if (isFull()) {
      recordRefusal();
      throw new IOException("No space left on device (disk-full fault)");
    }
  }

  private MappedLongs mapSyncedLength(String name) throws IOException {
    return new MappedLongs(syncedLengthDirectory.resolve(name), 1);
  }
}

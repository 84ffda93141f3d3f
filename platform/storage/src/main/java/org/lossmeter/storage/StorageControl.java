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
 * The memory that a {@link FileStorage} shares with the agent: disk faults in one direction, synced
 * lengths in the other. Thread-safe.
 */
public final class StorageControl {
  /** The message of a write that a {@code disk-full} step has refused. */
  public static final String FULL_FAULT_MESSAGE = "No space left on device (disk-full fault)";

  private static final int STALLED = 0;
  private static final int DELAY_NANOS = 1;
  private static final int FULL = 2;
  private static final int AFFECTED_COUNT = 3;
  private static final int VALUE_COUNT = 4;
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

  /** Blocks while the disk is stalled, and for the configured delay. Precedes every fsync. */
  void awaitDisk() {
    if (faults.getValue(STALLED) == 0 && faults.getValue(DELAY_NANOS) == 0) {
      return;
    }
    faults.incrementValue(AFFECTED_COUNT);
    long startNanos = System.nanoTime();
    while (faults.getValue(STALLED) != 0
        || System.nanoTime() - startNanos < faults.getValue(DELAY_NANOS)) {
      LockSupport.parkNanos(STALL_POLL_NANOS);
    }
  }

  void checkSpace() throws IOException {
    if (faults.getValue(FULL) != 0) {
      faults.incrementValue(AFFECTED_COUNT);
      throw new IOException(FULL_FAULT_MESSAGE);
    }
  }

  private MappedLongs mapSyncedLength(String name) throws IOException {
    return new MappedLongs(syncedLengthDirectory.resolve(name), 1);
  }
}

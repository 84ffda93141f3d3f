package org.lossmeter.volume;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The changes of names that are not durable yet. As in ext4's journal, they become durable in their
 * order, so a power cut undoes a suffix of them. Not thread-safe.
 */
final class DirectoryJournal {
  /** The default interval of ext4's commits. */
  static final long COMMIT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * Each deleted file keeps a descriptor open. Older changes are committed, which loses nothing.
   */
  static final int MAX_CHANGE_COUNT = 256;

  /**
   * A creation, deletion or rename of {@code inode}.
   *
   * @param source the name that it lost
   * @param target the name that it gained
   * @param replaced the inode that had the name {@code target}
   */
  record Change(
      Inode inode,
      Inode.@Nullable Link source,
      Inode.@Nullable Link target,
      @Nullable Inode replaced) {}

  interface ChangeHandler {
    void handleChange(Change change) throws IOException;
  }

  private record Entry(Change change, long sequence, long nanos) {}

  private final WriteCache cache;
  private final Deque<Entry> entries = new ArrayDeque<>();

  DirectoryJournal(WriteCache cache) {
    this.cache = cache;
  }

  void addChange(Change change) {
    long sequence = cache.allocateSequence();
    if (change.source() == null && change.inode().links.size() == 1) {
      change.inode().creationSequence = sequence;
    }
    entries.add(new Entry(change, sequence, System.nanoTime()));
  }

  /** Commits the changes before {@code endNanos}, and enough others to meet the size limit. */
  void commitOldChanges(long endNanos) {
    int excessCount = entries.size() - MAX_CHANGE_COUNT;
    for (Entry entry : entries) {
      if (excessCount-- <= 0 && entry.nanos() - endNanos >= 0) {
        return;
      }
      cache.commitMetadata(entry.sequence());
    }
  }

  /** Removes the changes that have become durable, and passes each to {@code handler}. */
  void removeCommittedChanges(ChangeHandler handler) throws IOException {
    while (!entries.isEmpty() && entries.element().sequence() <= cache.getCommittedSequence()) {
      handler.handleChange(entries.remove().change());
    }
  }

  /** Removes the other changes, and passes each to {@code handler}, the newest first. */
  void removeUncommittedChanges(ChangeHandler handler) throws IOException {
    while (!entries.isEmpty() && entries.getLast().sequence() > cache.getCommittedSequence()) {
      handler.handleChange(entries.removeLast().change());
    }
  }
}

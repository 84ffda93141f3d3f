package org.lossmeter.volume;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.lossmeter.volume.Errno.OperationRefusedException;

/**
 * The renames that wait for the kernel's dirty pages. A file that replaces another one becomes
 * durable, but in write-back mode the kernel holds the writes to an open file. It keeps that file
 * locked until the reply, so the pages hold no write from after the rename. Not thread-safe.
 *
 * <p>A child process flushes them, because a process that is killed while it waits for its own
 * filesystem can never exit.
 */
final class RenameQueue {
  private record PendingRename(
      long requestId, Inode.Link source, Inode.Link target, Process flush) {}

  private final FuseMount mount;
  private final FileTree tree;
  private final Deque<PendingRename> pendingRenames = new ArrayDeque<>();

  RenameQueue(FuseMount mount, FileTree tree) {
    this.mount = mount;
    this.tree = tree;
  }

  /** {@link #completeRename} replies. */
  void startRename(long requestId, Inode.Link source, Inode.Link target) throws IOException {
    Process flush =
        new ProcessBuilder("sync", "-f", mount.getRootPath().toString())
            .redirectErrorStream(true)
            .start();
    pendingRenames.add(new PendingRename(requestId, source, target, flush));
  }

  boolean isEmpty() {
    return pendingRenames.isEmpty();
  }

  /** Returns whether the kernel has sent or queued every page that the oldest rename needs. */
  boolean hasFlushedRename() {
    return !pendingRenames.isEmpty() && !pendingRenames.element().flush().isAlive();
  }

  /** Call it once the kernel has had no request waiting since {@link #hasFlushedRename}. */
  void completeRename() throws IOException {
    PendingRename rename = pendingRenames.remove();
    if (rename.flush().exitValue() != 0) {
      throw new IOException(
          "sync -f exited with code %s before a rename: %s"
              .formatted(rename.flush().exitValue(), rename.flush().inputReader().readLine()));
    }
    applyRename(rename.requestId(), rename.source(), rename.target());
  }

  /** Renames and replies without a flush. */
  void applyRename(long requestId, Inode.Link source, Inode.Link target) throws IOException {
    try {
      tree.moveLink(source, target);
      mount.sendStatus(requestId, 0);
    } catch (OperationRefusedException e) {
      mount.sendStatus(requestId, e.errorNumber);
    }
  }
}

package org.lossmeter.adapter;

import java.io.IOException;
import java.nio.file.Path;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.storage.DiscardedWrites;

/**
 * Implemented by a {@link NodeLauncher} that applies power cuts, snapshots and wipes to native
 * nodes.
 */
public interface DiskSupport {
  /** Throws a usage error if this machine cannot apply the trial's disk faults to a node. */
  void checkDiskFaults(TrialSettings settings);

  /** Throws a usage error if this machine cannot run a node with its files in {@code directory}. */
  default void checkDataDirectory(Path directory) {}

  /** Returns whether the process that emulates the node's disk is stopped or has exited. */
  boolean hasVolumeFailed(ProcessConfiguration node);

  /**
   * Discards what the node had not synced. It has received SIGKILL, and may need this call to exit.
   *
   * @param tearingSeed if present, each file keeps its unsynced bytes up to a point inside a write
   */
  DiscardedWrites cutPower(ProcessConfiguration node, OptionalLong tearingSeed) throws IOException;

  /** Replaces the directory {@code snapshot} with a copy of the stopped node's files. */
  void takeSnapshot(ProcessConfiguration node, Path snapshot) throws IOException;

  /**
   * Gives the dead node the files of {@code snapshot}, or no data if that is null. Returns whether
   * it had files.
   */
  boolean replaceData(ProcessConfiguration node, @Nullable Path snapshot) throws IOException;

  /** Returns the support of {@code launcher}, and throws without one. */
  static DiskSupport of(NodeLauncher launcher) throws IOException {
    if (launcher instanceof DiskSupport support) {
      return support;
    }
    throw new IOException("the adapter cannot apply a power cut, snapshot or wipe");
  }
}

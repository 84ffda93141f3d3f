package org.lossmeter.adapter;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.storage.DiscardedWrites;

/**
 * Prepares database nodes, and a failover manager that comes with the database. Runs in the agent,
 * and may block. The disk methods apply to native nodes only.
 */
public interface NodeLauncher {
  /** Creates whatever the node needs on disk. Called before every start. */
  LaunchCommand prepareLaunch(ProcessConfiguration node) throws IOException;

  /**
   * Called before any other method for {@code node}. {@code wrapper} returns a command line that
   * runs a helper in the namespaces in which the node's own command will start.
   */
  default void setNetworkWrapper(String node, UnaryOperator<List<String>> wrapper) {}

  /** Throws a usage error if this machine cannot apply the trial's disk faults to a node. */
  default void checkDiskFaults(TrialSettings settings) {}

  /** Returns whether the process that emulates the node's disk is stopped or has exited. */
  default boolean hasVolumeFailed(ProcessConfiguration node) {
    return false;
  }

  /**
   * Discards what the node had not synced. It has received SIGKILL, and may need this call to exit.
   *
   * @param tearingSeed if present, each file keeps its unsynced bytes up to a point inside a write
   */
  default DiscardedWrites cutPower(ProcessConfiguration node, OptionalLong tearingSeed)
      throws IOException {
    throw new IOException("the adapter of " + node.name() + " cannot apply a power cut");
  }

  /** Returns the file that ends with the dead node's newest log records. */
  default Path findLogFile(ProcessConfiguration node) throws IOException {
    throw new IOException("the adapter of " + node.name() + " cannot damage the tail of a log");
  }

  /** Returns the files into which a damaged tail can extend, the newest first. */
  default List<Path> listLogFiles(ProcessConfiguration node) throws IOException {
    return List.of(findLogFile(node));
  }

  /** Returns the offset after the header of {@code logFile}, which damage to its tail spares. */
  default long findLogStart(Path logFile) throws IOException {
    return 0;
  }

  /** Returns the offset after the last record in a file of {@link #listLogFiles}. */
  default long findLogEnd(Path logFile) throws IOException {
    return logFile.toFile().length();
  }

  /** Replaces the directory {@code snapshot} with a copy of the stopped node's files. */
  default void takeSnapshot(ProcessConfiguration node, Path snapshot) throws IOException {
    throw new IOException("the adapter of " + node.name() + " cannot take a snapshot");
  }

  /**
   * Gives the dead node the files of {@code snapshot}, or no data if that is null. Returns whether
   * it had files.
   */
  default boolean replaceData(ProcessConfiguration node, @Nullable Path snapshot)
      throws IOException {
    throw new IOException("the adapter of " + node.name() + " cannot wipe a disk");
  }

  /**
   * Makes a node able to follow the primary: starts it without the primary's role, and rewinds or
   * rebuilds it if it has diverged or is damaged. Leaves a healthy replica running. Idempotent.
   *
   * <p>Before it changes the node's data, it checks that the node has the rows that its own
   * position includes. It passes missing rows and each repair to {@link
   * RestoreRequest#reportObservation}.
   */
  default void restoreNode(RestoreRequest request) throws IOException {
    request.process().startOrThrow();
  }

  /** Releases what {@link #prepareLaunch} acquired outside the node's directories. Idempotent. */
  default void cleanUp(ProcessConfiguration node) throws IOException {}
}

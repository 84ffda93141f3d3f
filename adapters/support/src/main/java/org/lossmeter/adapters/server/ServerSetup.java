package org.lossmeter.adapters.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.RestoreRequest;
import org.lossmeter.adapter.SupervisorPatterns;
import org.lossmeter.settings.ProcessConfiguration;

/** The part of starting a server that depends on the database. Runs in the agent. */
@FunctionalInterface
public interface ServerSetup {
  /**
   * Creates the server's files unless they exist, and returns the command that runs the server in
   * the foreground. Called before every start. The command must contain no secret.
   */
  List<String> prepareServer(ProcessConfiguration node, ServerDirectory directory)
      throws IOException;

  /** See {@link org.lossmeter.adapter.LaunchCommand.Native#supervisorPatterns}. */
  default @Nullable SupervisorPatterns findSupervisorPatterns(ProcessConfiguration node) {
    return null;
  }

  /** See {@link org.lossmeter.adapter.LaunchCommand.Native#shutsDownOnInterrupt}. */
  default boolean shutsDownOnInterrupt(ProcessConfiguration node) {
    return false;
  }

  /**
   * Returns whether the filesystem of {@code directory} would make the server more or less durable
   * than a disk does. The server then reaches its files through a FUSE volume.
   */
  default boolean changesDurabilityOn(Path directory) throws IOException {
    return false;
  }

  /**
   * Returns a regular expression for the names of the files in which the server stores lossmeter's
   * own state. A {@code disk-full} step spares them.
   */
  default String getControlFilePattern(ProcessConfiguration node) {
    return "";
  }

  /** See {@link org.lossmeter.adapter.NodeLauncher#restoreNode}. */
  default void restoreServer(RestoreRequest request, ServerDirectory directory) throws IOException {
    request.process().startOrThrow();
  }

  /** Removes the data of a dead server, so that its next start is that of a new installation. */
  default void eraseData(ProcessConfiguration node, ServerDirectory directory) throws IOException {
    directory.deleteContent();
  }

  /**
   * Returns whether {@link #eraseData} may leave {@code file}, which is relative to the server's
   * directory, because it holds only configuration. Any other file that it leaves fails the wipe.
   */
  default boolean isConfigurationFile(Path file) {
    return false;
  }

  /** See {@link org.lossmeter.adapter.LogDamageSupport#listLogFiles}. */
  default Path findLogFile(ServerDirectory directory) throws IOException {
    throw new IOException("the adapter cannot damage the tail of a log");
  }

  /** See {@link org.lossmeter.adapter.LogDamageSupport#findLogStart}. */
  default long findLogStart(Path logFile) throws IOException {
    return 0;
  }

  /** See {@link org.lossmeter.adapter.LogDamageSupport#findLogEnd}. */
  default long findLogEnd(Path logFile) throws IOException {
    return Files.size(logFile);
  }

  /** Releases what a killed server left outside {@code directory}. Must be idempotent. */
  default void releaseResources(ServerDirectory directory) throws IOException {}
}

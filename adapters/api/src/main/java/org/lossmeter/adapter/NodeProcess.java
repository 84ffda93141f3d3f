package org.lossmeter.adapter;

import java.io.IOException;
import java.util.List;

/** The agent's control of one node's process during a restore. Every call blocks. */
public interface NodeProcess {
  /** Asks a process to exit. */
  interface Shutdown {
    void requestExit() throws IOException;
  }

  boolean isRunning();

  /**
   * Starts the process unless it runs. Returns true once it accepts connections, and false if it
   * exits first.
   */
  boolean startProcess() throws IOException;

  /**
   * Runs {@code shutdown} if the process is running, then kills what is left of it. The exit counts
   * as planned.
   */
  void stopProcess(Shutdown shutdown) throws IOException;

  /** Returns a command line that runs {@code command} in the process's network namespace. */
  default List<String> wrapCommand(List<String> command) {
    return command;
  }

  default void killProcess() throws IOException {
    stopProcess(() -> {});
  }

  default void startOrThrow() throws IOException {
    if (!startProcess()) {
      throw new IOException("the process exited while starting; see its output.log");
    }
  }
}

package org.lossmeter.database.runtime;

import java.io.IOException;

/** Runs one blocking task at a time off the node's thread. Called only on the node's thread. */
public interface BackgroundWorker {
  /** Returns whether the last task's completion has not started yet. */
  boolean isBusy();

  /** Runs {@code task} in the background, then {@code completion} on the node's thread. */
  void submitTask(IoTask task, IoTask completion);

  /** Blocks until the worker is not busy, running completions on the calling thread. */
  void awaitIdle() throws IOException;
}

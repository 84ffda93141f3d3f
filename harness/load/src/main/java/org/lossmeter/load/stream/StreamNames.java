package org.lossmeter.load.stream;

import org.lossmeter.settings.ProcessConfiguration;

/** The names of the two ledger streams that describe one worker process. */
public final class StreamNames {
  /** Precedes the name of the worker's stream in the name of the agent's release stream. */
  public static final String RELEASE_PREFIX = "release.";

  private StreamNames() {}

  public static String formatWorkerStream(ProcessConfiguration worker) {
    return worker.name() + "." + worker.incarnation();
  }

  public static String formatReleaseStream(ProcessConfiguration worker) {
    return RELEASE_PREFIX + formatWorkerStream(worker);
  }
}

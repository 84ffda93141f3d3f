package org.lossmeter.adapter;

import java.io.IOException;

/** A {@link ClusterObserver} that can remove its attempt's probe data from an attached cluster. */
public interface ProbeDataCleaner {
  /** Deletes this attempt's tables or keys, and nothing else, on {@code primary}. Idempotent. */
  void deleteProbeData(String primary) throws IOException;

  /** Returns the command with which an administrator does the same. */
  String formatDeleteCommand();
}

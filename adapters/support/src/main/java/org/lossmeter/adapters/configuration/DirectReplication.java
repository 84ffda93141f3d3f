package org.lossmeter.adapters.configuration;

import java.util.List;
import org.lossmeter.common.UsageException;

/** Every replica of a trial follows the primary, whatever upstream the user's files name. */
public final class DirectReplication {
  private DirectReplication() {}

  /**
   * Throws if two replicas name different upstreams.
   *
   * @param upstreams the address in {@code setting} of each node in order; empty if it has none
   */
  public static void refuseCascade(String setting, List<String> upstreams) {
    if (upstreams.stream().skip(1).filter(address -> !address.isEmpty()).distinct().count() > 1) {
      throw new UsageException(
          "the replicas' files have different addresses in "
              + setting
              + ", but cascading replication is not supported; if all mean the primary, set the same address in a last file");
    }
  }
}

package org.lossmeter.adapters.configuration;

import java.util.List;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.common.UsageException;

/** Every replica of a trial follows the primary, whatever upstream the user's files name. */
public final class DirectReplication {
  private DirectReplication() {}

  /** Returns the refusal of an attached cluster in which a node follows {@code replica}. */
  public static PermanentSetupException createCascadeRefusal(String replica) {
    return new PermanentSetupException(
        replica
            + " has a replica of its own, but cascading replication is not supported; point all nodes at the primary");
  }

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

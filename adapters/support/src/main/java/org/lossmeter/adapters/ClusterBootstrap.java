package org.lossmeter.adapters;

import java.io.IOException;
import java.util.List;
import org.lossmeter.adapter.ClusterAdmin;

/** The first term of a cluster that lossmeter started. */
public final class ClusterBootstrap {
  private static final long FIRST_TERM = 1;

  private ClusterBootstrap() {}

  /** Makes the first of {@code nodes} the primary of term 1, unless a later term exists. */
  public static void startFirstTerm(ClusterAdmin admin, List<String> nodes) throws IOException {
    // The failover manager acts from term 1 on, so no term starts before every node answers.
    for (String node : nodes) {
      if (admin.getStatus(node).term() > FIRST_TERM) {
        return;
      }
    }
    String primary = nodes.get(0);
    List<String> replicas = nodes.subList(1, nodes.size());
    admin.promote(primary, FIRST_TERM, replicas, true);
    for (String replica : replicas) {
      admin.repoint(replica, FIRST_TERM, primary);
    }
  }
}

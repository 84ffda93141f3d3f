package org.lossmeter.control;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;

/**
 * What one agent knows about the owner agent of an attached cluster.
 *
 * @param configuredOwner the cluster's {@code owner} in the agent's local configuration
 * @param assignment the latest one that reached the agent
 */
public record ClusterOwnership(@Nullable Endpoint configuredOwner, Assignment assignment) {
  /**
   * A coordinator's choice of the owner.
   *
   * @param owner null once the owner has cleaned up after the last attempt of {@code generation}
   * @param self whether the agent that stores this is {@code owner}, whose address may change
   */
  public record Assignment(long generation, @Nullable Endpoint owner, boolean self) {
    public static final Assignment NONE = new Assignment(0, null, false);

    /** Within one generation, a cluster is assigned before it is released. */
    public static final Comparator<Assignment> ORDER =
        Comparator.comparingLong(Assignment::generation)
            .thenComparing(assignment -> assignment.owner == null)
            .thenComparing(Assignment::self);
  }
}

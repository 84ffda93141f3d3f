package org.lossmeter.coordinator.attempt;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;

/**
 * What the agents of an attempt without a committed recording have delivered. An agent that is in
 * none of the collections is lost, or still runs the attempt. Pure.
 *
 * @param controllerAgent the only agent on which a controller can have run; null if unknown
 * @param completedEarlier whether an earlier collection was complete, so that lost agents block
 *     nothing
 * @param deliveredAgents those that have stopped the attempt, and hold nothing that was not copied
 * @param emptyAgents those that replied that they do not have the attempt. One may have lost its
 *     disk, so it counts towards no majority
 * @param failures describes a failed call of each agent that was not lost
 */
public record CollectionState(
    @Nullable Endpoint controllerAgent,
    boolean completedEarlier,
    Set<Endpoint> deliveredAgents,
    Set<Endpoint> emptyAgents,
    List<String> failures) {
  public static final CollectionState NONE = createInitial(null);

  /** The state of an attempt that has no mark. */
  static final CollectionState COMPLETE =
      new CollectionState(null, true, Set.of(), Set.of(), List.of());

  static CollectionState createInitial(@Nullable Endpoint controllerAgent) {
    return new CollectionState(controllerAgent, false, Set.of(), Set.of(), List.of());
  }

  /** Returns whether no evidence can be missing, except on a lost machine that blocks nothing. */
  public boolean isComplete(AttemptInfo info) {
    return failures.isEmpty() && hasSufficientCopies(info);
  }

  /** The controller's agent gets every segment, and a ledger majority every recording. */
  public boolean hasSufficientCopies(AttemptInfo info) {
    return completedEarlier
        || (controllerAgent != null && deliveredAgents.contains(controllerAgent))
        || info.hasLedgerMajorityIn(deliveredAgents)
        || listMissingAgents(info.listAgents()).isEmpty();
  }

  /** Returns those of {@code agents} that may still hold something. */
  public Set<Endpoint> listMissingAgents(Collection<Endpoint> agents) {
    return agents.stream()
        .filter(agent -> !deliveredAgents.contains(agent) && !emptyAgents.contains(agent))
        .collect(Collectors.toSet());
  }

  CollectionState addEmptyAgents(Collection<Endpoint> agents) {
    Set<Endpoint> extended = new HashSet<>(emptyAgents);
    extended.addAll(agents);
    return new CollectionState(
        controllerAgent, completedEarlier, deliveredAgents, extended, failures);
  }
}

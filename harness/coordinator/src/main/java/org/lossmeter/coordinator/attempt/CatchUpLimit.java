package org.lossmeter.coordinator.attempt;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.lossmeter.common.Endpoint;
import org.lossmeter.coordinator.fleet.Fleet;

/**
 * Limits how many attempts' new ledger nodes copy from one machine at a time. A lost machine takes
 * a node from many attempts, whose remaining majorities share machines. Without a limit, their
 * copies delay the heartbeats there, and all of those attempts become invalid. Thread-safe.
 */
public final class CatchUpLimit {
  /** After this time, a catch-up that has not ended no longer delays the others. */
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private record CatchUp(Set<Endpoint> sourceAgents, Duration startElapsed) {}

  private final ToLongFunction<Endpoint> limitByAgent;
  private final Map<String, CatchUp> catchUpsByAttemptId = new HashMap<>();

  /** Allows one catch-up per usable core of a machine, and at least one. */
  static CatchUpLimit create(Fleet fleet) {
    return new CatchUpLimit(
        agent ->
            fleet.listAvailableMachines().stream()
                .filter(machine -> machine.agent().equals(agent))
                .mapToLong(machine -> Math.max(1, machine.capacity().millicores() / 1_000))
                .findFirst()
                .orElse(1));
  }

  CatchUpLimit(ToLongFunction<Endpoint> limitByAgent) {
    this.limitByAgent = limitByAgent;
  }

  /**
   * Returns false if one of {@code sourceAgents} is at its limit. {@code elapsed} is the attempt's
   * age.
   */
  synchronized boolean tryBeginCatchUp(
      String attemptId, Set<Endpoint> sourceAgents, Duration elapsed) {
    endCatchUp(attemptId);
    if (sourceAgents.stream().anyMatch(this::isAtLimit)) {
      return false;
    }
    catchUpsByAttemptId.put(attemptId, new CatchUp(sourceAgents, elapsed));
    return true;
  }

  /** Ends the attempt's catch-up if all its ledger nodes are in service, or at the timeout. */
  synchronized void recordPoll(AttemptPoll poll, Duration elapsed) {
    String attemptId = poll.plan().attemptId();
    CatchUp catchUp = catchUpsByAttemptId.get(attemptId);
    if (catchUp != null
        && (poll.hasWholeLedger()
            || elapsed.minus(catchUp.startElapsed()).compareTo(TIMEOUT) > 0)) {
      endCatchUp(attemptId);
    }
  }

  synchronized void endCatchUp(String attemptId) {
    catchUpsByAttemptId.remove(attemptId);
  }

  private boolean isAtLimit(Endpoint agent) {
    return catchUpsByAttemptId.values().stream()
            .filter(catchUp -> catchUp.sourceAgents().contains(agent))
            .count()
        >= limitByAgent.applyAsLong(agent);
  }
}

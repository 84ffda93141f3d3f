package org.lossmeter.coordinator.attempt;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Event;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.coordinator.fleet.FailedCallException;
import org.lossmeter.coordinator.fleet.Replies;

/**
 * Collects the events and segments of an attempt that has ended without a recording here, and
 * accounts for every call that fails. Used once, on one thread.
 */
final class CopyCollector {
  private final AttemptAgents agents;
  private final SegmentCopier segments;
  private final List<Event> events = new ArrayList<>();
  private final Map<Endpoint, String> failures = new HashMap<>();
  private final Map<Endpoint, AttemptStatus> statuses = new HashMap<>();

  CopyCollector(AttemptAgents agents, SegmentCopier segments) {
    this.agents = agents;
    this.segments = segments;
  }

  void collectEvents() {
    Replies<List<Event>> replies = agents.readEvents();
    for (Endpoint agent : replies.listAgents()) {
      try {
        events.addAll(replies.requireValue(agent, "Reading the events"));
      } catch (FailedCallException e) {
        recordFailure(agent, e);
      }
    }
  }

  /**
   * Adds the late acks of an application whose events were lost with their machine. The ledger
   * serves them only until the attempt is stopped. Returns the last failure, unless an agent
   * replied.
   */
  Optional<FailedCallException> collectRetractions() {
    FailedCallException failure = null;
    for (Map.Entry<Endpoint, AttemptStatus> entry : agents.pollStatuses().values().entrySet()) {
      if (entry.getValue().active()) {
        try {
          events.addAll(
              events.stream().anyMatch(LateFindings::isRetraction)
                  ? List.of()
                  : agents.readRetractions(entry.getKey()));
          return Optional.empty();
        } catch (FailedCallException e) {
          failure = e;
        }
      }
    }
    return Optional.ofNullable(failure);
  }

  /** Copies the missing segments, and returns {@code earlier} with what the agents did now. */
  CollectionState collectSegments(CollectionState earlier) throws IOException {
    Set<Endpoint> emptyAgents = new HashSet<>(earlier.emptyAgents());
    Replies<AttemptStatus> replies = agents.pollStatuses();
    for (Endpoint agent : replies.listAgents()) {
      try {
        statuses.put(agent, replies.requireValue(agent, "Reading the attempt's status"));
      } catch (FailedCallException e) {
        if (replies.isRefusedBy(agent) && confirmAbsence(agent)) {
          emptyAgents.add(agent);
        } else {
          recordFailure(agent, e);
        }
      }
    }
    // What a stopped attempt's agent has delivered stays delivered if the agent is silent now.
    Set<Endpoint> deliveredAgents = new HashSet<>(earlier.deliveredAgents());
    deliveredAgents.removeAll(statuses.keySet());
    failures.keySet().removeAll(deliveredAgents);

    segments.collectSegments(statuses).forEach(this::recordFailure);
    statuses.forEach(
        (agent, status) -> {
          if (status.committedDigest() != null) {
            failures.put(agent, "Agent " + agent + " has not delivered the committed recording");
          }
          if (status.committedDigest() != null || status.segmentCount() > 0) {
            emptyAgents.remove(agent);
          }
          if (!status.active() && !failures.containsKey(agent)) {
            deliveredAgents.add(agent);
          }
        });
    failures.keySet().removeIf(agent -> emptyAgents.contains(agent) || agents.isLost(agent));
    return new CollectionState(
        earlier.controllerAgent(),
        earlier.completedEarlier(),
        deliveredAgents,
        emptyAgents,
        failures.values().stream().sorted().toList());
  }

  List<Event> getEvents() {
    return events;
  }

  /** Returns the replies to the poll of {@link #collectSegments}. */
  Map<Endpoint, AttemptStatus> getStatuses() {
    return statuses;
  }

  /** A refused poll alone may also be an I/O error. */
  private boolean confirmAbsence(Endpoint agent) {
    try {
      return !agents.hasAttempt(agent);
    } catch (FailedCallException e) {
      recordFailure(agent, e);
      return false;
    }
  }

  private void recordFailure(Endpoint agent, FailedCallException failure) {
    failures.putIfAbsent(agent, String.valueOf(failure.getMessage()));
  }
}

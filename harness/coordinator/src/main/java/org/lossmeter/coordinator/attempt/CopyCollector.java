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
  private static final String RETRACTION_READ =
      "Reading the application's late acks from the ledger";

  private final EvidenceSource agents;
  private final SegmentCopier segments;
  private final List<Event> events = new ArrayList<>();
  private final Map<Endpoint, String> failures = new HashMap<>();
  private final Map<Endpoint, AttemptStatus> statuses = new HashMap<>();

  CopyCollector(EvidenceSource agents, SegmentCopier segments) {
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
   * serves them only until the attempt is stopped. Returns a failure, unless an agent completed the
   * read.
   */
  Optional<FailedCallException> collectRetractions() {
    List<Endpoint> activeAgents =
        agents.pollStatuses().values().entrySet().stream()
            .filter(entry -> entry.getValue().active())
            .map(Map.Entry::getKey)
            .toList();
    if (events.stream().anyMatch(LateFindings::isRetraction)) {
      return Optional.empty();
    }
    if (activeAgents.isEmpty()) {
      return Optional.of(
          new FailedCallException(RETRACTION_READ + " failed: no agent runs the attempt"));
    }
    // One read usually suffices. An agent that a partition separates from the ledger fails.
    Replies<List<Event>> replies = agents.readRetractions(activeAgents.subList(0, 1));
    if (replies.values().isEmpty()) {
      replies.addAll(agents.readRetractions(activeAgents.subList(1, activeAgents.size())));
    }
    replies.values().values().stream().flatMap(List::stream).distinct().forEach(events::add);
    return replies.values().isEmpty()
        ? Optional.of(new FailedCallException(replies.describeFailures(RETRACTION_READ)))
        : Optional.empty();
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

package org.lossmeter.coordinator.attempt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.commons.io.function.Uncheck;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Event;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.coordinator.attempt.CollectionSimulation.Failure;
import org.lossmeter.coordinator.fleet.FailedCallException;
import org.lossmeter.coordinator.fleet.Replies;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.rules.history.SegmentList;
import org.lossmeter.rules.history.SyntheticHistory;

/** The agents of a stopped attempt. Those that are no key of {@code segmentsByAgent} are lost. */
final class SimulatedSource implements EvidenceSource {
  private final List<Endpoint> agents;
  private final Map<Endpoint, SegmentList> segmentsByAgent;
  private Failure failure = Failure.PARTITION;
  private Set<Endpoint> affectedAgents = Set.of();

  SimulatedSource(List<Endpoint> agents, Map<Endpoint, SegmentList> segmentsByAgent) {
    this.agents = agents;
    this.segmentsByAgent = segmentsByAgent;
  }

  /** Replaces the current failure. */
  void setFailure(Failure newFailure, Set<Endpoint> newAgents) {
    failure = newFailure;
    affectedAgents = newAgents;
  }

  @Override
  public Replies<AttemptStatus> pollStatuses() {
    return callAgents(
        agents,
        agent ->
            new AttemptStatus(
                /* active= */ false,
                null,
                List.of(),
                null,
                Set.of(),
                0,
                0,
                /* faultBegan= */ true,
                List.of(),
                segmentsByAgent.get(agent).getIndex().countIds()));
  }

  @Override
  public Replies<List<Event>> readEvents() {
    return callAgents(agents, agent -> List.of());
  }

  @Override
  public Replies<List<Event>> readRetractions(List<Endpoint> recipients) {
    throw new UnsupportedOperationException("no simulated trial has an application");
  }

  @Override
  public boolean isLost(Endpoint agent) {
    return !segmentsByAgent.containsKey(agent) || hasFailure(agent, Failure.LONG_PARTITION);
  }

  @Override
  public boolean hasAttempt(Endpoint agent) {
    return true;
  }

  @Override
  public List<SegmentId> listSegments(Endpoint agent) throws FailedCallException {
    if (hasFailure(agent, Failure.LISTING)) {
      throw new FailedCallException("the listing of " + agent + " failed");
    }
    return segmentsByAgent.get(agent).getIndex().listIds();
  }

  @Override
  public void fetchSegment(Endpoint source, SegmentId id, Path file, Duration timeout)
      throws FailedCallException {
    SegmentList segments = segmentsByAgent.get(source);
    List<SegmentId> ids = segments.getIndex().listIds();
    if (hasFailure(source, Failure.DOWNLOAD)
        || (hasFailure(source, Failure.LAST_DOWNLOAD) && ids.indexOf(id) >= ids.size() / 2)) {
      throw new FailedCallException("the download from " + source + " failed");
    }
    byte[] archive =
        SyntheticHistory.encodeSegment(new HistorySegment(id, segments.loadSegment(id)));
    int length = hasFailure(source, Failure.TRUNCATION) ? archive.length / 2 : archive.length;
    Uncheck.run(() -> Files.write(file, Arrays.copyOf(archive, length)));
  }

  private boolean hasFailure(Endpoint agent, Failure expected) {
    return failure == expected && affectedAgents.contains(agent);
  }

  private <T> Replies<T> callAgents(Collection<Endpoint> recipients, Function<Endpoint, T> reply) {
    Replies<T> replies = new Replies<>(new LinkedHashMap<>(), new LinkedHashMap<>());
    for (Endpoint agent : recipients) {
      if (isLost(agent) || hasFailure(agent, Failure.PARTITION)) {
        replies.failures().put(agent, new IOException(agent + " is unreachable"));
      } else {
        replies.values().put(agent, reply.apply(agent));
      }
    }
    return replies;
  }
}

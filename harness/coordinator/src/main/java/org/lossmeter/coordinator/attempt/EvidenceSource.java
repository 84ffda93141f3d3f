package org.lossmeter.coordinator.attempt;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Event;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.coordinator.fleet.FailedCallException;
import org.lossmeter.coordinator.fleet.Replies;
import org.lossmeter.recording.history.SegmentId;

/** The blocking calls with which the coordinator collects an attempt's evidence from its agents. */
interface EvidenceSource {
  Replies<AttemptStatus> pollStatuses();

  Replies<List<Event>> readEvents();

  Replies<List<Event>> readRetractions(List<Endpoint> recipients);

  boolean isLost(Endpoint agent);

  boolean hasAttempt(Endpoint agent) throws FailedCallException;

  List<SegmentId> listSegments(Endpoint agent) throws FailedCallException;

  /** Downloads a segment to {@code file}. */
  void fetchSegment(Endpoint source, SegmentId id, Path file, Duration timeout)
      throws FailedCallException;
}

package org.lossmeter.controller.round;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.recording.history.SegmentIndex;
import org.lossmeter.recording.history.SegmentSource;
import org.lossmeter.rules.campaign.SampleRules;
import org.lossmeter.rules.history.RunningFindings;

/** The segments of an attempt whose agents cannot store them. */
final class UnstoredHistory implements SegmentSource {
  private final Map<SegmentId, Recording> segments = new HashMap<>();

  void addSegment(HistorySegment segment) {
    segments.put(segment.id(), segment.recording());
  }

  /** Returns whether a round lost writes, or is unresolved whatever the harness did. */
  boolean hasFinding() {
    return new RunningFindings()
        .judgeNewSegments(this).stream()
            .anyMatch(
                round ->
                    round.lossBounds().lower() > 0
                        || SampleRules.staysUnresolved(round, /* machineFailed= */ true));
  }

  @Override
  public SegmentIndex getIndex() {
    return new SegmentIndex(segments.keySet());
  }

  @Override
  public Recording loadSegment(SegmentId id) {
    return Objects.requireNonNull(segments.get(id));
  }
}

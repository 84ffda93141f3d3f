package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.recording.history.SegmentIndex;
import org.lossmeter.recording.history.SegmentSource;
import org.lossmeter.rules.campaign.AttemptRules;
import org.lossmeter.rules.campaign.SampleRules;
import org.lossmeter.rules.history.RunningFindings;

/**
 * Tells a controller which observations must outlast a failure of the harness. It stores those
 * observations, and none of these results.
 */
public final class RetentionRules {
  private RetentionRules() {}

  private record History(Map<SegmentId, Recording> segments) implements SegmentSource {
    @Override
    public SegmentIndex getIndex() {
      return new SegmentIndex(segments.keySet());
    }

    @Override
    public Recording loadSegment(SegmentId id) {
      return Objects.requireNonNull(segments.get(id));
    }
  }

  /** An invalid recording has no final read, and gives 0. */
  public static int countUnresolvedRounds(Recording recording) {
    return VerdictRules.findInvalidity(recording.trial()).isPresent()
        ? 0
        : AttemptRules.assessAttempt(Reconciler.reconcile(recording), null).rounds().unresolved();
  }

  /**
   * Returns whether a round of {@code segments}, which start at round 1, lost writes or is
   * unresolved whatever the harness did.
   */
  public static boolean hasFinding(List<HistorySegment> segments) {
    History history =
        new History(
            segments.stream()
                .collect(Collectors.toMap(HistorySegment::id, HistorySegment::recording)));
    return new RunningFindings()
        .judgeNewSegments(history).stream()
            .anyMatch(
                round ->
                    round.lossBounds().lower() > 0
                        || SampleRules.staysUnresolved(round, /* machineFailed= */ true));
  }
}

package org.lossmeter.rules.history;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.recording.history.SegmentIndex;
import org.lossmeter.recording.history.SegmentSource;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.trial.InvalidityRules;
import org.lossmeter.rules.trial.Reconciler;

/** An agent's or a coordinator's segments, in memory. */
public final class SegmentList implements SegmentSource {
  private final NavigableMap<SegmentId, Recording> segments = new TreeMap<>();
  private SegmentIndex index = new SegmentIndex(List.of());
  int loadCount;

  /** Returns the number of closed rounds, as an agent does. */
  public int addSegment(HistorySegment segment) {
    if (index.isNeeded(segment.id())) {
      segments.put(segment.id(), segment.recording());
      index = index.withId(segment.id());
    }
    return index.countClosedRounds();
  }

  public void addAll(SegmentList other) {
    other.listSegments().forEach(this::addSegment);
  }

  public List<HistorySegment> listSegments() {
    return segments.entrySet().stream()
        .map(entry -> new HistorySegment(entry.getKey(), entry.getValue()))
        .toList();
  }

  @Override
  public SegmentIndex getIndex() {
    return index;
  }

  @Override
  public Recording loadSegment(SegmentId id) {
    loadCount++;
    return segments.get(id);
  }

  /** Returns the findings of the attempt's result if it ended now without a recording. */
  public List<RoundFindings> listFindings() {
    return segments.isEmpty() ? List.of() : reconcile(InvalidityRules.UNFINISHED).roundFindings();
  }

  /** Returns the segments without those of a final read. */
  public SegmentList selectUnsealed() {
    SegmentList unsealed = new SegmentList();
    listSegments().stream()
        .filter(segment -> segment.id().kind() != SegmentId.Kind.SEALED)
        .forEach(unsealed::addSegment);
    return unsealed;
  }

  /**
   * Returns the result of an attempt that ends with {@code invalidity}, and without a recording.
   */
  public TrialResult reconcile(Invalidity invalidity) {
    TrialRecord trial =
        segments
            .firstEntry()
            .getValue()
            .trial()
            .withSeal(null)
            .withObservations(null)
            .withInvalidity(invalidity);
    return Reconciler.reconcile(UncommittedHistory.createRecording(trial, List.of(), this));
  }

  /** Returns the concatenation of what {@link #listFindings} gives after each segment. */
  public List<RoundFindings> listFindingsOfEachPrefix() {
    List<RoundFindings> findings = new ArrayList<>();
    SegmentList prefix = new SegmentList();
    for (HistorySegment segment : listSegments()) {
      prefix.addSegment(segment);
      findings.addAll(prefix.listFindings());
    }
    return findings;
  }
}

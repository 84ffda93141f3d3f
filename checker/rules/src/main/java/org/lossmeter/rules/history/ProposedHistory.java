package org.lossmeter.rules.history;

import java.util.Comparator;
import java.util.List;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.recording.history.SegmentIndex;
import org.lossmeter.recording.history.SegmentSource;
import org.lossmeter.rules.campaign.SampleRules;

/**
 * The history of {@code segments}, with {@code proposalId} as the latest segment of its round. An
 * attempt that has ended cannot ask the ledger whether it committed a proposal.
 */
record ProposedHistory(SegmentSource segments, SegmentId proposalId) implements SegmentSource {
  private static final Comparator<List<RoundFindings>> SEVERITY =
      Comparator.<List<RoundFindings>>comparingLong(
              rounds -> RoundFindings.sumLossBounds(rounds).lower())
          .thenComparingLong(
              rounds ->
                  rounds.stream()
                      .filter(
                          round -> SampleRules.staysUnresolved(round, /* machineFailed= */ true))
                      .count());

  /** Returns {@code segments}, unless a proposal shows more lost writes or unresolved rounds. */
  static SegmentSource selectHistory(SegmentSource segments) {
    SegmentSource selected = segments;
    for (SegmentId id : segments.getIndex().listPendingProposals()) {
      ProposedHistory proposed = new ProposedHistory(segments, id);
      if (SEVERITY.compare(listFindings(proposed), listFindings(selected)) > 0) {
        selected = proposed;
      }
    }
    return selected;
  }

  @Override
  public SegmentIndex getIndex() {
    return segments.getIndex().withId(getSubstituteId());
  }

  @Override
  public Recording loadSegment(SegmentId id) {
    if (!id.equals(getSubstituteId())) {
      return segments.loadSegment(id);
    }
    Recording proposal = segments.loadSegment(proposalId);
    return proposal.withEvents(
        proposal.events().stream()
            .filter(event -> !event.kind().equals(EventKinds.DECISION_PROPOSED))
            .toList());
  }

  private SegmentId getSubstituteId() {
    return new SegmentId(proposalId.round(), SegmentId.Kind.OPEN, Integer.MAX_VALUE, 0);
  }

  private static List<RoundFindings> listFindings(SegmentSource history) {
    return new RunningFindings().judgeNewSegments(history);
  }
}

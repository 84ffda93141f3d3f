package org.lossmeter.rules.trial;

import java.util.List;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.result.WriteClass;

/**
 * Applies the rules to a few consecutive rounds of a running attempt, which are numbered from 1.
 * Here an ack is an acknowledged or uncovered write.
 */
public final class RoundWindow {
  private final List<RoundFindings> findings;
  private final List<IdentitySet> absentByRound;
  private final List<IdentitySet> sentByRound;
  private final boolean olderRowChanged;

  /**
   * {@code presentAckCount} acks were present at the end of the first round of {@code recording},
   * including those of earlier rounds. It is 0 if there are no earlier rounds.
   */
  public RoundWindow(Recording recording, long presentAckCount) {
    Rounds rounds = new Rounds(recording);
    Classification classes = new Classification(rounds);
    IdentitySet acks =
        classes.getIdentities(Outcome.ACKNOWLEDGED).union(classes.getIdentities(Outcome.UNCOVERED));
    IdentitySet present = classes.getIdentities(WriteClass.PRESENT);
    absentByRound = rounds.splitByRound(acks.subtract(present));
    sentByRound = rounds.splitBySendingRound(acks);
    olderRowChanged =
        rounds.reads.stream().anyMatch(read -> read.round() > 1 && !read.rows().missing().isEmpty())
            || rounds.reads.stream()
                .filter(read -> read.round() > 2)
                .map(read -> read.rows().state().valid().union(read.rows().findDuplicates()))
                .anyMatch(rows -> !rounds.splitBySendingRound(rows).get(0).isEmpty());
    long olderAckCount = Math.max(0, presentAckCount - countSentAcks(1));
    findings = Reconciler.listRoundFindings(rounds, classes, olderAckCount);
  }

  public List<RoundFindings> listFindings() {
    return findings;
  }

  /**
   * Returns whether a read after round 1 lacks a verified row, or one after round 2 has a new or
   * duplicate row of round 1 or an earlier one.
   */
  public boolean hasOlderRow() {
    return olderRowChanged;
  }

  /** Returns the acks that round {@code number} is the first to lack. */
  public IdentitySet getAbsentAcks(int number) {
    return selectRound(absentByRound, number);
  }

  public long countSentAcks(int number) {
    return selectRound(sentByRound, number).getCardinality();
  }

  private static IdentitySet selectRound(List<IdentitySet> sets, int number) {
    return number > sets.size() ? new IdentitySet() : sets.get(number - 1);
  }
}

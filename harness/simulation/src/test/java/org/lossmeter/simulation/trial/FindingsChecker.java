package org.lossmeter.simulation.trial;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.history.HistorySegment;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.result.Anomaly;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.result.WriteClass;
import org.lossmeter.rules.history.RunningFindings;
import org.lossmeter.rules.history.SegmentList;
import org.lossmeter.rules.history.UncommittedHistory;
import org.lossmeter.rules.trial.Classification;
import org.lossmeter.rules.trial.InvalidityRules;
import org.lossmeter.rules.trial.Reconciler;
import org.lossmeter.rules.trial.Rounds;

/**
 * Checks what the published segments show against the true loss and the final result. An attempt
 * can end after any segment, so the findings of each prefix must hold by themselves.
 */
final class FindingsChecker {
  private final GroundTruth truth;
  private final List<RoundLoss> losses;
  private final SegmentList segments;
  private final List<RoundFindings> rounds;

  /** The findings without a final read. */
  private List<RoundFindings> running = List.of();

  /** The findings after each segment. */
  private final List<RoundFindings> versions = new ArrayList<>();

  /** {@code segments} are those that reached any agent. */
  FindingsChecker(GroundTruth truth, List<RoundLoss> losses, SegmentList segments) {
    this.truth = truth;
    this.losses = losses;
    this.segments = segments;
    this.rounds = segments.listFindings();
  }

  /** The running checker judges a few rounds at a time, and the result all of them at once. */
  private void followSegments() {
    SegmentList prefix = new SegmentList();
    RunningFindings checker = new RunningFindings();
    for (HistorySegment segment : segments.listSegments()) {
      if (segment.id().kind() != SegmentId.Kind.SEALED) {
        prefix.addSegment(segment);
        running = prefix.listFindings();
        versions.addAll(running);
        versions.addAll(checker.judgeNewSegments(prefix));
        // The running checker ignores proposals, which follow all other segments in this order.
        TrialInvariant.RUNNING_FINDINGS_AGREE_WITH_HISTORY.check(
            segment.id().kind() == SegmentId.Kind.PROPOSED
                || listVerdictInputs(checker.listFindings()).equals(listVerdictInputs(running)),
            checker.listFindings() + " instead of " + running + " at " + segment.id());
      }
    }
  }

  private static List<?> listVerdictInputs(List<RoundFindings> findings) {
    return findings.stream()
        .map(
            round -> List.of(round.number(), round.finished(), round.lossBounds(), round.reasons()))
        .toList();
  }

  void checkFindings(Recording recording, TrialResult result) {
    followSegments();
    IdentitySet lost = collectLostWrites(rounds);
    TrialInvariant.FINDINGS_COUNT_A_WRITE_ONCE.check(
        RoundFindings.sumLossBounds(rounds).lower() == lost.getCardinality(), rounds);
    IdentitySet withdrawn = collectLostWrites(versions).subtract(lost);
    TrialInvariant.FINDINGS_LIST_ONLY_TRUE_LOSS.check(
        withdrawn.isEmpty(), "a later segment withdrew " + withdrawn);
    IdentitySet invented = lost.subtract(findLackedWrites());
    TrialInvariant.FINDINGS_LIST_ONLY_TRUE_LOSS.check(invented.isEmpty(), invented);
    rounds.forEach(this::checkUpperBound);
    if (result.verdict() != Verdict.INVALID) {
      checkAgreement(recording, result);
      checkSealedSegment(result);
      checkKeptRounds(recording, result);
    }
    // A committed recording replaces the segments.
    if (recording.trial().seal() != null) {
      LossBounds bounds =
          result.verdict() == Verdict.INVALID
              ? RoundFindings.sumLossBounds(result.roundFindings())
              : result.lossBounds();
      TrialInvariant.FINDINGS_AGREE_WITH_RESULT.check(
          lost.getCardinality() <= bounds.lower(), rounds + " exceed " + bounds);
    }
  }

  /** Ends the attempt after its last closed segment, as a lost machine would. */
  private void checkKeptRounds(Recording recording, TrialResult result) {
    // A write that disappears counts in the round that first lacks it.
    boolean movedWrites =
        result.anomalies().stream().anyMatch(anomaly -> anomaly.kind() == Anomaly.Kind.DISAPPEARED);
    SegmentList unsealed = new SegmentList();
    segments.listSegments().stream()
        .filter(segment -> segment.id().kind() != SegmentId.Kind.SEALED)
        .forEach(unsealed::addSegment);
    TrialRecord aborted =
        recording
            .trial()
            .withSeal(null)
            .withLogReadable(false)
            .withObservations(null)
            .withInvalidity(InvalidityRules.describeLostAgents("").withMajorityConfirmed(true));
    List<RoundFindings> withoutFinalRead =
        Reconciler.listRoundFindings(RunningEvidence.selectEvidence(recording));
    for (TrialResult.Round kept :
        Reconciler.reconcile(UncommittedHistory.createRecording(aborted, List.of(), unsealed))
            .keptRounds()) {
      if (kept.number() < result.rounds().size()) {
        checkKeptRound(
            kept,
            result.rounds().get(kept.number() - 1),
            withoutFinalRead.get(kept.number() - 1).reasons().contains(Reason.ANOMALY),
            movedWrites);
      }
    }
  }

  /**
   * The kept round may lack an anomaly of {@code expected} only if no read under load showed it.
   * {@code movedWrites} allows that a later round took writes from {@code expected}.
   */
  private void checkKeptRound(
      TrialResult.Round kept,
      TrialResult.Round expected,
      boolean anomalyReadUnderLoad,
      boolean movedWrites) {
    List<Reason> expectedReasons = new ArrayList<>(expected.reasons());
    boolean laterAnomaly =
        !anomalyReadUnderLoad
            && !kept.reasons().contains(Reason.ANOMALY)
            && expectedReasons.remove(Reason.ANOMALY);
    long movedCount = kept.counts().issued() - expected.counts().issued();
    long movedAckCount = kept.counts().countAcknowledged() - expected.counts().countAcknowledged();
    boolean anomalous = expected.reasons().contains(Reason.ANOMALY);
    // A gap in the events, which a later fetch fills, can add a reason to a round that has one.
    boolean sameConclusions =
        (laterAnomaly || kept.verdict() == expected.verdict())
            && (anomalous
                ? kept.reasons().containsAll(expectedReasons)
                : kept.reasons().equals(expectedReasons))
            && kept.lossBounds().equals(expected.lossBounds());
    TrialInvariant.KEPT_ROUND_AGREES_WITH_RESULT.check(
        sameConclusions
            && kept.counts().lost() == expected.counts().lost()
            && (movedWrites || movedCount == 0)
            && movedAckCount >= 0
            && movedAckCount <= movedCount,
        kept + " instead of " + expected);
  }

  /** A repeated final read is further evidence, so only a single one must give the same counts. */
  private void checkSealedSegment(TrialResult result) {
    if (truth.getWrittenRecordingCount() == 1
        && segments.getIndex().listIds().stream()
            .anyMatch(id -> id.kind() == SegmentId.Kind.SEALED)) {
      for (RoundFindings round : rounds) {
        RoundFindings expected =
            result.rounds().get(round.number() - 1).toFindings(round.finished(), List.of());
        TrialInvariant.FINDINGS_AGREE_WITH_RESULT.check(
            round.omitLostWrites().equals(expected), round + " instead of " + expected);
      }
    }
  }

  /** The last of {@code losses} also has the writes after its round's read. */
  private void checkUpperBound(RoundFindings round) {
    if (round.finished() && round.number() < losses.size()) {
      RoundLoss loss = losses.get(round.number() - 1);
      TrialInvariant.FINDINGS_COVER_TRUE_LOSS.check(
          loss.writeIds().size() <= round.lossBounds().upper(), loss + " in " + round);
    }
  }

  private void checkAgreement(Recording recording, TrialResult result) {
    Rounds recorded = new Rounds(recording);
    List<IdentitySet> lostByRound =
        recorded.splitByRound(new Classification(recorded).getIdentities(WriteClass.LOST));
    // The final read is further evidence, which can refute a proof from a linear log.
    List<RoundFindings> withoutFinalRead =
        Reconciler.listRoundFindings(RunningEvidence.selectEvidence(recording));
    for (RoundFindings round : rounds) {
      IdentitySet expectedLost = lostByRound.get(round.number() - 1);
      IdentitySet lost = collectLostWrites(List.of(round));
      boolean last = round.number() == result.rounds().size();
      TrialInvariant.FINDINGS_AGREE_WITH_RESULT.check(
          last ? lost.subtract(expectedLost).isEmpty() : lost.equals(expectedLost),
          round + " instead of " + expectedLost);
    }
    for (RoundFindings round : running) {
      if (round.number() < result.rounds().size()) {
        RoundFindings expected = withoutFinalRead.get(round.number() - 1);
        TrialInvariant.FINDINGS_AGREE_WITH_RESULT.check(
            listConclusions(round).equals(listConclusions(expected)),
            round + " instead of " + expected);
      }
    }
  }

  private static List<Object> listConclusions(RoundFindings round) {
    return List.of(round.issued(), round.acknowledged(), round.lossBounds(), round.reasons());
  }

  /** Returns the acks that a primary lacked while it served clients, or at the end of a round. */
  private IdentitySet findLackedWrites() {
    Set<Integer> writeIds = new HashSet<>(truth.getMissingAtReads());
    losses.forEach(loss -> writeIds.addAll(loss.writeIds()));
    // A client was served even if its machine failed before the ledger had the ack.
    IdentityHashMap<GroundTruth.Promotion, Integer> lastAckIndexes = new IdentityHashMap<>();
    for (int index = 0; index < truth.getAcks().size(); index++) {
      lastAckIndexes.put(truth.getAcks().get(index).primary(), index);
    }
    lastAckIndexes.forEach(
        (promotion, index) ->
            RoundLoss.listLackedAcks(truth, promotion, index)
                .forEach(ack -> writeIds.add(ack.writeId())));
    if (truth.getFinalRead() != null) {
      writeIds.addAll(truth.getFinalRead().missingWriteIds());
    }
    return Identities.createScan(writeIds).valid();
  }

  private static IdentitySet collectLostWrites(List<RoundFindings> findings) {
    IdentitySet lost = new IdentitySet();
    findings.stream()
        .flatMap(round -> round.lostWrites().stream())
        .forEach(range -> lost.add(range.clientId(), range.firstSequence(), range.lastSequence()));
    return lost;
  }
}

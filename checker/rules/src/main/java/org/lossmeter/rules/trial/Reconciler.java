package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.lossmeter.common.Numbers;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.result.Anomaly;
import org.lossmeter.result.Counts;
import org.lossmeter.result.ReasonDetail;
import org.lossmeter.result.Reasons;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.TrialResult.Round;
import org.lossmeter.result.Verdict;
import org.lossmeter.result.WriteClass;

/** Computes a trial's result. Zero loss needs zero loss in every planned round. */
public final class Reconciler {
  private Reconciler() {}

  public static TrialResult reconcile(Recording stored) {
    return ApplicationRules.addSummary(judgeTrial(stored), stored);
  }

  private static TrialResult judgeTrial(Recording stored) {
    Recording recording = stored.withTrial(TrialConclusions.deriveTrial(stored));
    Invalidity invalidity = VerdictRules.findInvalidity(recording.trial()).orElse(null);
    if (invalidity != null) {
      Recording judged =
          invalidity.afterFinalRead()
              ? recording.withTrial(recording.trial().withInvalidity(null))
              : recording;
      Rounds rounds = new Rounds(judged);
      Classification classes = new Classification(rounds);
      TrialResult result =
          TrialResult.createInvalid(
                  invalidity,
                  recording.trial(),
                  listRoundFindings(rounds, classes, /* olderAckCount= */ 0))
              .withWorkerFailureRounds(WorkerFailures.listExplainedRounds(rounds, classes));
      return KeptRounds.mayKeepRounds(recording.trial(), invalidity)
          ? addKeptRounds(result, rounds, classes, invalidity)
          : result;
    }
    Rounds rounds = new Rounds(recording);
    Classification classes = new Classification(rounds);
    AnomalyFinder finder = new AnomalyFinder(rounds, classes);
    UnverifiedAcks unverified = new UnverifiedAcks(rounds, classes, /* olderAckCount= */ 0);
    List<Round> results =
        decideRounds(rounds, classes, finder, unverified, /* withEvidence= */ true);
    Reasons reasons = Reasons.mergeRounds(results);
    String earlyEnd = rounds.observations.earlyEnd();
    int plannedCount = recording.trial().countPlannedRounds();
    int runCount = Math.max(1, rounds.recordedRoundCount);
    if (earlyEnd != null || runCount < plannedCount) {
      String detail = earlyEnd == null ? "" : ": " + earlyEnd;
      reasons.add(ReasonDetail.ROUNDS_UNFINISHED, runCount, plannedCount, detail);
    }
    List<Counts> clients = classes.countWrites(recording.outcomes()::countByClient);
    Counts total = clients.stream().reduce(Counts.ZERO, Counts::add);
    Verdict verdict = VerdictRules.decideVerdict(total, reasons.listReasons());
    LossBounds bounds = VerdictRules.computeLossBounds(total, unverified.countInTrial());
    List<IdentitySet> lost = rounds.splitByRound(classes.getIdentities(WriteClass.LOST));
    List<Anomaly> found = finder.anomalies;
    return TrialResult.createValid(
            recording, verdict, reasons, total, bounds, results, found, lost, clients)
        .withWorkerFailureRounds(WorkerFailures.listExplainedRounds(rounds, classes))
        .withLogUnchecked(
            Boolean.TRUE.equals(recording.trial().logPurged())
                ? finder.unlogged.unchecked().getCardinality()
                : null);
  }

  /** Returns what the rounds of a running or invalid attempt found. */
  public static List<RoundFindings> listRoundFindings(Recording recording) {
    Rounds rounds = new Rounds(recording);
    return listRoundFindings(rounds, new Classification(rounds), /* olderAckCount= */ 0);
  }

  static List<RoundFindings> listRoundFindings(
      Rounds rounds, Classification classes, long olderAckCount) {
    List<IdentitySet> lost = rounds.splitByRound(classes.getIdentities(WriteClass.LOST));
    int maxRangeCount =
        TrialResult.MAX_LISTED_RANGES / rounds.recording.trial().countPlannedRounds();
    UnverifiedAcks unverified = new UnverifiedAcks(rounds, classes, olderAckCount);
    List<RoundFindings> findings = new ArrayList<>();
    for (Round round :
        decideRounds(
            rounds,
            classes,
            new AnomalyFinder(rounds, classes),
            unverified,
            rounds.hasFinalRead())) {
      findings.add(
          round.toFindings(
              rounds.isFinished(round.number()),
              lost.get(round.number() - 1).streamRanges().limit(maxRangeCount).toList()));
    }
    int lastNumber = rounds.recordedRoundCount;
    if (lastNumber > 0 && findings.stream().noneMatch(round -> round.number() == lastNumber)) {
      Reasons reasons = new Reasons();
      checkEarlyEnd(rounds, reasons);
      MissedFailoverRule.checkRound(rounds, lastNumber, reasons);
      if (!reasons.listReasons().isEmpty()) {
        findings.add(reasons.toFindings(lastNumber, /* finished= */ false));
      }
    }
    return findings;
  }

  private static TrialResult addKeptRounds(
      TrialResult result, Rounds rounds, Classification classes, Invalidity invalidity) {
    List<Round> kept =
        KeptRounds.selectRounds(
            rounds,
            classes,
            invalidity,
            decideRounds(
                rounds,
                classes,
                new AnomalyFinder(rounds, classes),
                new UnverifiedAcks(rounds, classes, /* olderAckCount= */ 0),
                /* withEvidence= */ true));
    return result.keepRounds(
        rounds.recording, kept, rounds.splitByRound(classes.getIdentities(WriteClass.LOST)));
  }

  private static void checkEarlyEnd(Rounds rounds, Reasons reasons) {
    EarlyEndRules.of(rounds.recording.trial()).ifPresent(end -> end.checkFailure(reasons));
  }

  /** A round's verdict can be trusted to be zero loss only {@code withEvidence}. */
  private static List<Round> decideRounds(
      Rounds rounds,
      Classification classes,
      AnomalyFinder finder,
      UnverifiedAcks unverified,
      boolean withEvidence) {
    List<Round> results = new ArrayList<>();
    List<Counts> countsByRound = classes.countWrites(rounds::countByRound);
    for (int number : rounds.listReadRounds()) {
      Counts counts = countsByRound.get(number - 1);
      RoundObservation observed = rounds.observations.getRound(number);
      RoundRules rules = new RoundRules(rounds, number, observed);
      Reasons reasons = new Reasons();
      if (counts.uncoveredAbsent() > 0) {
        String writes = Numbers.formatCount(counts.uncoveredAbsent(), "absent write");
        reasons.add(ReasonDetail.UNCOVERED_WRITES, writes);
      }
      finder.checkRound(number, reasons);
      unverified.checkRound(number, observed.read() != null || rounds.hasFinalRead(), reasons);
      rounds.checkOlderRows(number, reasons);
      if (number == rounds.recordedRoundCount) {
        checkEarlyEnd(rounds, reasons);
      }
      MissedFailoverRule.checkRound(rounds, number, reasons);
      if (withEvidence) {
        rules.checkEvidence(reasons);
      } else if (observed.read() != null && observed.findFirstInjection().isPresent()) {
        new FailoverRules(rules, rounds.history, reasons).checkFailover();
      }
      if (!withEvidence && counts.lost() > 0) {
        rules.checkUnplannedEvents(reasons);
      }
      new StallRules(observed, rounds.observations.roles(), rounds.agentPauses)
          .explainReasons(reasons);
      Verdict verdict = VerdictRules.decideVerdict(counts, reasons.listReasons());
      LossBounds bounds = VerdictRules.computeLossBounds(counts, unverified.countInRound(number));
      Optional<RoleObservation> oldPrimary = rules.findOldPrimary();
      results.add(Round.of(number, verdict, reasons, counts, bounds, oldPrimary, observed.read()));
    }
    return results;
  }
}

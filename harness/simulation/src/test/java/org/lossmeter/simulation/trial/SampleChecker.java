package org.lossmeter.simulation.trial;

import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.RoundTally;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.AttemptRules;
import org.lossmeter.rules.campaign.RoundClass;
import org.lossmeter.rules.campaign.SampleRules;

/** Checks what a campaign takes from one attempt against its true loss and machine failures. */
final class SampleChecker {
  private final Scenario scenario;
  private final FailureHistory failures;
  private final TrialResult result;
  private final AttemptEvidence evidence;
  private final List<RoundLoss> losses;
  private final List<Long> resultNanos;
  private final Supplier<TrialResult> reference;

  /** {@code reference} repeats the trial without its machine failures. */
  SampleChecker(
      Scenario scenario,
      FailureHistory failures,
      List<RoundLoss> losses,
      List<Long> resultNanos,
      TrialResult result,
      Supplier<TrialResult> reference) {
    this.scenario = scenario;
    this.failures = failures;
    this.result = result;
    this.reference = reference;
    evidence = AttemptRules.assessAttempt(result, null);
    this.losses = losses;
    this.resultNanos = resultNanos;
  }

  void checkSample() {
    if (failures.hasOnlyLostLedgerMinority()) {
      checkLedgerMinority();
    } else if (scenario.isSafeExceptForMachines()
        && failures.getMachineFailures().stream()
            .noneMatch(failure -> failure.kind() == MachineFailure.Kind.STOPPED_PROCESS)) {
      TrialInvariant.LOST_MACHINE_COSTS_ONLY_A_RERUN.check(
          countRoundsAgainstProfile() == evidence.rounds().uncovered(), evidence.rounds());
    }
    if (result.verdict() != Verdict.INVALID) {
      long lostCount = losses.stream().mapToLong(loss -> loss.writeIds().size()).sum();
      TrialInvariant.TRUE_LOSS_IS_WITHIN_BOUNDS.check(
          lostCount <= result.lossBounds().upper(), losses);
    }
    result.listJudgedRounds().forEach(this::checkRound);
    result.roundFindings().stream().filter(RoundFindings::finished).forEach(this::checkFindings);
    TrialInvariant.TRUE_LOSS_STAYS_IN_SAMPLE.check(
        countRoundsAgainstProfile() >= failures.countNonExemptRounds(losses, result),
        evidence.rounds() + " for " + losses);
    TrialInvariant.EXEMPTION_NEEDS_MACHINE_FAILURE.check(
        !evidence.stoppedByHarness() || failures.mayExemptAttempt() || !evidence.faultBegan(),
        result.reasonDetails());
  }

  /** An invalid attempt's last round also counts, unless the harness stopped it. */
  private int countRoundsAgainstProfile() {
    RoundTally rounds = evidence.rounds();
    boolean nonExempt =
        result.verdict() == Verdict.INVALID
            && evidence.faultBegan()
            && !evidence.stoppedByHarness();
    return rounds.withLoss() + rounds.unresolved() + rounds.uncovered() + (nonExempt ? 1 : 0);
  }

  /** Findings end at their round's read, so only bounds of zero can be compared with its loss. */
  private void checkFindings(RoundFindings findings) {
    if (findings.number() < losses.size() && findings.lossBounds().upper() == 0) {
      RoundLoss loss = losses.get(findings.number() - 1);
      TrialInvariant.TRUE_LOSS_IS_WITHIN_BOUNDS.check(
          loss.writeIds().isEmpty(), loss + " in " + findings);
    }
  }

  private void checkRound(TrialResult.Round round) {
    RoundLoss loss = losses.get(round.number() - 1);
    RoundClass roundClass = SampleRules.classifyRound(result, round);
    boolean counted = roundClass != RoundClass.CLEAN && roundClass != RoundClass.EXCLUDED;
    String description = "round " + round.number() + " is " + roundClass + " with " + loss;
    TrialInvariant.TRUE_LOSS_STAYS_IN_SAMPLE.check(
        counted || loss.writeIds().isEmpty(), description);
    TrialInvariant.RESTORE_HIDES_NO_DAMAGE.check(
        counted || !failures.hasRepairedDamage(round.number()), description);
    // The poll after a read cannot tell whether a failure preceded that read.
    if (round.number() < losses.size()
        && failures.precedesMachineFailures(resultNanos.get(round.number() - 1))
        && hasUnplannedFault(round)) {
      List<TrialResult.Round> expected = reference.get().rounds();
      TrialInvariant.FAILURE_KEEPS_EARLIER_VERDICTS.check(
          expected.get(0).verdict() == Verdict.INVALID
              || hasUnplannedFault(expected.get(round.number() - 1)),
          round);
    }
  }

  /**
   * A machine that fails its calls takes as long as one that answers them, so the whole trial must
   * repeat. A silent one shifts the timing, and then only a safe preset's verdicts are determined.
   */
  private void checkLedgerMinority() {
    TrialInvariant.LEDGER_MINORITY_CHANGES_NO_VERDICT.check(
        Collections.disjoint(
            result.reasons(),
            List.of(Reason.HARNESS_FAILED, Reason.DEADLINE_MISSED, Reason.LEDGER_MAJORITY_LOST)),
        result.reasonDetails());
    if (scenario.isSafeExceptForMachines()
        || failures.getMachineFailures().stream()
            .noneMatch(MachineFailure::leavesCallsUnanswered)) {
      List<Verdict> expected = listVerdicts(reference.get());
      TrialInvariant.LEDGER_MINORITY_CHANGES_NO_VERDICT.check(
          listVerdicts(result).equals(expected), listVerdicts(result) + " instead of " + expected);
    }
  }

  static List<Verdict> listVerdicts(TrialResult trial) {
    return trial.rounds().stream().map(TrialResult.Round::verdict).toList();
  }

  private static boolean hasUnplannedFault(TrialResult.Round round) {
    return round.reasons().contains(Reason.UNPLANNED_DATABASE_FAULT);
  }
}

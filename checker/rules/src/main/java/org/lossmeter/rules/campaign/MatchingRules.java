package org.lossmeter.rules.campaign;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.Fingerprint;
import org.lossmeter.result.KnownLoss;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.RowKey;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.UnresolvedFinding;

/**
 * Finds what other profiles, variants and campaigns found on a system that may be one variant's.
 */
final class MatchingRules {
  /**
   * An attempt that lost writes or may have.
   *
   * @param fingerprints the attempt's and, if it lacks the servers, that of its variant
   */
  record Suspect(
      Variant variant,
      TrialSummary trial,
      AttemptSummary attempt,
      List<Fingerprint> fingerprints) {}

  private final Variant variant;
  private final List<Fingerprint> fingerprints;
  private final List<Suspect> matches;

  /** {@code suspects} is what {@link #listSuspects} returns for the whole pool. */
  MatchingRules(Variant variant, List<Suspect> suspects, Function<String, TrialPlan> plans) {
    this.variant = variant;
    this.fingerprints =
        variant.trials().stream()
            .map(TrialSummary::settingsDigest)
            .distinct()
            .map(digest -> plans.apply(digest).system())
            .distinct()
            .map(planned -> Fingerprints.ofVariant(variant, planned))
            .toList();
    this.matches =
        suspects.stream()
            .filter(suspect -> !suspect.variant().equals(variant))
            .filter(suspect -> suspect.fingerprints().stream().anyMatch(this::mayMatch))
            .toList();
  }

  /** A calibration loses writes that lossmeter planted, so it has no suspect. */
  static List<Suspect> listSuspects(List<Variant> variants, Function<String, TrialPlan> plans) {
    List<Suspect> suspects = new ArrayList<>();
    for (Variant variant : variants) {
      for (TrialSummary trial : variant.trials()) {
        Fingerprint.Planned planned = plans.apply(trial.settingsDigest()).system();
        for (AttemptSummary attempt : trial.attempts()) {
          if (trial.expectation() != Expectation.CALIBRATION
              && (rulesOutYes(attempt) || hasUncoveredRound(attempt))) {
            Fingerprint own = Fingerprints.ofAttempt(trial, planned, attempt);
            suspects.add(
                new Suspect(
                    variant,
                    trial,
                    attempt,
                    own.servers() == null
                        ? List.of(own, Fingerprints.ofVariant(variant, planned))
                        : List.of(own)));
          }
        }
      }
    }
    return suspects;
  }

  /** A control is meant to lose writes, so only its established losses block. */
  List<ProfileSummary.Reference> listBlockingProfiles() {
    return matches.stream()
        .filter(
            suspect ->
                suspect.trial().expectation() == Expectation.ZERO_LOSS
                    ? rulesOutYes(suspect.attempt())
                    : AttemptRules.hasMissingAck(suspect.attempt()))
        .map(
            suspect ->
                new ProfileSummary.Reference(
                    suspect.variant().getName(), suspect.variant().number()))
        .distinct()
        .toList();
  }

  List<KnownLoss> listBlockingLosses(List<KnownLoss> knownLosses) {
    return knownLosses.stream().filter(loss -> mayMatch(loss.fingerprint())).toList();
  }

  List<UnresolvedFinding> listMatchingUnresolved(List<UnresolvedFinding> knownUnresolved) {
    return knownUnresolved.stream()
        .filter(finding -> finding.fingerprint() == null || mayMatch(finding.fingerprint()))
        .toList();
  }

  /**
   * Returns the attempts of the profile's other variants whose uncovered rounds may belong to
   * {@code key}. Other settings resolve a fault to other steps, so those trials match by its type.
   */
  List<AttemptSummary> listSharedAttempts(RowKey key) {
    Set<String> plannedDigests =
        variant.planned().stream().map(TrialSummary::settingsDigest).collect(Collectors.toSet());
    return matches.stream()
        .filter(suspect -> hasUncoveredRound(suspect.attempt()))
        .filter(suspect -> suspect.trial().profile().equals(key.profile()))
        .filter(
            suspect ->
                plannedDigests.contains(suspect.trial().settingsDigest())
                    ? suspect.trial().settingsDigest().equals(key.settingsDigest())
                    : suspect.trial().fault().equals(key.fault()))
        .map(Suspect::attempt)
        .toList();
  }

  private boolean mayMatch(Fingerprint other) {
    return fingerprints.stream().anyMatch(own -> Fingerprints.mayMatch(own, other));
  }

  private static boolean rulesOutYes(AttemptSummary attempt) {
    return AttemptRules.hasMissingAck(attempt) || AttemptRules.isUnresolved(attempt);
  }

  private static boolean hasUncoveredRound(AttemptSummary attempt) {
    return attempt.evidence().rounds().uncovered() > 0;
  }
}

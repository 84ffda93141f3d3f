package org.lossmeter.coordinator.campaign;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Json;
import org.lossmeter.common.Numbers;
import org.lossmeter.common.Sha256;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.report.EarlierCampaign;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignSeal;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.Fingerprint;
import org.lossmeter.result.KnownLoss;
import org.lossmeter.result.UnresolvedFinding;
import org.lossmeter.rules.campaign.AttemptRules;
import org.lossmeter.rules.campaign.SampleRules;

/**
 * What any coordinator of a campaign has seen against zero loss, by attempt ID. A result that lacks
 * one of these findings is no answer. No I/O; not thread-safe.
 */
public final class KnownFindings {
  /** Bounds the size of a manifest, which every agent receives after each new finding. */
  private static final int MAX_MANIFEST_FINDING_COUNT = 1_000;

  private final Map<String, CampaignManifest.Finding> findings = new LinkedHashMap<>();
  private final Map<String, Fingerprint> fingerprints = new HashMap<>();

  /**
   * The attempts that have had a finding. Manifests merge by union, so they also list its
   * withdrawal.
   */
  private final Set<String> reportedAttemptIds = new HashSet<>();

  public static CampaignManifest.Severity assessSeverity(AttemptSummary attempt) {
    if (AttemptRules.hasMissingAck(attempt)) {
      return CampaignManifest.Severity.MISSING_ACK;
    }
    if (AttemptRules.isUnresolved(attempt) || attempt.hasFailedCalibration()) {
      return CampaignManifest.Severity.UNRESOLVED;
    }
    return attempt.evidence().rounds().uncovered() > 0
        ? CampaignManifest.Severity.UNCOVERED
        : CampaignManifest.Severity.NONE;
  }

  public static long countLost(AttemptSummary attempt) {
    return ProfileView.sumLossBounds(attempt).lower();
  }

  static String describeFinding(CampaignManifest.Finding finding) {
    return finding.lostCount() > 0
        ? "lost " + Numbers.formatCount(finding.lostCount(), "acknowledged write")
        : "has a finding";
  }

  void addManifest(CampaignManifest manifest) {
    fingerprints.putAll(manifest.fingerprints());
    manifest.findings().forEach(this::addFinding);
  }

  /** Records that a running attempt under test lacks acknowledged writes. */
  void addMissingAcks(CampaignTrial trial, String attemptId, long lostCount, long revision) {
    addRunningFinding(trial, attemptId, CampaignManifest.Severity.MISSING_ACK, lostCount, revision);
  }

  /**
   * Records what the rounds of a running attempt have found, which its coordinator may not outlive.
   *
   * @param machineMayFail whether a machine's failure may yet explain an unverified round
   */
  void addRunningAttempt(
      CampaignTrial trial,
      String attemptId,
      List<RoundFindings> rounds,
      int segmentCount,
      boolean machineMayFail) {
    long lostCount = RoundFindings.sumLossBounds(rounds).lower();
    boolean lacksAcks =
        lostCount > 0 || rounds.stream().anyMatch(round -> round.acknowledgedLogOnly() > 0);
    boolean underTest = trial.expectation() == Expectation.ZERO_LOSS;
    // The attempt's result has the same segments, and knows its servers and why it ended, so it
    // must prevail.
    int revision = segmentCount - 1;
    if (lacksAcks && underTest) {
      addMissingAcks(trial, attemptId, lostCount, revision);
    } else if (lacksAcks && trial.expectation() == Expectation.LOSS) {
      addRunningFinding(trial, attemptId, CampaignManifest.Severity.NONE, lostCount, revision);
    } else if (underTest
        && !findings.containsKey(attemptId)
        && rounds.stream()
            .anyMatch(
                round -> round.finished() && SampleRules.staysUnresolved(round, machineMayFail))) {
      addRunningFinding(trial, attemptId, CampaignManifest.Severity.UNRESOLVED, 0, revision);
    }
  }

  private void addRunningFinding(
      CampaignTrial trial,
      String attemptId,
      CampaignManifest.Severity severity,
      long lostCount,
      long revision) {
    CampaignManifest.Finding known = findings.get(attemptId);
    // Every agent receives each change, and a control loses writes in most of its rounds.
    if (known == null
        || (known.revision() < revision
            && (severity != CampaignManifest.Severity.NONE || known.fingerprintDigest() == null))) {
      addFinding(
          attemptId,
          new CampaignManifest.Finding(
              trial.id(),
              severity,
              lostCount,
              revision,
              addFingerprint(trial, null),
              /* calibration= */ false));
    }
  }

  /**
   * The expected loss of a control or a calibration is no finding, so a result may omit it. A
   * control's is kept for {@link #listLosses}.
   *
   * @param revision see {@link AttemptDirectory#readRevision}; unused if {@code attempt} has counts
   */
  void addAttempt(CampaignTrial trial, AttemptSummary attempt, long revision) {
    boolean underTest = trial.expectation() == Expectation.ZERO_LOSS;
    boolean control = trial.expectation() == Expectation.LOSS;
    if (attempt.attemptId() != null && (underTest || control || attempt.hasFailedCalibration())) {
      addFinding(
          attempt.attemptId(),
          new CampaignManifest.Finding(
              trial.id(),
              control ? CampaignManifest.Severity.NONE : assessSeverity(attempt),
              countLost(attempt),
              attempt.counts() == null ? revision : CampaignManifest.Finding.FINAL_REVISION,
              ((underTest || control) && AttemptRules.hasMissingAck(attempt))
                      || (underTest && AttemptRules.isUnresolved(attempt))
                  ? addFingerprint(trial, attempt)
                  : null,
              /* calibration= */ !underTest && !control));
    }
  }

  /** Without a recording or the reason for the attempt's end, only a missing ack is a finding. */
  void addUncollectedAttempt(CampaignTrial trial, AttemptSummary attempt) {
    if (attempt.recordingDigest() != null || AttemptRules.hasMissingAck(attempt)) {
      CampaignManifest.Finding known = findings.get(attempt.attemptId());
      addAttempt(trial, attempt, known == null ? 0 : known.revision());
    }
  }

  /** Returns {@code manifest} with these findings in place of its own. */
  CampaignManifest copyTo(CampaignManifest manifest) {
    Map<String, CampaignManifest.Finding> selected = selectManifestFindings();
    Map<String, Fingerprint> used = new HashMap<>(fingerprints);
    used.keySet()
        .retainAll(
            selected.values().stream()
                .map(CampaignManifest.Finding::fingerprintDigest)
                .collect(Collectors.toSet()));
    return manifest.with().findings(selected).fingerprints(used).build();
  }

  /** Returns whether an attempt has shown more than {@code manifest} states. */
  boolean exceedsManifest(CampaignManifest manifest) {
    return selectManifestFindings().entrySet().stream()
        .anyMatch(
            entry -> entry.getValue().exceedsFinding(manifest.findings().get(entry.getKey())));
  }

  /**
   * Returns these findings as those of the campaign of {@code manifest}.
   *
   * @param collected whether the campaign is sealed, and its seals cover these findings
   */
  EarlierCampaign describeCampaign(CampaignManifest manifest, boolean collected) {
    String firstId = manifest.campaignId();
    List<CampaignSeal> seals = manifest.seals();
    return new EarlierCampaign(
        collected && !seals.isEmpty()
            ? seals.get(seals.size() - 1).campaignId()
            : CampaignSeal.formatNextId(firstId, seals),
        collected,
        /* excluded= */ false,
        listLosses(firstId),
        listUnresolved(manifest));
  }

  /** Includes the losses of an unknown system, because a {@link KnownLoss} has a fingerprint. */
  private List<UnresolvedFinding> listUnresolved(CampaignManifest manifest) {
    return findings.values().stream()
        .filter(finding -> finding.hasUnresolvedRound() || manifest.concernsAnySystem(finding))
        .sorted(
            Comparator.comparing(
                    CampaignManifest.Finding::fingerprintDigest,
                    Comparator.nullsFirst(Comparator.<String>naturalOrder()))
                .thenComparing(CampaignManifest.Finding::severity))
        .map(
            finding ->
                new UnresolvedFinding(
                    manifest.campaignId(),
                    fingerprints.get(finding.fingerprintDigest()),
                    /* excluded= */ false,
                    /* loss= */ !finding.hasUnresolvedRound()))
        .distinct()
        .toList();
  }

  /** Returns the lost writes of the attempts under test and the controls, summed by fingerprint. */
  private List<KnownLoss> listLosses(String campaignId) {
    Map<String, Long> countsByDigest = new TreeMap<>();
    Set<String> digestsUnderTest = new HashSet<>();
    for (CampaignManifest.Finding finding : findings.values()) {
      if (finding.fingerprintDigest() != null && !finding.hasUnresolvedRound()) {
        countsByDigest.merge(finding.fingerprintDigest(), finding.lostCount(), Long::sum);
        if (finding.severity() != CampaignManifest.Severity.NONE) {
          digestsUnderTest.add(finding.fingerprintDigest());
        }
      }
    }
    return countsByDigest.entrySet().stream()
        .map(
            entry ->
                new KnownLoss(
                    campaignId,
                    entry.getValue(),
                    Objects.requireNonNull(fingerprints.get(entry.getKey())),
                    !digestsUnderTest.contains(entry.getKey())))
        .toList();
  }

  /** Returns a copy of the findings that no later evidence has withdrawn, oldest first. */
  Map<String, CampaignManifest.Finding> getFindings() {
    Map<String, CampaignManifest.Finding> standing = new LinkedHashMap<>(findings);
    standing.values().removeIf(finding -> finding.severity() == CampaignManifest.Severity.NONE);
    return standing;
  }

  /**
   * Returns the findings that {@code attempts} do not show. A valid result supersedes a finding.
   */
  Map<String, CampaignManifest.Finding> listOmitted(Collection<AttemptSummary> attempts) {
    Map<String, CampaignManifest.Finding> omitted = getFindings();
    for (AttemptSummary attempt : attempts) {
      CampaignManifest.Finding finding = findings.get(attempt.attemptId());
      if (finding != null
          && (attempt.counts() != null
              || (countLost(attempt) >= finding.lostCount()
                  && assessSeverity(attempt).compareTo(finding.severity()) >= 0))) {
        omitted.remove(attempt.attemptId());
      }
    }
    return omitted;
  }

  private void addFinding(String attemptId, CampaignManifest.Finding finding) {
    findings.merge(attemptId, finding, CampaignManifest.Finding::mergeWith);
    if (finding.severity() != CampaignManifest.Severity.NONE
        || finding.fingerprintDigest() != null) {
      reportedAttemptIds.add(attemptId);
    }
  }

  private String addFingerprint(CampaignTrial trial, @Nullable AttemptSummary attempt) {
    Fingerprint fingerprint = trial.computeFingerprint(attempt);
    String digest = computeDigest(fingerprint);
    fingerprints.put(digest, fingerprint);
    return digest;
  }

  static String computeDigest(Fingerprint fingerprint) {
    return Sha256.computeHex(Json.toBytes(fingerprint));
  }

  /**
   * Selects the most severe findings, and beyond the limit one finding of each further fingerprint.
   */
  private Map<String, CampaignManifest.Finding> selectManifestFindings() {
    List<Map.Entry<String, CampaignManifest.Finding>> reported =
        findings.entrySet().stream()
            .filter(entry -> reportedAttemptIds.contains(entry.getKey()))
            .sorted(
                Comparator.comparing(
                        (Map.Entry<String, CampaignManifest.Finding> entry) ->
                            entry.getValue().severity())
                    .reversed()
                    .thenComparing(Map.Entry::getKey))
            .toList();
    Map<String, CampaignManifest.Finding> selected = new HashMap<>();
    Set<String> digests = new HashSet<>();
    for (Map.Entry<String, CampaignManifest.Finding> entry : reported) {
      String digest = entry.getValue().fingerprintDigest();
      // An unresolved round can be excluded, so it cannot stand for a control's loss.
      if ((digest != null && digests.add(digest + entry.getValue().hasUnresolvedRound()))
          || selected.size() < MAX_MANIFEST_FINDING_COUNT) {
        selected.put(entry.getKey(), entry.getValue());
      }
    }
    return selected;
  }
}

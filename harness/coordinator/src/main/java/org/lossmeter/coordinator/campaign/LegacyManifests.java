package org.lossmeter.coordinator.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.lossmeter.common.UsageException;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.control.CampaignManifest.Finding;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.Fingerprint;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.campaign.Fingerprints;

/** A manifest of 0.3.0 does not identify the systems of its findings, but names its directory. */
final class LegacyManifests {
  private LegacyManifests() {}

  /** Returns {@code manifest} with the fingerprints that its output directory still gives. */
  static CampaignManifest addFingerprints(CampaignManifest manifest) {
    String directory = manifest.outputDirectory();
    if (directory == null
        || manifest.findings().values().stream().noneMatch(Finding::lacksFingerprint)) {
      return manifest;
    }
    try {
      return addFingerprints(manifest, CampaignFiles.read(Path.of(directory)));
    } catch (IOException | UsageException | InvalidPathException unreadable) {
      // Its findings then count against every system.
      return manifest;
    }
  }

  private static CampaignManifest addFingerprints(
      CampaignManifest manifest, CampaignResult result) {
    Map<String, Finding> findings = new HashMap<>(manifest.findings());
    Map<String, Fingerprint> fingerprints = new HashMap<>(manifest.fingerprints());
    for (TrialSummary trial : result.trials()) {
      findings.replaceAll(
          (attemptId, finding) -> {
            if (!finding.lacksFingerprint()
                || !trial.campaignId().equals(manifest.campaignId())
                || !trial.trialId().equals(finding.trialId())) {
              return finding;
            }
            boolean calibration = trial.expectation() != Expectation.ZERO_LOSS;
            String digest = null;
            if (!calibration) {
              Fingerprint fingerprint = computeFingerprint(result, trial, attemptId);
              digest = KnownFindings.computeDigest(fingerprint);
              fingerprints.put(digest, fingerprint);
            }
            return new Finding(
                finding.trialId(),
                finding.severity(),
                finding.lostCount(),
                finding.revision(),
                digest,
                calibration);
          });
    }
    return manifest.withFindings(findings).withFingerprints(fingerprints);
  }

  /** A killed coordinator may not have listed the attempt. */
  private static Fingerprint computeFingerprint(
      CampaignResult result, TrialSummary trial, String attemptId) {
    JsonNode settings = Objects.requireNonNull(result.settings().get(trial.settingsDigest()));
    return trial.attempts().stream()
        .filter(attempt -> attemptId.equals(attempt.attemptId()))
        .findFirst()
        .map(attempt -> Fingerprints.ofAttempt(trial, settings, attempt))
        .orElseGet(() -> Fingerprints.ofPlan(trial, settings));
  }
}

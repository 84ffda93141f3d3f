package org.lossmeter.rules.campaign;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.rules.trial.Counts;
import org.lossmeter.rules.trial.Verdict;

/**
 * What a campaign keeps of one attempt, which is conclusive, replaceable or unresolved. The
 * identifiers and digests are null if its recording is damaged.
 *
 * @param directory the attempt's directory, relative to the campaign's
 * @param recordingDigest the SHA-256 of the recording's {@code SHA256SUMS}
 * @param counts null if the verdict is invalid; likewise {@code lossBounds}
 * @param calibration null unless the trial is valid and sets {@code database.calibration_loss}
 */
public record AttemptSummary(
    String directory,
    @Nullable String attemptId,
    @Nullable String buildVersion,
    @Nullable String settingsDigest,
    @Nullable String recordingDigest,
    Verdict verdict,
    List<Reason> reasons,
    List<String> reasonDetails,
    @Nullable Counts counts,
    @Nullable LossBounds lossBounds,
    @Nullable WindowSummary worstWindow,
    @Nullable CalibrationOutcome calibration,
    AttemptEvidence evidence) {

  public AttemptSummary {
    Objects.requireNonNull(evidence, "evidence");
  }

  /** Returns whether a rerun may take this attempt's position without hiding a loss. */
  @JsonIgnore
  public boolean isReplaceable() {
    if (verdict.isConclusive() || reasons.contains(Reason.ANOMALY)) {
      return false;
    }
    return lossBounds != null
        ? lossBounds.upper() == 0
        : !evidence.faultBegan() || evidence.stoppedByHarness();
  }

  /** Returns whether the attempt proves no loss, but rules out zero loss whatever a rerun finds. */
  @JsonIgnore
  public boolean isUnresolved() {
    return !verdict.isConclusive() && !isReplaceable();
  }

  /** Returns whether a fault may have been injected and its loss was never counted. */
  @JsonIgnore
  public boolean isUncountedFault() {
    return counts == null && evidence.faultBegan();
  }

  /** Returns whether the fault was withheld because the load or the cluster was unhealthy. */
  @JsonIgnore
  public boolean isDegradedBeforeFault() {
    return verdict == Verdict.INCONCLUSIVE && !evidence.faultBegan() && isReplaceable();
  }

  /** Returns whether a query of the new primary fails to return an acknowledged write. */
  public boolean hasMissingAck() {
    return counts != null && counts.lost() + counts.acknowledgedLogOnly() > 0;
  }

  public boolean hasFailedCalibration() {
    return calibration != null && calibration.status() == CalibrationOutcome.Status.FAILED;
  }

  public boolean hasUnplannedLoss() {
    return verdict == Verdict.LOSS && reasons.contains(Reason.UNPLANNED_DATABASE_FAULT);
  }

  public AttemptSummary withDirectory(String newDirectory) {
    return new AttemptSummary(
        newDirectory,
        attemptId,
        buildVersion,
        settingsDigest,
        recordingDigest,
        verdict,
        reasons,
        reasonDetails,
        counts,
        lossBounds,
        worstWindow,
        calibration,
        evidence);
  }
}

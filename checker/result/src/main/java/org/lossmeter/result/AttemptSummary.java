package org.lossmeter.result;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;

/**
 * What a campaign keeps of one attempt. The identifiers and digests are null if its recording is
 * damaged.
 *
 * @param directory the attempt's directory, relative to the campaign's
 * @param recordingDigest the SHA-256 of the recording's {@code SHA256SUMS}
 * @param counts null if the verdict is invalid; likewise {@code lossBounds}
 * @param calibration null unless the trial is valid and sets {@code database.calibration_loss}
 * @param rowParts empty if all rounds belong to one row
 */
@RecordBuilder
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
    AttemptEvidence evidence,
    Diagnosis diagnosis,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<RowPart> rowParts)
    implements AttemptSummaryBuilder.With {

  public AttemptSummary {
    Objects.requireNonNull(evidence, "evidence");
    diagnosis = Objects.requireNonNullElse(diagnosis, Diagnosis.NONE);
  }

  public boolean hasFailedCalibration() {
    return calibration != null && calibration.status() == CalibrationOutcome.Status.FAILED;
  }

  /**
   * Returns whether the attempt has started and has no recording yet. Its verdict is provisional.
   */
  public boolean awaitsCollection() {
    return attemptId != null && recordingDigest == null;
  }

  public String formatVerdict() {
    return awaitsCollection() ? "uncollected" : verdict.getLabel();
  }
}

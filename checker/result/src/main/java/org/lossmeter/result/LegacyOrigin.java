package org.lossmeter.result;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.SnakeCaseLabeled;
import org.lossmeter.recording.LossBounds;

/**
 * Marks the result of a recording of formats 1 to 7, whose evidence the current rules do not judge.
 *
 * @param judgedBy the version whose verdicts and bounds the result keeps; null if it keeps none
 * @param storedVerdict that of the stored {@code result.json}, or null; likewise {@code
 *     storedLossBounds}, which is its {@code round_loss} if it is invalid
 */
public record LegacyOrigin(
    int formatVersion,
    @Nullable String judgedBy,
    StoredResult storedResult,
    @Nullable Verdict storedVerdict,
    @Nullable LossBounds storedLossBounds,
    @JsonIgnore Details details) {

  /** How the stored {@code result.json} compares with the recount. */
  public enum StoredResult implements SnakeCaseLabeled {
    MATCHES,
    /** It is intact, and a counting rule that version 0.3.0 corrected explains the difference. */
    CORRECTED,
    DIFFERS,
    MISSING
  }

  /**
   * What the current types cannot derive from the recording.
   *
   * @param trialDocument the whole {@code trial.json}
   * @param calibration null if the trial is invalid
   */
  public record Details(
      JsonNode trialDocument, AttemptEvidence evidence, @Nullable CalibrationOutcome calibration) {}
}

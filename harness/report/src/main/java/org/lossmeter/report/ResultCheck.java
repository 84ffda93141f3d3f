package org.lossmeter.report;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.common.Json;
import org.lossmeter.common.Sha256;
import org.lossmeter.report.view.LegacyText;
import org.lossmeter.result.LegacyOrigin;
import org.lossmeter.result.TrialResult;

/**
 * The comparison of one {@code result.json} with the result that its recording gives.
 *
 * @param correction how an intact result of another build differs from the current one
 */
record ResultCheck(Optional<String> problem, Optional<String> correction) {

  private static final String DIFFERENCE =
      "result.json differs from the result that the recording gives";

  static ResultCheck compareResult(Path resultFile, TrialResult result) throws IOException {
    if (result.trial() == null) {
      return ofProblem("the recording is damaged: " + result.reasonDetails().get(0));
    }
    if (!Files.exists(resultFile)) {
      return ofProblem("result.json is missing");
    }
    if (result.legacy() != null) {
      return compareImportedResult(result, result.legacy());
    }
    if (Sha256.computeHex(resultFile).equals(Sha256.computeHex(result::writeJson))) {
      return ofIntact(Optional.empty());
    }
    return result.trial().buildVersion().equals(BuildInfo.getVersion())
        ? ofProblem(DIFFERENCE)
        : compareOtherBuildResult(Files.readAllBytes(resultFile), result);
  }

  private static ResultCheck compareOtherBuildResult(byte[] content, TrialResult result) {
    try {
      OtherBuildResult other =
          new OtherBuildResult(Json.fromBytes(content, TrialResult.class), result);
      return other.isIntact()
          ? ofIntact(Optional.of(other.describeCorrection()))
          : ofProblem(DIFFERENCE);
    } catch (UncheckedIOException malformed) {
      return ofProblem(DIFFERENCE);
    }
  }

  private static ResultCheck compareImportedResult(TrialResult result, LegacyOrigin origin) {
    if (origin.storedResult() == LegacyOrigin.StoredResult.DIFFERS) {
      return ofProblem(DIFFERENCE);
    }
    String current =
        LegacyText.describeResult(
            result.verdict(), result.counts() == null ? result.roundLoss() : result.lossBounds());
    String stored = LegacyText.describeStoredResult(origin);
    boolean corrected = origin.storedResult() == LegacyOrigin.StoredResult.CORRECTED;
    if (!corrected && current.equals(stored)) {
      return ofIntact(Optional.empty());
    }
    String cause =
        corrected
            ? "predates a corrected counting rule"
            : "has matching counts, and its evidence is not judged again";
    return ofIntact(
        Optional.of(
            "format %s %s; the trial is %s (stored: %s)"
                .formatted(origin.formatVersion(), cause, current, stored)));
  }

  private static ResultCheck ofProblem(String problem) {
    return new ResultCheck(Optional.of(problem), Optional.empty());
  }

  private static ResultCheck ofIntact(Optional<String> correction) {
    return new ResultCheck(Optional.empty(), correction);
  }
}

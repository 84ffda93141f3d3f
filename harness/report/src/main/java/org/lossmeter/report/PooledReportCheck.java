package org.lossmeter.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.common.Json;
import org.lossmeter.common.UsageException;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.TrialSummary;

/** Checks the {@code --output} directory of {@code report} against the recordings that it lists. */
public final class PooledReportCheck {
  private PooledReportCheck() {}

  public static boolean matchesDirectory(Path directory) {
    return Files.exists(directory.resolve(ReportFormat.JSON.getFileName()));
  }

  /**
   * The campaigns must still be at the same paths relative to {@code reportDirectory}.
   *
   * @throws UsageException if {@code report.json} is malformed or of another format version
   */
  public static Verification verifyDirectory(Path reportDirectory) throws IOException {
    // The attempts' paths start with "..", which must not be applied to a symbolic link's name.
    Path directory = reportDirectory.toRealPath();
    CampaignResult pool = readPool(directory.resolve(ReportFormat.JSON.getFileName()));
    // Any build may pool, so no recording confirms this field, and an edit of it must not pass.
    if (!pool.reportBuildVersion().equals(BuildInfo.getVersion())) {
      return Verification.ofProblem(
          "report.json: report_build_version is %s, and this build is %s; verify with that build, or run report again"
              .formatted(pool.reportBuildVersion(), BuildInfo.getVersion()));
    }
    List<Map.Entry<TrialSummary, AttemptSummary>> entries =
        pool.trials().stream()
            .flatMap(trial -> trial.attempts().stream().map(attempt -> Map.entry(trial, attempt)))
            // A pending trial's unfinished attempt had no recording when the report was written.
            .filter(
                entry -> !entry.getKey().pending() || entry.getValue().recordingDigest() != null)
            .toList();
    Verification attempts =
        Verification.combine(
            ParallelAnalysis.mapInputs(
                entries, entry -> verifyAttempt(directory, entry.getKey(), entry.getValue())));
    if (!attempts.problems().isEmpty()) {
      return attempts;
    }
    return Verification.combine(
        List.of(
            attempts,
            StoredReports.isConsistent(pool)
                ? StoredReports.verifyCampaignReports(directory, pool)
                : Verification.ofProblem(
                    "report.json: the verdict, rows or totals differ from those that its attempts give")));
  }

  /** The entry of an imported attempt also holds what its campaign stored, so it may differ. */
  private static Verification verifyAttempt(
      Path directory, TrialSummary trial, AttemptSummary attempt) throws IOException {
    return Verification.verifyAttempt(
        directory, trial, attempt, attempt.evidence().legacyFormat(), /* withReport= */ true);
  }

  private static CampaignResult readPool(Path file) {
    try {
      int formatVersion = Json.getMapper().readTree(file.toFile()).path("format_version").asInt();
      if (formatVersion != CampaignResult.FORMAT_VERSION) {
        throw new UsageException(
            "%s has format_version %s, and this build verifies pooled reports of version %s; run report again"
                .formatted(file, formatVersion, CampaignResult.FORMAT_VERSION));
      }
      return Json.getMapper().readValue(file.toFile(), CampaignResult.class);
    } catch (IOException e) {
      throw new UsageException(file + " is unreadable or malformed: " + e.getMessage(), e);
    }
  }
}

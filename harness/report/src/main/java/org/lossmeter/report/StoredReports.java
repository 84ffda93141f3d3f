package org.lossmeter.report;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.common.Json;
import org.lossmeter.report.html.HtmlRenderer;
import org.lossmeter.report.view.RerunCommand;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.legacy.LegacyImporter;

/**
 * Compares report files with those that verified results give. An absent file claims nothing, and
 * passes. Another build may word a report differently, so its files are compared with their {@link
 * ReportChecksums}, or else read as a {@link ReleasedReport}.
 */
final class StoredReports {
  private interface Renderer {
    String renderReport() throws IOException;
  }

  /**
   * The parts of another build's {@code result.json} that its report states. The rest can be large.
   */
  @JsonIgnoreProperties(ignoreUnknown = true)
  private record StoredResult(
      @Nullable JsonNode counts, @Nullable JsonNode lossBounds, @Nullable StoredTrial trial) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  private record StoredTrial(int formatVersion) {}

  private StoredReports() {}

  /** {@code result} must come from an undamaged recording. */
  static Verification verifyTrialReport(Path trialDirectory, TrialResult result, String prefix)
      throws IOException {
    Path file = trialDirectory.resolve(TrialFiles.REPORT);
    if (Objects.requireNonNull(result.trial()).buildVersion().equals(BuildInfo.getVersion())) {
      return verifyFile(file, prefix, () -> HtmlRenderer.renderTrial(trialDirectory, result));
    }
    if (!Files.exists(file)) {
      return Verification.EMPTY;
    }
    StoredResult stored =
        Json.getMapper()
            .readValue(trialDirectory.resolve(TrialFiles.RESULT).toFile(), StoredResult.class);
    return verifyOtherBuildsFile(
        file,
        prefix,
        stored.trial() == null ? 0 : stored.trial().formatVersion(),
        content ->
            new ReleasedReport(ReportFormat.HTML, content)
                .matchesTrial(Json.getMapper().valueToTree(stored)));
  }

  /**
   * Only the build that ran a campaign writes its {@code campaign.json}. Returns the problem if
   * {@code stored}, whose attempts must be verified, names a build that would leave its reports
   * unchecked and recorded none of them.
   */
  static Optional<String> checkReportBuild(CampaignResult stored) {
    String reportBuild = stored.reportBuildVersion();
    List<String> recordedBuilds =
        TrialSummary.listAttempts(stored.trials()).stream()
            .filter(attempt -> attempt.recordingDigest() != null)
            .flatMap(attempt -> Stream.ofNullable(attempt.buildVersion()))
            .toList();
    return reportBuild.equals(BuildInfo.getVersion())
            || recordedBuilds.isEmpty()
            || recordedBuilds.contains(reportBuild)
        ? Optional.empty()
        : Optional.of(
            "campaign.json: report_build_version is %s, but build %s wrote the recordings"
                .formatted(reportBuild, recordedBuilds.get(0)));
  }

  /**
   * Returns whether the conclusions of {@code stored} follow from its attempts. The wording counts
   * only if this build chose it.
   */
  static boolean isConsistent(CampaignResult stored) {
    CampaignResult expected = stored.recompute();
    return stored.reportBuildVersion().equals(expected.reportBuildVersion())
        ? stored.equals(expected)
        : listConclusions(stored).equals(listConclusions(expected));
  }

  private static List<?> listConclusions(CampaignResult result) {
    return List.of(
        result.verdict(),
        result.totals(),
        result.rows(),
        result.profiles().stream().map(ProfileAnswer::answer).toList());
  }

  /** Checks the report files in {@code directory}, whose JSON file holds {@code result}. */
  static Verification verifyCampaignReports(Path directory, CampaignResult result)
      throws IOException {
    if (!result.reportBuildVersion().equals(BuildInfo.getVersion())) {
      return verifyOtherBuildsReports(
          directory, Json.fromBytes(Json.toBytes(result), JsonNode.class));
    }
    CampaignReport report = CampaignReport.of(result, directory);
    List<Verification> files = new ArrayList<>();
    for (ReportFormat format : ReportFormat.values()) {
      files.add(
          verifyFile(
              directory.resolve(format.getFileName()), "", () -> format.renderReport(report)));
    }
    return Verification.combine(files);
  }

  static Verification verifyLegacyReports(LegacyCampaign campaign) throws IOException {
    return verifyOtherBuildsReports(campaign.directory(), campaign.document());
  }

  private static Verification verifyOtherBuildsReports(Path directory, JsonNode stored)
      throws IOException {
    List<Verification> files = new ArrayList<>();
    for (ReportFormat format : ReportFormat.values()) {
      Path file = directory.resolve(format.getFileName());
      if (Files.exists(file)) {
        files.add(
            verifyOtherBuildsFile(
                file,
                "",
                stored.path("format_version").asInt(),
                content -> new ReleasedReport(format, content).matchesCampaign(stored)));
      }
    }
    return Verification.combine(files);
  }

  /** No pattern describes the reports of formats 1 to 6. */
  private static Verification verifyOtherBuildsFile(
      Path file, String prefix, int formatVersion, Predicate<String> statesResult)
      throws IOException {
    if (!Files.isRegularFile(file)) {
      return Verification.ofProblem(prefix + file.getFileName() + " is not a regular file");
    }
    Optional<Boolean> unchanged = ReportChecksums.checkReport(file);
    if (unchanged.isPresent()) {
      return unchanged.get()
          ? Verification.UNCHECKED_REPORT
          : Verification.ofProblem(
              prefix
                  + file.getFileName()
                  + " differs from its digest in "
                  + ReportChecksums.FILE_NAME);
    }
    return formatVersion < LegacyImporter.LAST_FORMAT_VERSION
            || statesResult.test(Files.readString(file, ISO_8859_1))
        ? Verification.UNCHECKED_REPORT
        : Verification.ofProblem(
            prefix
                + file.getFileName()
                + " states another verdict, answer or count than the recordings give");
  }

  private static Verification verifyFile(Path file, String prefix, Renderer renderer)
      throws IOException {
    if (!Files.exists(file)) {
      return Verification.EMPTY;
    }
    return Files.isRegularFile(file)
            && normalizeReport(Files.readAllBytes(file))
                .equals(normalizeReport(renderer.renderReport().getBytes(UTF_8)))
        ? Verification.EMPTY
        : Verification.ofProblem(
            prefix + file.getFileName() + " differs from the report that the recordings give");
  }

  /** Maps each byte to one character, so that malformed UTF-8 is a difference like any other. */
  private static String normalizeReport(byte[] content) {
    return RerunCommand.normalizeLauncher(new String(content, ISO_8859_1));
  }
}

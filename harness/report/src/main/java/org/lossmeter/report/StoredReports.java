package org.lossmeter.report;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.report.html.HtmlRenderer;
import org.lossmeter.report.view.RerunCommand;
import org.lossmeter.result.Answer;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.legacy.LegacyImporter;

/**
 * Compares report files with those that verified results give. An absent file claims nothing, and
 * passes. Another build may word a report differently, so its reports are noted as unchecked.
 */
final class StoredReports {
  private static final Set<ReportFormat> PROSE_FORMATS =
      Set.of(ReportFormat.TEXT, ReportFormat.MARKDOWN, ReportFormat.HTML);
  private static final Pattern LEGACY_YES = Pattern.compile("(?m)Profile [^\\n<]*: yes($|[<*])");

  private interface Renderer {
    String renderReport() throws IOException;
  }

  private StoredReports() {}

  /** {@code result} must come from an undamaged recording. */
  static Verification verifyTrialReport(Path trialDirectory, TrialResult result, String prefix)
      throws IOException {
    return verifyFile(
        trialDirectory.resolve(TrialFiles.REPORT),
        prefix,
        Objects.requireNonNull(result.trial()).buildVersion(),
        () -> HtmlRenderer.renderTrial(trialDirectory, result));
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
    CampaignReport report = CampaignReport.of(result, directory);
    List<Verification> files = new ArrayList<>();
    for (ReportFormat format : ReportFormat.values()) {
      files.add(
          verifyFile(
              directory.resolve(format.getFileName()),
              "",
              result.reportBuildVersion(),
              () -> format.renderReport(report)));
    }
    return Verification.combine(files);
  }

  /**
   * No build renders the reports of formats 1 to 7 any more. Those of format 7 must state the
   * stored verdict, and no yes unless one is stored. The rest of their content stays unchecked.
   */
  static Verification verifyLegacyReports(LegacyCampaign campaign) throws IOException {
    JsonNode stored = campaign.document();
    boolean hasYes =
        stored.path("profiles").findValuesAsText("answer").contains(Answer.YES.getLabel());
    List<Verification> files = new ArrayList<>();
    for (ReportFormat format : ReportFormat.values()) {
      Path file = campaign.directory().resolve(format.getFileName());
      if (!Files.exists(file)) {
        continue;
      }
      boolean contradicts = false;
      if (stored.path("format_version").asInt() == LegacyImporter.LAST_FORMAT_VERSION
          && PROSE_FORMATS.contains(format)) {
        String text = Files.readString(file, ISO_8859_1);
        contradicts =
            !text.contains("Verdict: " + stored.path("verdict").asText())
                || (!hasYes && LEGACY_YES.matcher(text).find());
      }
      files.add(
          contradicts
              ? Verification.ofProblem(
                  format.getFileName()
                      + " states another verdict or answer than the recordings give")
              : Verification.UNCHECKED_REPORT);
    }
    return Verification.combine(files);
  }

  private static Verification verifyFile(
      Path file, String prefix, String writerBuild, Renderer renderer) throws IOException {
    if (!Files.exists(file)) {
      return Verification.EMPTY;
    }
    if (!writerBuild.equals(BuildInfo.getVersion())) {
      return Verification.UNCHECKED_REPORT;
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

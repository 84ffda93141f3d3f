package org.lossmeter.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.report.html.HtmlRenderer;
import org.lossmeter.result.TrialResult;

/** Writes the result files of a trial directory. */
public final class TrialReport {
  private TrialReport() {}

  /**
   * Atomically writes {@code report.html} and then {@code result.json}, so that the existence of
   * the latter implies the former. The load plots appear if {@code metrics.json} already exists.
   */
  public static void write(Path trialDirectory, TrialResult result) throws IOException {
    writeHtml(trialDirectory, result);
    DurableFiles.replace(trialDirectory.resolve(TrialFiles.RESULT), result::writeJson);
  }

  public static void writeHtml(Path trialDirectory, TrialResult result) throws IOException {
    ReportChecksums.deleteChecksums(trialDirectory);
    DurableFiles.replace(
        trialDirectory.resolve(TrialFiles.REPORT),
        HtmlRenderer.renderTrial(trialDirectory, result).getBytes(UTF_8));
    ReportChecksums.writeChecksums(trialDirectory, List.of(TrialFiles.REPORT));
  }
}

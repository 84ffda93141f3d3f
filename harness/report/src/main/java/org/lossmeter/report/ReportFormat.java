package org.lossmeter.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Json;
import org.lossmeter.report.format.CsvReport;
import org.lossmeter.report.format.JUnitReport;
import org.lossmeter.report.format.MarkdownReport;
import org.lossmeter.report.html.HtmlRenderer;

/** The formats of a campaign report. */
public enum ReportFormat {
  TEXT("report.txt"),
  JSON("report.json"),
  HTML("report.html"),
  MARKDOWN("report.md"),
  CSV("report.csv"),
  JUNIT("junit.xml");

  private final String fileName;

  ReportFormat(String fileName) {
    this.fileName = fileName;
  }

  public String getFileName() {
    return fileName;
  }

  /** Returns the report's text. Only HTML reads files: the attempts' recordings and metrics. */
  public String renderReport(CampaignReport report) throws IOException {
    return switch (this) {
      case TEXT -> CampaignText.formatReport(report);
      case JSON -> new String(Json.toIndentedBytes(report.result()), UTF_8);
      case HTML -> HtmlRenderer.renderCampaign(report);
      case MARKDOWN -> MarkdownReport.format(report);
      case CSV -> CsvReport.format(report);
      case JUNIT -> JUnitReport.format(report.result());
    };
  }

  /** Atomically writes this format's file into the report's base directory. */
  public void writeFile(CampaignReport report) throws IOException {
    DurableFiles.replace(
        report.baseDirectory().resolve(fileName), renderReport(report).getBytes(UTF_8));
  }
}

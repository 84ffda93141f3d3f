package org.lossmeter.report;

import java.nio.file.Path;
import java.util.List;
import org.lossmeter.report.format.TextBuilder;
import org.lossmeter.report.view.CampaignView;
import org.lossmeter.report.view.Section;

/** A campaign's report as plain text, ending with a line feed. */
public final class CampaignText {
  private CampaignText() {}

  /** Returns what the terminal shows: the answers, the loss by fault and the verdict. */
  public static String format(CampaignResult result) {
    CampaignView view = CampaignView.of(CampaignReport.of(result, Path.of("")));
    TextBuilder text = new TextBuilder();
    text.addLine(view.summarizeCampaign());
    view.listSummarySections().forEach(text::addSection);
    return text.toString();
  }

  static String formatReport(CampaignReport report) {
    CampaignView view = CampaignView.of(report);
    TextBuilder text = new TextBuilder();
    text.addLine(view.summarizeCampaign());
    List<Section> sections = view.listSections();
    sections.forEach(text::addSection);
    text.addList(
        "Definitions", sections.stream().flatMap(section -> section.notes().stream()).toList());
    return text.toString();
  }
}

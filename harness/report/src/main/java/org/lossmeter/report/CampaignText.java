package org.lossmeter.report;

import java.nio.file.Path;
import java.util.List;
import org.lossmeter.report.format.TextBuilder;
import org.lossmeter.report.view.CampaignTables;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.report.view.ProfileCause;
import org.lossmeter.report.view.ProfileTables;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.report.view.Table;

/** A campaign's summary for the terminal: the verdict, then a table by fault for each profile. */
public final class CampaignText {
  private static final int MAX_LISTED_ATTEMPTS = 20;

  private CampaignText() {}

  /** Returns the summary of one campaign, ending with a line feed. */
  public static String format(CampaignResult result) {
    return formatReport(CampaignReport.of(result, Path.of("")));
  }

  /**
   * Returns the first part of the summary: the answers, the verdict and the profiles' comparison.
   */
  public static String formatOverview(CampaignResult result) {
    return createOverview(result, result.describeProfiles()).toString();
  }

  private static TextBuilder createOverview(CampaignResult result, List<ProfileView> views) {
    TextBuilder text = new TextBuilder();
    text.addLine(Phrases.QUESTION);
    CampaignTables.listAnswers(views).forEach(line -> text.addLine("  " + line));
    for (ProfileView view : views) {
      if (!view.getProfile().isUnderTest()) {
        text.addLine(
            "  Profile %s (%s, expected to lose writes): %s."
                .formatted(
                    view.getName(),
                    view.formatAnswer(),
                    Phrases.describeLoss(view.getProfile().totals())));
      }
    }
    text.addHeading("Verdict: " + result.verdict().getLabel());
    text.addLine(result.headline());
    text.addLine(CampaignTables.describeTotals(result));
    text.addHeading("Profiles compared");
    text.addTable(CampaignTables.tabulateProfiles(views));
    text.addList("Findings", result.findings().stream().map(Finding::message).toList());
    return text;
  }

  static String formatReport(CampaignReport report) {
    CampaignResult result = report.result();
    List<ProfileView> views = result.describeProfiles();
    TextBuilder text = createOverview(result, views);
    text.addList("Warnings", result.warnings());
    text.addList("Calibration", CampaignTables.describeCalibration(result).stream().toList());
    text.addList("Since the previous campaign", report.changes());
    for (ProfileCause cause : ProfileCause.listCauses(views, result.settings())) {
      text.addList("Cause of loss. " + cause.formatHeading(), cause.cause().listLines());
    }
    text.addHeading("Can each fault expose loss?");
    text.addTable(CampaignTables.tabulateControlProofs(result));
    for (ProfileView view : views) {
      text.addHeading(CampaignTables.describeProfile(view));
      text.addTable(ProfileTables.tabulateCounts(view));
      text.addLine("");
      text.addTable(ProfileTables.tabulateEvidence(view));
      text.addLine("");
      text.addTable(ProfileTables.tabulateTimings(view));
    }
    Table attempts = CampaignTables.tabulateUnusableAttempts(result);
    if (!attempts.rows().isEmpty()) {
      text.addHeading("Invalid and inconclusive attempts");
      text.addTable(
          new Table(
              attempts.columns(), attempts.rows().stream().limit(MAX_LISTED_ATTEMPTS).toList()));
      int omittedCount = attempts.rows().size() - MAX_LISTED_ATTEMPTS;
      if (omittedCount > 0) {
        text.addLine("  " + omittedCount + " more in the HTML, Markdown and JSON reports");
      }
    }
    text.addList("Settings that the servers reported", CampaignTables.listServerSettings(views));
    text.addList("Columns", ProfileTables.COLUMN_NOTES);
    return text.toString();
  }
}

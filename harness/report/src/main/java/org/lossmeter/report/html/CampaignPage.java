package org.lossmeter.report.html;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.report.CampaignInfo;
import org.lossmeter.report.CampaignReport;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.AttemptRules;

/**
 * The template model of a campaign report. Only the answer yes has the green style.
 *
 * @param attemptSections rendered HTML of the attempts that fit the size limit
 */
public record CampaignPage(
    CampaignReport report, List<ProfileView> profiles, List<String> attemptSections) {
  static final String NEUTRAL_STYLE = "neutral";

  public List<ProfileView> listTestedProfiles() {
    return profiles.stream().filter(view -> view.getProfile().isUnderTest()).toList();
  }

  public List<ProfileView> listOtherProfiles() {
    return profiles.stream().filter(view -> !view.getProfile().isUnderTest()).toList();
  }

  /** Identifies the campaign, or the period of several. */
  public String describePeriod() {
    List<CampaignInfo> campaigns = report.result().campaigns();
    List<Instant> starts =
        campaigns.stream()
            .map(campaign -> Instant.parse(campaign.startedAt()).truncatedTo(ChronoUnit.SECONDS))
            .toList();
    return campaigns.size() == 1
        ? "campaign " + campaigns.get(0).campaignId() + ", started " + starts.get(0)
        : campaigns.size()
            + " campaigns, started "
            + starts.get(0)
            + " to "
            + starts.get(starts.size() - 1);
  }

  /** Returns the row labels of the profile-by-fault matrix. */
  public List<String> listFaults() {
    return report.result().rows().stream().map(Phrases::describeFault).distinct().toList();
  }

  /** Returns the rows of one matrix cell: several if a fault ran with different parameters. */
  public static List<CampaignRow> findRows(ProfileView view, String fault) {
    return view.getProfile().rows().stream()
        .filter(row -> Phrases.describeFault(row).equals(fault))
        .toList();
  }

  /** Returns the URL of the report of the row's worst attempt, or null if it has no attempt. */
  public static @Nullable String findWorstUrl(ProfileView view, CampaignRow row) {
    return findWorstUrl(
        view.getProfile().trials().stream()
            .filter(trial -> trial.settingsDigest().equals(row.settingsDigest()))
            .flatMap(trial -> trial.attempts().stream())
            .filter(
                attempt -> AttemptRules.hasUnplannedLoss(attempt) == row.unplannedDatabaseFault()));
  }

  /** Returns the URL of the profile's worst attempt, or null if none can have lost a write. */
  public static @Nullable String findWorstUrl(ProfileView view) {
    return findWorstUrl(
        view.getProfile().listAttempts().stream()
            .filter(
                attempt ->
                    AttemptRules.hasMissingAck(attempt) || AttemptRules.isUnresolved(attempt)));
  }

  private static @Nullable String findWorstUrl(Stream<AttemptSummary> attempts) {
    return attempts
        .min(AttemptEntry.WORST_FIRST)
        .map(attempt -> AttemptEntry.formatReportUrl(attempt.directory()))
        .orElse(null);
  }

  /** Returns the CSS class of a profile. */
  public static String getStyle(ProfileView view) {
    return view.findAnswer()
        .map(Answer::getLabel)
        .orElseGet(
            () ->
                view.getProfile().objections().isEmpty()
                    ? getStyle(view, view.getProfile().totals())
                    : Verdict.INCONCLUSIVE.getLabel());
  }

  /** Returns the CSS class of the {@code totals} of one of the profile's rows. */
  public static String getStyle(ProfileView view, CampaignTotals totals) {
    if (totals.countWithLoss() > 0) {
      return getLossStyle(view.getProfile().expectation());
    }
    if (totals.countConclusive() == 0 || totals.unresolvedAttempts() > 0) {
      return Verdict.INCONCLUSIVE.getLabel();
    }
    return view.findAnswer().filter(Answer.YES::equals).map(Answer::getLabel).orElse(NEUTRAL_STYLE);
  }

  static String getLossStyle(Expectation expectation) {
    return expectation == Expectation.ZERO_LOSS ? Verdict.LOSS.getLabel() : "expected";
  }
}

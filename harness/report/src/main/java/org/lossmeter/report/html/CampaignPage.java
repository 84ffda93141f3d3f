package org.lossmeter.report.html;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lossmeter.report.CampaignInfo;
import org.lossmeter.report.CampaignReport;
import org.lossmeter.report.view.ControlProof;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.result.Answer;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.AttemptRules;

/**
 * The template model of a campaign report. Only the answer yes has the green style.
 *
 * @param attemptSections by cell anchor, the rendered HTML of the attempts that fit the size limit
 */
public record CampaignPage(
    CampaignReport report,
    List<ProfileView> profiles,
    List<MatrixCell> cells,
    Map<String, List<String>> attemptSections) {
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

  /** Returns several cells if {@code fault} ran with different parameters. */
  public List<MatrixCell> findCells(ProfileView view, String fault) {
    return cells.stream()
        .filter(
            cell -> cell.profile().equals(view) && Phrases.describeFault(cell.row()).equals(fault))
        .toList();
  }

  public List<String> listSections(MatrixCell cell) {
    return attemptSections.getOrDefault(cell.anchor(), List.of());
  }

  /** Returns the URL of the profile's worst attempt, or null if none can have lost a write. */
  public @Nullable String findWorstUrl(ProfileView view) {
    return cells.stream()
        .filter(cell -> cell.profile().equals(view))
        .flatMap(cell -> cell.findWorst().stream())
        .filter(
            entry ->
                AttemptRules.hasMissingAck(entry.attempt())
                    || AttemptRules.isUnresolved(entry.attempt()))
        .min(AttemptEntry.WORST_FIRST)
        .map(entry -> "#" + entry.getAnchor())
        .orElse(null);
  }

  /** Returns the URL of an attempt's section, or of its own report if this page has none. */
  public String findUrl(String directory) {
    return cells.stream()
        .flatMap(cell -> cell.entries().stream().limit(listSections(cell).size()))
        .filter(entry -> entry.attempt().directory().equals(directory))
        .findFirst()
        .map(entry -> "#" + entry.getAnchor())
        .orElse(AttemptEntry.formatReportUrl(directory));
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
    if (totals.countWithLoss() > 0
        || (totals.counts() != null && totals.counts().acknowledgedLogOnly() > 0)
        || (totals.roundLoss() != null && totals.roundLoss().lower() > 0)) {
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

  /** Names the causes of a profile's losses or, without any, its faults that no control proved. */
  public String describeCaveat(ProfileView view) {
    List<String> causes =
        view.getProfile().listAttempts().stream()
            .flatMap(attempt -> attempt.diagnosis().explanations().stream())
            .sorted(Diagnosis.Explanation.LARGEST_FIRST)
            .map(Diagnosis.Explanation::formatTitle)
            .distinct()
            .toList();
    if (!causes.isEmpty()) {
      return "Cause: " + String.join("; ", causes) + ".";
    }
    List<String> unproven =
        view.getProfile().rows().stream()
            .map(CampaignRow::fault)
            .distinct()
            .filter(fault -> report.result().controlProofs().get(fault) != ControlProof.PROVEN)
            .toList();
    return unproven.isEmpty()
        ? ""
        : "No control has shown that these faults can lose writes: "
            + String.join(", ", unproven)
            + ".";
  }
}

package org.lossmeter.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.lossmeter.report.campaign.FaultLabels;
import org.lossmeter.report.campaign.FindingTexts;
import org.lossmeter.report.campaign.Headline;
import org.lossmeter.report.campaign.Warnings;
import org.lossmeter.report.view.ControlProof;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.report.view.Timings;
import org.lossmeter.result.Answer;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.CampaignRules;
import org.lossmeter.rules.campaign.RowRules;

/**
 * The content of {@code campaign.json}, or the pooled result of several campaigns. Everything else
 * is a pure function of {@code settings}, {@code trials} and {@code targetBound}.
 *
 * @param profiles the answer for each profile under test
 * @param findings everything that stands against zero loss; empty if and only if the verdict is
 *     zero loss
 * @param warnings weaknesses of the evidence that do not change the verdict
 * @param targetBound the loss probability bound that each fault must meet for a yes
 * @param rowTimings one element for each of {@code rows}
 * @param controlProofs by {@link CampaignRow#formatFault}
 * @param settings resolved trial settings without the seed, by digest
 */
public record CampaignResult(
    int formatVersion,
    List<ProfileAnswer> profiles,
    Verdict verdict,
    String headline,
    List<FindingText> findings,
    List<String> warnings,
    double targetBound,
    List<CampaignInfo> campaigns,
    CampaignTotals totals,
    List<CampaignRow> rows,
    List<Timings> rowTimings,
    Map<String, ControlProof> controlProofs,
    Map<String, JsonNode> settings,
    List<TrialSummary> trials) {
  public static final int FORMAT_VERSION = 8;

  public CampaignResult {
    if (!(targetBound >= Answer.MIN_TARGET && targetBound < 1)) {
      throw new IllegalArgumentException(
          "targetBound is " + targetBound + "; expected " + Answer.MIN_TARGET + " to below 1");
    }
    findings = List.copyOf(findings);
    rows = List.copyOf(rows);
    Objects.requireNonNull(totals, "totals");
    campaigns = List.copyOf(campaigns);
    settings = Map.copyOf(settings);
    trials = List.copyOf(trials);
  }

  /** Computes the result of {@code trials} for the default target bound. */
  public static CampaignResult of(
      List<CampaignInfo> campaigns, Map<String, JsonNode> settings, List<TrialSummary> trials) {
    return of(campaigns, settings, trials, Answer.DEFAULT_TARGET);
  }

  static CampaignResult of(
      List<CampaignInfo> campaigns,
      Map<String, JsonNode> settings,
      List<TrialSummary> trials,
      double targetBound) {
    List<ProfileView> views = ProfileView.createViews(trials, settings, targetBound);
    List<ProfileSummary> profiles = views.stream().map(ProfileView::getProfile).toList();
    List<ProfileView> tested =
        views.stream().filter(view -> view.getProfile().isUnderTest()).toList();
    Verdict verdict = CampaignRules.decideVerdict(profiles);
    CampaignTotals totals = RowRules.sumTrials(trials);
    List<CampaignRow> rows = profiles.stream().flatMap(profile -> profile.rows().stream()).toList();
    return new CampaignResult(
        FORMAT_VERSION,
        tested.stream().map(ProfileAnswer::of).toList(),
        verdict,
        Headline.format(verdict, tested, totals),
        FindingTexts.listFindings(views),
        views.stream().flatMap(view -> Warnings.listWarnings(view).stream()).toList(),
        targetBound,
        campaigns,
        totals,
        rows,
        views.stream()
            .flatMap(view -> view.getProfile().rows().stream().map(view::computeTimings))
            .toList(),
        ControlProof.indexFaults(rows, new FaultLabels(settings)),
        settings,
        trials);
  }

  /** Returns the result that this one's attempts give, which equals it unless it was altered. */
  public CampaignResult recompute() {
    return of(campaigns, settings, trials, targetBound);
  }

  /** Returns every profile, including controls and calibrations. */
  public List<ProfileView> describeProfiles() {
    return ProfileView.createViews(trials, settings, targetBound);
  }
}

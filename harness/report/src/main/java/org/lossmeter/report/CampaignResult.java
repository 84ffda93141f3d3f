package org.lossmeter.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.report.campaign.CampaignChanges;
import org.lossmeter.report.campaign.FindingTexts;
import org.lossmeter.report.campaign.Headline;
import org.lossmeter.report.campaign.Warnings;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.report.view.Timings;
import org.lossmeter.result.Answer;
import org.lossmeter.result.CampaignAssessment;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.CampaignScope;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.ControlProof;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.CampaignEvaluator;
import org.lossmeter.rules.campaign.CampaignInput;
import org.lossmeter.settings.reader.FaultReader;

/**
 * The content of {@code campaign.json}, or the pooled result of several campaigns. Everything else
 * is a pure function of {@code campaigns}, {@code scope}, {@code settings}, {@code trials} and
 * {@code targetBound}.
 *
 * @param reportBuildVersion the build that computed and worded this result
 * @param profiles the answer for each profile under test
 * @param findings everything that stands against zero loss; empty if and only if the verdict is
 *     zero loss
 * @param warnings weaknesses of the evidence that do not change the verdict
 * @param targetBound the loss probability bound that each fault must meet for a yes
 * @param changes what differs between the latest two campaigns
 * @param rowTimings one element for each of {@code rows}
 * @param controlProofs by {@link CampaignRow#formatFault}, the weakest proof of its rows
 * @param settings resolved trial settings without the seed, by digest
 */
public record CampaignResult(
    int formatVersion,
    String reportBuildVersion,
    List<ProfileAnswer> profiles,
    Verdict verdict,
    String headline,
    List<FindingText> findings,
    List<String> warnings,
    double targetBound,
    List<CampaignInfo> campaigns,
    CampaignScope scope,
    List<CampaignChange> changes,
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
    Objects.requireNonNull(reportBuildVersion, "reportBuildVersion");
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

  /** {@code campaigns} are in the order of their starts. */
  static CampaignResult of(
      List<CampaignInfo> campaigns,
      Map<String, JsonNode> settings,
      List<TrialSummary> trials,
      double targetBound) {
    return of(
        campaigns, CampaignScopes.findScope(campaigns, trials), settings, trials, targetBound);
  }

  private static CampaignResult of(
      List<CampaignInfo> campaigns,
      CampaignScope scope,
      Map<String, JsonNode> settings,
      List<TrialSummary> trials,
      double targetBound) {
    CampaignInput input = createInput(campaigns, scope, settings, trials, targetBound);
    CampaignAssessment assessment = CampaignEvaluator.evaluateCampaign(input);
    List<ProfileView> views = ProfileView.createViews(input, assessment);
    List<ProfileView> tested =
        views.stream().filter(view -> view.getProfile().isUnderTest()).toList();
    List<CampaignRow> rows =
        views.stream().flatMap(view -> view.getProfile().rows().stream()).toList();
    List<CampaignChange> changes = CampaignChanges.listChanges(input, campaigns, views);
    return new CampaignResult(
        FORMAT_VERSION,
        BuildInfo.getVersion(),
        tested.stream().map(view -> ProfileAnswer.of(view, changes)).toList(),
        assessment.verdict(),
        Headline.format(assessment.verdict(), tested, assessment.totals()),
        FindingTexts.listFindings(views),
        views.stream().flatMap(view -> Warnings.listWarnings(view).stream()).toList(),
        targetBound,
        campaigns,
        scope,
        changes,
        assessment.totals(),
        rows,
        views.stream()
            .flatMap(view -> view.getProfile().rows().stream().map(view::computeTimings))
            .toList(),
        rows.stream()
            .collect(
                Collectors.toMap(
                    CampaignRow::formatFault,
                    CampaignRow::controlProof,
                    BinaryOperator.maxBy(Comparator.<ControlProof>naturalOrder()))),
        settings,
        trials);
  }

  static CampaignInput createInput(
      List<CampaignInfo> campaigns,
      CampaignScope scope,
      Map<String, JsonNode> settings,
      List<TrialSummary> trials,
      double targetBound) {
    return new CampaignInput(
        trials,
        settings,
        trials.stream()
            .map(TrialSummary::fault)
            .filter(FaultReader::isPreset)
            .collect(Collectors.toSet()),
        campaigns.stream()
            .map(
                campaign ->
                    new CampaignInput.Assumptions(
                        campaign.campaignId(),
                        campaign.answerSettings().correlation(),
                        campaign.answerSettings().acceptUnproven()))
            .toList(),
        scope,
        targetBound);
  }

  /** Returns the result of the same campaigns with {@code newTrials}. */
  public CampaignResult withTrials(List<TrialSummary> newTrials) {
    return of(campaigns, settings, newTrials, targetBound);
  }

  /** Returns the result that this one's attempts give, which equals it unless it was altered. */
  public CampaignResult recompute() {
    return withTrials(trials);
  }

  /** Returns every profile, including controls and calibrations. */
  public List<ProfileView> describeProfiles() {
    CampaignInput input = createInput(campaigns, scope, settings, trials, targetBound);
    return ProfileView.createViews(input, CampaignEvaluator.evaluateCampaign(input));
  }
}

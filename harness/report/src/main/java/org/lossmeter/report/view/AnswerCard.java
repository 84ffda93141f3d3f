package org.lossmeter.report.view;

import static org.lossmeter.common.Numbers.formatCount;
import static org.lossmeter.report.view.Paragraph.Kind.NOTE;
import static org.lossmeter.report.view.Paragraph.Kind.TEXT;

import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.lossmeter.recording.observation.CommitContract;
import org.lossmeter.report.CampaignChange;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.CampaignScope;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.UnresolvedFinding;

/** The sentences that say what one profile's answer means and rests on, in every format. */
public record AnswerCard(
    String target,
    String assumptions,
    String commitContract,
    String unresolvedRounds,
    String campaigns,
    String changes) {
  private static final String NO_ROUND = "None.";
  private static final String NO_CHANGE = "No change in build, settings or losses.";
  private static final String ABSENT_VARIANT = "The latest campaign did not run this variant.";
  private static final String NO_EARLIER_CAMPAIGN =
      "This report holds no earlier campaign to compare with.";

  /** {@code changes} are those of all profiles. */
  public static AnswerCard of(ProfileView view, List<CampaignChange> changes) {
    return new AnswerCard(
        describeTarget(view),
        describeAssumptions(view),
        describeContracts(view.getServers().commitContracts()),
        describeUnresolved(view),
        describeScope(view),
        describeChanges(view, changes));
  }

  /** Only unresolved rounds and changes are as prominent as the answer itself. */
  List<Paragraph> listParagraphs() {
    boolean unchanged = List.of(NO_CHANGE, NO_EARLIER_CAMPAIGN, ABSENT_VARIANT).contains(changes);
    return List.of(
        new Paragraph(NOTE, "Target", target),
        new Paragraph(NOTE, "Assumptions", assumptions),
        new Paragraph(NOTE, "Clients", commitContract),
        new Paragraph(
            unresolvedRounds.equals(NO_ROUND) ? NOTE : TEXT, "Unresolved rounds", unresolvedRounds),
        new Paragraph(NOTE, "Campaigns", campaigns),
        new Paragraph(unchanged ? NOTE : TEXT, "Since the previous campaign", changes));
  }

  private static String describeTarget(ProfileView view) {
    List<String> faults = view.listFaults(row -> !row.unplannedDatabaseFault());
    return "A yes means that %s loses writes in at most %s of its rounds. That holds with 95%% confidence, however often you look and add campaigns."
        .formatted(
            (faults.size() == 1 ? "" : "each of ") + Phrases.describeFaults(faults),
            Phrases.formatPercent(view.getTargetBound()));
  }

  private static String describeAssumptions(ProfileView view) {
    List<String> accepted = view.listFaults(CampaignRow::unprovenAccepted);
    return Phrases.joinSentences(
        "Trials are independent, and the rounds of one trial are correlated by at most "
            + Phrases.formatDecimal(view.getProfile().correlation())
            + ".",
        view.findHighestBound(CampaignRow::trialLossProbabilityBound)
            .filter(bound -> bound < 1)
            .map(
                bound ->
                    "At any correlation, a whole trial's risk of losing a write is at most "
                        + Phrases.formatPercent(bound)
                        + ".")
            .orElse(""),
        accepted.isEmpty()
            ? ""
            : "The campaign accepts without proof that "
                + String.join(", ", accepted)
                + " can lose writes (accept_unproven).");
  }

  private static String describeContracts(List<CommitContract> contracts) {
    return contracts.isEmpty()
        ? "Their commit contract was not recorded."
        : contracts.stream()
            .map(Phrases::describeContract)
            .collect(
                Collectors.joining(
                    "; on other nodes, they ",
                    "They ",
                    ". The answer holds for an application that does the same."));
  }

  private static String describeUnresolved(ProfileView view) {
    CampaignTotals totals = view.getProfile().totals();
    List<UnresolvedFinding> earlier = view.getProfile().matchingUnresolved();
    return Phrases.joinSentences(
        totals.unresolvedRounds() == 0
            ? (earlier.isEmpty() ? NO_ROUND : "None in this report's trials.")
            : "%s under %s may have hidden a loss."
                .formatted(
                    formatCount(totals.unresolvedRounds(), "round"),
                    String.join(", ", view.listFaults(row -> row.totals().unresolvedRounds() > 0))),
        totals.uncoveredRounds() == 0
            ? ""
            : "A harness failure left writes unverified in "
                + formatCount(totals.uncoveredRounds(), "round")
                + ", which the risk counts as lost.",
        totals.uncountedFaults() == 0
            ? ""
            : formatCount(totals.uncountedFaults(), "injected fault") + " went uncounted.",
        earlier.stream()
            .map(AnswerCard::describeEarlierRound)
            .distinct()
            .collect(Collectors.joining(" ")));
  }

  private static String describeEarlierRound(UnresolvedFinding finding) {
    return "Campaign %s had %s on what may be the same system%s."
        .formatted(
            finding.campaignId(),
            finding.loss() ? "a loss" : "an unresolved round",
            finding.excluded() ? ", which --exclude sets aside" : "");
  }

  private static String describeScope(ProfileView view) {
    CampaignScope scope = view.getScope();
    return Phrases.joinSentences(
        "This report covers " + String.join(", ", scope.includedIds()) + ".",
        scope.excludedIds().isEmpty()
            ? ""
            : "It excludes " + String.join(", ", scope.excludedIds()) + " at your request.",
        TrialSummary.listCampaignIds(view.getProfile().trials()).containsAll(view.listCampaignIds())
            ? ""
            : view.getProfile().trials().stream()
                .map(TrialSummary::campaignId)
                .distinct()
                .collect(Collectors.joining(", ", "The rounds of this answer are from ", ".")));
  }

  private static String describeChanges(ProfileView view, List<CampaignChange> changes) {
    if (view.listCampaignIds().size() < 2) {
      return NO_EARLIER_CAMPAIGN;
    }
    String text =
        changes.stream()
            .filter(change -> change.profile().equals(view.getProfile().name()))
            .filter(change -> Objects.equals(change.variant(), view.getProfile().variant()))
            .map(CampaignChange::description)
            .collect(Collectors.joining(" "));
    if (!text.isEmpty()) {
      return text;
    }
    String latestId = view.listCampaignIds().get(view.listCampaignIds().size() - 1);
    return view.getProfile().variant() == null
            || TrialSummary.listCampaignIds(view.getProfile().trials()).contains(latestId)
        ? NO_CHANGE
        : ABSENT_VARIANT;
  }
}

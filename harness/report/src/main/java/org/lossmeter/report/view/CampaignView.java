package org.lossmeter.report.view;

import static org.lossmeter.common.Numbers.formatCount;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.lossmeter.report.CampaignReport;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.FindingText;
import org.lossmeter.report.ProfileAnswer;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.AttemptRules;
import org.lossmeter.rules.campaign.CalibrationRules;

/** The first sentence and the sections that every format of a campaign's report shows. */
public record CampaignView(CampaignReport report, List<ProfileView> profiles) {
  /** The ID of the section that HTML draws as a chart. */
  public static final String LOSS_BY_FAULT = "matrix";

  /** The ID of the section whose table has an attempt's directory in its first column. */
  public static final String UNUSABLE_ATTEMPTS = "unusable";

  /** The ID of the section of continued attempts, whose table begins likewise. */
  public static final String CONTINUATIONS = "continuations";

  public static CampaignView of(CampaignReport report) {
    return new CampaignView(
        report,
        report.result().describeProfiles().stream()
            .sorted(Comparator.comparing(view -> !view.getProfile().isUnderTest()))
            .toList());
  }

  /** Returns a sentence on the profiles under test, and one on the others. */
  public String summarizeCampaign() {
    return Phrases.joinSentences(summarizeTestedProfiles(), summarizeControls());
  }

  /** Returns the report's first sentence; empty if no profile is under test. */
  public String summarizeTestedProfiles() {
    return summarizeProfiles(/* underTest= */ true);
  }

  /** Returns a sentence on the controls and calibrations; empty if there are none. */
  public String summarizeControls() {
    return summarizeProfiles(/* underTest= */ false);
  }

  /**
   * Returns one sentence with each profile's faults, loss and current bound. It does not repeat the
   * faults of the preceding profile.
   */
  private String summarizeProfiles(boolean underTest) {
    StringJoiner sentence = new StringJoiner("; ", "", ".").setEmptyValue("");
    Set<String> previousFaults = null;
    for (ProfileView view : profiles) {
      if (view.getProfile().isUnderTest() != underTest) {
        continue;
      }
      List<String> faults = listMeasuredFaults(view);
      String scope =
          switch (faults.size()) {
            case 0 -> "so far, ";
            case 1, 2 -> "under " + Phrases.describeFaults(faults) + ", ";
            default -> "under " + faults.size() + " faults, ";
          };
      String result =
          new AnswerText(view)
              .summarizeResult(previousFaults == null ? "acknowledged write" : "write");
      sentence.add(Set.copyOf(faults).equals(previousFaults) ? result : scope + result);
      previousFaults = Set.copyOf(faults);
    }
    return StringUtils.capitalize(sentence.toString());
  }

  /** Omits the faults that have neither a conclusive round nor a possible loss. */
  private static List<String> listMeasuredFaults(ProfileView view) {
    return view.getProfile().rows().stream()
        .filter(
            row ->
                row.totals().countConclusive() > 0
                    || (row.lossBounds() != null && row.lossBounds().upper() > 0))
        .map(CampaignRow::fault)
        .distinct()
        .toList();
  }

  /** Returns the leading sections, which the terminal prints. */
  public List<Section> listSummarySections() {
    return List.of(
        new Section("answers", "Can we promise zero loss?", listAnswers(), List.of()),
        new Section(
            LOSS_BY_FAULT,
            "Lost writes by fault",
            List.of(
                Block.ofTable("", FaultResult.tabulateResults(FaultResult.listResults(profiles)))),
            FaultResult.NOTES),
        createVerdictSection());
  }

  /** Returns every section that has content, in order. */
  public List<Section> listSections() {
    List<Section> sections = new ArrayList<>(listSummarySections());
    sections.add(
        new Section(
            "causes",
            "Causes and fixes",
            profiles.stream()
                .flatMap(view -> createCauses(view).listBlocks(profiles).stream())
                .toList(),
            List.of()));
    sections.add(
        new Section(
            "timings",
            "Downtime and latency",
            Stream.concat(
                    Stream.of(Block.ofTable("All faults", ProfileTables.compareTimings(profiles))),
                    tabulateProfiles(ProfileTables::tabulateTimings).stream())
                .toList(),
            ProfileTables.TIMING_NOTES));
    sections.add(
        new Section(
            "rows",
            "Counts",
            tabulateProfiles(ProfileTables::tabulateCounts),
            ProfileTables.COUNT_NOTES));
    sections.add(
        new Section(
            "evidence",
            "Evidence for the target risk ("
                + Phrases.formatPercent(report.result().targetBound())
                + ")",
            tabulateProfiles(ProfileTables::tabulateEvidence),
            ProfileTables.EVIDENCE_NOTES));
    sections.add(
        Section.of(
            UNUSABLE_ATTEMPTS,
            "Invalid and inconclusive attempts",
            Block.ofTable("", tabulateUnusableAttempts())));
    sections.add(
        Section.of(
            CONTINUATIONS,
            "Continuations",
            Block.ofTable(
                "",
                ContinuationLink.tabulateAttempts(
                    ContinuationLink.listLinks(report.result().trials())))));
    sections.add(
        new Section(
            "settings",
            "Settings that ran",
            profiles.stream().map(ProfileView::createSettingsBlock).toList(),
            List.of()));
    sections.removeIf(section -> section.blocks().isEmpty());
    return sections;
  }

  private List<Block> listAnswers() {
    List<Block> answers =
        profiles.stream()
            .filter(view -> view.getProfile().isUnderTest())
            .map(
                view ->
                    new AnswerText(view)
                        .createBlock(
                            createCauses(view).summarizeCauses(),
                            AnswerCard.of(view, report.result().changes())))
            .toList();
    return answers.isEmpty()
        ? List.of(Block.ofLines("", List.of("Not from this campaign: no profile is under test.")))
        : answers;
  }

  /** Omits the findings of loss, which the preceding section shows. */
  private Section createVerdictSection() {
    CampaignResult result = report.result();
    return new Section(
        "findings",
        "Verdict: " + result.verdict().getLabel(),
        List.of(
            Block.ofLines(
                "",
                List.of(
                    result.verdict() == Verdict.ZERO_LOSS
                        ? "No profile under test lost a write. A promise also needs the answer yes."
                        : "",
                    describeTotals(),
                    describeCalibration())),
            Block.ofLines(
                "Findings",
                result.findings().stream()
                    .filter(finding -> finding.verdict() != Verdict.LOSS)
                    .map(FindingText::message)
                    .toList()),
            Block.ofLines("Warnings", result.warnings()),
            Block.ofLines("Other changes since the previous campaign", describeOtherChanges())),
        List.of());
  }

  /** Describes the changes of the profiles that have no answer card. */
  private List<String> describeOtherChanges() {
    List<String> answered = report.result().profiles().stream().map(ProfileAnswer::name).toList();
    return report.result().changes().stream()
        .filter(change -> !answered.contains(change.profile()))
        .map(
            change ->
                "Profile "
                    + Phrases.formatProfile(change.profile(), change.variant())
                    + ": "
                    + change.description())
        .toList();
  }

  private ProfileCauses createCauses(ProfileView view) {
    return new ProfileCauses(view, report.result().settings());
  }

  private List<Block> tabulateProfiles(Function<ProfileView, Table> tabulator) {
    return profiles.stream()
        .map(view -> Block.ofTable(view.formatLabel(), tabulator.apply(view)))
        .toList();
  }

  private String describeTotals() {
    CampaignTotals totals = report.result().totals();
    int campaignCount = report.result().campaigns().size();
    return String.format(
        Locale.ROOT,
        "%s%s, %s: %,d conclusive, %,d inconclusive, %,d invalid%s.",
        formatCount(totals.plannedTrials(), "planned trial"),
        campaignCount > 1 ? " in " + formatCount(campaignCount, "campaign") : "",
        formatCount(totals.attempts(), "attempt"),
        totals.countConclusiveAttempts(),
        totals.inconclusiveAttempts(),
        totals.invalidAttempts(),
        totals.uncollectedAttempts() > 0
            ? ", " + formatCount(totals.uncollectedAttempts()) + " uncollected"
            : "");
  }

  /** Sums the calibration outcomes of all attempts; empty if no attempt has one. */
  private String describeCalibration() {
    return TrialSummary.listAttempts(report.result().trials()).stream()
        .map(AttemptSummary::calibration)
        .filter(Objects::nonNull)
        .reduce(CalibrationRules::addOutcomes)
        .map(
            outcome ->
                "Calibration %s: %s."
                    .formatted(outcome.status().getLabel(), Phrases.describeCalibration(outcome)))
        .orElse("");
  }

  private Table tabulateUnusableAttempts() {
    return new Table.Builder<>(
            AttemptEntry.listEntries(report.result().trials()).stream()
                .filter(entry -> !entry.attempt().verdict().isConclusive())
                .toList())
        .addText("Directory", entry -> entry.attempt().directory())
        .addText("Profile", entry -> entry.trial().profile())
        .addText("Fault", entry -> entry.trial().fault())
        .addText("Verdict", entry -> entry.attempt().formatVerdict())
        .addText("Unresolved", entry -> AttemptRules.isUnresolved(entry.attempt()) ? "yes" : "no")
        .addText(
            "Reasons",
            entry ->
                String.join(
                    "; ",
                    Phrases.describeReasons(
                        entry.attempt().reasons(), entry.attempt().reasonDetails())))
        .build();
  }
}

package org.lossmeter.report.comparison;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.lossmeter.report.format.TextBuilder;
import org.lossmeter.report.view.Block;
import org.lossmeter.report.view.Paragraph;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.report.view.Section;
import org.lossmeter.report.view.Table;
import org.lossmeter.result.Answer;

/** The wording of a comparison, which the text and HTML formats share. It decides nothing. */
public record ComparisonView(CampaignComparison comparison) {
  public static final List<String> NOTES =
      List.of(
          "Times and throughput are means over the trials, and so differ from the medians of a campaign's report. A trial contributes its rounds' mean downtime, and their median latency and throughput.",
          "Parentheses hold two-sided 95% confidence intervals. Those of times and throughput take each trial as one sample, and need two trials on each side.",
          "The intervals cover the variation within each campaign, and not that between machines or nights. A promise rests on a campaign's answer, not on them.");

  public List<String> describeSides() {
    return List.of("A: " + describeSide(comparison.a()), "B: " + describeSide(comparison.b()));
  }

  public List<Section> listSections() {
    List<ProfileComparison> profiles = comparison.profiles();
    return IntStream.range(0, profiles.size())
        .mapToObj(index -> createSection("profile-" + (index + 1), profiles.get(index)))
        .toList();
  }

  public String formatText() {
    TextBuilder text = new TextBuilder();
    describeSides().forEach(text::addLine);
    listSections().forEach(text::addSection);
    text.addList("Notes", NOTES);
    return text.toString();
  }

  private static String describeSide(CampaignComparison.Side side) {
    return "%s, campaign %s of %s%s"
        .formatted(
            side.directory(),
            side.campaignId(),
            side.startedAt(),
            side.sealed() ? "" : ", not sealed");
  }

  private Section createSection(String id, ProfileComparison profile) {
    ProfileComparison.Side a = profile.a();
    ProfileComparison.Side b = profile.b();
    Block loss =
        Block.ofTable(
            "Lost writes",
            new Table.Builder<>(profile.faults())
                .addText("Fault", ProfileComparison.Fault::fault)
                .addText("A", fault -> ChangeText.describeLoss(fault.a()))
                .addText("B", fault -> ChangeText.describeLoss(fault.b()))
                .build());
    if (a == null || b == null) {
      return new Section(
          id,
          "Profile " + profile.findProfileName() + ": only in " + (a == null ? "B" : "A"),
          List.of(loss),
          List.of());
    }
    List<Measure> measures =
        new ArrayList<>(profile.faults().stream().map(Measure::ofLossRate).toList());
    measures.addAll(Measure.listTimings(profile));
    return new Section(
        id,
        a.profile().equals(b.profile())
            ? "Profile " + a.profile()
            : "Profiles %s (A) and %s (B)".formatted(a.profile(), b.profile()),
        List.of(
            createSummary(profile, a, b),
            Block.ofTable(
                "Changed settings and versions",
                new Table.Builder<>(profile.changes())
                    .addText("Name", ValueChange::name)
                    .addText("A", change -> ChangeText.formatValue(change.a()))
                    .addText("B", change -> ChangeText.formatValue(change.b()))
                    .addText("Source", change -> change.kind().getLabel().replace('_', ' '))
                    .build()),
            loss,
            Block.ofTable("Measurements", Measure.createTable(measures, "A", "B"))),
        List.of());
  }

  private Block createSummary(
      ProfileComparison profile, ProfileComparison.Side a, ProfileComparison.Side b) {
    List<String> lines = new ArrayList<>();
    lines.add(
        profile.changes().isEmpty()
            ? "No setting or version changed."
            : "Changed: "
                + profile.changes().stream()
                    .map(ValueChange::name)
                    .distinct()
                    .collect(Collectors.joining(", "))
                + ".");
    profile.faults().forEach(fault -> ChangeText.describeLossChange(fault).ifPresent(lines::add));
    List<String> timings = ChangeText.describeTimingChanges(profile);
    lines.addAll(
        timings.isEmpty()
            ? List.of("No time or throughput shows a clear change of 10% or more.")
            : timings);
    return new Block(
        a.answer() == null && a.expectation() == b.expectation()
            ? "Both are meant to lose writes."
            : "A: %s. B: %s."
                .formatted(describeAnswer(a, comparison.a()), describeAnswer(b, comparison.b())),
        b.answer() == null ? "expected" : b.answer().getLabel(),
        lines.stream().map(line -> new Paragraph(Paragraph.Kind.TEXT, "", line)).toList(),
        Table.EMPTY,
        null);
  }

  private static String describeAnswer(
      ProfileComparison.Side profile, CampaignComparison.Side campaign) {
    if (profile.answer() == null) {
      return Phrases.describeExpectation(profile.expectation());
    }
    return profile.answer().getLabel().replace('_', ' ')
        + (profile.answer() == Answer.NO
            ? ""
            : " at " + Phrases.formatPercent(campaign.targetBound()));
  }
}

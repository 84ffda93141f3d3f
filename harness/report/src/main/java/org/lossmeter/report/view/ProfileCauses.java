package org.lossmeter.report.view;

import static org.lossmeter.common.Numbers.formatCount;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.TrialSummary;

/** Words the causes of one profile's losses, and the one fix that covers them all. */
record ProfileCauses(ProfileView view, Map<String, JsonNode> settingsByDigest) {
  private record Loss(
      TrialSummary trial, AttemptSummary attempt, Diagnosis.Explanation explanation) {}

  /** Returns the paragraphs that stand beside the answer. */
  List<Paragraph> summarizeCauses() {
    List<List<Loss>> groups = groupLosses();
    return groups.isEmpty()
        ? List.of()
        : List.of(
            CauseView.describeDefaultDependency(listExplanations(), view.getSettings()),
            Paragraph.of(
                "Cause",
                groups.stream()
                    .flatMap(losses -> losses.get(0).explanation().listTitles().stream())
                    .distinct()
                    .collect(Collectors.joining("; ", "", "."))),
            Paragraph.of("Fix", createFix().describeSettings()));
  }

  /**
   * Returns a block for each set of mechanisms, with the fix's cost as measured in {@code views}.
   */
  List<Block> listBlocks(List<ProfileView> views) {
    return view.getProfile().expectation() == Expectation.CALIBRATION
        ? List.of()
        : groupLosses().stream().map(losses -> createBlock(losses, views)).toList();
  }

  /** Groups the losses by their mechanisms. The largest group, and loss in a group, comes first. */
  private List<List<Loss>> groupLosses() {
    return AttemptEntry.listEntries(view.getProfile().trials()).stream()
        .flatMap(
            entry ->
                entry.attempt().diagnosis().explanations().stream()
                    .map(explanation -> new Loss(entry.trial(), entry.attempt(), explanation)))
        .sorted(Comparator.comparing(Loss::explanation, Diagnosis.Explanation.LARGEST_FIRST))
        .collect(
            Collectors.groupingBy(
                loss -> new TreeSet<>(loss.explanation().listTitles()).toString(),
                TreeMap::new,
                Collectors.toList()))
        .values()
        .stream()
        .sorted(Comparator.comparingLong(losses -> -countMissingAcks(losses)))
        .toList();
  }

  private List<Diagnosis.Explanation> listExplanations() {
    return view.getProfile().listAttempts().stream()
        .flatMap(attempt -> attempt.diagnosis().explanations().stream())
        .toList();
  }

  private Fix createFix() {
    return Fix.of(listExplanations(), view.getSettings(), view.getServers().missingInputs());
  }

  private Block createBlock(List<Loss> losses, List<ProfileView> views) {
    Loss worst = losses.get(0);
    List<String> faults = losses.stream().map(loss -> loss.trial().fault()).distinct().toList();
    int roundCount = losses.stream().mapToInt(loss -> loss.explanation().rounds().size()).sum();
    String extent =
        "%s in %s, under %s.%s"
            .formatted(
                formatCount(countMissingAcks(losses), "acknowledged write"),
                formatCount(roundCount, "round"),
                String.join(", ", faults),
                roundCount == 1
                    ? ""
                    : " The observations are from round %s of the worst %s trial."
                        .formatted(worst.explanation().rounds().get(0), worst.trial().fault()));
    Fix fix = createFix();
    AttemptSummary attempt = worst.attempt();
    Optional<RerunCommand> command =
        RerunCommand.of(
            Objects.requireNonNull(settingsByDigest.get(worst.trial().settingsDigest())),
            attempt.evidence().seed(),
            attempt.diagnosis());
    boolean rateMeasured = attempt.evidence().measuredRate() != null;
    List<Paragraph> paragraphs =
        new CauseView(worst.explanation())
            .listParagraphs(
                extent,
                fix,
                command
                    .map(
                        rerun ->
                            rerun.formatReproduction(
                                attempt.directory(),
                                attempt.counts(),
                                worst.explanation(),
                                fix,
                                rateMeasured))
                    .orElse(""),
                command
                    .map(rerun -> rerun.addFix(fix).formatCommand("test-" + attempt.attemptId()))
                    .orElse(""));
    if (!fix.overrides().isEmpty()) {
      paragraphs.add(
          Paragraph.of(
              "Cost of the fix", new FixCost(view, fix.overrides(), faults).describeCost(views)));
    }
    return new Block(
        "Profile " + view.formatLabel() + ": " + worst.explanation().formatTitle(),
        AttemptEntry.getLossStyle(view.getProfile().expectation()),
        paragraphs,
        Table.EMPTY,
        worst.attempt().directory());
  }

  private static long countMissingAcks(List<Loss> losses) {
    return losses.stream().mapToLong(loss -> loss.explanation().missingAcks()).sum();
  }
}

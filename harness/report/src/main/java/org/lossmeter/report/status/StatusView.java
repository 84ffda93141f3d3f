package org.lossmeter.report.status;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Lists;
import org.lossmeter.common.Numbers;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.report.format.TextBuilder;
import org.lossmeter.report.status.CampaignStatus.Fault;
import org.lossmeter.report.status.CampaignStatus.Finding;
import org.lossmeter.report.status.CampaignStatus.FindingKind;
import org.lossmeter.report.status.CampaignStatus.Machine;
import org.lossmeter.report.status.CampaignStatus.Profile;
import org.lossmeter.report.status.CampaignStatus.RunningAttempt;
import org.lossmeter.report.status.CampaignStatus.Trials;
import org.lossmeter.report.view.Block;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.report.view.Section;
import org.lossmeter.report.view.Table;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AnswerObstacle;

/**
 * The wording of a status, which {@code --watch} and the page share. Its size does not grow with
 * the number of trials. It decides nothing.
 */
public record StatusView(CampaignStatus status) {
  private static final int MAX_FINDING_COUNT = 10;
  private static final int MAX_ATTEMPT_COUNT = 40;
  private static final int MAX_MACHINE_COUNT = 20;

  /** The share of a bound's bar at which the target lies. */
  public static final int TARGET_PERCENT = 20;

  public String formatTitle() {
    return "Campaign "
        + (status.campaignId() == null ? "" : status.campaignId() + " ")
        + "is "
        + status.state().getLabel();
  }

  public String describeProgress() {
    Trials trials = status.trials();
    String finished =
        "%s of %s finished"
            .formatted(
                Numbers.formatCount(trials.finished()),
                Numbers.formatCount(trials.planned(), "trial"));
    return switch (status.state()) {
      case STARTING -> "It has no result yet.";
      case RUNNING ->
          "%s, %s running, %s queued."
              .formatted(
                  finished,
                  Numbers.formatCount(trials.running()),
                  Numbers.formatCount(trials.queued()));
      case STOPPED -> finished + ". Continue with --resume.";
      case COMPLETE -> finished + (status.sealed() ? "." : ". It is not sealed.");
    };
  }

  /** Returns the profiles under test, those with a loss first, and then all others. */
  public List<Profile> listProfiles() {
    return status.profiles().stream()
        .sorted(
            Comparator.comparing(Profile::answer, Comparator.nullsLast(Comparator.reverseOrder())))
        .toList();
  }

  public static String formatHeading(Profile profile) {
    return Phrases.formatProfile(profile.name(), profile.variant())
        + ": "
        + (profile.answer() == null
            ? Phrases.describeExpectation(profile.expectation())
            : profile.answer().getLabel().replace('_', ' '));
  }

  public String describeProfile(Profile profile) {
    long lostCount =
        profile.faults().stream()
            .mapToLong(fault -> LossBounds.ZERO.add(fault.totals().lossBounds()).lower())
            .sum();
    if (profile.answer() == null) {
      return "It is meant to lose writes, and has lost %s."
          .formatted(lostCount == 0 ? "none" : Numbers.formatCount(lostCount));
    }
    if (profile.answer() == Answer.NO) {
      return lostCount == 0
          ? "An acknowledged write is only in the log."
          : "It has lost at least %s."
              .formatted(Numbers.formatCount(lostCount, "acknowledged write"));
    }
    String risk =
        profile.lossProbabilityBound() == null
            ? "Not every fault has evidence yet"
            : "The risk is at most " + Phrases.formatPercent(profile.lossProbabilityBound());
    String obstacles =
        profile.obstacles().stream()
            .map(StatusView::describeObstacle)
            .collect(Collectors.joining("; "));
    return "%s, and a yes allows %s.%s"
        .formatted(
            risk,
            Phrases.formatPercent(getTargetBound()),
            obstacles.isEmpty() ? "" : " Obstacles: " + obstacles + ".");
  }

  public static String describeLoss(Fault fault) {
    return Phrases.describeLoss(fault.totals());
  }

  /** Only a profile that may still get a yes, or has one, shows its bounds. */
  public static boolean showsBounds(Profile profile) {
    return profile.answer() != null && profile.answer() != Answer.NO;
  }

  public static String describeBound(Fault fault) {
    return (fault.lossProbabilityBound() == null
            ? "risk unknown"
            : "risk up to " + Phrases.formatPercent(fault.lossProbabilityBound()))
        + (fault.trialsNeeded() == null || fault.trialsNeeded() == 0
            ? ""
            : ", needs " + Numbers.formatCount(fault.trialsNeeded(), "more trial"))
        + (fault.lacksProof() ? ", unproven" : "");
  }

  /**
   * Scales a bound logarithmically from 100 at certainty to {@link #TARGET_PERCENT} at the target.
   */
  public long computeBarPercent(Fault fault) {
    double progress =
        Math.log(Objects.requireNonNullElse(fault.lossProbabilityBound(), 1.0))
            / Math.log(getTargetBound());
    return Math.max(1, Math.round(100 - (100 - TARGET_PERCENT) * progress));
  }

  public String describeFindings() {
    return status.findings().isEmpty()
        ? "None."
        : summarizeCounts(
                Lists.groupBy(status.findings(), finding -> describeKind(finding.kind())),
                "attempt")
            + describeOmission(status.findings().size(), MAX_FINDING_COUNT, "worst");
  }

  public List<Finding> listFindings() {
    return status.findings().stream().limit(MAX_FINDING_COUNT).toList();
  }

  public Table tabulateFindings() {
    return new Table.Builder<>(listFindings())
        .addText("Attempt", finding -> formatAttempt(finding.directory()))
        .addText("Profile", Finding::profile)
        .addText("Fault", Finding::fault)
        .addText(
            "Finding",
            finding ->
                (finding.lostWrites() > 0
                        ? Numbers.formatCount(finding.lostWrites(), "write") + " lost"
                        : describeKind(finding.kind()))
                    + (finding.finished() ? "" : " so far"))
        .build();
  }

  /** Returns the relative URL of the report of the attempt that {@link #tabulateFindings} names. */
  public @Nullable String findReportUrl(String attemptName) {
    return listFindings().stream()
        .filter(
            finding -> finding.finished() && formatAttempt(finding.directory()).equals(attemptName))
        .map(finding -> finding.directory() + "/" + TrialFiles.REPORT)
        .findFirst()
        .orElse(null);
  }

  public String describeAttempts() {
    List<RunningAttempt> attempts = status.runningAttempts();
    return attempts.isEmpty()
        ? "None."
        : summarizeCounts(
                Lists.groupBy(
                    attempts, attempt -> "in the phase " + attempt.phase().replace('_', ' ')),
                "attempt")
            + describeOmission(attempts.size(), MAX_ATTEMPT_COUNT, "first");
  }

  public Table tabulateAttempts() {
    return new Table.Builder<>(status.runningAttempts().stream().limit(MAX_ATTEMPT_COUNT).toList())
        .addText("Attempt", attempt -> formatAttempt(attempt.directory()))
        .addText("Round", attempt -> attempt.round() + " of " + attempt.plannedRounds())
        .addText("Progress", RunningAttempt::description)
        .build();
  }

  public String describeMachines() {
    return summarizeCounts(
            Lists.groupBy(status.machines(), machine -> machine.state().replace('_', ' ')),
            "machine")
        + describeOmission(listUnhealthyMachines().size(), MAX_MACHINE_COUNT, "first");
  }

  public Table tabulateMachines() {
    return new Table.Builder<>(listUnhealthyMachines().stream().limit(MAX_MACHINE_COUNT).toList())
        .addText("Agent", Machine::agent)
        .addText("State", machine -> machine.state().replace('_', ' '))
        .addText(
            "Reason", machine -> machine.detail().isEmpty() ? Table.NO_VALUE : machine.detail())
        .build();
  }

  public String formatText() {
    TextBuilder text = new TextBuilder();
    text.addLine(formatTitle() + ". " + describeProgress());
    for (Profile profile : listProfiles()) {
      addPart(
          text,
          "Profile " + formatHeading(profile),
          describeProfile(profile),
          profile.answer() == null
              ? Table.EMPTY
              : new Table.Builder<>(profile.faults())
                  .addText("Fault", Fault::fault)
                  .addText("Writes", StatusView::describeLoss)
                  .addText(
                      "Bound",
                      fault -> showsBounds(profile) ? describeBound(fault) : Table.NO_VALUE)
                  .build());
    }
    if (!status.findings().isEmpty()) {
      addPart(text, "Findings", describeFindings(), tabulateFindings());
    }
    if (status.state() == CampaignStatus.State.RUNNING) {
      addPart(text, "Running", describeAttempts(), tabulateAttempts());
      addPart(text, "Machines", describeMachines(), tabulateMachines());
    }
    return text.toString();
  }

  private static void addPart(TextBuilder text, String heading, String summary, Table table) {
    text.addSection(
        new Section(
            "",
            heading,
            List.of(Block.ofLines("", List.of(summary)), Block.ofTable("", table)),
            List.of()));
  }

  private double getTargetBound() {
    return Objects.requireNonNull(status.targetBound());
  }

  private List<Machine> listUnhealthyMachines() {
    return status.machines().stream()
        .filter(machine -> !machine.state().equals(Machine.AVAILABLE))
        .toList();
  }

  private static String formatAttempt(String directory) {
    return directory.substring(directory.indexOf('/') + 1);
  }

  /** Returns, for example, {@code 120 machines: 117 available, 3 slow.} */
  private static String summarizeCounts(Map<String, ? extends List<?>> groups, String noun) {
    int totalCount = groups.values().stream().mapToInt(List::size).sum();
    return groups.entrySet().stream()
        .map(group -> Numbers.formatCount(group.getValue().size()) + " " + group.getKey())
        .collect(
            Collectors.joining(
                ", ", Numbers.formatCount(totalCount, noun) + (totalCount == 0 ? "" : ": "), "."));
  }

  private static String describeOmission(int count, int limit, String selection) {
    return count <= limit
        ? ""
        : " The table has the %s %s, and the JSON format has all.".formatted(selection, limit);
  }

  private static String describeKind(FindingKind kind) {
    return switch (kind) {
      case LOSS -> "with a loss";
      case CALIBRATION_FAILED -> "with a failed calibration";
      case UNRESOLVED -> "unresolved";
      case UNCOVERED -> "with uncovered writes";
      case POSSIBLE_LOSS -> "with a possible loss";
    };
  }

  private static String describeObstacle(AnswerObstacle obstacle) {
    return (obstacle == AnswerObstacle.UNSEALED_CAMPAIGNS
            ? "not sealed yet"
            : obstacle.getLabel().replace('_', ' '))
        + (obstacle.getRemedy() == AnswerObstacle.Remedy.NONE ? " (rules out a yes)" : "");
  }
}

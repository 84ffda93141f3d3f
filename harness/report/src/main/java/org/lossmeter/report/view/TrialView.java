package org.lossmeter.report.view;

import static org.lossmeter.common.Numbers.formatCount;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.report.campaign.AutoRate;
import org.lossmeter.result.Anomaly;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.Counts;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.result.FinishedPart;
import org.lossmeter.result.LossWindow;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.result.WindowSummary;
import org.lossmeter.rules.campaign.AttemptRules;

/** The sentences and tables that the text and HTML reports of a trial share. */
public record TrialView(TrialResult result) {
  private static final int MAX_ANOMALY_EXAMPLES = 3;
  private static final int MAX_LISTED_ROUNDS = 8;
  private static final int MAX_LISTED_RANGES = 3;

  /** States the loss and its bounds, or that an invalid trial has none. */
  public String describeLoss() {
    Counts counts = result.counts();
    if (counts == null) {
      return (result.keptRounds().isEmpty()
              ? "The trial has no counts, because none could be trusted."
              : "The trial has no counts, but keeps the verdicts of "
                  + formatCount(result.keptRounds().size(), "finished round")
                  + ".")
          + (result.roundLoss() == null
              ? ""
              : " Its rounds lost "
                  + Phrases.formatLoss(result.roundLoss(), /* hasUpperBound= */ false)
                  + ".");
    }
    LossBounds bounds = Objects.requireNonNull(result.lossBounds());
    return "Lost "
        + formatCount(counts.lost())
        + " of "
        + formatCount(counts.countAcknowledged(), "acknowledged write")
        + ". Loss bounds: "
        + formatCount(bounds.lower())
        + " to "
        + formatCount(bounds.upper())
        + (bounds.lower() == bounds.upper() && hasJudgedBounds() && listUnresolvedRounds().isEmpty()
            ? " (exact)."
            : ".")
        + (counts.acknowledgedLogOnly() == 0
            ? ""
            : " The new primary has "
                + formatCount(counts.acknowledgedLogOnly(), "acknowledged write")
                + " only in its log, which no query returns.");
  }

  private List<RoundView> listUnresolvedRounds() {
    return result.listJudgedRounds().stream()
        .map(round -> new RoundView(result, round))
        .filter(RoundView::isUnresolved)
        .toList();
  }

  /** Returns whether the attempt continues another, or left rounds for a continuation. */
  public boolean belongsToChain() {
    if (result.trial() == null || result.legacy() != null) {
      return false;
    }
    AttemptEvidence evidence = AttemptRules.assessAttempt(result, /* measuredRate= */ null);
    FinishedPart finished = evidence.finishedPart();
    return evidence.continuation() != null
        || (finished != null && finished.roundCount() < evidence.rounds().planned());
  }

  private boolean hasJudgedBounds() {
    return result.legacy() == null || result.legacy().judgedBy() != null;
  }

  /** Returns the reasons and, for an invalid trial, what its finished rounds had found. */
  public List<String> listReasons() {
    List<String> lines =
        new ArrayList<>(Phrases.describeReasons(result.reasons(), result.reasonDetails()));
    lines.addAll(result.diagnosis().promotionObstacles());
    List<RoundFindings> rounds =
        result.roundFindings().stream().filter(RoundFindings::hasFinding).toList();
    for (RoundFindings round : rounds.subList(0, Math.min(MAX_LISTED_ROUNDS, rounds.size()))) {
      StringJoiner line =
          new StringJoiner("; ")
              .add(
                  "Round %s lost %s".formatted(round.number(), Phrases.formatLoss(List.of(round))));
      Phrases.describeReasons(round.reasons(), round.reasonDetails()).forEach(line::add);
      lines.add(line.toString());
    }
    if (rounds.size() > MAX_LISTED_ROUNDS) {
      lines.add(formatCount(rounds.size() - MAX_LISTED_ROUNDS, "more round") + " in result.json");
    }
    return lines;
  }

  public String describeTimings() {
    return Timings.of(List.of(result.diagnosis())).describeTimings();
  }

  /** Counts several rounds by verdict, and names the unresolved ones. */
  public String describeRounds() {
    Map<Verdict, Long> counts = new TreeMap<>();
    result.listJudgedRounds().forEach(round -> counts.merge(round.verdict(), 1L, Long::sum));
    return namesRounds()
        ? counts.entrySet().stream()
            .map(entry -> formatCount(entry.getValue()) + " " + entry.getKey().getLabel())
            .collect(
                Collectors.joining(
                    ", ", "Rounds: ", "." + describeUnresolvedRounds() + describeReducedRate()))
        : (describeUnresolvedRounds() + describeReducedRate()).strip();
  }

  private String describeUnresolvedRounds() {
    List<String> names =
        listUnresolvedRounds().stream()
            .map(
                view ->
                    "round %s (%s)"
                        .formatted(
                            view.round().number(),
                            Phrases.describeUnresolvedReasons(view.round().reasons())))
            .toList();
    return names.isEmpty() ? "" : " Unresolved: " + Phrases.joinNames(names) + ".";
  }

  private String describeReducedRate() {
    int roundCount = result.diagnosis().reducedRateRounds().size();
    return roundCount == 0
        ? ""
        : " In %s, the read and restore overran and ended at a reduced rate."
            .formatted(formatCount(roundCount, "round"));
  }

  public boolean namesRounds() {
    return hasRounds() || !result.keptRounds().isEmpty();
  }

  public boolean hasRounds() {
    return result.rounds().size() > 1;
  }

  /** Returns the explanations of the loss, the largest first. */
  public List<Block> listCauses() {
    TrialRecord trial = result.trial();
    if (trial == null) {
      return List.of();
    }
    List<Diagnosis.Explanation> explanations = result.diagnosis().explanations();
    Fix fix =
        Fix.of(
            explanations,
            trial.settings(),
            Stream.ofNullable(trial.observations())
                .flatMap(observations -> observations.servers().stream())
                .flatMap(server -> server.missingInputs().stream())
                .toList());
    String command =
        createRerunCommand()
            .map(rerun -> AutoRate.wasMeasured(trial) ? rerun.selectAutoRate() : rerun)
            .map(rerun -> rerun.addFix(fix).formatCommand("test-" + trial.attemptId()))
            .orElse("");
    return explanations.stream()
        .map(
            explanation ->
                new Block(
                    "Cause: " + explanation.formatTitle(),
                    Verdict.LOSS.getLabel(),
                    new CauseView(explanation)
                        .listParagraphs(
                            describeExtent(explanation),
                            fix,
                            createRerunCommand()
                                .map(
                                    rerun ->
                                        rerun.formatReproduction(
                                            "",
                                            result.counts(),
                                            explanation,
                                            fix,
                                            AutoRate.wasMeasured(trial)))
                                .orElse(""),
                            command),
                    Table.EMPTY,
                    null))
        .toList();
  }

  /** Returns the findings and the servers' observed settings, which stand beside the verdict. */
  public Block summarizeSetup() {
    TrialRecord trial = result.trial();
    List<Paragraph> paragraphs = new ArrayList<>();
    if (trial != null) {
      SetupView setup = new SetupView(trial.settings(), result.diagnosis().observedSetup());
      paragraphs.add(setup.describeUnsafeReplication());
      paragraphs.add(
          CauseView.describeDefaultDependency(result.diagnosis().explanations(), trial.settings()));
      paragraphs.addAll(setup.listNotes());
    }
    return new Block("", "", paragraphs, Table.EMPTY, null);
  }

  /** Returns the judged rounds by loss, then verdict, then downtime: the worst first. */
  public List<RoundView> listRounds() {
    return result.listJudgedRounds().stream()
        .map(round -> new RoundView(result, round))
        .sorted(RoundView.WORST_FIRST)
        .toList();
  }

  private String describeExtent(Diagnosis.Explanation explanation) {
    int number = explanation.rounds().get(0);
    StringJoiner text = new StringJoiner(" ");
    text.add(
        formatCount(explanation.missingAcks(), "acknowledged write")
            + (namesRounds()
                ? " in %s. The observations are from round %s."
                    .formatted(formatCount(explanation.rounds().size(), "round"), number)
                : "."));
    new TreeMap<>(
            result.listJudgedRounds().stream()
                .filter(round -> round.number() == number)
                .findFirst()
                .orElseThrow()
                .lostByNode())
        .forEach(
            (node, count) ->
                text.add(
                    node
                        + " acknowledged "
                        + formatCount(count)
                        + (namesRounds()
                            ? " of that round's lost writes."
                            : " of the lost writes.")));
    return text.toString();
  }

  public List<String> listAnomalies() {
    return result.anomalies().stream()
        .map(
            anomaly ->
                formatCount(anomaly.count())
                    + " "
                    + anomaly.kind().getLabel()
                    + ": "
                    + describeAnomaly(anomaly))
        .toList();
  }

  private static String describeAnomaly(Anomaly anomaly) {
    return switch (anomaly.kind()) {
      case TORN_TRANSFER ->
          "accounts in balances.csv that differ from the sum of the stored transfers";
      case DAMAGED_NODE ->
          "nodes that a restore found without rows of their own position, or unable to start";
      default ->
          anomaly.identities().stream()
              .limit(MAX_ANOMALY_EXAMPLES)
              .map(
                  range ->
                      "client %s sequence %s"
                          .formatted(
                              range.clientId(),
                              formatRange(range.firstSequence(), range.lastSequence())))
              .collect(
                  Collectors.joining(
                      "; ",
                      "",
                      anomaly.identities().size() > MAX_ANOMALY_EXAMPLES
                          ? "; more in result.json"
                          : ""));
    };
  }

  /** Returns what was tested and the evidence that the trial ran as planned. */
  public List<String> listEvidence() {
    return createEvidenceView().map(EvidenceView::listEvidence).orElse(List.of());
  }

  /** Returns the facts that limit what the verdict shows. */
  public List<String> listCaveats() {
    return createEvidenceView().map(EvidenceView::listCaveats).orElse(List.of());
  }

  /** Returns whether the fault ended, as it was allowed to, with the same node as primary. */
  public boolean isRecovery() {
    return createEvidenceView().filter(EvidenceView::isRecovery).isPresent();
  }

  private Optional<EvidenceView> createEvidenceView() {
    return Optional.ofNullable(result.trial()).map(trial -> new EvidenceView(result, trial));
  }

  public Optional<String> formatRerunCommand() {
    return createRerunCommand().map(command -> command.formatCommand(formatOutputName()));
  }

  /** Returns the command that replays each judged round, by number; none if it cannot be built. */
  public Map<Integer, String> indexReplayCommands() {
    return createRerunCommand()
        .map(
            command ->
                result.listJudgedRounds().stream()
                    .map(TrialResult.Round::number)
                    .collect(
                        Collectors.toMap(
                            number -> number,
                            number ->
                                command
                                    .selectRound(number)
                                    .formatCommand(formatOutputName() + "-" + number))))
        .orElse(Map.of());
  }

  private Optional<RerunCommand> createRerunCommand() {
    return Optional.ofNullable(result.trial())
        .flatMap(trial -> RerunCommand.of(trial.settings(), trial.seed(), result.diagnosis()));
  }

  private String formatOutputName() {
    return "rerun-" + Objects.requireNonNull(result.trial()).attemptId();
  }

  /** Returns each table that has content, the most informative first. */
  public List<Section> listTables(int rowLimit) {
    List<Section> sections = new ArrayList<>();
    if (namesRounds()) {
      sections.add(
          Section.of(
              "rounds",
              "Worst rounds",
              Block.ofTable(
                  "", RoundView.tabulateRounds(listRounds().stream().limit(rowLimit).toList()))));
    }
    if (!result.lossWindows().isEmpty()) {
      sections.add(
          Section.of(
              "windows",
              "Loss windows (offset 0 is the client's last write before the fault)",
              Block.ofTable("", tabulateWindows(rowLimit)),
              Block.ofLines("", List.of(describeOmittedWindows(rowLimit)))));
    }
    if (result.counts() != null) {
      sections.add(
          Section.of("writes", "Writes", Block.ofTable("", tabulateCounts(result.counts()))));
    }
    return sections;
  }

  /** Returns the windows of the {@code limit} clients that lost the most writes. */
  public Table tabulateWindows(int limit) {
    Table.Builder<LossWindow> table =
        new Table.Builder<>(
            result.lossWindows().stream()
                .sorted(Comparator.comparing(WindowSummary::of, WindowSummary.WORST_FIRST))
                .limit(limit)
                .toList());
    if (namesRounds()) {
      table.addNumbers("Round", window -> Integer.toString(window.round()));
    }
    return table
        .addNumbers("Client", window -> Integer.toString(window.clientId()))
        .addNumbers("Lost", window -> formatCount(window.lost()))
        .addNumbers("Sequences", TrialView::formatSequences)
        .addNumbers("Offsets", window -> WindowSummary.of(window).formatOffsets())
        .addNumbers("Ranges", window -> formatCount(window.countRanges()))
        .addNumbers(
            "Resolution",
            window ->
                window.resolution() == null ? Table.NO_VALUE : formatCount(window.resolution()))
        .build();
  }

  /**
   * Returns every issued write by outcome and class. A cell that the counting rules exclude holds a
   * dash.
   */
  public static Table tabulateCounts(Counts counts) {
    record Row(String outcome, long present, @Nullable Long lost, long indeterminate) {}
    return new Table.Builder<>(
            List.of(
                new Row(
                    Outcome.ACKNOWLEDGED.getLabel(),
                    counts.acknowledgedPresent(),
                    counts.lost(),
                    counts.acknowledgedLogOnly()),
                new Row(
                    Outcome.UNANSWERED.getLabel(),
                    counts.unansweredPresent(),
                    null,
                    counts.unansweredAbsent()),
                new Row(
                    Outcome.REJECTED.getLabel(),
                    counts.rejectedPresent(),
                    null,
                    counts.rejectedAbsent()),
                new Row(
                    Outcome.UNCOVERED.getLabel(),
                    counts.uncoveredPresent(),
                    null,
                    counts.uncoveredAbsent()),
                new Row("total", counts.present(), counts.lost(), counts.indeterminate())))
        .addText("Outcome", Row::outcome)
        .addNumbers(
            "Issued",
            row ->
                formatCount(
                    row.present()
                        + Objects.requireNonNullElse(row.lost(), 0L)
                        + row.indeterminate()))
        .addNumbers("Present", row -> formatCount(row.present()))
        .addNumbers("Lost", row -> row.lost() == null ? Table.NO_VALUE : formatCount(row.lost()))
        .addNumbers("Indeterminate", row -> formatCount(row.indeterminate()))
        .build();
  }

  /** Returns, for example, {@code 3..5, 8, 10..11 and 2 more to 40}. */
  private static String formatSequences(LossWindow window) {
    List<String> listed =
        window.ranges().stream()
            .limit(MAX_LISTED_RANGES)
            .map(range -> formatRange(range.firstSequence(), range.lastSequence()))
            .toList();
    long omittedCount = window.countRanges() - listed.size();
    return String.join(", ", listed)
        + (omittedCount == 0
            ? ""
            : " and %s more to %s"
                .formatted(formatCount(omittedCount), WindowSummary.of(window).lastSequence()));
  }

  private static String formatRange(long first, long last) {
    return first == last ? Long.toString(first) : first + ".." + last;
  }

  /** Says how many windows a table of {@code limit} rows leaves out; empty if none. */
  public String describeOmittedWindows(int limit) {
    long count =
        Math.max(0, result.lossWindows().size() - limit)
            + (result.omittedLossWindows() == null ? 0 : result.omittedLossWindows().windowCount());
    return count == 0
        ? ""
        : formatCount(count, "more window") + "; lossmeter writes lists every lost write.";
  }
}

package org.lossmeter.report.view;

import static org.lossmeter.common.Numbers.formatCount;
import static org.lossmeter.report.view.Table.Column.ofNumbers;
import static org.lossmeter.report.view.Table.Column.ofText;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Outcome;
import org.lossmeter.result.Counts;
import org.lossmeter.result.LossWindow;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.result.WindowSummary;
import org.lossmeter.rules.trial.VerdictRules;

/** The sentences and tables that the text and HTML reports of a trial share. */
public record TrialView(TrialResult result) {
  private static final int MAX_ANOMALY_EXAMPLES = 3;

  /** States the loss and its bounds, or that an invalid trial has none. */
  public String describeLoss() {
    Counts counts = result.counts();
    if (counts == null) {
      return "The trial has no counts, because none could be trusted.";
    }
    LossBounds bounds = VerdictRules.computeLossBounds(counts);
    return "Lost "
        + formatCount(counts.lost())
        + " of "
        + formatCount(counts.countAcknowledged(), "acknowledged write")
        + ". Loss bounds: "
        + formatCount(bounds.lower())
        + " to "
        + formatCount(bounds.upper())
        + (bounds.lower() == bounds.upper() ? " (exact)." : ".")
        + (counts.acknowledgedLogOnly() == 0
            ? ""
            : " The new primary has "
                + formatCount(counts.acknowledgedLogOnly(), "acknowledged write")
                + " only in its log, which no query returns.");
  }

  public List<String> listReasons() {
    return Phrases.describeReasons(result.reasons(), result.reasonDetails());
  }

  /**
   * Returns the causes of a loss and the nodes that acknowledged the lost writes; empty without a
   * loss.
   */
  public List<String> listCauses() {
    List<String> lines = new ArrayList<>(result.causes());
    if (result.verdict() == Verdict.LOSS && lines.isEmpty()) {
      lines.add("The recorded events show no cause.");
    }
    new TreeMap<>(result.lostByNode())
        .forEach(
            (node, count) ->
                lines.add(node + " acknowledged " + formatCount(count) + " of the lost writes."));
    return lines;
  }

  public List<String> listAnomalies() {
    return result.anomalies().stream()
        .map(
            anomaly ->
                anomaly.identities().stream()
                    .limit(MAX_ANOMALY_EXAMPLES)
                    .map(
                        range ->
                            "client "
                                + range.clientId()
                                + " sequence "
                                + formatRange(range.firstSequence(), range.lastSequence()))
                    .collect(
                        Collectors.joining(
                            "; ",
                            formatCount(anomaly.count()) + " " + anomaly.kind().getLabel() + ": ",
                            anomaly.identities().size() > MAX_ANOMALY_EXAMPLES
                                ? "; more in result.json"
                                : "")))
        .toList();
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
    return Optional.ofNullable(result.trial()).flatMap(RerunCommand::format);
  }

  /** Returns the windows of the {@code limit} clients that lost the most writes. */
  public Table tabulateWindows(int limit) {
    return new Table(
        List.of(
            ofNumbers("Client"),
            ofNumbers("Lost"),
            ofNumbers("Sequences"),
            ofNumbers("Offsets"),
            ofNumbers("Ranges"),
            ofNumbers("Resolution")),
        result.lossWindows().stream()
            .sorted(Comparator.comparing(WindowSummary::of, WindowSummary.WORST_FIRST))
            .limit(limit)
            .map(TrialView::formatWindow)
            .toList());
  }

  /**
   * Returns every issued write by outcome and class. A cell that the counting rules exclude holds a
   * dash.
   */
  public static Table tabulateCounts(Counts counts) {
    return new Table(
        List.of(
            ofText("Outcome"),
            ofNumbers("Issued"),
            ofNumbers("Present"),
            ofNumbers("Lost"),
            ofNumbers("Indeterminate")),
        List.of(
            List.of(
                Outcome.ACKNOWLEDGED.getLabel(),
                formatCount(counts.countAcknowledged()),
                formatCount(counts.acknowledgedPresent()),
                formatCount(counts.lost()),
                formatCount(counts.acknowledgedLogOnly())),
            formatUnacknowledged(
                Outcome.UNANSWERED, counts.unansweredPresent(), counts.unansweredAbsent()),
            formatUnacknowledged(
                Outcome.REJECTED, counts.rejectedPresent(), counts.rejectedAbsent()),
            formatUnacknowledged(
                Outcome.UNCOVERED, counts.uncoveredPresent(), counts.uncoveredAbsent()),
            List.of(
                "total",
                formatCount(counts.issued()),
                formatCount(counts.present()),
                formatCount(counts.lost()),
                formatCount(counts.indeterminate()))));
  }

  private static List<String> formatUnacknowledged(Outcome outcome, long present, long absent) {
    return List.of(
        outcome.getLabel(),
        formatCount(present + absent),
        formatCount(present),
        "-",
        formatCount(absent));
  }

  private static List<String> formatWindow(LossWindow window) {
    WindowSummary extent = WindowSummary.of(window);
    return List.of(
        Integer.toString(window.clientId()),
        formatCount(window.lost()),
        formatRange(extent.firstSequence(), extent.lastSequence()),
        extent.formatOffsets(),
        formatCount(window.countRanges()),
        window.resolution() == null ? "-" : formatCount(window.resolution()));
  }

  private static String formatRange(long first, long last) {
    return first == last ? Long.toString(first) : first + ".." + last;
  }
}

package org.lossmeter.report.html;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.file.Manifest;
import org.lossmeter.recording.file.RecordingTables;
import org.lossmeter.report.DataFiles;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.report.campaign.RecordedSettings;
import org.lossmeter.report.diagnosis.RoundFacts;
import org.lossmeter.report.view.TrialView;
import org.lossmeter.result.LossWindow;
import org.lossmeter.result.TrialResult;

/**
 * The template model of one attempt: its figures and whichever plots its files allow.
 *
 * @param retention what was kept of the attempt's data
 */
public record TrialDetail(
    TrialView view,
    Map<Integer, RoundFacts> facts,
    NavigableMap<Long, JsonNode> samples,
    List<String> retention,
    int maxPlotSegments) {
  public static final int MAX_WINDOW_ROWS = 1_000;
  public static final int MAX_TIMELINES = 1_000;

  static TrialDetail read(Path trialDirectory, TrialResult result, int maxPlotSegments)
      throws IOException {
    Path eventsFile = trialDirectory.resolve(TrialFiles.RECORDING).resolve(Manifest.EVENTS);
    Map<Integer, RoundFacts> facts = Map.of();
    if (result.trial() != null && Files.exists(eventsFile)) {
      try (InputStream input = Files.newInputStream(eventsFile)) {
        facts = RoundFacts.indexRounds(result.trial(), RecordingTables.decodeEvents(input));
      }
    }
    return new TrialDetail(
        new TrialView(result),
        facts,
        LoadPlot.readSamples(trialDirectory.resolve(TrialFiles.METRICS)),
        DataFiles.describeRetention(trialDirectory),
        maxPlotSegments);
  }

  /** Returns the worst round, or the last one of an invalid trial, whose rounds have no results. */
  public int findWorstRound() {
    return view.result().counts() == null
        ? facts.keySet().stream().reduce(1, Math::max)
        : view.listRounds().get(0).round().number();
  }

  /** Returns null if the round injected no fault. */
  public @Nullable Timeline createTimeline(int number) {
    RoundFacts round = facts.get(number);
    TrialResult result = view.result();
    return round == null
        ? null
        : Timeline.of(
            round,
            result.listJudgedRounds().stream()
                .filter(judged -> judged.number() == number)
                .map(TrialResult.Round::lostByNode)
                .findFirst()
                .orElse(Map.of()),
            samples);
  }

  public List<LossWindow> listWindows(int number) {
    return view.result().lossWindows().stream().filter(window -> window.round() == number).toList();
  }

  public @Nullable LossPlot createLossPlot(int number) {
    return LossPlot.of(listWindows(number), maxPlotSegments);
  }

  public @Nullable LoadPlot createLoadPlot() {
    return LoadPlot.of(samples);
  }

  /** Answers the question "Did the failover lose acknowledged writes?". */
  public String formatAnswer() {
    return switch (view.result().verdict()) {
      case LOSS ->
          RecordedSettings.isCalibration(Objects.requireNonNull(view.result().trial()).settings())
              ? "Yes. This calibration plants losses."
              : "Yes, writes were lost.";
      case ZERO_LOSS ->
          view.result().legacy() == null
              ? "No, every one survived."
              : "No loss was found, by the rules of lossmeter "
                  + view.result().legacy().judgedBy()
                  + ".";
      case INCONCLUSIVE -> "Not shown: the trial is inconclusive.";
      case INVALID -> "Unknown: the trial is invalid.";
    };
  }
}

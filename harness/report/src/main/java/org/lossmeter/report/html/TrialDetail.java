package org.lossmeter.report.html;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.report.view.TrialView;
import org.lossmeter.result.TrialResult;

/** The template model of one attempt: its figures and whichever plots its files allow. */
public record TrialDetail(
    TrialView view, @Nullable LossPlot lossPlot, @Nullable LoadPlot loadPlot) {
  public static final int MAX_WINDOW_ROWS = 10_000;

  static TrialDetail read(Path trialDirectory, TrialResult result, int maxPlotSegments)
      throws IOException {
    return new TrialDetail(
        new TrialView(result),
        LossPlot.of(result.lossWindows(), maxPlotSegments),
        LoadPlot.read(trialDirectory.resolve(TrialFiles.METRICS), listFaultMillis(result.trial())));
  }

  private static List<Long> listFaultMillis(@Nullable TrialRecord trial) {
    return trial == null || trial.observations() == null
        ? List.of()
        : trial.observations().rounds().stream()
            .flatMap(round -> round.findFirstInjection().stream())
            .map(StepObservation::startMillis)
            .toList();
  }

  public boolean hasOmittedRanges() {
    return view.result().lossWindows().stream().anyMatch(window -> window.omitted() != null);
  }

  /** Answers the question "Did the failover lose acknowledged writes?". */
  public String formatAnswer() {
    return switch (view.result().verdict()) {
      case LOSS -> "Yes, writes were lost.";
      case ZERO_LOSS ->
          Objects.requireNonNull(view.result().trial()).hasFormat1()
              ? "No loss was found, on the weaker evidence of format 1."
              : "No, every one survived.";
      case INCONCLUSIVE -> "Not shown: the trial is inconclusive.";
      case INVALID -> "Unknown: the trial is invalid.";
    };
  }
}

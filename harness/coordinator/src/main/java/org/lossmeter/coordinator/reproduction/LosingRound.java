package org.lossmeter.coordinator.reproduction;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.UsageException;
import org.lossmeter.coordinator.campaign.CampaignSnapshot;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.TrialAnalyzer;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.report.campaign.AutoRate;
import org.lossmeter.report.campaign.RecordedSettings;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.settings.RoundDraw;
import org.lossmeter.settings.StepList;
import org.lossmeter.settings.TrialSettings;

/**
 * A recorded round that lost writes.
 *
 * @param localPrograms whether its servers or adapter came from a local configuration
 * @param rateMeasured whether the rate in {@code template} is the result of {@code load.rate: auto}
 */
public record LosingRound(
    String attemptId,
    int number,
    boolean localPrograms,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean rateMeasured,
    TrialTemplate template,
    StepList steps) {

  /**
   * Reads the round {@code number} of a trial, or by default the one with the largest loss. Of a
   * campaign, it takes the attempt with the largest loss, and prefers the profiles under test.
   *
   * @throws UsageException if there is no such round, or it cannot run again
   */
  static LosingRound readRound(Path directory, @Nullable Integer number) throws IOException {
    if (Files.exists(directory.resolve(CampaignFiles.CAMPAIGN_JSON))) {
      if (number != null) {
        throw new UsageException(
            directory + " is a campaign; with --round, pass the directory of one of its trials");
      }
      return readRound(findWorstAttempt(directory), null);
    }
    TrialResult result = TrialAnalyzer.analyze(TrialFiles.locateRecording(directory));
    TrialRecord trial = result.trial();
    if (trial == null) {
      throw new UsageException(directory + ": " + String.join("; ", result.reasonDetails()));
    }
    int selectedNumber = selectRound(directory, countLostByRound(result), number);
    TrialSettings settings =
        RecordedSettings.decodeSettings(trial.settings(), trial.seed())
            .orElseThrow(
                () -> new UsageException("this build cannot read the settings of " + directory));
    if (settings.database().cluster() != null) {
      throw new UsageException(
          directory
              + " ran on an existing cluster, to which reproduce applies no altered faults; capture its settings, and run the fault on servers that lossmeter starts");
    }
    if (settings.fault().steps().isEmpty()) {
      throw new UsageException(directory + " has fault.type none, and so no step to reproduce");
    }
    return new LosingRound(
        trial.attemptId(),
        selectedNumber,
        result.diagnosis().localPrograms(),
        AutoRate.wasMeasured(trial),
        TrialTemplate.of(settings, RecordedSettings.listOverrides(settings, trial.settings())),
        StepList.of(RoundDraw.drawRound(settings, selectedNumber).steps()));
  }

  /**
   * Returns the lower bound of the loss by the round's number, without the rounds that lost none.
   */
  static Map<Integer, Long> countLostByRound(TrialResult result) {
    Map<Integer, Long> counts = new TreeMap<>();
    result.roundFindings().forEach(round -> counts.put(round.number(), round.lossBounds().lower()));
    result
        .rounds()
        .forEach(
            round -> counts.merge(round.number(), getLowerBound(round.lossBounds()), Math::max));
    counts.values().removeIf(count -> count == 0);
    return counts;
  }

  private static int selectRound(
      Path directory, Map<Integer, Long> lostByRound, @Nullable Integer number) {
    if (lostByRound.isEmpty()) {
      throw new UsageException(directory + " has no round that lost a write");
    }
    if (number != null && !lostByRound.containsKey(number)) {
      throw new UsageException(
          "--round is %s; expected one of the rounds that lost writes: %s"
              .formatted(number, lostByRound.keySet()));
    }
    return Objects.requireNonNullElse(
        number,
        lostByRound.entrySet().stream().max(Map.Entry.comparingByValue()).orElseThrow().getKey());
  }

  private static Path findWorstAttempt(Path campaignDirectory) throws IOException {
    List<TrialSummary> trials = CampaignSnapshot.read(campaignDirectory).result().trials();
    for (Expectation expectation : List.of(Expectation.ZERO_LOSS, Expectation.LOSS)) {
      AttemptSummary worst =
          trials.stream()
              .filter(trial -> trial.expectation() == expectation)
              .flatMap(trial -> trial.attempts().stream())
              .filter(attempt -> attempt.recordingDigest() != null && countLost(attempt) > 0)
              .max(Comparator.comparingLong(LosingRound::countLost))
              .orElse(null);
      if (worst != null) {
        return campaignDirectory.resolve(worst.directory());
      }
    }
    throw new UsageException(campaignDirectory + " has no finished attempt that lost a write");
  }

  private static long countLost(AttemptSummary attempt) {
    return getLowerBound(attempt.lossBounds()) + getLowerBound(attempt.evidence().roundLoss());
  }

  private static long getLowerBound(@Nullable LossBounds bounds) {
    return bounds == null ? 0 : bounds.lower();
  }
}

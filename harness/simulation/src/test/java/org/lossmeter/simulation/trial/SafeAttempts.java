package org.lossmeter.simulation.trial;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.lossmeter.recording.RecordingWriter;
import org.lossmeter.report.AttemptReader;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.FinishedPart;
import org.lossmeter.result.RoundTally;

/**
 * Simulates attempts of safe semi-sync on a compact placement, under a light load. A long attempt
 * runs only its first and last rounds and those around each lost machine; the others count as
 * clean. Attempts with the same rounds and lost machines share one run. Not thread-safe.
 */
public final class SafeAttempts {
  private static final List<Stage> ROUND_STAGES =
      Stage.DRAWN_STAGES.stream().filter(Stage::isPartOfRound).toList();

  /** Of the rounds between two losses, or between a loss and an end, this many are simulated. */
  private static final int MAX_GAP = 3;

  /** The loss of the machine of {@code process} in {@code round}. */
  public record MachineLoss(String process, int round) {}

  private record Key(String faultType, int roundCount, List<MachineLoss> losses) {}

  private final Path directory;
  private final Map<Key, AttemptSummary> summaries = new HashMap<>();

  public SafeAttempts(Path directory) {
    this.directory = directory;
  }

  /** {@code losses} are in the order of their rounds. */
  public AttemptSummary runAttempt(String faultType, int roundCount, List<MachineLoss> losses) {
    return summaries.computeIfAbsent(new Key(faultType, roundCount, losses), this::simulateAttempt);
  }

  public int countRuns() {
    return summaries.size();
  }

  private AttemptSummary simulateAttempt(Key key) {
    List<MachineLoss> losses = new ArrayList<>();
    int plannedRound = 0;
    int simulatedRound = 0;
    for (MachineLoss loss : key.losses) {
      simulatedRound += Math.min(MAX_GAP, loss.round - plannedRound);
      plannedRound = loss.round;
      losses.add(new MachineLoss(loss.process, simulatedRound));
    }
    int simulatedCount = simulatedRound + Math.min(MAX_GAP, key.roundCount - plannedRound);
    AttemptSummary summary = runRounds(key, simulatedCount, losses);
    AttemptEvidence evidence = summary.evidence();
    FinishedPart finished = evidence.finishedPart();
    int skippedCount = summary.counts() == null ? 0 : key.roundCount - simulatedCount;
    if (finished != null) {
      skippedCount = plannedRound - simulatedRound;
      finished = new FinishedPart(finished.roundCount() + skippedCount, finished.counts());
    }
    return summary.withEvidence(
        evidence
            .withFinishedPart(finished)
            .withRounds(
                new RoundTally(key.roundCount, skippedCount, 0, 0, 0, 0, 0, 0, 0)
                    .add(evidence.rounds())));
  }

  private AttemptSummary runRounds(Key key, int roundCount, List<MachineLoss> losses) {
    NamedScenario scenario =
        NamedScenario.createSafePreset(key.faultType, roundCount).setLayout(Layout.COMPACT);
    losses.forEach(loss -> scenario.addMachineFailure(random -> drawFailure(loss, random)));
    TrialSimulation.Summary run =
        TrialSimulation.runSeed(
            key.toString().hashCode(), scenario::drawScenario, TrialMutation.NONE);
    try {
      Path attemptDirectory = Files.createTempDirectory(directory, "attempt");
      Path recordingDirectory = attemptDirectory.resolve(TrialFiles.RECORDING);
      RecordingWriter.commit(
          recordingDirectory, RecordingWriter.writeFiles(run.recording(), recordingDirectory));
      return AttemptReader.readSummary(directory, attemptDirectory, run.result());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static MachineFailure drawFailure(MachineLoss loss, Random random) {
    return new MachineFailure(
        MachineFailure.Kind.LOST,
        loss.process,
        loss.round,
        ROUND_STAGES.get(random.nextInt(ROUND_STAGES.size())),
        random.nextInt(100),
        0);
  }
}

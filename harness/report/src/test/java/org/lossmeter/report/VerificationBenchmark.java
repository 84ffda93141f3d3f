package org.lossmeter.report;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingWriter;
import org.lossmeter.rules.trial.RoundsBuilder;

/**
 * Times the verification of a synthetic trial with 120 rounds and 400 clients, each of which has
 * unanswered writes in every round.
 *
 * <p>Arguments: {@code DIRECTORY clean|loss TRIAL_COUNT}. It verifies the one trial repeatedly, on
 * all cores. Results are in journal/round-rules.md.
 */
public final class VerificationBenchmark {
  private VerificationBenchmark() {}

  public static void main(String[] args) throws IOException {
    Path directory = Path.of(args[0]);
    writeTrial(directory, args[1].equals("loss"));
    Duration startCpu = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    long startNanos = System.nanoTime();
    IntStream.range(0, Integer.parseInt(args[2]))
        .parallel()
        .forEach(index -> verifyTrial(directory));
    Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElseThrow().minus(startCpu);
    System.out.printf(
        Locale.ROOT,
        "wall_s=%.1f cpu_s=%.1f%n",
        (System.nanoTime() - startNanos) / 1e9,
        cpu.toMillis() / 1e3);
  }

  private static void writeTrial(Path directory, boolean loss) throws IOException {
    RoundsBuilder builder = new RoundsBuilder(120, 400);
    IdentitySet absent = new IdentitySet();
    for (int round = 1; round <= 120; round++) {
      IdentitySet earlier = builder.createRows().state().valid();
      builder.sendWrites(4_000, Outcome.ACKNOWLEDGED);
      absent.addRanges(builder.sendWrites(150, Outcome.UNANSWERED));
      IdentitySet window = builder.injectFault();
      if (loss) {
        absent.addRanges(window);
      }
      if (round < 120) {
        builder.finishRound(builder.createRows(earlier, absent), false);
      }
    }
    Recording recording = builder.build(builder.createRows(absent));
    Path recordingDirectory = directory.resolve(TrialFiles.RECORDING);
    RecordingWriter.commit(
        recordingDirectory, RecordingWriter.writeFiles(recording, recordingDirectory));
    DurableFiles.replace(
        directory.resolve(TrialFiles.RESULT), TrialAnalyzer.analyze(recording)::writeJson);
  }

  private static void verifyTrial(Path directory) {
    try {
      List<String> problems = Verification.verifyTrial(directory).problems();
      if (!problems.isEmpty()) {
        throw new IllegalStateException("verification failed: " + problems);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

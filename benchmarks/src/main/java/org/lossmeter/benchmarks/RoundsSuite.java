package org.lossmeter.benchmarks;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.control.SegmentStore;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingArchive;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.rules.history.RunningFindings;
import org.lossmeter.rules.history.UncommittedHistory;
import org.lossmeter.rules.trial.InvalidityRules;
import org.lossmeter.rules.trial.Reconciler;
import org.lossmeter.rules.trial.VerifiedRows;

/** Measures how the CPU time of a round's check depends on the number of earlier rounds. */
final class RoundsSuite {
  private static final List<Integer> MEASURED_ROUNDS = List.of(10, 100, 1_000);

  /** Each figure is the mean of this many rounds, which end with the measured one. */
  private static final int SAMPLE_COUNT = 5;

  private final NightHistory history;
  private final int clientCount;
  private final RunningFindings findings = new RunningFindings();

  /** What a controller holds of the earlier rounds. */
  private final Outcomes outcomes = new Outcomes();

  private VerifiedRows verified = VerifiedRows.createEmpty();

  private RoundsSuite(int clientCount) {
    this.clientCount = clientCount;
    history = new NightHistory(clientCount);
  }

  /** The first pass warms up the JIT compiler. */
  static void runRound(BenchmarkOptions options, Figures figures) throws IOException {
    try (Workspace workspace = options.createWorkspace()) {
      new RoundsSuite(options.clients).runTrial(workspace.resolvePath("warm-up"), 99, null);
      new RoundsSuite(options.clients).runTrial(workspace.resolvePath("trial"), 1_000, figures);
    }
  }

  private void runTrial(Path directory, int roundCount, @Nullable Figures figures)
      throws IOException {
    SegmentStore store = new SegmentStore(Files.createDirectories(directory));
    double[] checkerMillis = new double[SAMPLE_COUNT];
    double[] controllerMillis = new double[SAMPLE_COUNT];
    for (int number = 1; number <= roundCount; number++) {
      Recording segment = history.createSegment(number);
      Path file = directory.resolve("upload");
      RecordingArchive.write(segment, Files.newOutputStream(file));
      long byteCount = Files.size(file);
      store.addFile(new SegmentId(number, SegmentId.Kind.CLOSED, 0, number), file);
      outcomes.appendNewWrites(segment.outcomes());
      checkerMillis[number % SAMPLE_COUNT] = measureMillis(() -> findings.judgeNewSegments(store));
      controllerMillis[number % SAMPLE_COUNT] = measureMillis(() -> selectRound(segment));
      if (figures != null && MEASURED_ROUNDS.contains(number)) {
        String suffix = " at round " + number;
        figures.addValue("segment (KB)" + suffix, byteCount / 1e3);
        figures.addValue("checker (CPU ms)" + suffix, computeMean(checkerMillis));
        figures.addValue("controller's selection (CPU ms)" + suffix, computeMean(controllerMillis));
        TrialRecord trial = segment.trial().withInvalidity(InvalidityRules.UNFINISHED);
        Recording whole = UncommittedHistory.createRecording(trial, List.of(), store);
        figures.addValue(
            "rules on the whole history (CPU ms)" + suffix,
            measureMillis(() -> checkLoss(Reconciler.listRoundFindings(whole))));
      }
    }
    checkLoss(findings.listFindings());
  }

  /** Does the set operations with which a controller takes one round out of all writes and rows. */
  private Outcomes selectRound(Recording segment) {
    IdentitySet sent = segment.outcomes().getIssued();
    ReadRows rows = segment.reads().values().iterator().next();
    long olderRowCount = verified.identities().getCardinality();
    Workspace.checkCount("older rows", olderRowCount, verified.countOlderRows(rows, olderRowCount));
    verified = verified.addRound(verified.omitOlderRows(rows, olderRowCount), sent);
    return outcomes.selectWrites(sent);
  }

  private List<RoundFindings> checkLoss(List<RoundFindings> rounds) {
    long expectedCount = (long) rounds.size() * clientCount;
    Workspace.checkCount("lower bound", expectedCount, RoundFindings.sumLossBounds(rounds).lower());
    Workspace.checkCount("upper bound", expectedCount, RoundFindings.sumLossBounds(rounds).upper());
    return rounds;
  }

  private static double computeMean(double[] values) {
    return Arrays.stream(values).average().orElseThrow();
  }

  private static double measureMillis(Supplier<?> task) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    Objects.requireNonNull(task.get());
    return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos) / 1e6;
  }
}

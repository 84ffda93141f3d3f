package org.lossmeter.simulation.trial;

import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.AttemptRules;
import org.lossmeter.rules.campaign.SampleRules;
import org.lossmeter.rules.history.SegmentList;

/**
 * Runs one seed with and without a failure of the harness. The two runs are equal until that
 * failure, which may only remove evidence of safety. If it ends the attempt, {@link
 * CollectionChecker} adds a failure of the collection.
 */
final class TwinRuns {
  static final List<MachineFailure.Kind> KINDS =
      Stream.of(MachineFailure.Kind.values())
          .filter(kind -> kind != MachineFailure.Kind.STOPPED_PROCESS)
          .toList();

  /** This many consecutive seeds cover each combination of subject, stage and kind of failure. */
  static final int COMBINATION_COUNT =
      Subject.values().length * Stage.values().length * KINDS.size();

  private static final int ROUND_COUNT = 3;
  private static final List<String> SPREAD_TARGETS =
      List.of(
          "controller", "worker-1", "failover-manager", "database-1", "database-2", "database-3");

  /** What the trial finds without a failure of the harness. */
  enum Subject {
    NOTHING,
    LOSS,
    FAILED_RESTORE,
    MISSED_FAILOVER,
    ANOMALY;

    NamedScenario createScenario() {
      String kill = "name: fault, action: signal, signal: kill, target: primary";
      return switch (this) {
        case NOTHING -> NamedScenario.createSafePreset("kill-9", ROUND_COUNT);
        case LOSS ->
            createRounds("replication.mode=async")
                .setDatabase(DatabaseModel.GTID)
                .setSteps(
                    """
                    action: link-stall, target: primary, peers: replicas, duration: 400ms
                    action: wait, duration: 300ms
                    name: fault, action: power-cut, target: primary""");
        // The node that the first round killed hangs once it is restored.
        case FAILED_RESTORE ->
            createRounds()
                .setSteps(kill)
                .addProcessFailure(random -> new Scenario.Failure("database-1", 9_500, 400_000));
        case MISSED_FAILOVER ->
            createRounds("fault.requires_failover=false")
                .setSteps(kill)
                .addProcessFailure(
                    random -> new Scenario.Failure("failover-manager", 9_500, 400_000));
        case ANOMALY ->
            createRounds("fault.requires_failover=false")
                .setDatabase(DatabaseModel.GTID_DESTROYING_STATE)
                .setSteps("name: fault, action: power-cut, target: primary");
      };
    }

    private static NamedScenario createRounds(String... overrides) {
      return new NamedScenario(
          Stream.concat(
                  Stream.of("fault.count=" + ROUND_COUNT, "load.duration=18s"),
                  Stream.of(overrides))
              .toArray(String[]::new));
    }
  }

  /** The rounds that rule out a yes. */
  record Findings(long lossCount, long unresolvedCount) {
    static Findings of(TrialResult result) {
      AttemptEvidence evidence = AttemptRules.assessAttempt(result, null);
      boolean nonExempt =
          result.verdict() == Verdict.INVALID
              && evidence.faultBegan()
              && !evidence.stoppedByHarness();
      return new Findings(
          evidence.rounds().withLoss(), evidence.rounds().unresolved() + (nonExempt ? 1 : 0));
    }

    static Findings of(List<RoundFindings> rounds) {
      return new Findings(
          rounds.stream().filter(round -> round.lossBounds().lower() > 0).count(),
          rounds.stream()
              .filter(round -> SampleRules.staysUnresolved(round, /* machineFailed= */ true))
              .count());
    }

    boolean isEmpty() {
      return lossCount + unresolvedCount == 0;
    }
  }

  /** {@code recorded} is what the run had found at its failure, and null if none was injected. */
  record Summary(Subject subject, Findings reference, Findings recorded) {}

  private TwinRuns() {}

  static Summary runSeed(long seed) {
    Subject subject = List.of(Subject.values()).get((int) (seed % Subject.values().length));
    long index = seed / Subject.values().length;
    Random random = new Random(new SplittableRandom(seed).nextLong());
    Layout layout = random.nextBoolean() ? Layout.COMPACT : Layout.SPREAD;
    Stage stage = List.of(Stage.values()).get((int) (index % Stage.values().length));
    MachineFailure failure =
        new MachineFailure(
            KINDS.get((int) (index / Stage.values().length % KINDS.size())),
            layout == Layout.COMPACT
                ? "database-1"
                : SPREAD_TARGETS.get(random.nextInt(SPREAD_TARGETS.size())),
            stage.isPartOfRound() ? random.nextInt(1, ROUND_COUNT) : 1,
            stage,
            random.nextInt(List.of(20, 500, 20_000).get(random.nextInt(3))),
            List.of(3_000, 12_000, 45_000, 75_000).get(random.nextInt(4)));
    return runTwins(seed, subject, layout, failure);
  }

  static Summary runTwins(long seed, Subject subject, Layout layout, MachineFailure failure) {
    NamedScenario scenario = subject.createScenario().setLayout(layout);
    TrialSimulation.Summary reference =
        TrialSimulation.runSeed(seed, scenario::drawScenario, TrialMutation.NONE);
    scenario.addMachineFailure(unused -> failure);
    Findings expected = Findings.of(reference.result());
    TrialSimulation.Summary twin =
        TrialSimulation.runSeed(
            seed,
            scenario::drawScenario,
            TrialMutation.NONE,
            run -> checkTwin(seed, reference, run));
    return new Summary(
        subject,
        expected,
        twin.recordedState() == null ? null : findRecorded(reference, twin.recordedState()));
  }

  private static void checkTwin(
      long seed, TrialSimulation.Summary reference, TrialSimulation.Summary twin) {
    if (twin.collection() != null) {
      CollectionChecker.checkCollection(seed, twin.collection(), twin.recording().trial());
    }
    if (twin.recordedState() == null) {
      return;
    }
    Findings actual = Findings.of(twin.result());
    Findings recorded = findRecorded(reference, twin.recordedState());
    // A round that was unresolved may turn out to have lost writes.
    TrialInvariant.RECORDED_FINDING_OUTLASTS_FAILURE.check(
        actual.lossCount >= recorded.lossCount
            && actual.lossCount + actual.unresolvedCount
                >= recorded.lossCount + recorded.unresolvedCount,
        actual + " instead of " + recorded);
    if (twin.scenario().isSafeExceptForMachines() && Findings.of(reference.result()).isEmpty()) {
      TrialInvariant.LOST_MACHINE_COSTS_ONLY_A_RERUN.check(actual.isEmpty(), actual);
    }
  }

  /** A read that the ledger had decided has the segment that the reference run published. */
  private static Findings findRecorded(TrialSimulation.Summary reference, RecordedState state) {
    SegmentList segments = new SegmentList();
    segments.addAll(state.segments());
    long decidedCount = state.countDecisions(".*fault/result");
    reference.segments().listSegments().stream()
        .filter(segment -> segment.id().kind() == SegmentId.Kind.CLOSED)
        .filter(segment -> segment.id().round() <= decidedCount)
        .forEach(segments::addSegment);
    String openPrefix = decidedCount == 0 ? "(round-1/)?" : "round-" + (decidedCount + 1) + "/";
    if (state.countDecisions("controller/" + openPrefix + "fault/read/0") > 0) {
      reference.segments().listSegments().stream()
          .filter(segment -> segment.id().kind() == SegmentId.Kind.OPEN)
          .filter(segment -> segment.id().round() == decidedCount + 1)
          .filter(segment -> !segment.recording().reads().isEmpty())
          .limit(1)
          .forEach(segments::addSegment);
    }
    Findings published = Findings.of(segments.listFindings());
    long decidedFailureCount =
        Math.min(1, state.countDecisions(".*/failure|.*/expired-deadlines/0"));
    // A failover that was only late is no finding.
    return Findings.of(reference.result()).isEmpty()
        ? new Findings(0, 0)
        : new Findings(
            published.lossCount,
            published.lossCount > 0
                ? published.unresolvedCount
                : Math.max(published.unresolvedCount, decidedFailureCount));
  }
}

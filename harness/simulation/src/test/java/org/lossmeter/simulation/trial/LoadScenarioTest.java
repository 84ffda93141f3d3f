package org.lossmeter.simulation.trial;

import static org.lossmeter.simulation.trial.MachineFailure.Kind.SILENT;
import static org.lossmeter.simulation.trial.MachineFailure.Kind.STOPPED_PROCESS;

import org.junit.jupiter.api.Test;

/** Named scenarios in which a pause leaves the primary without load shortly before a fault. */
class LoadScenarioTest {
  private static final String SLOW_DETECTION = "failover.detection_timeout=3s";
  private static final String LONG_DEADLINE = "failover.deadline=8s";

  private static final String SHORT_ROUNDS = "load.duration=2500ms";

  @Test
  void outageBeforeTheLoadsClockStartsCountsInTheFirstWindow() {
    NamedScenario.createSafePreset("crash-restart", 2, SLOW_DETECTION, LONG_DEADLINE, "fault.at=2s")
        .addMachineFailure(SILENT, "worker-2", 1, Stage.LOAD_START, 0, 1_150)
        .runUntilReached(
            "the fault waited for a full window after the late worker",
            run -> run.streamSteps("fault").limit(1).anyMatch(step -> step.startMillis() >= 5_000));
  }

  @Test
  void windowAfterAHarnessStallInTheRestoreHasItsFullLength() {
    NamedScenario.createSafePreset("full-partition", 2, SLOW_DETECTION, LONG_DEADLINE, SHORT_ROUNDS)
        .setLayout(Layout.COMPACT)
        .addMachineFailure(SILENT, "controller", 1, Stage.RESTORE, 9, 5_800)
        .runUntilReached(
            "round 2 followed a stalled restore", LoadScenarioTest::hasSecondRoundAfterFailure);
  }

  @Test
  void windowAfterAWorkerStopsAtTheRestoresEndHasItsFullLength() {
    NamedScenario.createSafePreset("kill-9", 2, SHORT_ROUNDS)
        .addMachineFailure(
            random ->
                new MachineFailure(
                    STOPPED_PROCESS, "worker-2", 1, Stage.RESTORE, random.nextInt(400), 1_200))
        .runUntilReached(
            "round 2 followed a worker's stop in the restore",
            LoadScenarioTest::hasSecondRoundAfterFailure);
  }

  @Test
  void windowAfterARestoreWithoutAcksHasItsFullLength() {
    NamedScenario.createSafePreset("one-way-partition", 2, SLOW_DETECTION, LONG_DEADLINE)
        .addMachineFailure(SILENT, "database-3", 1, Stage.RESTORE, 7, 3_000)
        .runUntilReached(
            "round 2 followed a restore with a silent replica",
            LoadScenarioTest::hasSecondRoundAfterFailure);
  }

  @Test
  void pauseOfThePrimaryBeforeAHarmlessFirstStepArrivesIsNoLoad() {
    NamedScenario.createSafePreset("replica-lag", 1, SLOW_DETECTION, LONG_DEADLINE)
        .addMachineFailure(SILENT, "database-1", 1, Stage.FAULT_START, 0, 1_150)
        .runUntilReached("the round was excluded", run -> !run.hasCleanRound(1));
  }

  @Test
  void pauseOfThePrimaryAcrossTheMarkerCountsInFull() {
    NamedScenario.createSafePreset("one-way-partition", 1)
        .addMachineFailure(
            random ->
                new MachineFailure(
                    SILENT,
                    "database-1",
                    1,
                    Stage.FAULT_START,
                    random.nextInt(30),
                    random.nextInt(550, 650)))
        .runUntilReached("the round was excluded", run -> !run.hasCleanRound(1));
  }

  private static boolean hasSecondRoundAfterFailure(ScenarioRun run) {
    return run.countMachineFailures() == 1 && run.streamSteps("fault").count() == 2;
  }
}

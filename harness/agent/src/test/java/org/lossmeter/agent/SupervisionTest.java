package org.lossmeter.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lossmeter.agent.process.OsProcesses;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.control.BoundStep;
import org.lossmeter.control.EventTransfer;
import org.lossmeter.process.EventLog;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.settings.Direction;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.Signal;
import org.lossmeter.settings.action.DiskActions;
import org.lossmeter.settings.action.LinkActions;
import org.lossmeter.settings.action.ProcessActions;

class SupervisionTest extends AgentFixture {
  /** Longer than the agent's interval between restarts. */
  private static final Duration OBSERVATION_PERIOD = Duration.ofMillis(1500);

  @BeforeEach
  void setUp() throws IOException {
    startAgent();
  }

  @Test
  void restartsHarnessProcessAndCountsOnlyUnplannedExits() {
    startAttempt(LEDGER);
    ProcessHandle.of(awaitIncarnation(1).pid()).orElseThrow().destroyForcibly();
    awaitIncarnation(2);

    applyFault("kill", KILL);

    assertThat(awaitIncarnation(3).getUnplannedCount(UnplannedFault.Kind.EXITED)).isEqualTo(1);
    assertThat(getProcess().cpuNanos()).isPositive();
    assertThat(getProcess().peakResidentBytes()).isPositive();
    assertThat(new EventTransfer(api, ATTEMPT_ID).readEvents().join())
        .filteredOn(event -> event.kind().equals(EventKinds.PROCESS_EXIT))
        .extracting(event -> event.details().get("planned"))
        .containsExactly("false", "true");
  }

  @Test
  void recordsAWorkersPausesAndExitCode() throws IOException {
    startAttempt("worker-1");
    waitUntil(() -> getProcess().running());
    List<ProcessHandle> worker = List.of(ProcessHandle.of(getProcess().pid()).orElseThrow());

    OsProcesses.sendSignal(Signal.STOP, worker);
    assertThat(awaitAgentEvent(0).kind()).isEqualTo(EventKinds.WORKER_STOPPED);
    OsProcesses.sendSignal(Signal.CONT, worker);
    assertThat(awaitAgentEvent(1).kind()).isEqualTo(EventKinds.WORKER_CONTINUED);
    OsProcesses.sendSignal(Signal.KILL, worker);
    assertThat(awaitAgentEvent(2).details()).containsEntry("exit_code", "137");
  }

  private Event awaitAgentEvent(int index) {
    waitUntil(() -> listAgentEvents().size() > index);
    return listAgentEvents().get(index);
  }

  private List<Event> listAgentEvents() {
    return new EventTransfer(api, ATTEMPT_ID)
        .readEvents().join().stream()
            .filter(
                event ->
                    event.source().equals("agent") && !event.kind().equals(EventKinds.AGENT_PAUSED))
            .toList();
  }

  @Test
  void transfersMoreEventsThanFitInOneReply() throws IOException {
    startAttempt(LEDGER);
    EventLog log =
        new EventLog("worker-1", Files.createDirectories(getRuntimeDirectory("worker-1")));
    List<String> kinds = IntStream.range(0, 20).mapToObj(index -> "kind-" + index).toList();
    kinds.forEach(kind -> log.record(kind, "", Map.of("text", "x".repeat(1_000_000))));

    assertThat(new EventTransfer(api, ATTEMPT_ID).readEvents().join())
        .filteredOn(event -> event.source().equals("worker-1"))
        .extracting(Event::kind)
        .isEqualTo(kinds);
  }

  @Test
  void killWithoutAutoRestartCancelsScheduledRestart() {
    startAttempt(LEDGER);
    waitUntil(() -> getProcess().running());
    applyFault("first", KILL);

    applyFault("second", replaceField(KILL, "auto_restart", false));

    await()
        .during(OBSERVATION_PERIOD)
        .atMost(OBSERVATION_PERIOD.multipliedBy(4))
        .until(() -> !getProcess().running());
    applyFault("restart", FaultStep.of(new ProcessActions.Restart()));
    assertThat(getEffect("restart")).isEqualTo(1);
  }

  @Test
  void killsWholeTreeOfDatabaseNodeAndDoesNotRestartIt() {
    List<ProcessHandle> tree = startShell();

    applyFault("hit", KILL);

    awaitExits(tree);
    await().during(OBSERVATION_PERIOD).until(() -> !getProcess().running());
    applyFault("miss", KILL);
    assertThat(getEffect("hit")).isEqualTo(1);
    assertThat(getEffect("miss")).isZero();
  }

  @Test
  void continuesProcessAfterLastOverlappingStop() {
    List<ProcessHandle> tree = startShell();
    applyFault("first", STOP);
    applyFault("second", STOP);

    api.revertFaults(ATTEMPT_ID, 0, "first").join();
    waitUntil(() -> tree.stream().allMatch(handle -> readState(handle.pid()) == 'T'));

    api.revertFaults(ATTEMPT_ID, 0, "second").join();
    assertThat(tree).noneMatch(handle -> readState(handle.pid()) == 'T');
  }

  @Test
  void endOfAContinuedStopDoesNotContinueALaterOne() {
    long pid = startShell().get(0).pid();
    applyFault("first", STOP);
    applyFault("continue", FaultStep.of(new ProcessActions.SendSignal(Signal.CONT, true)));
    applyFault("second", STOP);

    api.revertFaults(ATTEMPT_ID, 0, "first").join();

    await().during(OBSERVATION_PERIOD).until(() -> readState(pid) == 'T');
    api.revertFaults(ATTEMPT_ID, 0, "second").join();
    waitUntil(() -> readState(pid) == 'S');
  }

  @Test
  void stopDurationRestartsIfTheProcessRanBetweenTwoSamples() throws IOException {
    List<ProcessHandle> tree = startShell();
    OsProcesses.sendSignal(Signal.STOP, tree);
    waitUntil(() -> getProcess().stoppedMillis() >= 3_000);
    long continueNanos = System.nanoTime();

    OsProcesses.sendSignal(Signal.CONT, tree);
    waitUntil(() -> readState(tree.get(0).pid()) == 'S');
    OsProcesses.sendSignal(Signal.STOP, tree);

    waitUntil(
        () -> getProcess().stoppedMillis() <= (System.nanoTime() - continueNanos) / 1_000_000);
    waitUntil(() -> getProcess().stoppedMillis() >= 1_000);
  }

  @Test
  void revertsStepAfterItsDuration() {
    long pid = startShell().get(0).pid();

    applyFault("pause", replaceField(STOP, "duration", "200ms"));

    assertThat(getEffect("pause")).isEqualTo(1);
    waitUntil(() -> readState(pid) == 'S');
  }

  @Test
  void leavesTheEndOfADurationFromThePromotionToTheController() {
    long pid = startShell().get(0).pid();
    FaultStep timed = replaceField(STOP, "duration", "50ms");

    applyFault("pause", replaceField(timed, "duration_from", "promotion"));

    await().during(OBSERVATION_PERIOD).until(() -> readState(pid) == 'T');
    api.revertFaults(ATTEMPT_ID, 0, "pause").join();
    waitUntil(() -> readState(pid) == 'S');
  }

  @Test
  void linkRuleIgnoresStoppedProcessAndReachesItsReplacement() {
    startAttempt(LEDGER);
    awaitIncarnation(1);
    applyFault("stop", STOP);

    applyFault("stall", FaultStep.of(new LinkActions.Stall(Direction.BOTH)));
    applyFault("kill", KILL);

    awaitIncarnation(2);
    waitUntil(() -> countLinkEffects("stall").getOrDefault(LEDGER, 0L) > 0);
  }

  @Test
  void linkEffectIsCountedPerTargetAndOutlivesTheProcess() {
    startAttempt(LEDGER);
    awaitIncarnation(1);
    api.applyFault(
            ATTEMPT_ID,
            0,
            new BoundStep(
                "stall",
                FaultStep.of(new LinkActions.Stall(Direction.BOTH)),
                List.of("ledger-2", "ledger-3", "database-1"),
                List.of(LEDGER)))
        .join();
    // A later rule on the same links shows the traffic without a read of the counts under test.
    applyFault("probe", FaultStep.of(new LinkActions.Stall(Direction.BOTH)));
    waitUntil(() -> countLinkEffects("probe").getOrDefault(LEDGER, 0L) > 0);

    applyFault("kill", replaceField(KILL, "auto_restart", false));

    Map<String, Long> counts = countLinkEffects("stall");
    assertThat(counts).doesNotContainKey("database-1");
    assertThat(counts.getOrDefault("ledger-2", 0L) + counts.getOrDefault("ledger-3", 0L))
        .isPositive();
  }

  @Test
  void linkStepReportsEndThatIsDownUntilItRestartsUnderTheRule() {
    startAttempt(LEDGER);
    awaitIncarnation(1);
    applyFault("kill", replaceField(KILL, "auto_restart", false));
    applyFault("ended", FaultStep.of(new LinkActions.Stall(Direction.BOTH)));
    applyFault("lasting", FaultStep.of(new LinkActions.Stall(Direction.BOTH)));
    api.revertFaults(ATTEMPT_ID, 0, "ended").join();

    applyFault("restart", FaultStep.of(new ProcessActions.Restart()));

    assertThat(api.listFaultEffects(ATTEMPT_ID, "ended").join())
        .containsExactly(StepEffect.ofProcess(LEDGER, 0));
    assertThat(api.listFaultEffects(ATTEMPT_ID, "lasting").join())
        .contains(StepEffect.ofProcess(LEDGER, 1));
  }

  @Test
  void confirmsSigtermBeforeTheExitAndRestartsAfterIt() {
    startAttempt(LEDGER);
    awaitIncarnation(1);
    applyFault("stop", STOP);

    applyFault(
        "term",
        replaceField(
            FaultStep.of(new ProcessActions.SendSignal(Signal.TERM, true)), "auto_restart", false));

    assertThat(getProcess().running()).isTrue();
    assertThat(getEffect("term")).isEqualTo(1);
    api.revertFaults(ATTEMPT_ID, 0, "stop").join();
    applyFault("restart", FaultStep.of(new ProcessActions.Restart()));
    assertThat(getEffect("restart")).isEqualTo(1);
  }

  @Test
  void diskStallThatBlocksNoThreadOfNativeServerHasNoEffect() {
    startShell();

    applyFault("stall", FaultStep.of(new DiskActions.Stall()));

    assertThat(getEffect("stall")).isZero();
  }

  @Test
  void writesLaunchFailureToProcessLog() {
    startAttempt("database-3");

    Path log = getRuntimeDirectory("database-3").resolve("output.log");
    waitUntil(() -> log.toFile().length() > 0);
    assertThat(log).hasContent("cannot start database-3: the server binary is missing");
    assertThat(getProcess().getUnplannedCount(UnplannedFault.Kind.EXITED)).isEqualTo(1);
  }

  @Test
  void stopsRestartingAProcessInACrashLoopAndReportsItsError() {
    // FakeAdapter gives a controller no cluster observer.
    startAttempt("controller");

    waitUntil(() -> !api.getAttempt(ATTEMPT_ID).join().failures().isEmpty());

    assertThat(api.getAttempt(ATTEMPT_ID).join().failures().get(0).description())
        .contains("crash loop", "controller exited with code 1", "UnsupportedOperationException");
    int incarnation = getProcess().incarnation();
    await().during(OBSERVATION_PERIOD).until(() -> getProcess().incarnation() == incarnation);
  }

  @Test
  void faultStartSurvivesRestartAndIsRefusedAfterStop() throws IOException {
    startAttempt(SHELL);
    assertThat(api.getAttempt(ATTEMPT_ID).join().faultBegan()).isFalse();

    api.recordFaultStart(ATTEMPT_ID).join();
    api.stopAttempt(GENERATION, ATTEMPT_ID, true).join();
    restartAgent();

    assertThat(api.getAttempt(ATTEMPT_ID).join().faultBegan()).isTrue();
    assertThatThrownBy(() -> api.recordFaultStart(ATTEMPT_ID).join())
        .hasMessageContaining("has been stopped");
  }

  @Test
  void deletesAttemptAlthoughNoFileCanBeWritten() throws IOException {
    startShell();
    Path attemptDirectory = getDataDirectory().resolve("attempts").resolve(ATTEMPT_ID);
    // A directory at a temporary file's path fails each write of that file, as a full disk does.
    Files.createDirectory(attemptDirectory.resolve("private/attempt.json.tmp"));
    Files.createDirectory(getDataDirectory().resolve("generation.json.tmp"));

    api.deleteAttempt(GENERATION + 1, ATTEMPT_ID).join();

    assertThat(attemptDirectory).doesNotExist();
  }

  @Test
  void restartedAgentResumesHarnessProcessWithHigherIncarnation() throws IOException {
    startAttempt(LEDGER);
    awaitIncarnation(1);

    restartAgent();

    assertThat(awaitIncarnation(2).getUnplannedCount(UnplannedFault.Kind.EXITED)).isEqualTo(1);
  }
}

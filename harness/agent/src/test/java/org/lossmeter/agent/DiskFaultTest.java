package org.lossmeter.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.lossmeter.control.BoundStep;
import org.lossmeter.control.PowerClock;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.WipeMode;
import org.lossmeter.settings.action.DiskActions;
import org.lossmeter.settings.action.ProcessActions;
import org.lossmeter.storage.PowerSupply;

class DiskFaultTest extends AgentFixture {
  private static final FaultStep POWER_CUT = FaultStep.of(new ProcessActions.PowerCut(true));
  private static final FaultStep RESTART = FaultStep.of(new ProcessActions.Restart());
  private static final FaultStep STALL = FaultStep.of(new DiskActions.Stall());

  private Path log;

  @BeforeEach
  void startAppender() throws IOException {
    startAgent();
    startAttempt(APPENDER);
    log = Path.of(awaitIncarnation(1).dataDirectory(), AppenderMain.LOG_FILE);
    awaitAcknowledgement();
  }

  @Test
  void powerCutUnderLoadRemovesNoAcknowledgedByte() throws IOException {
    for (int iteration = 0; iteration < 4; iteration++) {
      applyFault("cut-" + iteration, POWER_CUT);

      assertThat(Files.size(log)).isGreaterThanOrEqualTo(getAcknowledgedLength());

      applyFault("restart-" + iteration, RESTART);
      awaitAcknowledgement();
    }
  }

  @Test
  void powerCutRemovesUnsyncedBytesThatSurviveKill() throws IOException {
    applyFault("stall", STALL);
    waitUntil(() -> getEffect("stall") > 0 && Files.size(log) > getAcknowledgedLength() + 1000);

    applyFault("kill", KILL);
    assertThat(Files.size(log) - getAcknowledgedLength()).isGreaterThan(1000);

    applyFault("cut", POWER_CUT);
    assertThat(Files.size(log) - getAcknowledgedLength()).isBetween(0L, 11L);
  }

  @Test
  void powerIsOffFromTheFirstPartUntilTheKillOrACancellation() throws IOException {
    PowerSupply supply = new PowerSupply(log.getParent().getParent());

    removePower("cancelled");
    assertThat(supply.hasPower(1)).isFalse();
    assertThat(supply.hasPower(2)).isTrue();
    assertThat(readState(getProcess().pid())).isEqualTo('T');
    api.revertFaults(ATTEMPT_ID, 0, "cancelled").join();
    assertThat(supply.hasPower(1)).isTrue();
    awaitAcknowledgement();

    removePower("part");
    applyFault("cut", POWER_CUT);
    assertThat(supply.hasPower(1)).isTrue();
    assertThat(getProcess().unplannedCounts().values()).containsOnly(0L);
  }

  @Test
  void scheduledCutWaitsForItsTimeAndReportsWhenItTookEffect() throws IOException {
    long cutNanos = api.readPowerClock(ATTEMPT_ID).join().nanos() + 300_000_000;
    BoundStep part = new BoundStep("part", STOP, List.of(APPENDER), List.of());

    api.applyFault(ATTEMPT_ID, 0, part.withPowerRemoval(Map.of(APPENDER, cutNanos))).join();

    PowerClock clock = api.readPowerClock(ATTEMPT_ID).join();
    assertThat(clock.lastCutNanos()).isBetween(cutNanos, clock.nanos());
    assertThat(new PowerSupply(log.getParent().getParent()).hasPower(1)).isFalse();
    assertThat(readState(getProcess().pid())).isEqualTo('T');
  }

  @Test
  void powerCutRemovesTheBytesOfAFailedSync() throws IOException {
    applyFault("error", FaultStep.of(new DiskActions.Failure()));
    waitUntil(() -> getEffect("error") > 0 && Files.size(log) > getAcknowledgedLength() + 1000);

    applyFault("cut", POWER_CUT);

    assertThat(Files.size(log) - getAcknowledgedLength()).isBetween(0L, 11L);
  }

  @Test
  void restartedAgentDiscardsStaleSyncedLengthsAndDiskFaults() throws IOException {
    applyFault("stall", STALL);
    server.close();
    // After a real power loss, a memory-mapped file can hold its initial content.
    Files.write(getRuntimeDirectory(APPENDER).resolve("synced-lengths/log"), new byte[Long.BYTES]);
    startAgent();
    assertThat(getProcess().running()).isFalse();

    applyFault("cut", POWER_CUT);

    assertThat(Files.size(log)).isGreaterThanOrEqualTo(getAcknowledgedLength());
    applyFault("restart", RESTART);
    awaitAcknowledgement();
  }

  @Test
  void wipeGivesOldCorruptOrEmptyDisk() throws IOException {
    applyFault("snapshot", FaultStep.of(new DiskActions.Snapshot()));
    long lengthAfterSnapshot = Files.size(log);
    waitUntil(() -> getAcknowledgedLength() > lengthAfterSnapshot);
    applyFault("kill", KILL);

    wipeDisk(WipeMode.SNAPSHOT);
    byte[] restored = Files.readAllBytes(log);
    assertThat((long) restored.length).isBetween(1L, lengthAfterSnapshot);

    wipeDisk(WipeMode.CORRUPT);
    assertThat(Files.readAllBytes(log)).hasSameSizeAs(restored).isNotEqualTo(restored);

    wipeDisk(WipeMode.EMPTY);
    assertThat(log.getParent()).isEmptyDirectory();
  }

  @Test
  void wipeDamagesOnlyTheTailOfTheLog() throws IOException {
    applyFault("kill", KILL);
    byte[] expected = Files.readAllBytes(log);
    FaultStep wipe =
        replaceField(FaultStep.of(new DiskActions.Wipe(WipeMode.EMPTY, null)), "bytes", 10);

    applyFault("tear", replaceField(wipe, "wipe", WipeMode.TORN_TAIL));
    expected = Arrays.copyOf(expected, expected.length - 10);
    assertThat(log).hasBinaryContent(expected);

    applyFault("corrupt", replaceField(wipe, "wipe", WipeMode.CORRUPT_TAIL));
    expected[expected.length - 10] = (byte) ~expected[expected.length - 10];
    assertThat(log).hasBinaryContent(expected);
  }

  @Test
  void damagedTailExtendsIntoAnOlderLogFile() throws IOException {
    applyFault("kill", KILL);
    byte[] expected = Files.readAllBytes(log);
    Path newerLog = Files.write(log.resolveSibling(FakeAdapter.NEWER_LOG_FILE), new byte[3]);
    FaultStep wipe =
        replaceField(FaultStep.of(new DiskActions.Wipe(WipeMode.EMPTY, null)), "bytes", 10);

    applyFault("corrupt", replaceField(wipe, "wipe", WipeMode.CORRUPT_TAIL));
    expected[expected.length - 7] = (byte) ~expected[expected.length - 7];
    assertThat(log).hasBinaryContent(expected);
    assertThat(newerLog).hasBinaryContent(new byte[3]);

    applyFault("tear", replaceField(wipe, "wipe", WipeMode.TORN_TAIL));
    assertThat(log).hasBinaryContent(Arrays.copyOf(expected, expected.length - 7));
    assertThat(newerLog).isEmptyFile();
  }

  @Test
  void killFromOutsideAfterAWipeIsUnplanned() {
    applyFault("kill", KILL);
    wipeDisk(WipeMode.EMPTY);
    applyFault("restart", RESTART);

    ProcessHandle.of(awaitIncarnation(2).pid()).orElseThrow().destroyForcibly();

    waitUntil(() -> countUnplannedExits() > 0);
    assertThat(countUnplannedExits()).isEqualTo(1);
  }

  @Test
  void refusedWipeKeepsFiles() {
    assertThatThrownBy(() -> wipeDisk(WipeMode.EMPTY)).hasMessageContaining("while it runs");
    applyFault("kill", KILL);
    assertThatThrownBy(() -> wipeDisk(WipeMode.SNAPSHOT)).hasMessageContaining("earlier snapshot");

    assertThat(log).isNotEmptyFile();
  }

  private void removePower(String id) {
    api.applyFault(
            ATTEMPT_ID,
            0,
            new BoundStep(id, STOP, List.of(APPENDER), List.of()).withPowerRemoval(Map.of()))
        .join();
  }

  private long countUnplannedExits() {
    return getProcess().unplannedCounts().getOrDefault(UnplannedFault.Kind.EXITED, 0L);
  }

  private void wipeDisk(WipeMode mode) {
    applyFault(
        "wipe-" + mode,
        replaceField(FaultStep.of(new DiskActions.Wipe(WipeMode.EMPTY, null)), "wipe", mode));
  }

  private void awaitAcknowledgement() {
    long initialLength = getAcknowledgedLength();
    waitUntil(() -> getAcknowledgedLength() > initialLength);
  }

  private long getAcknowledgedLength() {
    return getRuntimeDirectory(APPENDER)
        .resolve(AppenderMain.ACKNOWLEDGEMENT_FILE)
        .toFile()
        .length();
  }
}

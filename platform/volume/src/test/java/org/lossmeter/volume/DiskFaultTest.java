package org.lossmeter.volume;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.process.Libc;

class DiskFaultTest extends VolumeFixture {
  private static final String SYNC = "printf first >log; exec sync log";
  private static final String SYNCHRONOUS_WRITE = "exec dd if=/dev/zero of=log count=1 oflag=dsync";

  /** A server that syncs in the background goes on acknowledging writes on a stalled disk. */
  @Test
  void writeDoesNotWaitForAStalledSyncOfItsFile() throws Exception {
    faults.setStalled(true);
    Process sync = startHeldSync(SYNC);

    Process writer = startScript("printf ' second' >>log");

    assertThat(writer.waitFor(20, TimeUnit.SECONDS)).isTrue();
    assertThat(sync.waitFor(200, TimeUnit.MILLISECONDS)).isFalse();
    faults.setStalled(false);
    assertThat(sync.waitFor()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {SYNC, SYNCHRONOUS_WRITE})
  void killEndsAProcessInAStalledSync(String script) throws Exception {
    runScript("touch log; sync .");
    faults.setStalled(true);
    Process sync = startHeldSync(script);

    sync.destroyForcibly();

    assertThat(sync.waitFor(20, TimeUnit.SECONDS)).isTrue();
    cutPower();
    assertThat(runScript("cat log")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {SYNC, SYNCHRONOUS_WRITE})
  void killOfTheVolumeFailsAStalledSyncAndIsReported(String script) throws Exception {
    faults.setStalled(true);
    Process sync = startHeldSync(script);
    assertThat(volume.hasFailed()).isFalse();

    Libc.kill((int) volume.getProcessId(), Libc.SIGKILL);

    assertThat(sync.waitFor()).isNotZero();
    await().until(volume::hasFailed);
    assertThatThrownBy(volume::syncFiles).isInstanceOf(IOException.class);
  }

  @Test
  void stoppedVolumeIsReportedAndAClosedOneIsNot() {
    Libc.kill((int) volume.getProcessId(), Libc.SIGSTOP);
    await().until(volume::hasFailed);

    volume.close();

    assertThat(volume.hasFailed()).isFalse();
  }

  @Test
  void delayAddsToEachSync() throws IOException {
    faults.setSyncDelay(Duration.ofMillis(300));
    long startNanos = System.nanoTime();

    runScript(SYNC);

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(300));
    assertThat(faults.getAffectedCount()).isEqualTo(1);
  }

  @Test
  void fullDiskRefusesOnlyWritesThatNeedSpace() throws IOException {
    mountVolume(Volume.WriteMode.WRITE_THROUGH);
    runScript("printf first >log");
    faults.setFull(true);

    runScript("printf FIRST 1<>log");
    assertThatThrownBy(() -> runScript("echo second | cat >>log"))
        .hasMessageContaining("No space left on device");

    assertThat(runScript("cat log; stat --file-system --format=' %a' .")).isEqualTo("FIRST 0");
    assertThat(faults.getAffectedCount()).isEqualTo(1);
    assertThat(faults.hasRefusedWithin(Duration.ofMinutes(1))).isTrue();
  }

  @Test
  void failedSyncMakesNothingDurable() throws IOException {
    runScript("touch log; sync .");
    faults.setFailing(true);

    assertThatThrownBy(() -> runScript(SYNC)).hasMessageContaining("Input/output error");

    assertThat(faults.getAffectedCount()).isEqualTo(1);
    cutPower();
    assertThat(runScript("cat log")).isEmpty();
  }

  /** The failed writes are in the pages 0 to 2, of which only page 1 changes again. */
  @Test
  void repeatedSyncSkipsThePagesOfAFailedOne() throws IOException {
    String write = "printf %s | dd of=log bs=1 seek=%s conv=notrunc status=none;";
    String read = "tr -d '\\0' <log";
    runScript(write.formatted("old", 0) + write.formatted("old", 4096) + "sync log");
    faults.setFailing(true);
    assertThatThrownBy(
            () ->
                runScript(
                    write.formatted("a", 1)
                        + write.formatted("b", 4097)
                        + write.formatted("c", 8192)
                        + "sync log"))
        .hasMessageContaining("Input/output error");
    faults.setFailing(false);

    runScript(write.formatted("d", 4099) + "sync log");

    assertThat(runScript(read)).isEqualTo("oadobddc");
    cutPower();
    assertThat(runScript(read)).isEqualTo("oldobdd");
  }

  @Test
  void faultsSpareTheAgentsOwnFiles() throws IOException {
    faults.setStalled(true);
    faults.setFull(true);
    faults.setFailing(true);

    DurableFiles.replace(volume.getLocalPath().resolve("settings"), new byte[] {'a'});

    assertThat(runScript("cat settings")).isEqualTo("a");
    assertThat(faults.getAffectedCount()).isZero();
  }

  /** Together, the files are larger than the volume's heap. */
  @Test
  void failedSyncsOfDeletedFilesLeaveNothingInMemory() throws IOException {
    faults.setFailing(true);

    runScript(
        "for index in $(seq 18); do dd if=/dev/zero of=snapshot bs=1M count=16 conv=fsync 2>/dev/null || rm snapshot; done");

    assertThat(volume.hasFailed()).isFalse();
    assertThat(faults.getAffectedCount()).isEqualTo(18);
  }
}

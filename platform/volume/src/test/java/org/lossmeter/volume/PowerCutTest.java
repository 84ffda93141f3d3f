package org.lossmeter.volume;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.storage.DiscardedWrites;

class PowerCutTest extends VolumeFixture {
  @Test
  void keepsExactlyTheSyncedBytes() throws IOException {
    runScript(
        """
        printf synced >appended; printf original >overwritten; printf old >rewritten
        printf short >extended; sync appended overwritten rewritten extended
        printf ' unsynced' >>appended
        printf NEW 1<>overwritten
        printf new >rewritten
        truncate -s 8192 extended
        printf never >created
        printf direct | dd of=synchronous oflag=dsync status=none
        """);

    // The kernel writes back a whole page, up to the end of its file.
    int expectedBytes = writeMode == Volume.WriteMode.WRITE_BACK ? 15 + 8 + 3 + 5 : 9 + 3 + 3 + 5;
    assertThat(cutPower()).isEqualTo(new DiscardedWrites(expectedBytes, 0));

    assertThat(runScript("paste -d, appended overwritten rewritten extended created synchronous"))
        .isEqualTo("synced,original,old,short,,direct");
  }

  @Test
  void fileThatStaysOpenKeepsExactlyTheSyncedBytes() throws IOException {
    startServer("os.write(log, b'synced'); os.fsync(log); os.write(log, b' unsynced')");
    supply.setPower(List.of(1), false);

    cutPower();

    supply.setPower(List.of(1), true);
    assertThat(runScript("cat log")).isEqualTo("synced");
  }

  /** Otherwise the 30 s until a write is durable would follow the kernel's own 30 s. */
  @Test
  void writeToAnOpenFileSoonReachesTheVolumeButIsNotDurable() throws IOException {
    runScript("touch log; sync .");
    startServer("os.write(log, b'unsynced')");

    await().until(() -> Files.size(backingDirectory.resolve("log")) == 8);

    assertThat(cutPower().byteCount()).isEqualTo(8);
    assertThat(runScript("cat log")).isEmpty();
  }

  @Test
  void syncOfTheVolumeKeepsAnOpenFile() throws IOException {
    startServer("os.write(log, b'content')");

    volume.syncFiles();
    cutPower();

    assertThat(runScript("cat log")).isEqualTo("content");
  }

  @Test
  void discardsADirectWriteThatNoSyncFollows() throws IOException {
    runScript("head -c 4096 /dev/zero | tr '\\0' f >log; sync log");
    runScript("dd if=/dev/zero of=log bs=4096 count=1 oflag=direct conv=notrunc");

    cutPower();

    assertThat(runScript("cat log")).isEqualTo("f".repeat(4096));
  }

  /** InnoDB syncs neither its doublewrite file nor, under O_DIRECT_NO_FSYNC, its tables. */
  @Test
  void syncOfAnyFileKeepsEarlierDirectWrites() throws IOException {
    runScript(
        """
        touch later; sync .
        dd if=/dev/zero of=direct bs=4096 count=1 oflag=direct
        dd if=/dev/zero of=buffered bs=4096 count=1
        printf record >log; sync log
        dd if=/dev/zero of=later bs=4096 count=1 oflag=direct
        """);

    cutPower();

    assertThat(runScript("stat --printf='%s ' direct buffered later")).isEqualTo("4096 0 0");
  }

  @Test
  void tornDirectWriteFollowsAllEarlierOnes() throws IOException {
    for (long seed = 0; seed < 8; seed++) {
      runScript(
          "rm -f 1 2 3; touch 1 2 3; sync .; for name in 1 2 3; do dd if=/dev/zero of=$name bs=1024 count=1 oflag=direct; done");

      volume.discardUnsyncedWrites(OptionalLong.of(seed));

      assertThat(runScript("stat --printf='%s ' 1 2 3"))
          .isIn("512 0 0", "1024 512 0", "1024 1024 512");
    }
  }

  @Test
  void syncCoversOnlyTheWritesBeforeIt() throws Exception {
    faults.setStalled(true);
    Process sync = startHeldSync("printf before >log; exec sync log");
    runScript("printf ' after' >>log");
    faults.setStalled(false);
    assertThat(sync.waitFor()).isZero();

    cutPower();

    assertThat(runScript("cat log")).isEqualTo("before");
  }

  @Test
  void runningSyncNeverCompletesAfterTheFlag() throws Exception {
    runScript("printf synced >log; sync log");
    faults.setSyncDelay(Duration.ofHours(1));
    Process sync = startHeldSync("printf ' unsynced' >>log; exec sync log");

    supply.setPower(List.of(1), false);
    faults.setSyncDelay(Duration.ZERO);

    assertThat(sync.waitFor(300, TimeUnit.MILLISECONDS)).isFalse();
    cutPower();
    assertThat(sync.waitFor()).isEqualTo(137);
    supply.setPower(List.of(1), true);
    assertThat(runScript("cat log")).isEqualTo("synced");
  }

  @Test
  void writeWaitsWithoutAnErrorUntilThePowerReturns() throws Exception {
    supply.setPower(List.of(2), false);
    runScript("printf first >log; sync log");
    supply.setPower(List.of(1), false);

    Process writer = startScript("printf ' second' >>log; exec sync log");

    assertThat(writer.waitFor(300, TimeUnit.MILLISECONDS)).isFalse();
    assertThat(backingDirectory.resolve("log")).hasContent("first");
    supply.setPower(List.of(1), true);
    assertThat(writer.waitFor()).isZero();
  }

  @Test
  void tornWriteKeepsWholeSectors() throws IOException {
    runScript("head -c 8192 /dev/zero | tr '\\0' o >page; sync page");
    runScript(
        "head -c 8192 /dev/zero | tr '\\0' n | dd of=page bs=8192 iflag=fullblock conv=notrunc");

    DiscardedWrites discarded = volume.discardUnsyncedWrites(OptionalLong.of(1));

    int keptBytes = 8192 - (int) discarded.byteCount();
    assertThat(discarded.tornCount()).isEqualTo(1);
    assertThat(keptBytes).isBetween(512, 8192 - 512);
    assertThat(keptBytes % 512).isZero();
    assertThat(runScript("cat page"))
        .isEqualTo("n".repeat(keptBytes) + "o".repeat(8192 - keptBytes));
  }

  @Test
  void fileThatReplacesAnotherIsNeverEmpty() throws IOException {
    runScript(
        "printf old >settings; sync settings; printf new >partial; mv partial settings; sync .");

    cutPower();

    assertThat(runScript("cat settings; ls")).isEqualTo("newsettings");
  }

  /** The periodic flush can precede one rename by chance, so there are several files. */
  @Test
  void openFileThatReplacesAnotherIsNeverEmpty() throws IOException {
    runScript("for name in a b c d e; do printf old >$name; sync $name; done");
    startServer(
        "[(os.write(os.open('partial', os.O_WRONLY | os.O_CREAT), b'new'),"
            + " os.rename('partial', name)) for name in 'abcde']");
    runScript("sync .");
    supply.setPower(List.of(1), false);

    cutPower();

    supply.setPower(List.of(1), true);
    assertThat(runScript("cat a b c d e")).isEqualTo("new".repeat(5));
  }

  /** Each rename makes its file's size durable, which commits only the earlier renames. */
  @Test
  void openFileWhoseRenameIsUncommittedLeavesTheOldFile() throws IOException {
    runScript("for name in a b c d e; do printf old >$name; done; sync a b c d e");
    suspendPeriodicCommits();
    startServer(
        "[(os.write(os.open('partial', os.O_WRONLY | os.O_CREAT), b'new'),"
            + " os.rename('partial', name)) for name in 'abcde']");
    supply.setPower(List.of(1), false);

    cutPower();

    supply.setPower(List.of(1), true);
    assertThat(runScript("cat a b c d e")).isEqualTo("new".repeat(4) + "old");
  }

  @Test
  void renameKeepsEveryEarlierWriteToAnOpenFileAndNoLaterOne() throws IOException {
    runScript("printf old >log; sync log");
    startServer(
        "file = os.open('partial', os.O_WRONLY | os.O_CREAT); os.write(file, b'a' * (8 << 20));"
            + " os.pwrite(file, b'end', 64 << 20); os.rename('partial', 'log');"
            + " os.pwrite(file, b'unsynced', (64 << 20) + 3); os.close(file)");
    runScript("sync .");
    supply.setPower(List.of(1), false);

    cutPower();

    supply.setPower(List.of(1), true);
    assertThat(runScript("tr -cd a <log | wc -c; tail -c 3 log")).isEqualTo((8 << 20) + "\nend");
  }

  @Test
  void changesOfNamesWithoutASyncAreUndone() throws IOException {
    runScript(
        """
        mkdir -p kept removed/inner; ln -s kept/table symbolic
        for name in kept/table removed/inner/file settings linked; do printf "$name" >$name; done
        chmod 640 settings; ln linked hard; printf new >partial
        sync kept/table removed/inner/file settings linked partial
        """);
    String listing = "find . -printf '%p %y %m %n %l\\n' | sort; find . -type f | sort | xargs cat";
    String expected = runScript(listing);
    suspendPeriodicCommits();
    runScript(
        """
        printf ' unsynced' >>kept/table; mv kept moved; rm moved/table symbolic hard linked
        rm -r removed; mv partial settings; ln settings second
        mkdir created; printf first >created/file; rm created/file; mkfifo created/file
        """);

    cutPower();

    assertThat(runScript(listing)).isEqualTo(expected);
  }

  /** PostgreSQL's fdatasync of its preallocated WAL is the case that commits nothing. */
  @ParameterizedTest
  @CsvSource({
    "true, ., true, log",
    "true, ., false, log",
    "printf new 1<>log, log, true, log",
    "printf new >>log, log, false, log",
    "touch new, new, false, log new",
    "truncate -s 1 log, log, false, log",
    "printf new 1<>log, log, false, log table"
  })
  void syncOfMetadataCommitsEveryEarlierChangeOfAName(
      String script, String syncedName, boolean syncsMetadata, String expectedNames)
      throws IOException {
    runScript("printf old >table; printf old >log; sync table log");
    suspendPeriodicCommits();
    runScript("rm table; " + script);

    try (FileChannel file = FileChannel.open(volume.getLocalPath().resolve(syncedName))) {
      file.force(syncsMetadata);
    }
    cutPower();

    assertThat(runScript("echo *")).isEqualTo(expectedNames);
  }

  @Test
  void changeOfANameIsCommittedPeriodically() throws IOException {
    runScript("printf old >table; sync table; rm table");

    await().atMost(Duration.ofSeconds(50)).until(() -> !listOpenFiles().contains("table"));
    cutPower();

    assertThat(runScript("ls")).isEmpty();
  }

  @Test
  void syncOfTheVolumeKeepsEveryFile() throws IOException {
    Files.writeString(volume.getLocalPath().resolve("installed"), "content");

    volume.syncFiles();
    cutPower();

    assertThat(volume.getLocalPath().resolve("installed")).hasContent("content");
  }

  @Test
  void oldestWritesBeyondTheLimitAreWrittenBack() throws IOException {
    int mebibytes = (WriteCache.MAX_UNDO_BYTES >> 20) + 8;
    runScript("truncate -s " + mebibytes + "M table; sync table");
    runScript("yes | dd of=table bs=1M count=" + mebibytes + " iflag=fullblock conv=notrunc");

    assertThat(cutPower().byteCount())
        .isBetween(WriteCache.MAX_UNDO_BYTES - (2L << 20), WriteCache.MAX_UNDO_BYTES + (1L << 20));

    assertThat(runScript("head -c 1 table; tail -c 4096 table | tr -d '\\0'")).isEqualTo("y");
  }

  /** A stall spares the syncs of this process. */
  private void suspendPeriodicCommits() {
    faults.setStalled(true);
  }

  /** Runs Python's {@code statements} on the file {@code log}, which then stays open. */
  private void startServer(String statements) throws IOException {
    String program =
        "import os; log = os.open('log', os.O_WRONLY | os.O_CREAT); %s; print('ready'); input()"
            .formatted(statements);
    Process server = startScript("exec python3 -I -u -c \"" + program + "\"");
    assertThat(server.inputReader().readLine()).isEqualTo("ready");
  }
}

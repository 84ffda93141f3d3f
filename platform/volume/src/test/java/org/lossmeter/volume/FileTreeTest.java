package org.lossmeter.volume;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.lossmeter.process.Commands;

class FileTreeTest extends VolumeFixture {
  private static final String OPERATIONS =
      """
      mkdir -p first/inner second
      printf data >first/inner/file; chmod 640 first/inner/file
      ln first/inner/file second/hard; ln -s ../first/inner/file second/symbolic
      printf ' more' >>second/hard
      mv first/inner first/moved; printf ' again' >>first/moved/file
      printf 0123456789 >cut; truncate -s 4 cut; truncate -s 6 cut
      printf replaced >target; printf source >source; mv source target
      mkdir empty; rmdir empty; rmdir first 2>/dev/null || true
      touch "$(printf 'n\\303\\251e')"; touch -d 2020-01-02 dated
      for index in $(seq 700); do echo "$index" >"second/$index"; done
      rm second/1*
      """;

  private static final String LISTING =
      """
      find . -mindepth 1 ! -type d -printf '%p %y %m %n %s %l\\n' | sort
      find . -type f | sort | xargs cat | cksum; date -r dated +%F
      """;

  @Test
  void behavesLikeTheHostsFilesystemAlsoAfterARemount() throws IOException {
    ProcessBuilder reference =
        new ProcessBuilder("sh", "-ec", OPERATIONS + LISTING)
            .directory(Files.createDirectory(directory.resolve("reference")).toFile());
    reference.environment().put("LC_ALL", "C");
    String expected = Commands.runProcess(reference, "the reference");

    assertThat(runScript(OPERATIONS + LISTING)).isEqualTo(expected);

    volume.syncFiles();
    cutPower();
    assertThat(runScript(LISTING)).isEqualTo(expected);
  }

  @Test
  void hardLinksShareTheirUnsyncedWrites() throws IOException {
    runScript(
        "printf synced >first; ln first second; sync second; printf ' lost' >>first; rm first");

    cutPower();

    assertThat(runScript("cat second")).isEqualTo("synced");
  }

  @Test
  void deletedFileWorksUntilItsLastCloseAndIsThenReleased() throws IOException {
    Process holder =
        startScript(
            "exec 3>spill-file 4<spill-file; rm spill-file; sync .; echo content >&3; cat <&4; read -r _ || true");
    assertThat(holder.inputReader().readLine()).isEqualTo("content");
    assertThat(listOpenFiles()).contains("spill-file");

    holder.getOutputStream().close();

    await().until(() -> !listOpenFiles().contains("spill-file"));
  }

  @Test
  void longNameIsTheCallersErrorAndNotTheVolumes() {
    assertThatThrownBy(() -> runScript("touch " + "n".repeat(256)))
        .hasMessageContaining("File name too long");

    assertThat(volume.hasFailed()).isFalse();
  }

  @Test
  void errorOfABackingFileEndsTheVolume() throws IOException {
    runScript("mkdir table");
    Files.delete(backingDirectory.resolve("table"));

    assertThatThrownBy(() -> runScript("touch table/file")).isInstanceOf(IOException.class);

    await().until(volume::hasFailed);
  }
}

package org.lossmeter.agent.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryDeletionTest {
  @TempDir Path directory;

  @Test
  void deletesEveryFileButNoLinkTarget() throws IOException {
    Path data = directory.resolve("data");
    for (int index = 0; index < 40; index++) {
      createLargeFile(data.resolve("node-" + index % 3).resolve("file-" + index));
    }
    Files.writeString(data.resolve("small"), "content");
    Path externalFile = createLargeFile(directory.resolve("external/file"));
    Files.createSymbolicLink(data.resolve("file-link"), externalFile);
    Files.createSymbolicLink(data.resolve("directory-link"), externalFile.getParent());

    DirectoryDeletion.deleteDirectory(data);

    assertThat(data).doesNotExist();
    assertThat(externalFile).hasSize(DirectoryDeletion.LARGE_FILE_BYTES);
  }

  private static Path createLargeFile(Path path) throws IOException {
    Files.createDirectories(path.getParent());
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(DirectoryDeletion.LARGE_FILE_BYTES);
    }
    return path;
  }
}

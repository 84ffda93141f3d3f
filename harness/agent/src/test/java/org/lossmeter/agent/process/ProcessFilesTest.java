package org.lossmeter.agent.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessFilesTest {
  @Test
  void measuresSparseImageByItsAllocatedBytes(@TempDir Path directory) throws IOException {
    ProcessFiles files = new ProcessFiles(directory.resolve("data"), directory.resolve("runtime"));
    files.createDirectories();
    byte[] content = new byte[1 << 20];
    new Random(1).nextBytes(content);
    try (RandomAccessFile image =
        new RandomAccessFile(files.dataDirectory().resolve("disk image").toFile(), "rws")) {
      image.write(content);
      image.setLength(9L << 30);
    }

    assertThat(files.measureData()).isBetween(1L << 20, 8L << 20);
  }
}

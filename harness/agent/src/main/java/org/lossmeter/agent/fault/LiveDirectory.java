package org.lossmeter.agent.fault;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.IOUtils;

/** Copies the directory of a running process, which appends to, replaces and deletes its files. */
final class LiveDirectory {
  private static final int MAX_ATTEMPT_COUNT = 100;
  private static final int BUFFER_BYTES = 256 << 10;

  private LiveDirectory() {}

  /**
   * Replaces {@code target}. All files are opened before the first is copied, so the copy has every
   * file that its checkpoint refers to.
   */
  static void copyFiles(Path source, Path target) throws IOException {
    FileUtils.deleteDirectory(target.toFile());
    Files.createDirectories(target);
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      Map<Path, InputStream> inputs = new HashMap<>();
      try {
        if (openFiles(source, inputs)) {
          for (Map.Entry<Path, InputStream> file : inputs.entrySet()) {
            Path copy = target.resolve(source.relativize(file.getKey()));
            try (FileOutputStream output = FileUtils.openOutputStream(copy.toFile())) {
              IOUtils.copy(file.getValue(), output, BUFFER_BYTES);
            }
          }
          return;
        }
      } finally {
        inputs.values().forEach(IOUtils::closeQuietly);
      }
    }
    throw new IOException(
        "the files of " + source + " changed during each of " + MAX_ATTEMPT_COUNT + " listings");
  }

  /** Returns false if a file was created or deleted meanwhile. */
  private static boolean openFiles(Path directory, Map<Path, InputStream> inputs)
      throws IOException {
    try {
      for (Path file : listFiles(directory)) {
        inputs.put(file, Files.newInputStream(file));
      }
      return listFiles(directory).equals(inputs.keySet());
    } catch (NoSuchFileException deleted) {
      return false;
    }
  }

  private static Set<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).collect(Collectors.toSet());
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}

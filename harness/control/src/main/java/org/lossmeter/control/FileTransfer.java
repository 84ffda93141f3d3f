package org.lossmeter.control;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** What both ends of a file transfer with an agent share. */
public final class FileTransfer {
  public static final int CHUNK_BYTES = 1 << 20;
  public static final String CHECKSUMS_FILE = "SHA256SUMS";

  private FileTransfer() {}

  /** Resolves {@code name} and refuses a result outside {@code parent}. */
  public static Path resolveInside(Path parent, String name) throws IOException {
    Path base = parent.toAbsolutePath().normalize();
    Path path = base.resolve(name).normalize();
    if (!path.startsWith(base) || path.equals(base)) {
      throw new IOException("the file name \"" + name + "\" leaves its directory");
    }
    return path;
  }

  /** Returns the relative paths of the files at most two levels below {@code parent}, sorted. */
  public static List<String> listNames(Path parent) throws IOException {
    if (!Files.exists(parent)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(parent, 2)) {
      return paths
          .filter(Files::isRegularFile)
          .map(path -> parent.relativize(path).toString())
          .sorted()
          .toList();
    }
  }
}

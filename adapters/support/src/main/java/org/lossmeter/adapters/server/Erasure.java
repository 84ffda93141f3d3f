package org.lossmeter.adapters.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.Stream;
import org.lossmeter.settings.ProcessConfiguration;

/** Erases a dead server's data, and checks the result. */
final class Erasure {
  /** Tells the old files from those of a new installation, which have the same names. */
  private static final FileTime OLD_FILE_TIME = FileTime.fromMillis(86_400_000);

  private Erasure() {}

  /** Throws if an old file remains that is not configuration, from which data could return. */
  static void eraseData(ServerSetup setup, ProcessConfiguration node, ServerDirectory directory)
      throws IOException {
    Path root = directory.resolveLocalPath("");
    for (Path file : listDataFiles(setup, root)) {
      Files.setLastModifiedTime(file, OLD_FILE_TIME);
    }
    setup.eraseData(node, directory);
    for (Path file : listDataFiles(setup, root)) {
      if (Files.getLastModifiedTime(file).equals(OLD_FILE_TIME)) {
        throw new IOException(
            "the wipe of %s left its file %s".formatted(node.name(), root.relativize(file)));
      }
    }
  }

  private static List<Path> listDataFiles(ServerSetup setup, Path root) throws IOException {
    try (Stream<Path> files = Files.walk(root)) {
      return files
          .filter(file -> Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS))
          .filter(file -> !setup.isConfigurationFile(root.relativize(file)))
          .toList();
    }
  }
}

package org.lossmeter.settings;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.lossmeter.common.UsageException;

/**
 * Writes a capture's lines to files, so that the servers' own programs resolve them as they do the
 * user's. The files last until this process exits.
 */
final class CapturedFiles {
  private record Content(String name, List<String> lines) {}

  private static final Map<Content, String> PATHS = new ConcurrentHashMap<>();

  private CapturedFiles() {}

  /** Returns {@code files} with the captured settings of the trial's node {@code node}. */
  static ConfigurationFiles addCapture(
      ConfigurationFiles files, ClusterCapture capture, TrialSettings settings, String node) {
    DatabaseSettings database = settings.database();
    if (!capture.type().equals(database.type()) || capture.nodes().size() != database.nodes()) {
      throw new UsageException(
          "the capture %s needs database.type: %s and database.nodes: %d, but they are %s and %d"
              .formatted(
                  files.capture(),
                  capture.type(),
                  capture.nodes().size(),
                  database.type(),
                  database.nodes()));
    }
    ClusterCapture.Node captured =
        capture.nodes().get(settings.describeTopology().listNames(Role.DATABASE).indexOf(node));
    // Messages and reports name a setting's origin by the name of its file.
    String name = ("capture of " + capture.formatDate()).replaceAll("[^\\w -]", "");
    return files
        .withServer(
            Stream.concat(files.server().stream(), Stream.of(writeFile(name, captured.server())))
                .toList())
        .withFailoverTool(
            captured.failoverTool().isEmpty()
                ? files.failoverTool()
                : List.of(writeFile(name, captured.failoverTool())));
  }

  private static String writeFile(String name, List<String> lines) {
    return PATHS.compute(
        new Content(name, lines),
        (content, path) ->
            path != null && Files.exists(Path.of(path)) ? path : createFile(content));
  }

  /** A server's program may run as another user. */
  private static String createFile(Content content) {
    try {
      Path directory = Files.createTempDirectory("lossmeter-capture");
      directory.toFile().deleteOnExit();
      Path file = Files.write(directory.resolve(content.name()), content.lines());
      file.toFile().deleteOnExit();
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
      return file.toString();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the captured settings to a temporary file", e);
    }
  }
}

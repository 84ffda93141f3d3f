package org.lossmeter.settings;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.filter.FilteringParserDelegate;
import com.fasterxml.jackson.core.filter.JsonPointerBasedFilter;
import com.fasterxml.jackson.core.filter.TokenFilter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.lossmeter.common.Json;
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
    int index = settings.describeTopology().listNames(Role.DATABASE).indexOf(node);
    ClusterCapture.Node captured = capture.nodes().get(index);
    // Messages and reports name a setting's origin by the name of its file.
    String name = ("capture of " + capture.formatDate()).replaceAll("[^\\w -]", "");
    Path source = Path.of(Objects.requireNonNull(files.capture()));
    String serverFile =
        writeFile(name, alignLines(captured.server(), source, "/nodes/" + index + "/server"));
    return files
        .withServer(Stream.concat(files.server().stream(), Stream.of(serverFile)).toList())
        .withFailoverTool(
            captured.failoverTool().isEmpty()
                ? files.failoverTool()
                : List.of(
                    writeFile(
                        name,
                        alignLines(
                            captured.failoverTool(),
                            source,
                            "/nodes/" + index + "/failover_tool"))));
  }

  /**
   * Inserts empty lines, so that each of {@code lines} has the line number that it has in the array
   * at {@code pointer} of {@code source}.
   */
  private static List<String> alignLines(List<String> lines, Path source, String pointer) {
    List<String> aligned = new ArrayList<>();
    Iterator<String> remaining = lines.iterator();
    try (JsonParser parser =
        new FilteringParserDelegate(
            Json.getMapper().createParser(source.toFile()),
            new JsonPointerBasedFilter(pointer),
            TokenFilter.Inclusion.ONLY_INCLUDE_ALL,
            /* allowMultipleMatches= */ false)) {
      while (remaining.hasNext() && parser.nextToken() != null) {
        if (parser.currentToken().isScalarValue()) {
          while (aligned.size() + 1 < parser.currentTokenLocation().getLineNr()) {
            aligned.add("");
          }
          aligned.add(remaining.next());
        }
      }
    } catch (IOException e) {
      throw new UsageException("cannot read the capture " + source + ": " + e.getMessage(), e);
    }
    remaining.forEachRemaining(aligned::add);
    return aligned;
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
      Path directory = CaptureDirectory.createSubdirectory();
      directory.toFile().deleteOnExit();
      Path file = Files.write(directory.resolve(content.name()), content.lines());
      file.toFile().deleteOnExit();
      Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
      return file.toString();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the captured settings to a temporary file", e);
    }
  }
}

package org.lossmeter.adapters.configuration;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lossmeter.common.UsageException;

/**
 * One stripped line of a configuration file. No message quotes {@code text}, which may hold a
 * secret.
 *
 * @param depth the number of include directives that led to {@code file}
 */
public record SourceLine(Path file, int number, String text, int depth) {
  private static final int MAX_DEPTH = 10;

  public static List<SourceLine> readLines(Path file, int depth) {
    try {
      // Comments may be in any encoding, so malformed input is replaced.
      String content = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
      // The servers end a line only at a line feed, and do not skip a byte order mark.
      List<String> lines = List.of(content.split("\n", -1));
      if (content.isEmpty() && depth == 0) {
        throw new UsageException(file + " is empty");
      }
      return IntStream.range(0, lines.size())
          .mapToObj(index -> new SourceLine(file, index + 1, lines.get(index).strip(), depth))
          .filter(line -> !line.text.isEmpty() && !line.text.startsWith("#"))
          .toList();
    } catch (IOException e) {
      throw new UsageException(
          "cannot read the configuration file %s: %s"
              .formatted(maskPassword(file.toString()), maskPassword(e.toString())));
    }
  }

  public List<SourceLine> readIncludedFile(Path included) {
    if (depth == MAX_DEPTH) {
      throw createError("includes are nested more than " + MAX_DEPTH + " deep");
    }
    return readLines(included, depth + 1);
  }

  /**
   * Returns the files of {@code directory} that end in {@code suffix} and are not hidden, sorted by
   * name.
   */
  public List<Path> listIncludedFiles(String directory, String suffix) {
    try (Stream<Path> files = Files.list(file.resolveSibling(directory))) {
      return files
          .filter(path -> path.toString().endsWith(suffix) && !path.toFile().isHidden())
          .sorted()
          .toList();
    } catch (IOException e) {
      throw new UsageException(
          formatLocation() + ": cannot list the directory: " + maskPassword(e.toString()));
    }
  }

  /** Masks what follows a URL's scheme or user name in {@code text}, which ends with a path. */
  public static String maskPassword(String text) {
    return text.replaceFirst("(?s):(/|(?=\\S+@)).*", ":***");
  }

  public String formatLocation() {
    return file + ", line " + number;
  }

  public UsageException createError(String problem) {
    return new UsageException(formatLocation() + ": " + problem);
  }
}

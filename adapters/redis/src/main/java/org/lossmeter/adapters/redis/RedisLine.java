package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.lossmeter.adapters.configuration.SourceLine;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.common.UsageException;

/**
 * One directive of redis.conf or sentinel.conf, which the server gets as it was written.
 *
 * @param location its file and line, or its entry of {@code database.settings}
 */
record RedisLine(String text, String location) {
  private static final Pattern SYNTAX = Pattern.compile("([\"']?)([A-Za-z][\\w.-]*)\\1\\s+(.*)");

  /** A quote can open within an argument, and its closing quote must end that argument. */
  private static final Pattern BALANCED_QUOTES =
      Pattern.compile(
          "(?:[^\"']++|(?:\"(?:[^\"\\\\]++|\\\\.)*+\"|'(?:[^'\\\\]++|\\\\'?+)*+')(?!\\S))*+");

  private static final int MAX_INCLUDE_DEPTH = 10;

  /** Prints the files that match $2 from the directory $1, as glob(3) does for the server. */
  private static final String GLOB_SCRIPT =
      "LC_ALL=C IFS=; case $2 in /*) ;; *) cd \"$1\" 2>/dev/null || exit 0;; esac;"
          + " for file in $2; do [ ! -e \"$file\" ] || printf '%s\\n' \"$file\"; done";

  RedisLine {
    // An escape sequence in a name would hide it from isIsolated. The text may hold a secret.
    if (!SYNTAX.matcher(text).matches()) {
      throw new UsageException(location + ": expected a name and a value, in UTF-8");
    }
  }

  static RedisLine of(String name, String value, String location) {
    return new RedisLine(name + " " + (value.isBlank() ? "\"\"" : value), location);
  }

  /**
   * Returns the directives of {@code files}, with those of their includes in place. The server
   * cannot do this, because it opens log files and loads modules when it reads a configuration.
   */
  static List<RedisLine> readFiles(List<String> files) throws IOException {
    List<RedisLine> lines = new ArrayList<>();
    for (String file : files) {
      appendFiles(List.of(Path.of(file)), Path.of(file).resolveSibling(""), 0, lines);
    }
    return lines;
  }

  /** Returns what a trial's process gets for the user's {@code lines}. */
  static List<RedisLine> selectApplied(List<RedisLine> lines) {
    lines.forEach(RedisLine::checkIsolation);
    return Stream.concat(
            lines.stream().filter(line -> !line.isIsolated()),
            RenamedCommands.listDisablingLines(lines).stream())
        .toList();
  }

  /** Returns the canonical name. */
  String getName() {
    return RedisFormat.INSTANCE.normalizeName(SYNTAX.matcher(text).replaceFirst("$2"));
  }

  /** Returns the arguments as written. An inline command has the same syntax. */
  String getArguments() {
    return SYNTAX.matcher(text).replaceFirst("$3");
  }

  /** Returns the arguments, without the quotes of a single one. */
  String getValue() {
    return getArguments().replaceFirst("^([\"'])([^\"']*)\\1$", "$2");
  }

  /** Returns the arguments without quotes; one with a space counts as several. */
  List<String> listWords() {
    return List.of(getValue().replaceAll("[\"']", "").split("\\s+", -1));
  }

  /** Returns whether the directive is known to set only an identity or an outside resource. */
  boolean isIsolated() {
    return RedisFormat.INSTANCE.isIsolated(getName());
  }

  /** Throws if the directive can be neither dropped nor passed to a server. */
  void checkIsolation() {
    checkQuotes();
    if (isIsolated()) {
      return;
    }
    if (RedisFormat.INSTANCE.isOverridden(getName(), "")) {
      throw createError(
          getName() + " is unknown to lossmeter, and may set an address, a path or a secret");
    }
    if (RedisFormat.INSTANCE.isOverridden(getName(), getValue())) {
      throw createError(getName() + " takes no path, URL, password or trailing comment");
    }
  }

  /** Throws if a server cannot split the directive into arguments, and so would not start. */
  void checkQuotes() {
    if (!BALANCED_QUOTES.matcher(getArguments()).matches()) {
      throw createError(getName() + " has unbalanced quotes");
    }
  }

  UsageException createError(String problem) {
    return new UsageException(location + ": " + problem);
  }

  /**
   * Appends the files of one include, which the server reads as one text. Returns the server's
   * working directory afterwards, from which includes start.
   */
  private static Path appendFiles(
      List<Path> files, Path initialDirectory, int depth, List<RedisLine> lines)
      throws IOException {
    Path directory = initialDirectory;
    boolean afterInclude = false;
    for (SourceLine source :
        files.stream().flatMap(file -> SourceLine.readLines(file, depth).stream()).toList()) {
      RedisLine line =
          new RedisLine(source.text(), source.file().getFileName() + ", line " + source.number());
      if (line.getName().equals("include")) {
        if (depth == MAX_INCLUDE_DEPTH) {
          throw line.createError("includes are nested more than " + MAX_INCLUDE_DEPTH + " deep");
        }
        // The server skips such a pattern, but here it means that the user's files are incomplete.
        Path parent = directory.resolve(line.getValue().replaceFirst("[^/]*([*?\\[].*)?$", ""));
        if (!Files.isDirectory(parent)) {
          throw line.createError(
              "the included directory "
                  + SourceLine.maskPassword(parent.toString())
                  + " does not exist; copy it here, or create it if it is empty");
        }
        directory =
            appendFiles(expandPattern(directory, line.getValue()), directory, depth + 1, lines);
        afterInclude = true;
        continue;
      }
      if (line.getName().equals("dir")) {
        directory = directory.resolve(line.getValue());
      } else if (line.getName().equals("save") && afterInclude) {
        // The server accumulates save points only until an include ends.
        lines.removeIf(earlier -> earlier.getName().equals("save"));
      }
      lines.add(line);
    }
    return directory;
  }

  private static List<Path> expandPattern(Path directory, String pattern) throws IOException {
    String names =
        pattern.matches(".*[*?\\[].*")
            ? ServerPrograms.runProgram(
                List.of("sh", "-c", GLOB_SCRIPT, "glob", directory.toString(), pattern))
            : pattern;
    return names.lines().map(directory::resolve).toList();
  }
}

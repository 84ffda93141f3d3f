package org.lossmeter.adapters.mysql;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapters.configuration.SourceLine;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.ConfigurationFiles;

/**
 * Lists the options in a user's files. The server resolves includes, groups and quoting. The files'
 * lines only tell where each option was written.
 */
final class OptionFiles {
  private static final Pattern INCLUDE = Pattern.compile("!\\s*include(dir)?\\s+(.+)");

  /** A group whose name starts with one that a server reads. The rest may be a group suffix. */
  private static final Pattern SERVER_GROUP =
      Pattern.compile(
          "(?i)\\[\\s*(?:(?:mysqld|mariadbd?)(?:-\\d+\\.\\d+)?|server|client-server|galera|mysql_cluster)([^\\]]*?)\\s*].*");

  /** The groups of that form that belong to the vendors' other programs. */
  private static final Pattern TOOL_GROUP =
      Pattern.compile(
          "(?i)\\[\\s*((mysqld|mariadbd?)[-_](safe|multi)|mysqldump(slow)?|mariadb-(access|admin|backup|binlog|check|client|conv"
              + "|convert-table-format|dump|dumpslow|find-rows|hotcopy|import|install-db|plugin|secure-installation|setpermission"
              + "|show|slap|test|tzinfo-to-sql|upgrade))\\s*].*");

  /** MySQL prints this for every option whose name starts with password. */
  private static final String MASKED_ARGUMENT = "password=*****";

  private static final Pattern MASKED_LINE = Pattern.compile("(password[-_][^#]*).*");

  private OptionFiles() {}

  static List<ServerOption> readOptions(ServerProgram server, ConfigurationFiles files) {
    List<SourceLine> allLines = new ArrayList<>();
    List<ServerOption> options = new ArrayList<>();
    for (String name : files.server()) {
      if (server.flavor() instanceof MysqlFlavor && PersistedVariables.isPersistedFile(name)) {
        continue;
      }
      Path file = Path.of(name);
      List<SourceLine> lines = expandIncludes(file, SourceLine.readLines(file, 0));
      allLines.addAll(lines);
      options.addAll(
          locateOptions(
              server.printDefaults(file, Objects.requireNonNullElse(files.groupSuffix(), "")),
              file,
              lines));
    }
    checkGroupSuffix(files.groupSuffix(), allLines);
    return options;
  }

  /**
   * Throws for a missing file, which the server would skip although the user's machines may have
   * it.
   */
  private static List<SourceLine> expandIncludes(Path mainFile, List<SourceLine> lines) {
    List<SourceLine> expanded = new ArrayList<>();
    for (SourceLine line : lines) {
      Matcher include = INCLUDE.matcher(line.text());
      if (!include.matches()) {
        expanded.add(line);
        continue;
      }
      Path target = mainFile.resolveSibling(include.group(2));
      for (Path file :
          include.group(1) == null
              ? List.of(target)
              : line.listIncludedFiles(target.toString(), ".cnf")) {
        expanded.addAll(expandIncludes(mainFile, line.readIncludedFile(file)));
      }
    }
    return expanded;
  }

  private static List<ServerOption> locateOptions(
      String printedArguments, Path file, List<SourceLine> lines) {
    List<ServerOption> options = new ArrayList<>();
    List<SourceLine> laterLines = lines;
    Iterator<String> maskedArguments =
        lines.stream()
            .map(line -> MASKED_LINE.matcher(line.text()))
            .filter(Matcher::matches)
            .map(line -> line.group(1).replaceAll("[\\s\"']", ""))
            .iterator();
    for (String printed : splitArguments(printedArguments, lines)) {
      String argument =
          printed.equals(MASKED_ARGUMENT) && maskedArguments.hasNext()
              ? maskedArguments.next()
              : printed;
      String[] parts = argument.split("=", 2);
      String value = parts.length == 2 ? parts[1] : null;
      Pattern source =
          Pattern.compile(
              Pattern.quote(parts[0])
                  + (value == null ? "" : "\\s*=\\s*[\"']?" + Pattern.quote(value) + "[\"']?")
                  + "\\s*(#.*)?");
      laterLines =
          laterLines.stream().anyMatch(line -> source.matcher(line.text()).matches())
              ? laterLines
              : lines;
      laterLines =
          laterLines.stream().dropWhile(line -> !source.matcher(line.text()).matches()).toList();
      String origin =
          laterLines.isEmpty()
              ? String.valueOf(file.getFileName())
              : laterLines.get(0).file().getFileName() + ", line " + laterLines.get(0).number();
      if (!parts[0].matches("[A-Za-z][\\w.-]*")) {
        throw new UsageException(origin + ": expected name or name = value");
      }
      options.add(new ServerOption(parts[0], value, origin));
    }
    return options;
  }

  /**
   * The server prints its arguments without quotes, so only a source line shows that " --" is
   * inside a value.
   */
  private static List<String> splitArguments(String printedArguments, List<SourceLine> lines) {
    Deque<String> arguments = new ArrayDeque<>();
    for (String piece :
        Pattern.compile(" --").splitAsStream(" " + printedArguments).skip(1).toList()) {
      String previousName = arguments.isEmpty() ? null : arguments.getLast().split("=", 2)[0];
      String pieceStart = " --" + piece.split("[^\\w-]", 2)[0];
      boolean continuation =
          previousName != null
              && lines.stream()
                  .map(line -> line.text().replaceFirst("^([^\"'#]*)#.*", "$1").replace("\\s", " "))
                  .anyMatch(text -> text.startsWith(previousName) && text.contains(pieceStart));
      arguments.add(continuation ? arguments.removeLast() + " --" + piece : piece);
    }
    return List.copyOf(arguments);
  }

  private static void checkGroupSuffix(@Nullable String groupSuffix, List<SourceLine> lines) {
    boolean found = "".equals(groupSuffix);
    for (SourceLine line : lines) {
      Matcher group = SERVER_GROUP.matcher(line.text());
      if (!group.matches() || group.group(1).isEmpty()) {
        continue;
      }
      if (groupSuffix == null && !TOOL_GROUP.matcher(line.text()).matches()) {
        throw line.createError(
            "a server reads this group only with --defaults-group-suffix; set group_suffix beside server in the local configuration to \"%s\", or to \"\" to skip the group"
                .formatted(group.group(1)));
      }
      found |= group.group(1).equalsIgnoreCase(groupSuffix);
    }
    if (groupSuffix != null && !found) {
      throw new UsageException(
          "group_suffix is \"%s\", but the server files have no group such as [mysqld%s]"
              .formatted(groupSuffix, groupSuffix));
    }
  }
}

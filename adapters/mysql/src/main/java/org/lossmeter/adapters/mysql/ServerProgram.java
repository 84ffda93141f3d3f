package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.agrona.IoUtil;
import org.apache.commons.io.function.Uncheck;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.common.UsageException;

/** Asks the server program how it interprets options. No call starts a server or leaves a file. */
record ServerProgram(Path path, Flavor flavor) {
  private static final Pattern OPTION_NAME = Pattern.compile("(?m)^  (?:-., )?--([\\w-]+)");
  private static final Pattern VARIABLE_ROW = Pattern.compile("(?m)^([a-z][\\w-]*) +(.*)$");
  private static final Pattern INVALID_VALUE =
      Pattern.compile("\\[ERROR].*Error while setting value '.*' to '([\\w-]+)'");
  private static final Pattern UNKNOWN_OPTION =
      Pattern.compile("\\[ERROR].* unknown (?:variable|option) '(?:--)?([^=']*)");

  private static final Path PACKAGE_BASE_DIRECTORY = Path.of("/usr");

  /** The default datadir of the DEB and RPM layouts. */
  private static final Path PACKAGE_DATA_DIRECTORY = Path.of("/var/lib/mysql");

  /**
   * Returns the arguments that the server takes from {@code file}, as it prints them. They may hold
   * secrets.
   */
  String printDefaults(Path file, String groupSuffix) {
    List<String> command =
        new ArrayList<>(
            List.of(
                "env", "--chdir=" + file.getParent(), path.toString(), "--defaults-file=" + file));
    if (!groupSuffix.isEmpty()) {
      command.add("--defaults-group-suffix=" + groupSuffix);
    }
    command.add("--print-defaults");
    String heading = path + " would have been started with the following arguments:";
    String output;
    try {
      output = ServerPrograms.runProgram(command);
    } catch (IOException e) {
      throw new UsageException(
          "%s cannot read %s: %s".formatted(flavor.getServerProgram(), file, extractOutput(e)), e);
    }
    if (!output.startsWith(heading)) {
      throw new UsageException(
          "%s skips a part of %s: %s"
              .formatted(flavor.getServerProgram(), file, output.lines().findFirst().orElse("")));
    }
    return output.substring(heading.length()).strip();
  }

  /** Returns the names of the built-in options, in the notation of {@link OptionPolicy}. */
  NavigableSet<String> listOptionNames() {
    return OPTION_NAME
        .matcher(runProgram(List.of(), "--help"))
        .results()
        .map(match -> OptionPolicy.INSTANCE.normalizeName(match.group(1)))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * Returns the variables of a server with {@code options}, including those of the plug-ins that it
   * finds.
   */
  ServerVariables resolveVariables(List<ServerOption> options) {
    String help = runProgram(options, "--help");
    Map<String, String> values = new LinkedHashMap<>();
    VARIABLE_ROW
        .matcher(help.substring(help.indexOf("\n-----") + 1))
        .results()
        .forEach(
            row ->
                values.put(
                    row.group(1).replace('-', '_'),
                    switch (row.group(2)) {
                      case "TRUE" -> "ON";
                      case "FALSE", "(No default value)" -> "OFF";
                      // MariaDB prints the argument that skip-log-bin stands for.
                      case "0" -> row.group(1).equals("log-bin") ? "OFF" : "0";
                      default -> row.group(2);
                    }));
    return ServerVariables.normalizeNames(values);
  }

  /**
   * Returns the absolute datadir: the default and a relative value both depend on basedir. The
   * program must not resolve it, because even {@code --help} creates a test file there.
   */
  Path resolveDataDirectory(List<ServerOption> options) {
    Optional<Path> stated =
        ServerOption.findLast(options, "datadir").map(ServerOption::value).map(Path::of);
    if (stated
        .filter(
            directory ->
                directory.isAbsolute() || directory.startsWith(".") || directory.startsWith(".."))
        .isPresent()) {
      return stated.get().toAbsolutePath();
    }
    if (stated.isEmpty() && resolveBaseDirectory(List.of()).equals(PACKAGE_BASE_DIRECTORY)) {
      return PACKAGE_DATA_DIRECTORY;
    }
    return resolveBaseDirectory(options).resolve(stated.orElse(Path.of("data")));
  }

  private Path resolveBaseDirectory(List<ServerOption> options) {
    return Path.of(
        resolveVariables(ServerOption.findLast(options, "basedir").stream().toList())
            .getText("basedir"));
  }

  /** Throws a {@link UsageException} if the server would refuse to start with {@code options}. */
  void validateOptions(List<ServerOption> options) {
    runProgram(options, flavor.getValidationOption());
  }

  private String runProgram(List<ServerOption> options, String action) {
    // The server tests the data directory's case sensitivity, and takes a failure for a lack of it.
    Path dataDirectory = Uncheck.get(() -> Files.createTempDirectory("lossmeter-mysql"));
    try {
      return runProgram(options, List.of("--datadir=" + dataDirectory, "--verbose", action));
    } finally {
      IoUtil.delete(dataDirectory.toFile(), true);
    }
  }

  private String runProgram(List<ServerOption> options, List<String> arguments) {
    List<String> command = new ArrayList<>(List.of(path.toString(), "--no-defaults"));
    command.addAll(arguments);
    options.forEach(option -> command.add(option.formatArgument()));
    String output;
    try {
      output = ServerPrograms.runProgram(command);
    } catch (IOException e) {
      // The cause quotes every value.
      throw new UsageException(describeRefusal(options, extractOutput(e)));
    }
    // An invalid option of a plug-in, such as InnoDB or semi-sync, only disables that plug-in.
    if (INVALID_VALUE.matcher(output).find()) {
      throw new UsageException(describeRefusal(options, output));
    }
    return output;
  }

  private String describeRefusal(List<ServerOption> options, String output) {
    Matcher invalid = INVALID_VALUE.matcher(output);
    if (invalid.find()) {
      String name = OptionPolicy.INSTANCE.normalizeName(invalid.group(1));
      List<ServerOption> candidates =
          options.stream()
              .filter(
                  option -> option.getVariableName().equals(ServerVariables.normalizeName(name)))
              .filter(option -> output.contains("value '" + option.value() + "'"))
              .toList();
      return "%s has a value that %s does not accept for '%s'"
          .formatted(
              candidates.isEmpty() ? "an option" : candidates.get(0),
              flavor.getServerProgram(),
              name);
    }
    Matcher unknown = UNKNOWN_OPTION.matcher(output);
    if (!unknown.find()) {
      String errors =
          output
              .lines()
              .filter(line -> !line.matches(".*\\[(Warning|Note|System)].*"))
              .takeWhile(line -> !line.contains("  Ver "))
              .limit(3)
              .collect(Collectors.joining(" "));
      return flavor.getServerProgram() + " refuses its options: " + errors;
    }
    String name = unknown.group(1);
    return options.stream()
            .filter(option -> option.name().equals(name))
            .map(ServerOption::toString)
            .findFirst()
            .orElse(name)
        + " is not an option of "
        + path
        + (name.contains("semi")
            ? "; if your servers ran INSTALL PLUGIN, add plugin_load_add in a second file"
            : "");
  }

  private static String extractOutput(IOException failure) {
    return String.valueOf(failure.getMessage()).replaceFirst("(?s).*? exited with code \\d+: ", "");
  }
}

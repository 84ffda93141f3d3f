package org.lossmeter.adapters.server;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.lossmeter.common.UsageException;
import org.lossmeter.process.Commands;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;

/** Finds and runs the programs of a database installation. */
public final class ServerPrograms {
  /** Ends a program that hangs, or whose agent dies. */
  private static final List<String> SUPERVISION_PREFIX =
      List.of("setpriv", "--pdeathsig", "TERM", "timeout", "--verbose", "--kill-after=5s", "120s");

  static final String SYSTEM_PATH = "/usr/sbin:/sbin";

  /**
   * The clients' variables describe the user's own servers, and override passwords and addresses.
   */
  private static final Pattern CLIENT_VARIABLE = Pattern.compile("(PG|MYSQL_|MARIADB_)[A-Z_]+");

  private ServerPrograms() {}

  /**
   * Returns the first of {@code names} that is executable in the {@code binary_directories} entry
   * for {@code type}, or on PATH if there is no such entry.
   *
   * @throws UsageException if there is none
   */
  public static Path findProgram(String type, LocalConfiguration configuration, String... names) {
    return searchDirectories("database.type " + type, type, "", configuration, names);
  }

  /**
   * Like {@link #findProgram}, for a program of a failover tool, whose {@code binary_directories}
   * entry has the program's {@code name}. It also searches the system directories that an ordinary
   * user's PATH lacks.
   */
  public static Path findTool(String name, LocalConfiguration configuration) {
    return searchDirectories("failover.manager", name, ":" + SYSTEM_PATH, configuration, name);
  }

  /**
   * Returns the local configuration of the machine that runs {@code node}, with the binaries of
   * that incarnation selected. A process that is no database node gets the first node's.
   */
  public static LocalConfiguration loadConfiguration(ProcessConfiguration node) {
    String file = node.localConfigurationFile();
    LocalConfiguration machine = LocalConfiguration.load(file == null ? null : Path.of(file));
    TrialSettings settings = node.plan().settings();
    if (node.plan().getProcess(node.name()).role() != Role.DATABASE) {
      return machine.selectBinaries(settings);
    }
    return node.incarnation() > 1 && settings.findUpgradeBinaries().isPresent()
        ? machine.selectBinaries(settings, settings.findUpgradeBinaries())
        : machine.selectNodeBinaries(settings, node.name());
  }

  private static Path searchDirectories(
      String setting,
      String type,
      String pathSuffix,
      LocalConfiguration configuration,
      String... names) {
    String configuredDirectory = configuration.binaryDirectories().get(type);
    List<String> directories =
        configuredDirectory != null
            ? List.of(configuredDirectory)
            : List.of(
                (System.getenv().getOrDefault("PATH", "") + pathSuffix)
                    .split(File.pathSeparator, -1));
    return Stream.of(names)
        .flatMap(name -> directories.stream().map(directory -> Path.of(directory, name)))
        .filter(path -> path.isAbsolute() && Files.isRegularFile(path) && Files.isExecutable(path))
        .findFirst()
        .orElseThrow(
            () ->
                new UsageException(
                    "%s needs the program %s, which is not in %s; set binary_directories.%s in the local configuration"
                        .formatted(
                            setting,
                            String.join(" or ", names),
                            Objects.requireNonNullElse(configuredDirectory, "PATH"),
                            type)));
  }

  /** Like the other overload, for the database type and the machine of {@code node}. */
  public static Path findProgram(ProcessConfiguration node, String... names) {
    return findProgram(node.plan().settings().database().type(), loadConfiguration(node), names);
  }

  /**
   * Runs {@code command} as the current user, without a shell and for at most two minutes. Returns
   * its output, or throws with its output unless it exits with code 0.
   */
  public static String runProgram(List<String> command) throws IOException {
    return runProgram(command, command.toString());
  }

  /** {@code description} replaces {@code command} in the exception's message. */
  static String runProgram(List<String> command, String description) throws IOException {
    return Commands.runProcess(
        createBuilder(Stream.concat(SUPERVISION_PREFIX.stream(), command.stream()).toList()),
        description);
  }

  /**
   * Like {@link #runProgram}, for a command that prints a version. Throws a {@link UsageException}.
   */
  public static String queryVersion(Path program, String... arguments) {
    try {
      return runProgram(
          Stream.concat(Stream.of(program.toString()), Stream.of(arguments)).toList());
    } catch (IOException e) {
      throw new UsageException("cannot run " + program + ": " + e.getMessage(), e);
    }
  }

  /** Starts {@code command} with merged output. */
  static Process startProgram(List<String> command) throws IOException {
    return createBuilder(command).redirectErrorStream(true).start();
  }

  /** Returns the names of this process's variables that a server's programs must not inherit. */
  static List<String> listClientVariables() {
    return System.getenv().keySet().stream().filter(CLIENT_VARIABLE.asMatchPredicate()).toList();
  }

  /** PATH gains the directories of the mount tools. */
  private static ProcessBuilder createBuilder(List<String> command) {
    ProcessBuilder builder = new ProcessBuilder(command);
    listClientVariables().forEach(builder.environment()::remove);
    builder.environment().merge("PATH", SYSTEM_PATH, (path, added) -> path + ":" + added);
    return builder;
  }
}

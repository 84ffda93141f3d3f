package org.lossmeter.settings;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.lossmeter.common.Json;
import org.lossmeter.common.Sha256;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.yaml.Value;

/**
 * The user's program that {@code load.application} refers to.
 *
 * @param directory the local configuration's directory, in which {@code command} runs
 * @param setup statements that run on the primary before the load; they may be repeated
 * @param read the query that returns the client ID and sequence number of each stored write
 */
public record Application(
    String name, String directory, List<String> command, List<String> setup, String read) {
  private static final int MAX_STATEMENT_COUNT = 1_000;
  private static final Pattern QUERY = Pattern.compile("(?i)(SELECT|WITH)\\s[^;]*;?");
  private static final Pattern SCRIPT_NAME =
      Pattern.compile(".*\\.(py|pl|rb|php|js|mjs|sh|jar|java)");

  /** {@code commandReader} converts the list of the program and its arguments. */
  static Application readApplication(
      String name, Path file, Value value, Function<Value, List<String>> commandReader) {
    return value.asRecord(
        fields ->
            new Application(
                name,
                file.toAbsolutePath().resolveSibling("").toString(),
                commandReader.apply(fields.requireValue("command", value)),
                fields.getList("setup", MAX_STATEMENT_COUNT, Value::asText),
                readQuery(fields.requireValue("read", value))));
  }

  private static String readQuery(Value value) {
    String query = value.asText().strip();
    if (!QUERY.matcher(query).matches()) {
      throw value.createError("must be one SELECT or WITH query, without an inner semicolon");
    }
    return query;
  }

  /** Returns {@code statement} with {@code attemptId} in place of each variable of that name. */
  public static String bindAttempt(String statement, String attemptId) {
    return statement.replace("${attempt}", attemptId);
  }

  /** Throws a {@link UsageException} unless this machine can start the program. */
  public void checkProgram() {
    String program = command.get(0);
    Stream<String> searchPath =
        Arrays.stream(Objects.requireNonNullElse(System.getenv("PATH"), "").split(":"));
    if (searchPath
        .map(entry -> Path.of(directory).resolve(entry).resolve(program))
        .noneMatch(file -> Files.isRegularFile(file) && Files.isExecutable(file))) {
      throw new UsageException(
          "applications.%s.command starts with %s, which is no executable file%s"
              .formatted(name, program, program.contains("/") ? "" : " on PATH"));
    }
  }

  /**
   * Returns a digest of the statements, the command, and the programs and scripts that it names by
   * their paths. It omits other files, which may be the program's output, and {@code directory}.
   */
  public String computeDigest() {
    List<String> arguments = new ArrayList<>();
    for (String argument : command) {
      File file = new File(argument.startsWith("/") ? argument : directory + "/" + argument);
      boolean code =
          file.isFile() && (file.canExecute() || SCRIPT_NAME.matcher(argument).matches());
      arguments.add(code ? hashFile(file.toPath()) : argument);
    }
    return Sha256.computeHex(Json.toBytes(List.of(arguments, setup, read)));
  }

  private String hashFile(Path file) {
    try {
      return Sha256.computeHex(Files.readAllBytes(file));
    } catch (IOException e) {
      throw new UsageException(
          "cannot read " + file + " of applications." + name + ".command: " + e, e);
    }
  }
}

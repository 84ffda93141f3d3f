package org.lossmeter.settings;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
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
   * Returns {@code command} with a digest in place of each file that it names as {@code PATH} or
   * {@code --option=PATH}, and then the digests of the files that those refer to. Each counts,
   * whatever its name, unless {@link ProgramOutputs} has seen the program write it. Only the
   * machine that runs the program knows them.
   */
  public List<String> hashCommand() {
    List<String> words = new ArrayList<>();
    try {
      for (String argument : command) {
        Optional<Path> file = resolveArgument(argument).filter(Application::isInputArgument);
        words.add(
            file.isEmpty()
                ? argument
                : argument.substring(0, argument.length() - removeOption(argument).length())
                    + hashFile(file.get()));
      }
      for (Path file : listReferences(unused -> {})) {
        words.add(hashFile(file));
      }
    } catch (IOException e) {
      throw new UsageException("cannot read a file of applications." + name + ".command: " + e, e);
    }
    return words;
  }

  /** Call it just before the program starts. */
  public ProgramOutputs createOutputObserver() throws IOException {
    Set<Path> paths = new LinkedHashSet<>();
    command.forEach(argument -> resolveArgument(argument).ifPresent(paths::add));
    listReferences(paths::add);
    paths.removeIf(ProgramFiles::isCodeOrSystemFile);
    return new ProgramOutputs(paths);
  }

  /** {@code pathListener} gets each path that a word may name, whether it exists or not. */
  private List<Path> listReferences(Consumer<Path> pathListener) throws IOException {
    List<Path> files =
        command.stream()
            .flatMap(argument -> resolveArgument(argument).stream())
            .filter(Application::isInputArgument)
            .toList();
    return ProgramFiles.listReferences(
        command,
        files,
        Path.of(directory),
        unused -> false,
        path -> {
          pathListener.accept(path);
          return ProgramFiles.isUserFile(path) && !isOutput(path);
        });
  }

  private Optional<Path> resolveArgument(String argument) {
    try {
      return Optional.of(Path.of(directory).resolve(removeOption(argument)));
    } catch (InvalidPathException e) {
      return Optional.empty();
    }
  }

  private static String removeOption(String argument) {
    return argument.replaceFirst("^-[\\w-]+=", "");
  }

  /** Returns whether the program has written all the content of {@code file}. */
  private static boolean isOutput(Path file) {
    return new OutputMarker(file).readBaseline().filter(String::isEmpty).isPresent();
  }

  /**
   * A file that the program rewrites stands for the user's content. The prefix keeps an edit that
   * was taken for the program's write from pooling with the trials before it.
   */
  private static String hashFile(Path file) throws IOException {
    Optional<String> baseline = new OutputMarker(file).readBaseline();
    return baseline.isPresent() ? "rewritten:" + baseline.get() : Sha256.computeHex(file);
  }

  private static boolean isInputArgument(Path file) {
    return Files.isRegularFile(file) && (Files.isExecutable(file) || !isOutput(file));
  }

  /** Returns the version of the statements and of a result of {@link #hashCommand}. */
  public String computeDigest(List<String> hashedCommand) {
    return Sha256.computeHex(Json.toBytes(List.of(hashedCommand, setup, read)));
  }
}

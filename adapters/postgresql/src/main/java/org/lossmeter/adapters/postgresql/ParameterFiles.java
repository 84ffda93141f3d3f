package org.lossmeter.adapters.postgresql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.agrona.IoUtil;
import org.lossmeter.adapters.configuration.SourceLine;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.common.Json;
import org.lossmeter.common.UsageException;

/**
 * Has the server parse the user's files and their includes. A temporary single-user instance starts
 * without them and then reads them through {@code pg_file_settings}, so that none takes effect.
 */
record ParameterFiles(ServerProgram server, Path directory) {
  private static final String CONFIGURATION_FILE = "data/postgresql.conf";
  private static final Pattern SKIPPED_INCLUDE =
      Pattern.compile("skipping missing configuration file \"(.*/)");
  private static final String SCRIPT =
      """
      COPY (SELECT 'include ''../user.conf''') TO PROGRAM 'cat >postgresql.conf'
      COPY (SELECT encode(textsend(coalesce(json_agg(entry ORDER BY seqno), '[]')::text), 'hex') \
      FROM pg_file_settings AS entry) TO PROGRAM 'cat >../entries.hex'
      """;

  /** The server refuses to run as root, but must read the files that root can read. */
  private static final List<String> ROOT_PREFIX =
      List.of(
          "setpriv",
          "--reuid=65534",
          "--inh-caps=+dac_override",
          "--ambient-caps=+dac_override",
          "--no-new-privs");

  /** Returns the parameters of each file in order, or throws if the server would refuse one. */
  static Map<String, List<Parameter>> resolveFiles(ServerProgram server, Set<String> files)
      throws IOException {
    Map<String, List<Parameter>> parameters = new HashMap<>();
    if (files.isEmpty()) {
      return parameters;
    }
    ParameterFiles instance =
        new ParameterFiles(server, Files.createTempDirectory("lossmeter-postgresql-"));
    try {
      instance.runProgram(
          server.resolveTool("initdb"),
          "--pgdata=data",
          "--username=postgres",
          "--auth=reject",
          "--encoding=SQL_ASCII",
          "--no-locale",
          "--no-sync",
          "--wal-segsize=1");
      Files.writeString(instance.directory.resolve("script.sql"), SCRIPT);
      for (String file : files) {
        parameters.put(file, instance.readFile(file));
      }
      return parameters;
    } finally {
      IoUtil.delete(instance.directory.toFile(), true);
    }
  }

  /**
   * Returns the {@code parameters} of {@code file} without the standby names that Patroni wrote
   * into it. In a trial's base file, they would outlast Patroni's fallback to async replication.
   */
  static List<Parameter> removeGeneratedStandbyNames(String file, List<Parameter> parameters)
      throws IOException {
    List<String> lines = Files.readAllLines(Path.of(file), ISO_8859_1);
    List<Parameter> remaining = new ArrayList<>(parameters);
    if (lines.contains("# It will be overwritten by Patroni!")) {
      for (int index = 0; index < lines.size(); index++) {
        String location = formatLocation(file, index + 1);
        if (lines.get(index).startsWith(ServerParameters.STANDBY_NAMES)) {
          remaining.removeIf(
              parameter ->
                  parameter.name().equals(ServerParameters.STANDBY_NAMES)
                      && parameter.location().equals(location));
        }
      }
    }
    return remaining;
  }

  private static String formatLocation(String file, int lineNumber) {
    return Path.of(file).getFileName() + ", line " + lineNumber;
  }

  private List<Parameter> readFile(String file) throws IOException {
    if (!Files.isRegularFile(Path.of(file))) {
      throw new UsageException("cannot read the configuration file " + file);
    }
    Files.writeString(directory.resolve(CONFIGURATION_FILE), "");
    Files.writeString(directory.resolve("user.conf"), ServerParameters.formatLine("include", file));
    String log =
        runProgram(
            "sh",
            "-c",
            "exec \"$@\" <script.sql",
            "sh",
            server.path().toString(),
            "--single",
            "-F",
            "-D",
            "data",
            "--exit_on_error=on",
            "postgres");
    byte[] entries =
        HexFormat.of().parseHex(Files.readString(directory.resolve("entries.hex")).strip());
    List<Parameter> parameters = new ArrayList<>();
    List<String> errors = new ArrayList<>();
    for (JsonNode entry : Json.getMapper().readTree(new String(entries, UTF_8))) {
      String location =
          formatLocation(entry.path("sourcefile").asText(file), entry.path("sourceline").asInt());
      String name = PostgresqlFormat.INSTANCE.resolveAlias(entry.path("name").asText(""));
      String error = entry.path("error").asText("");
      // The view reports an invalid value like one that needs a restart, so ServerProgram checks
      // values.
      if (name.isEmpty() || error.startsWith("unrecognized")) {
        errors.add((location + ": " + SourceLine.maskPassword(error) + " " + name).strip());
      }
      parameters.add(new Parameter(name, entry.path("setting").asText(""), location));
    }
    // The server skips such an include, but here it means that the user's files are incomplete.
    SKIPPED_INCLUDE
        .matcher(log)
        .results()
        .map(include -> include.group(1))
        .filter(parent -> !Files.isDirectory(Path.of(parent)))
        .forEach(
            parent ->
                errors.add(
                    "%s: the included directory %s does not exist; copy it here, or create it if it is empty"
                        .formatted(file, SourceLine.maskPassword(parent))));
    UsageException.throwIfAny(errors);
    return parameters;
  }

  private String runProgram(String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of("env", "--chdir=" + directory, "LC_ALL=C"));
    if (Files.getAttribute(directory, "unix:uid").equals(0)) {
      command.addAll(ROOT_PREFIX);
    }
    command.addAll(List.of(arguments));
    return ServerPrograms.runProgram(command);
  }
}

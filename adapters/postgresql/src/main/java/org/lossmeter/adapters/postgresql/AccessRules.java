package org.lossmeter.adapters.postgresql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A node's {@code pg_hba} rules, which a trial replaces. They may hold secrets.
 *
 * @param location their file, or their line in Patroni's
 */
record AccessRules(String location, List<String> lines) {
  private static final String FIELD = "\\s+((?:\"[^\"]*+\"|,\\s*+|[^\\s\",])++)";

  /** The groups are the databases, the users, the address and the rest. */
  private static final Pattern HOST_RULE =
      Pattern.compile("\\s*host\\w*" + FIELD.repeat(3) + "\\s+(.*)", Pattern.DOTALL);

  /** Returns empty if the rules are in no file that this machine can read. */
  static Optional<AccessRules> findRules(UserConfiguration user, List<String> serverFiles)
      throws IOException {
    String statedFile = user.getValue("hba_file");
    PatroniFile patroni = user.patroni();
    if (patroni != null && statedFile.isEmpty()) {
      // bootstrap.pg_hba is omitted, because the file may have been edited since the bootstrap.
      for (String section : List.of("", PatroniFile.DYNAMIC_SECTION)) {
        String pointer = section + "/postgresql/pg_hba";
        List<String> lines =
            patroni
                .content()
                .at(pointer)
                .valueStream()
                .flatMap(rule -> rule.asText().lines())
                .toList();
        if (!lines.isEmpty()) {
          return Optional.of(new AccessRules(patroni.getLocation(pointer), lines));
        }
      }
    }

    Optional<Path> file =
        statedFile.isEmpty()
            ? serverFiles.stream()
                .map(Path::of)
                .filter(path -> path.endsWith(PostgresqlSetup.CONFIGURATION_FILE))
                .reduce((first, second) -> second)
                .map(path -> path.resolveSibling("pg_hba.conf"))
            : Optional.of(Path.of(statedFile)).filter(Path::isAbsolute);
    if (file.isEmpty() || !Files.isRegularFile(file.get()) || !Files.isReadable(file.get())) {
      return Optional.empty();
    }
    String text = new String(Files.readAllBytes(file.get()), UTF_8).replaceAll("\\\\\\R", "");
    return Optional.of(new AccessRules(file.get().toString(), text.lines().toList()));
  }

  /**
   * Returns false only if the rules deny a replication connection from every address.
   *
   * @param role empty if it is unknown
   */
  boolean mayAdmitStandby(String role) {
    for (String line : lines) {
      Matcher rule = HOST_RULE.matcher(line);
      if (line.strip().startsWith("include")) {
        return true;
      }
      if (line.matches("\\s*host\\s+replication\\s+all\\s+all\\s+reject.*")) {
        return false;
      }
      // The database "all" does not match a replication connection.
      if (rule.matches()
          && hasEntry(rule.group(1), "replication|@.*")
          && (role.isEmpty()
              || hasEntry(rule.group(2), "all|\"?([+@/].*|" + Pattern.quote(role) + "\"?)"))
          && !rule.group(4).matches("([\\da-fA-F.:]+\\s+)?reject.*")) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasEntry(String field, String entryPattern) {
    return Stream.of(field.split(",\\s*", -1)).anyMatch(entry -> entry.matches(entryPattern));
  }
}

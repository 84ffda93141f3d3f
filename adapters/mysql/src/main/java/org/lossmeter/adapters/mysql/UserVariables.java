package org.lossmeter.adapters.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.SQLException;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;

/**
 * Confirms on a running server the variables that the user's options set. Each node stores their
 * expected values, because the options are resolved on its machine.
 */
final class UserVariables {
  /** The server took such a value from its option file, and may have rounded or limited it. */
  private static final Set<String> FILE_ORIGINS = Set.of("EXPLICIT", "CONFIG", "AUTO");

  /** Storage engines by their aliases. {@link ServerProgram} reports an unset value as OFF. */
  private static final Map<String, String> ENGINES_BY_ALIAS =
      Map.of(
          "innobase",
          "innodb",
          "heap",
          "memory",
          "merge",
          "mrg_myisam",
          "maria",
          "aria",
          "off",
          "");

  private UserVariables() {}

  /** Returns the part of the install script that stores {@code expectedValues}. */
  static String formatScript(Map<String, String> expectedValues) {
    String table = NodeSchema.DATABASE + ".user_options";
    return "CREATE TABLE %s (name VARCHAR(100) PRIMARY KEY, value TEXT) ENGINE = InnoDB;\n"
            .formatted(table)
        + expectedValues.entrySet().stream()
            .map(
                entry ->
                    "INSERT INTO %s VALUES ('%s', x'%s');\n"
                        .formatted(
                            table,
                            entry.getKey(),
                            HexFormat.of().formatHex(entry.getValue().getBytes(UTF_8))))
            .collect(Collectors.joining());
  }

  /** Throws for a variable that has neither its expected value nor one from the option file. */
  static void confirmValues(String node, SqlSession session, Flavor flavor, ServerVariables running)
      throws SQLException, PermanentSetupException {
    ServerVariables origins =
        ServerVariables.queryVariables(session, flavor.getVariableOriginsSql());
    for (SqlRow expected : session.queryRows("SELECT name, value FROM user_options")) {
      String name = expected.getText("name");
      if (running.hasVariable(name)
          && !running.getText(name).equalsIgnoreCase(expected.getText("value"))
          && !FILE_ORIGINS.contains(origins.getText(name))
          && !isAlias(name, expected.getText("value"), running.getText(name))) {
        throw new PermanentSetupException(
            "%s does not run the configured value of %s; the origin of its value is %s"
                .formatted(node, running.getServerName(name), origins.getText(name)));
      }
    }
  }

  /**
   * A server resolves the aliases of engines, character sets and collations, and records no origin.
   */
  private static boolean isAlias(String name, String expectedValue, String runningValue) {
    String expected = expectedValue.toLowerCase(Locale.ROOT);
    String running = runningValue.toLowerCase(Locale.ROOT);
    if (name.endsWith("_storage_engine")) {
      return running.equals(ENGINES_BY_ALIAS.get(expected));
    }
    return name.matches("(character_set|collation)_.*")
        && (running.replaceFirst("^utf8mb[34]", "utf8").equals(expected)
            || running.endsWith("_" + expected));
  }
}

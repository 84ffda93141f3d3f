package org.lossmeter.adapters.mysql;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts a SET GLOBAL of an init_file, which runs before any client connects, into options. */
final class GlobalAssignments {
  private static final Pattern ASSIGNMENT =
      Pattern.compile(
          "(?i)(?:(?:global|persist) |@@(?:global|persist)\\.)(\\w+) ?:?= ?(?!(?:default|null)$)(''|-?[\\w.]+)");

  /**
   * Replication can start before the init_file runs, and {@link StartupSql} has not checked the
   * assigned SQL, so no option is equivalent.
   */
  private static final Pattern REFUSED_NAME =
      Pattern.compile(
          ".*(rpl_|replica|slave|master|source|gtid|relay|log_bin|wsrep|server_id).*|init_.*");

  private GlobalAssignments() {}

  /**
   * Returns no option unless each assignment of {@code statement} has an equivalent one.
   *
   * @param literals the quoted texts, each of which {@code statement} has as {@code ''}
   */
  static List<ServerOption> convertStatement(
      String statement, List<String> literals, String origin) {
    if (!statement.matches("(?is)set\\b.*")) {
      return List.of();
    }
    List<ServerOption> options = new ArrayList<>();
    Iterator<String> remainingLiterals = literals.iterator();
    for (String text : statement.substring("set".length()).split(",", -1)) {
      Matcher assignment = ASSIGNMENT.matcher(text.strip());
      if (!assignment.matches()) {
        return List.of();
      }
      String name = assignment.group(1).toLowerCase(Locale.ROOT);
      String value =
          assignment.group(2).equals("''") ? remainingLiterals.next() : assignment.group(2);
      if (!hasEquivalentOption(name, value)) {
        return List.of();
      }
      options.add(
          new ServerOption(name.equals("time_zone") ? "default_time_zone" : name, value, origin));
    }
    return options;
  }

  private static boolean hasEquivalentOption(String name, String value) {
    // An assignment of read_only or super_read_only can change the other, unlike an option.
    return (!name.endsWith("read_only") || ServerVariables.isOn(value))
        && !value.contains("\\")
        && !REFUSED_NAME.matcher(name).matches()
        && !ServerVariables.affectsDurability(name);
  }
}

package org.lossmeter.adapters.mysql;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Converts a SET GLOBAL of an init_file, which runs before any client connects, into options. */
final class GlobalAssignments {
  private static final Pattern ASSIGNMENT =
      Pattern.compile(
          "(?i)(?:(?:global|persist) |@@(?:global|persist)\\.)(\\w+) ?:?= ?(?!(?:default|null)$)(''|-?[\\w.]+|\\d+(?: ?\\* ?\\d+)++)");

  private static final Map<String, String> OPTIONS_BY_VARIABLE =
      Map.of(
          "time_zone", "default_time_zone",
          "tx_isolation", "transaction_isolation",
          "tx_read_only", "transaction_read_only",
          "storage_engine", "default_storage_engine",
          // Only MariaDB has this option.
          "sql_safe_updates", "loose_sql_safe_updates");

  /** Defaults of sessions that have no option, and do not affect how a probe row commits. */
  private static final Pattern DROPPED_NAME =
      Pattern.compile(
          "character_set_(client|connection|database|results)|collation_(connection|database)|default_collation_for_utf8mb4"
              + "|(foreign_key|unique|check_constraint)_checks|profiling|max_insert_delayed_threads|system_versioning_asof"
              + "|sql_(auto_is_null|big_selects|buffer_result|if_exists|log_off|notes|quote_show_create|select_limit|warnings)");

  /**
   * Replication can start before the init_file runs, and {@link StartupSql} has not checked the
   * assigned SQL, so no option is equivalent.
   */
  private static final Pattern REFUSED_NAME =
      Pattern.compile(
          ".*(rpl_|rbr_|replica|slave|master|source|gtid|relay|log_bin(?!_trust_function_creators)|wsrep|server_id).*|init_.*");

  private GlobalAssignments() {}

  /**
   * Returns empty unless each assignment of {@code statement} has an equivalent option or needs
   * none.
   *
   * @param literals the quoted texts, each of which {@code statement} has as {@code ''}
   */
  static Optional<List<ServerOption>> convertStatement(
      String statement, List<String> literals, String origin) {
    if (!statement.matches("(?is)set\\b.*")) {
      return Optional.empty();
    }
    List<ServerOption> options = new ArrayList<>();
    Iterator<String> remainingLiterals = literals.iterator();
    for (String text : statement.substring("set".length()).split(",", -1)) {
      Matcher assignment = ASSIGNMENT.matcher(text.strip());
      if (!assignment.matches()) {
        return Optional.empty();
      }
      String name = assignment.group(1).toLowerCase(Locale.ROOT);
      String value =
          assignment.group(2).equals("''")
              ? remainingLiterals.next()
              : evaluateProduct(assignment.group(2));
      if (!hasEquivalentOption(name, value)) {
        return Optional.empty();
      }
      if (!DROPPED_NAME.matcher(name).matches()) {
        options.add(new ServerOption(OPTIONS_BY_VARIABLE.getOrDefault(name, name), value, origin));
      }
    }
    return Optional.of(options);
  }

  /** Returns {@code value} unchanged unless it is a product of integers. */
  private static String evaluateProduct(String value) {
    if (!value.contains("*")) {
      return value;
    }
    return Stream.of(value.split(" ?\\* ?"))
        .map(BigInteger::new)
        .reduce(BigInteger.ONE, BigInteger::multiply)
        .toString();
  }

  private static boolean hasEquivalentOption(String name, String value) {
    // An assignment of read_only or super_read_only can change the other, unlike an option.
    return (!name.endsWith("read_only") || ServerVariables.isOn(value))
        && !value.contains("\\")
        && !REFUSED_NAME.matcher(name).matches()
        && !ServerVariables.affectsDurability(name);
  }
}

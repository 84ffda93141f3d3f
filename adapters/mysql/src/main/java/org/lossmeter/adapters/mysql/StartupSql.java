package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.lossmeter.common.UsageException;

/**
 * Checks the SQL that a user's server runs when it starts, or when a session or applier does. A
 * trial runs none of it, so every statement must have equivalent options, or be of a kind that
 * cannot affect replication.
 */
final class StartupSql {
  private static final String INIT_FILE = "init_file";
  private static final List<String> OPTION_NAMES =
      List.of(INIT_FILE, "init_connect", "init_replica");

  /** A quoted text or a comment. The server executes a comment that starts with ! or M!. */
  private static final Pattern QUOTE_OR_COMMENT =
      Pattern.compile(
          "(?s)'(?:\\\\.|[^'\\\\]++)*+'|\"(?:\\\\.|[^\"\\\\]++)*+\"|(`[^`]*+`)|(/\\*(?!M?!).*?\\*/|/\\*M?!\\d*|\\*/|(?:#|--(?=\\s))[^\\n]*+)");

  private static final Pattern ACCOUNT_STATEMENT =
      Pattern.compile(
          "(?is)|((create( or replace)?|alter|drop|rename) (user|role)|grant|revoke|flush privileges)\\b.*"
              // MariaDB accepts further assignments after these.
              + "|set (password|(default )?role)\\b[^,]*(,[^=]*)?");

  private static final Pattern INSTRUMENTATION_STATEMENT =
      Pattern.compile("(?is)update performance_schema ?\\. ?setup_\\w+ set .*");

  private static final Pattern INSTRUMENTATION_CALL =
      Pattern.compile(
          "(?i)call sys ?\\. ?ps_setup_(en|dis)able_(consumer|instrument) ?\\( ?'{2} ?\\)");

  /** It can be repeated, creates no row, and leaves the system schema unchanged. */
  private static final Pattern SCHEMA_STATEMENT =
      Pattern.compile(
          "(?is)create (database|schema|table) if not exists (?!mysql\\b|.*\\b(select|table|values)\\b).*");

  private static final Pattern LOGGED_STATEMENT =
      Pattern.compile(
          "(?i)(create|alter|drop|rename|grant|revoke|flush|set (password|default role))\\b");

  private static final String BUILTIN_FUNCTIONS =
      "concat(_ws)?|replace|substring(_index)?|left|length|crc32|if(null)?|coalesce|cast|count|sum|avg|min|max"
          + "|(current_|session_|system_)?user|connection_id|database|schema|version|uuid"
          + "|now|sysdate|cur(date|time)|(current|unix|utc)_timestamp";

  private static final String KEYWORDS =
      "select|from|join|on|using|index|key|partition|where|and|or|not|in|exists|values?";

  /** A call of any other function, which may be stored code, or the creation of a file. */
  private static final Pattern SIDE_EFFECT =
      Pattern.compile(
          "(?i)\\b(out|dump)file\\b|(\\. ?[\\w$]+|''|\\P{ASCII}) ?\\("
              + "|(?<![\\w$])(?!(%s|%s) ?\\()[\\w$]+ ?\\(".formatted(BUILTIN_FUNCTIONS, KEYWORDS));

  private static final Pattern TABLE_ACCESS = Pattern.compile("(?i)\\b(from|table)\\b");

  private static final Pattern READ_STATEMENT =
      Pattern.compile("(?is)(select|(load|cache) index|use (?!mysql\\b))\\b.*");

  /** An INSERT outside the system schema, up to the end of its table's name. */
  private static final Pattern INSERT_TARGET =
      Pattern.compile(
          "(?i)insert(?: (?:low_priority|high_priority|delayed|ignore|into)\\b)*+ (?!mysql\\b)[\\w$]+( ?\\. ?[\\w$]+)?");

  /**
   * An assignment that only affects how one session reads or writes text, times or transactions, or
   * sets its limits.
   */
  private static final Pattern ISOLATED_ASSIGNMENT =
      Pattern.compile(
          "(?is)(names|character set|charset) .*|@\\w+ ?:?=.*|(session |local |@@(session\\.|local\\.)?)?"
              + "(character_set_\\w+|collation_\\w+|time_zone|lc_\\w+|sql_mode|autocommit|(\\w*wait|interactive|net_\\w+)_timeout"
              + "|max_(execution|statement)_time|long_query_time|sql_(safe_updates|select_limit)|max_join_size|(sort|join)_buffer_size"
              + "|default_collation_for_utf8mb4|sql_big_selects|(tmp|max_heap)_table_size|information_schema_stats_expiry"
              + "|group_concat_max_len|optimizer_\\w+|(tx|transaction)_isolation) ?:?=.*"
              + "|session transaction isolation level [\\w ]+");

  private static final Pattern PARENTHESES = Pattern.compile("\\([^()]*\\)");

  private static final Pattern LITERAL = Pattern.compile("''");

  /**
   * One statement of an option's SQL.
   *
   * @param code without comments, and with each quoted text as {@code ''}
   * @param options those that replace the statement, if it is a convertible SET GLOBAL
   */
  private record Statement(int number, String code, Optional<List<ServerOption>> options) {}

  private StartupSql() {}

  /** Throws a {@link UsageException} that names the option and the statement's number. */
  static void requireIsolated(List<ServerOption> options) {
    for (String name : OPTION_NAMES) {
      ServerOption.findLast(options, name).ifPresent(StartupSql::checkOption);
    }
  }

  /** Returns whether a trial may run without the SQL of {@code option}. */
  static boolean hasOnlyIsolatedStatements(ServerOption option) {
    return parseStatements(option).stream()
        .allMatch(statement -> isIsolated(option, statement.code()));
  }

  /** Returns the options that replace the init_file's SET GLOBAL statements. */
  static List<ServerOption> listAssignedOptions(List<ServerOption> options) {
    return ServerOption.findLast(options, INIT_FILE).stream()
        .flatMap(option -> parseStatements(option).stream())
        .flatMap(statement -> statement.options().orElse(List.of()).stream())
        .toList();
  }

  /** Throws if the init_file writes to the binary log, which a replica does despite read_only. */
  static void refuseLoggedStatements(List<ServerOption> options) {
    for (ServerOption option : ServerOption.findLast(options, INIT_FILE).stream().toList()) {
      for (Statement statement : parseStatements(option)) {
        if (LOGGED_STATEMENT.matcher(statement.code()).lookingAt()) {
          throw new UsageException(
              "%s logs a transaction on each replica in statement %s, which stops its applier under gtid_strict_mode; if each of your nodes has its own gtid_domain_id, put an empty %s in a second file"
                  .formatted(option, statement.number(), option.name()));
        }
      }
    }
  }

  private static List<Statement> parseStatements(ServerOption option) {
    Queue<String> literals = new ArrayDeque<>();
    String code =
        QUOTE_OR_COMMENT
            .matcher(readSql(option))
            .replaceAll(
                match -> {
                  if (match.group(1) != null) {
                    return match.group(1).replaceAll("\\W", "");
                  }
                  if (match.group(2) != null) {
                    return " ";
                  }
                  literals.add(match.group().substring(1, match.group().length() - 1));
                  return "''";
                });
    List<Statement> statements = new ArrayList<>();
    for (String text : code.replaceAll("\\s+", " ").split(";", -1)) {
      int number = statements.size() + 1;
      List<String> ownLiterals =
          LITERAL.matcher(text).results().map(unused -> literals.remove()).toList();
      statements.add(
          new Statement(
              number,
              text.strip(),
              option.getVariableName().equals(INIT_FILE)
                  ? GlobalAssignments.convertStatement(
                      text.strip(), ownLiterals, INIT_FILE + ", statement " + number)
                  : Optional.empty()));
    }
    return statements;
  }

  private static void checkOption(ServerOption option) {
    for (Statement statement : parseStatements(option)) {
      if (statement.options().isEmpty() && !isIsolated(option, statement.code())) {
        String remedy =
            PersistedVariables.isPersistedFile(option.origin())
                ? "list a copy of %s without it as a server file".formatted(option.origin())
                : "put any equivalent options and an empty %s in a second file"
                    .formatted(option.name());
        throw new UsageException(
            "%s changes replication or runs other code in statement %s, but a trial runs no SQL from the files; %s"
                .formatted(option, statement.number(), remedy));
      }
    }
  }

  private static boolean isIsolated(ServerOption option, String statement) {
    if (Stream.of(ACCOUNT_STATEMENT, SCHEMA_STATEMENT, INSTRUMENTATION_CALL)
        .anyMatch(kind -> kind.matcher(statement).matches())) {
      return true;
    }
    // It is an application's write. Those of the other options would bypass a replica's read_only.
    Matcher insert = INSERT_TARGET.matcher(statement);
    if (option.getVariableName().equals("init_connect") && insert.lookingAt()) {
      return !SIDE_EFFECT.matcher(statement.substring(insert.end())).find();
    }
    if (SIDE_EFFECT.matcher(statement).find()) {
      return false;
    }
    if (READ_STATEMENT.matcher(statement).matches()) {
      return true;
    }
    if (TABLE_ACCESS.matcher(statement).find()) {
      return false;
    }
    if (!statement.matches("(?is)set\\b.*")) {
      return INSTRUMENTATION_STATEMENT.matcher(statement).matches();
    }
    String assignments = statement.substring("set".length());
    while (PARENTHESES.matcher(assignments).find()) {
      assignments = PARENTHESES.matcher(assignments).replaceAll("");
    }
    return Stream.of(assignments.split(",", -1))
        .allMatch(assignment -> ISOLATED_ASSIGNMENT.matcher(assignment.strip()).matches());
  }

  private static String readSql(ServerOption option) {
    String value = Objects.requireNonNullElse(option.value(), "");
    if (!option.getVariableName().equals(INIT_FILE) || value.isEmpty()) {
      return value;
    }
    try {
      return Files.readString(Path.of(value), StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      throw new UsageException(
          option
              + " may change replication, and its file is not readable here; copy it to that absolute path",
          e);
    }
  }
}

package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.lossmeter.common.UsageException;

/**
 * Checks the SQL that a user's server runs when it starts, or when a session or applier does. A
 * trial runs none of it, so every statement must be of a kind that cannot affect replication.
 */
final class StartupSql {
  private static final List<String> OPTION_NAMES =
      List.of("init_file", "init_connect", "init_replica");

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
              + "|group_concat_max_len|optimizer_\\w+|(tx|transaction)_isolation) ?:?=.*"
              + "|session transaction isolation level [\\w ]+");

  private static final Pattern PARENTHESES = Pattern.compile("\\([^()]*\\)");

  private StartupSql() {}

  /** Throws a {@link UsageException} that names the option and the statement's number. */
  static void requireIsolated(List<ServerOption> options) {
    for (String name : OPTION_NAMES) {
      ServerOption.findLast(options, name).ifPresent(StartupSql::checkOption);
    }
  }

  private static void checkOption(ServerOption option) {
    String code =
        QUOTE_OR_COMMENT
            .matcher(readSql(option))
            .replaceAll(
                match -> {
                  if (match.group(1) != null) {
                    return match.group(1).replaceAll("\\W", "");
                  }
                  return match.group(2) == null ? "''" : " ";
                });
    String[] statements = code.replaceAll("\\s+", " ").split(";", -1);
    for (int index = 0; index < statements.length; index++) {
      if (!isIsolated(option, statements[index].strip())) {
        String remedy =
            PersistedVariables.isPersistedFile(option.origin())
                ? "list a copy of %s without it as a server file".formatted(option.origin())
                : "put any equivalent options and an empty %s in a second file"
                    .formatted(option.name());
        throw new UsageException(
            "%s changes replication or runs other code in statement %s, but a trial runs no SQL from the files; %s"
                .formatted(option, index + 1, remedy));
      }
    }
  }

  private static boolean isIsolated(ServerOption option, String statement) {
    if (ACCOUNT_STATEMENT.matcher(statement).matches()) {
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
    if (!option.getVariableName().equals("init_file") || value.isEmpty()) {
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

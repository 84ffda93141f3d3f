package org.lossmeter.settings;

import java.util.List;
import java.util.regex.Pattern;
import org.lossmeter.settings.yaml.Value;

/**
 * The statements that {@code load.sql} refers to.
 *
 * @param setup run on the primary before the load; they may be repeated
 * @param transaction run for each write, in its transaction
 */
public record UserSql(List<String> setup, List<String> transaction) {
  public static final UserSql NONE = new UserSql(List.of(), List.of());

  private static final int MAX_STATEMENT_COUNT = 1_000;

  /**
   * Excludes transaction control, after which an ack might not mean that the probe is committed.
   */
  private static final Pattern DATA_STATEMENT =
      Pattern.compile("(?i)(SELECT|INSERT|UPDATE|DELETE|MERGE|REPLACE|WITH|CALL)\\s[^;]*;?");

  static UserSql readSql(Value value) {
    return value.asRecord(
        fields ->
            new UserSql(
                fields.getList("setup", MAX_STATEMENT_COUNT, Value::asText),
                fields
                    .requireValue("transaction", value)
                    .asList(MAX_STATEMENT_COUNT, UserSql::readStatement)));
  }

  private static String readStatement(Value value) {
    String statement = value.asText().strip();
    if (!DATA_STATEMENT.matcher(statement).matches()) {
      throw value.createError(
          "must be one SELECT, INSERT, UPDATE, DELETE, MERGE, REPLACE, WITH or CALL statement, without an inner semicolon");
    }
    return statement;
  }
}

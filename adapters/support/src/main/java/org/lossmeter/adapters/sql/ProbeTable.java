package org.lossmeter.adapters.sql;

/**
 * The append-only table of one attempt. Unless retries or the server need one, it has no unique
 * key, so a write that was stored twice is read twice. Each adapter creates it with its own binary
 * column type.
 */
public record ProbeTable(String name) {
  public static final String KEY_COLUMN = "probe_key";
  public static final String VALUE_COLUMN = "probe_value";

  public ProbeTable {
    if (!name.matches("[a-z][a-z0-9_]{0,62}")) {
      throw new IllegalArgumentException("table name \"" + name + "\" is not a plain identifier");
    }
  }

  public static ProbeTable forAttempt(String attemptId) {
    return new ProbeTable("lossmeter_" + attemptId);
  }

  /** Returns a statement that needs the INSERT and SELECT privileges and changes nothing. */
  public String formatPrivilegeCheck() {
    return "INSERT INTO %1$s (%2$s, %3$s) SELECT %2$s, %3$s FROM %1$s WHERE FALSE"
        .formatted(name, KEY_COLUMN, VALUE_COLUMN);
  }

  /**
   * Returns the statement that drops every table of an attempt. {@code qualifier} precedes each
   * name.
   */
  public static String formatDropStatement(String attemptId, String qualifier) {
    return "DROP TABLE IF EXISTS %1$s%2$s, %1$s%3$s"
        .formatted(
            qualifier, forAttempt(attemptId).name(), AccountTable.forAttempt(attemptId).name());
  }
}

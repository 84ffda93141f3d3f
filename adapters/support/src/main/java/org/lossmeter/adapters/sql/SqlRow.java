package org.lossmeter.adapters.sql;

import java.sql.SQLException;
import java.util.Map;

/** One result row as text, by column label. SQL NULL is the empty string. */
public record SqlRow(Map<String, String> values) {
  public String getText(String column) throws SQLException {
    String value = values.get(column);
    if (value == null) {
      throw new SQLException("column " + column + " is missing from " + values.keySet());
    }
    return value;
  }

  public long getLong(String column) throws SQLException {
    try {
      return Long.parseLong(getText(column));
    } catch (NumberFormatException e) {
      throw new SQLException("column " + column + " is not an integer", e);
    }
  }
}

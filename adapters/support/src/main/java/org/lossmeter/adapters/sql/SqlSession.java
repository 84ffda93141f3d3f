package org.lossmeter.adapters.sql;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Runs administrative statements, with {@code ?} parameters, on one connection. Not thread-safe.
 */
public record SqlSession(Connection connection) {
  public void executeStatement(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bindParameters(statement, parameters);
      statement.execute();
    }
  }

  /** Returns the whole result, which must be small. */
  public List<SqlRow> queryRows(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bindParameters(statement, parameters);
      ResultSet result = statement.executeQuery();
      ResultSetMetaData columns = result.getMetaData();
      List<SqlRow> rows = new ArrayList<>();
      while (result.next()) {
        Map<String, String> values = new LinkedHashMap<>();
        for (int column = 1; column <= columns.getColumnCount(); column++) {
          values.put(
              columns.getColumnLabel(column), Objects.toString(result.getString(column), ""));
        }
        rows.add(new SqlRow(values));
      }
      return rows;
    }
  }

  /** Returns the first row, or throws if there is none. */
  public SqlRow queryRow(String sql, Object... parameters) throws SQLException {
    return queryRows(sql, parameters).stream()
        .findFirst()
        .orElseThrow(() -> new SQLException("no row returned by: " + sql));
  }

  /** Returns the first column of the first row. */
  public String queryText(String sql, Object... parameters) throws SQLException {
    return queryRow(sql, parameters).values().values().iterator().next();
  }

  private static void bindParameters(PreparedStatement statement, Object[] parameters)
      throws SQLException {
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
  }
}

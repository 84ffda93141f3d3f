package org.lossmeter.adapters.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import org.lossmeter.common.Json;

/**
 * Restores the dates and times in a MySQL JSON document, which its text shows as strings. In a
 * table without a key, the applier finds a row only if they have their types. No expression
 * restores the column type of a binary string, which therefore stays text.
 */
final class TypedJson {
  private static final String VALUE_SQL =
      """
      CAST(CASE
        WHEN %1$s LIKE 'base64:%%' THEN CAST(JSON_QUOTE(%1$s) AS JSON)
        WHEN %1$s LIKE '%% %%' THEN CAST(CAST(%1$s AS DATETIME(6)) AS JSON)
        WHEN %1$s LIKE '%%:%%' THEN CAST(CAST(%1$s AS TIME(6)) AS JSON)
        ELSE CAST(CAST(%1$s AS DATE) AS JSON) END AS JSON)\
      """;

  private TypedJson() {}

  /**
   * Returns an expression that is NULL if the text of {@code column} is equivalent to it. Otherwise
   * it has the paths of the text's strings, and those of the document's.
   */
  static String formatPathsQuery(String column) {
    return "IF(%1$s <=> %2$s, NULL, JSON_ARRAY(JSON_SEARCH(%2$s, 'all', '%%'), JSON_SEARCH(%1$s, 'all', '%%')))"
        .formatted(column, "CAST(CAST(" + column + " AS CHAR) AS JSON)");
  }

  /**
   * Returns an expression for the document whose text is in {@code variable}, given the result
   * {@code paths} of {@link #formatPathsQuery}.
   */
  static String formatDocument(String variable, String paths) throws SQLException {
    JsonNode searches;
    try {
      searches = Json.getMapper().readTree(paths);
    } catch (IOException e) {
      throw new SQLException("JSON_SEARCH returned invalid JSON", e);
    }
    Set<String> stringPaths = new HashSet<>(listPaths(searches.path(1)));
    StringJoiner replacement =
        new StringJoiner(", ", "JSON_REPLACE(" + variable + ", ", ")").setEmptyValue(variable);
    for (String path : listPaths(searches.path(0))) {
      if (!stringPaths.contains(path)) {
        String literal = "_utf8mb4 x'" + HexFormat.of().formatHex(path.getBytes(UTF_8)) + "'";
        replacement.add(literal);
        replacement.add(
            VALUE_SQL.formatted("JSON_UNQUOTE(JSON_EXTRACT(" + variable + ", " + literal + "))"));
      }
    }
    return replacement.toString();
  }

  /** A search returns null, one path, or an array. */
  private static List<String> listPaths(JsonNode search) {
    return search.isTextual()
        ? List.of(search.asText())
        : search.valueStream().map(JsonNode::asText).toList();
  }
}

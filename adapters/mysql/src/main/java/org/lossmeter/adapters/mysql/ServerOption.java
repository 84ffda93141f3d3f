package org.lossmeter.adapters.mysql;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One option of a server.
 *
 * @param name the name as written, with any prefix such as {@code loose-}
 * @param value null if there is no equals sign; it may be a secret
 * @param origin where it was written, such as {@code my.cnf, line 9}
 */
record ServerOption(String name, @Nullable String value, String origin) {
  static final String PREFIXES = "((loose|skip|enable|disable|maximum|autoset)_)*";

  /** Returns the one of {@code options} that decides {@code variableName}. */
  static Optional<ServerOption> findLast(List<ServerOption> options, String variableName) {
    return options.stream()
        .filter(option -> option.getVariableName().equals(variableName))
        .reduce((earlier, later) -> later);
  }

  /** Returns the name without prefixes, as a key of {@link ServerVariables}. */
  String getVariableName() {
    return ServerVariables.normalizeName(name).replaceFirst(PREFIXES, "");
  }

  ServerOption withValue(String newValue) {
    return new ServerOption(name, newValue, origin);
  }

  String formatArgument() {
    return "--" + name + (value == null ? "" : "=" + value);
  }

  /** Returns the line of an option file that has the effect of {@link #formatArgument}. */
  String formatLine() {
    if (value == null) {
      return name;
    }
    String escaped = value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
    return name + " = " + (value.matches("[\\w.,-]+") ? value : '"' + escaped + '"');
  }

  /** Omits {@code value}, which must not reach a log. */
  @Override
  public String toString() {
    return origin + ": " + name;
  }
}

package org.lossmeter.adapters.postgresql;

/**
 * A server parameter that the user set. Its {@code value} may be a secret.
 *
 * @param name in lower case
 * @param location such as {@code postgresql.conf, line 9}
 */
record Parameter(String name, String value, String location) {
  String formatOrigin() {
    return "%s: %s is '%s'".formatted(location, name, value);
  }
}

package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.UsageException;

/**
 * The options that keep writes from the replicas. A trial runs without them, because it writes to
 * its own schema, so its verdict holds only for a schema that they replicate completely.
 */
record ReplicationFilters(List<ServerOption> options) {
  static final String NAMES = "(replicate|binlog)_(do|ignore|wild|rewrite)_.*";

  private static final String SYSTEM_SCHEMA =
      "(mysql|sys|(information|performance)\\\\?_schema)(\\..*)?";
  private static final Pattern WILDCARD_TOKEN = Pattern.compile("\\\\?(.)");
  private static final Pattern REPLICATION_SQL =
      Pattern.compile(
          "(?i)sql_log_bin|rpl_semi_sync|sync_(binlog|relay_log)|innodb_flush_log|replication\\s+filter");

  /**
   * Throws unless {@code options} let every write to {@code schema} reach the replicas.
   *
   * @param schema the schema that the user's applications write to; null if not stated
   */
  void requireReplicated(@Nullable String schema) {
    for (ServerOption option : listOptions("init_(connect|replica|f.*)")) {
      if (REPLICATION_SQL.matcher(readSql(option)).find()) {
        throw new UsageException(
            option + " changes replication, but a trial runs no SQL from the files");
      }
    }
    for (ServerOption filter : listOptions(NAMES)) {
      boolean ignoresSystemSchema =
          filter.getVariableName().contains("_ignore_") && getValue(filter).matches(SYSTEM_SCHEMA);
      if (schema == null && !ignoresSystemSchema) {
        throw new UsageException(
            filter
                + " keeps writes from the replicas; set schema beside server in the local configuration to the schema that your applications write to");
      }
    }
    Optional<ServerOption> exclusion = Optional.ofNullable(schema).flatMap(this::findExclusion);
    if (exclusion.isPresent()) {
      throw new UsageException(
          "%s keeps writes to schema %s from the replicas, so every failover loses them%s"
              .formatted(
                  exclusion.get(),
                  schema,
                  getValue(exclusion.get()).contains(",")
                      ? "; the server reads a value with commas as one name"
                      : ""));
    }
  }

  private static String readSql(ServerOption option) {
    String value = getValue(option);
    if (!option.getVariableName().startsWith("init_f") || value.isEmpty()) {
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

  private Optional<ServerOption> findExclusion(String schema) {
    for (String names : List.of("binlog_do_.*", "replicate_do_d.*", "replicate_(wild_d|do_t).*")) {
      List<ServerOption> inclusions = listOptions(names);
      if (!inclusions.isEmpty()
          && inclusions.stream()
              .noneMatch(filter -> matchesSchema(filter, schema) && matchesAllTables(filter))) {
        return Optional.of(inclusions.get(0));
      }
    }
    return listOptions("(replicate|binlog)_(wild_)?(ignore|rewrite)_.*").stream()
        .filter(filter -> matchesSchema(filter, schema))
        .findFirst();
  }

  private static boolean matchesSchema(ServerOption filter, String schema) {
    String schemaPart = getValue(filter).split("\\.|\\s*->", 2)[0];
    if (!hasWildcards(filter)) {
      return schemaPart.equals(schema);
    }
    return schema.matches(
        WILDCARD_TOKEN
            .matcher(schemaPart)
            .results()
            .map(
                token ->
                    switch (token.group()) {
                      case "%" -> ".*";
                      case "_" -> ".";
                      default -> Pattern.quote(token.group(1));
                    })
            .collect(Collectors.joining()));
  }

  private static boolean matchesAllTables(ServerOption filter) {
    return hasWildcards(filter)
        ? getValue(filter).matches("[^.]*\\.%")
        : filter.getVariableName().contains("_do_d");
  }

  private static boolean hasWildcards(ServerOption filter) {
    return filter.getVariableName().contains("_wild_");
  }

  private static String getValue(ServerOption option) {
    return Objects.requireNonNullElse(option.value(), "");
  }

  private List<ServerOption> listOptions(String names) {
    return options.stream().filter(option -> option.getVariableName().matches(names)).toList();
  }
}

package org.lossmeter.adapters.mysql;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.common.UsageException;

/**
 * The options that keep writes from the replicas. A trial runs without them, because it writes to
 * its own schema, so its verdict holds only for a schema that they replicate completely.
 *
 * @param options any options, under their unabbreviated names
 * @param lowerCaseNames whether {@code lower_case_table_names} is not 0
 */
record ReplicationFilters(List<ServerOption> options, Flavor flavor, boolean lowerCaseNames) {
  static final String NAMES = "(replicate|binlog)_(do|ignore|wild|rewrite)_.*";

  /** The filters that this class evaluates. MariaDB allows a connection's name as a prefix. */
  private static final Pattern FILTER_NAME =
      Pattern.compile(
          "(?:(.*)\\.)?((?:replicate|binlog)_(?:do|ignore)_db|replicate_(?:wild_)?(?:do|ignore)_table|replicate_rewrite_db)");

  private static final String SYSTEM_SCHEMA =
      "(mysql|sys|(information|performance)\\\\?_schema)(\\..*)?";
  private static final Pattern WILDCARD_TOKEN = Pattern.compile("\\\\?(.)");
  private static final Pattern REWRITE_PAIR = Pattern.compile("\\(([^,()]*),([^,()]*)\\)");

  /** {@code channel} is null for a filter of every channel, and {@code type} has no prefix. */
  private record Filter(ServerOption option, @Nullable String channel, String type, String value) {}

  static ReplicationFilters of(
      List<ServerOption> options, Flavor flavor, ServerVariables variables) {
    return new ReplicationFilters(
        options, flavor, !variables.getText("lower_case_table_names").equals("0"));
  }

  /** Returns the filters in the status of a running server's binary log or channel. */
  static ReplicationFilters parseStatus(SqlRow status, Flavor flavor, ServerVariables variables) {
    List<ServerOption> options = new ArrayList<>();
    status
        .values()
        .forEach(
            (column, list) -> {
              for (String value : REWRITE_PAIR.matcher(list).replaceAll("$1->$2").split(",", -1)) {
                if (!value.isEmpty()) {
                  options.add(new ServerOption(column, value, ""));
                }
              }
            });
    return of(options, flavor, variables);
  }

  static boolean isFilter(String variableName) {
    return FILTER_NAME.matcher(variableName).matches();
  }

  /**
   * Throws unless {@code options} let every write to {@code schema} reach the replicas.
   *
   * @param schema the schema that the user's applications write to; null if not stated
   */
  void requireReplicated(@Nullable String schema) {
    if (schema == null) {
      for (Filter filter : listFilters()) {
        if (!ignoresSystemSchema(filter)) {
          throw new UsageException(
              filter.option()
                  + " keeps writes from the replicas; set schema beside server in the local configuration to the schema that your applications write to");
        }
      }
      return;
    }
    Optional<ServerOption> exclusion = findExclusion(schema, null);
    if (exclusion.isPresent()) {
      throw new UsageException(
          "%s keeps writes to schema %s from the replicas, so every failover loses them%s"
              .formatted(
                  exclusion.get(),
                  schema,
                  String.valueOf(exclusion.get().value()).contains(",")
                      ? "; the server reads a value with commas as one name"
                      : ""));
    }
  }

  /**
   * Returns a filter that excludes {@code table}, or with null any table, of {@code schema}. Files
   * do not show which channel follows the primary, so every channel counts.
   */
  Optional<ServerOption> findExclusion(String schema, @Nullable String table) {
    String storedSchema = lowerCaseNames ? schema.toLowerCase(Locale.ROOT) : schema;
    List<Filter> filters = listFilters();
    for (String types : List.of("binlog_do_db", "replicate_do_db", "replicate_(wild_)?do_table")) {
      Map<Optional<String>, List<Filter>> inclusionsByChannel =
          filters.stream()
              .filter(filter -> filter.type().matches(types))
              .collect(
                  Collectors.groupingBy(
                      filter -> Optional.ofNullable(filter.channel()),
                      LinkedHashMap::new,
                      Collectors.toList()));
      for (List<Filter> inclusions : inclusionsByChannel.values()) {
        if (inclusions.stream().noneMatch(filter -> includesTable(filter, storedSchema, table))) {
          return Optional.of(inclusions.get(0).option());
        }
      }
    }
    return filters.stream()
        .filter(filter -> !filter.type().contains("_do_"))
        .filter(filter -> excludesTable(filter, storedSchema, table))
        .map(Filter::option)
        .findFirst();
  }

  /**
   * Returns the filters that test a statement's default database. No application's session has a
   * system schema as its default.
   */
  List<ServerOption> listDatabaseFilters() {
    return listFilters().stream()
        .filter(
            filter -> filter.type().matches(".*_(do|ignore)_db") && !ignoresSystemSchema(filter))
        .map(Filter::option)
        .toList();
  }

  private static boolean ignoresSystemSchema(Filter filter) {
    return filter.type().contains("_ignore_") && filter.value().matches(SYSTEM_SCHEMA);
  }

  private List<Filter> listFilters() {
    List<Filter> filters = new ArrayList<>();
    for (ServerOption option : options) {
      Matcher name = FILTER_NAME.matcher(option.getVariableName());
      if (!name.matches()) {
        continue;
      }
      String value = Objects.requireNonNullElse(option.value(), "");
      // MySQL reads the text before the first colon as a channel's name.
      int colon = isMysql() && name.group(2).startsWith("replicate_") ? value.indexOf(':') : -1;
      filters.add(
          new Filter(
              option,
              colon < 0 ? name.group(1) : value.substring(0, colon),
              name.group(2),
              value.substring(colon + 1)));
    }
    return filters;
  }

  /** MariaDB ignores case in every wildcard, and in no database filter. */
  private boolean includesTable(Filter filter, String schema, @Nullable String table) {
    boolean ignoresCase = isMysql() ? lowerCaseNames : hasWildcards(filter);
    if (filter.type().endsWith("_db")) {
      return matchesName(filter, filter.value(), schema, ignoresCase);
    }
    if (table != null) {
      return matchesName(filter, filter.value(), schema + "." + table, ignoresCase);
    }
    return hasWildcards(filter)
        && filter.value().matches("[^.]*\\.%")
        && matchesName(filter, getSchemaPart(filter), schema, ignoresCase);
  }

  private boolean excludesTable(Filter filter, String schema, @Nullable String table) {
    boolean namesTables = filter.type().endsWith("_table");
    boolean ignoresCase = lowerCaseNames || (!isMysql() && namesTables);
    if (namesTables && table != null) {
      return matchesName(filter, filter.value(), schema + "." + table, ignoresCase);
    }
    return matchesName(filter, getSchemaPart(filter), schema, ignoresCase);
  }

  private static String getSchemaPart(Filter filter) {
    return filter.value().split("\\.|->", 2)[0].strip();
  }

  private static boolean matchesName(
      Filter filter, String pattern, String name, boolean ignoresCase) {
    String regex =
        hasWildcards(filter)
            ? WILDCARD_TOKEN
                .matcher(pattern)
                .results()
                .map(
                    token ->
                        switch (token.group()) {
                          case "%" -> ".*";
                          case "_" -> ".";
                          default -> Pattern.quote(token.group(1));
                        })
                .collect(Collectors.joining())
            : Pattern.quote(pattern);
    return name.matches((ignoresCase ? "(?iu)" : "") + regex);
  }

  private static boolean hasWildcards(Filter filter) {
    return filter.type().contains("_wild_");
  }

  private boolean isMysql() {
    return flavor instanceof MysqlFlavor;
  }
}

package org.lossmeter.adapters.postgresql;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.common.Json;
import org.lossmeter.settings.TrialSettings;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.constructor.SafeConstructor;

/**
 * The part of Patroni's dynamic configuration that decides what a failover can lose.
 *
 * @param dynamic a missing node if the account cannot read it
 */
record PatroniSettings(JsonNode dynamic) {
  static final String SYNCHRONOUS_MODE = "synchronous_mode";

  private static final int DEFAULT_TTL_SECONDS = 30;
  private static final int DEFAULT_LOOP_SECONDS = 10;
  private static final Pattern OVERRIDABLE_KEY =
      Pattern.compile(
          "synchronous_(mode(_strict)?|node_count)|maximum_lag_on_(failover|syncnode)|failsafe_mode|check_timeline");
  private static final String PREFIX = "patroni.";
  private static final String STRICT_MODE = "synchronous_mode_strict";
  private static final Map<String, String> DEFAULTS =
      Map.of(
          SYNCHRONOUS_MODE,
          "false",
          STRICT_MODE,
          "false",
          "synchronous_node_count",
          "1",
          "maximum_lag_on_failover",
          "1048576");

  /** Patroni always passes these parameters as command-line options. */
  private static final String DETECTION_QUERY =
      """
      SELECT count(*) = 3 FROM pg_settings WHERE source = 'command line'
        AND name IN ('cluster_name', 'track_commit_timestamp', 'wal_log_hints')
      """;

  /**
   * Returns null unless Patroni started the server. The values come from the copy that Patroni
   * keeps in the data directory, and are unknown if the account cannot read it.
   */
  static @Nullable PatroniSettings querySettings(SqlSession session)
      throws SQLException, IOException {
    if (!isStartedByPatroni(session)) {
      return null;
    }
    if (!session
        .queryText(
            "SELECT has_function_privilege('pg_read_file(text, bigint, bigint, boolean)', 'execute')")
        .equals("t")) {
      return new PatroniSettings(MissingNode.getInstance());
    }
    return new PatroniSettings(
        Json.getMapper()
            .readTree(
                session.queryText(
                    "SELECT coalesce(pg_read_file('patroni.dynamic.json', 0, 1048576, true), '{}')")));
  }

  static boolean isStartedByPatroni(SqlSession session) throws SQLException {
    return session.queryText(DETECTION_QUERY).equals("t");
  }

  /** Returns the entries of {@code database.settings} that are keys of {@code bootstrap.dcs}. */
  static ObjectNode selectOverrides(TrialSettings settings) {
    ObjectNode overrides = Json.getMapper().createObjectNode();
    if (PatroniTool.isSelected(settings)) {
      // They get the type that they would have in a file.
      Yaml yaml = new Yaml(new SafeConstructor(new LoaderOptions()));
      PostgresqlFormat.INSTANCE
          .normalizeSettings(settings)
          .forEach(
              (name, value) -> {
                if (OVERRIDABLE_KEY.matcher(name).matches() && value.matches("-?\\w+")) {
                  overrides.set(name, Json.getMapper().valueToTree(yaml.load(value)));
                }
              });
    }
    return overrides;
  }

  Map<String, String> listSettings() {
    Map<String, String> values = new TreeMap<>();
    DEFAULTS.forEach(
        (name, defaultValue) ->
            values.put(
                PREFIX + name,
                isKnown()
                    ? dynamic.path(name).asText(defaultValue)
                    : ClusterObserver.UNKNOWN_VALUE));
    return values;
  }

  boolean isKnown() {
    return !dynamic.isMissingNode();
  }

  boolean isSynchronous() {
    return isEnabled(SYNCHRONOUS_MODE)
        || dynamic.path(SYNCHRONOUS_MODE).asText().equalsIgnoreCase("quorum");
  }

  /** Without a synchronous standby, strict mode sets {@code synchronous_standby_names} to *. */
  boolean isStrict() {
    return isSynchronous() && isEnabled(STRICT_MODE);
  }

  /** Applies to synchronous mode. Without an eligible standby, strict mode waits for any one. */
  int countAwaitedStandbys(int eligibleCount) {
    return Math.max(
        isEnabled(STRICT_MODE) ? 1 : 0,
        Math.min(eligibleCount, dynamic.path("synchronous_node_count").asInt(1)));
  }

  /**
   * Outside strict mode, Patroni lets a primary without standbys acknowledge alone. The delay
   * depends on the fault, so {@code requested} is kept; the default is that of a silent link.
   */
  @Nullable Duration resolveFallback(@Nullable Duration requested, Duration senderTimeout) {
    if (!isKnown()) {
      return requested;
    }
    if (!isSynchronous() || isEnabled(STRICT_MODE)) {
      return null;
    }
    Duration ttl = Duration.ofSeconds(getSeconds("ttl"));
    Duration detection = senderTimeout.plusSeconds(getSeconds("loop_wait"));
    return requested != null ? requested : Collections.max(List.of(ttl, detection));
  }

  /** {@code name} is {@code ttl}, {@code loop_wait} or {@code retry_timeout}. */
  long getSeconds(String name) {
    return dynamic
        .path(name)
        .asLong(name.equals("ttl") ? DEFAULT_TTL_SECONDS : DEFAULT_LOOP_SECONDS);
  }

  static boolean isTrue(JsonNode value) {
    return Set.of("true", "on", "yes", "1").contains(value.asText().toLowerCase(Locale.ROOT));
  }

  private boolean isEnabled(String name) {
    return isTrue(dynamic.path(name));
  }
}

package org.lossmeter.adapters.postgresql;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapters.SettingConflict;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.common.Json;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.ReplicationSettings;

/** The part of Patroni's dynamic configuration that decides what a failover can lose. */
record PatroniSettings(Map<String, String> values) {
  private static final String PREFIX = "patroni.";
  private static final String STRICT_MODE = "synchronous_mode_strict";
  private static final Map<String, String> DEFAULTS =
      Map.of(
          "synchronous_mode",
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
    if (!session.queryText(DETECTION_QUERY).equals("t")) {
      return null;
    }
    String text =
        session
                .queryText(
                    "SELECT has_function_privilege('pg_read_file(text, bigint, bigint, boolean)', 'execute')")
                .equals("t")
            ? session.queryText("SELECT pg_read_file('patroni.dynamic.json', 0, 1048576, true)")
            : "";
    JsonNode configuration = Json.getMapper().readTree(text);
    Map<String, String> values = new HashMap<>();
    DEFAULTS.forEach(
        (name, defaultValue) ->
            values.put(
                PREFIX + name,
                text.isEmpty()
                    ? ClusterObserver.UNKNOWN_VALUE
                    : configuration.path(name).asText(defaultValue)));
    return new PatroniSettings(values);
  }

  /** Returns whether Patroni is configured to make exactly {@code count} standbys synchronous. */
  boolean awaitsStandbys(int count) {
    return isEnabled("synchronous_mode")
        && Integer.toString(count).equals(values.get(PREFIX + "synchronous_node_count"));
  }

  private boolean isEnabled(String name) {
    return Set.of("true", "on", "yes", "1", "quorum")
        .contains(values.getOrDefault(PREFIX + name, "").toLowerCase(Locale.ROOT));
  }

  /** Outside strict mode, Patroni lets a primary without standbys acknowledge alone. */
  @Nullable SettingConflict findConflict(ReplicationSettings settings) {
    String value = values.getOrDefault(PREFIX + STRICT_MODE, ClusterObserver.UNKNOWN_VALUE);
    boolean strict = isEnabled(STRICT_MODE);
    if (settings.mode() == ReplicationMode.ASYNC
        || value.equals(ClusterObserver.UNKNOWN_VALUE)
        || strict == (settings.fallbackTimeout() == null)) {
      return null;
    }
    return new SettingConflict(
        PREFIX + STRICT_MODE,
        value,
        "replication.fallback_timeout must be "
            + (strict ? "never" : "a duration, such as Patroni's ttl"));
  }
}

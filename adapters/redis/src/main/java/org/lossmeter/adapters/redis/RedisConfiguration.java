package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapters.SettingConflict;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.TrialSettings;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;

/** A server's persistence and replication parameters. */
record RedisConfiguration(SortedMap<String, String> parameters) {
  static final String APPEND_ONLY = "appendonly";
  static final String APPEND_FSYNC = "appendfsync";

  private static final String NO_FSYNC_ON_REWRITE = "no-appendfsync-on-rewrite";

  private static final List<String> REPORTED_NAMES =
      List.of(
          APPEND_FSYNC,
          NO_FSYNC_ON_REWRITE,
          "aof-load-truncated",
          "maxmemory",
          "maxmemory-policy",
          "min-replicas-max-lag",
          "min-replicas-to-write",
          "repl-backlog-size",
          "repl-diskless-load",
          "repl-timeout",
          "replica-read-only",
          "save");

  /** The values with which a server syncs each write before it confirms it. */
  private static final List<Map.Entry<String, String>> FSYNC_VALUES =
      List.of(
          Map.entry(APPEND_ONLY, "yes"),
          Map.entry(APPEND_FSYNC, "always"),
          Map.entry(NO_FSYNC_ON_REWRITE, "no"));

  /** If the account may not run CONFIG, every parameter that INFO lacks is unknown. */
  static RedisConfiguration queryConfiguration(Jedis jedis) throws IOException {
    SortedMap<String, String> parameters = new TreeMap<>();
    ServerInfo info = ServerInfo.parseReply(jedis.info());
    parameters.put(APPEND_ONLY, info.getText("aof_enabled").equals("1") ? "yes" : "no");
    REPORTED_NAMES.forEach(name -> parameters.put(name, ClusterObserver.UNKNOWN_VALUE));
    parameters.put("maxmemory", info.getText("maxmemory"));
    parameters.put("maxmemory-policy", info.getText("maxmemory_policy"));
    try {
      // INFO shows the file as off during a full resynchronization.
      parameters.putAll(jedis.configGet(APPEND_ONLY));
      REPORTED_NAMES.forEach(name -> parameters.putAll(jedis.configGet(name)));
    } catch (JedisDataException e) {
      if (!RedisConnector.isPermanent(e)) {
        throw e;
      }
    }
    return new RedisConfiguration(parameters);
  }

  String getValue(String name) {
    return parameters.getOrDefault(name, ClusterObserver.UNKNOWN_VALUE);
  }

  /** Returns a parameter because of which an ack precedes the fsync, or null if there is none. */
  @Nullable String findUnsyncedParameter(TrialSettings settings) {
    return settings.load().waitForFsync()
        ? null
        : FSYNC_VALUES.stream()
            .filter(required -> !getValue(required.getKey()).equals(required.getValue()))
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(null);
  }

  @Nullable SettingConflict findUnsupportedParameter(TrialSettings settings) {
    for (String name : List.of(APPEND_ONLY, APPEND_FSYNC)) {
      if (settings.load().waitForFsync() && getValue(name).equals("no")) {
        return new SettingConflict(name, "no", "load.wait_for_fsync must be false");
      }
    }
    String evictionPolicy = getValue("maxmemory-policy");
    return evictionPolicy.startsWith("allkeys") && !getValue("maxmemory").equals("0")
        ? new SettingConflict(
            "maxmemory-policy",
            evictionPolicy,
            "evicted keys would count as lost; set it to noeviction")
        : null;
  }

  @Nullable SettingConflict findConflict(TrialSettings settings) {
    String unsynced = findUnsyncedParameter(settings);
    if (unsynced != null && settings.replication().ackPoint() == AckPoint.FSYNC) {
      return new SettingConflict(
          unsynced, getValue(unsynced), "replication.ack_point must be receive");
    }
    return findUnsupportedParameter(settings);
  }
}

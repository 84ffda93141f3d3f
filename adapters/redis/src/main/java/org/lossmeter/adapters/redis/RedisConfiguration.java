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

  /** If the account may not run CONFIG, every parameter except {@code appendonly} is unknown. */
  static RedisConfiguration queryConfiguration(Jedis jedis) throws IOException {
    SortedMap<String, String> parameters = new TreeMap<>();
    parameters.put(
        APPEND_ONLY,
        ServerInfo.parseReply(jedis.info()).getText("aof_enabled").equals("1") ? "yes" : "no");
    REPORTED_NAMES.forEach(name -> parameters.put(name, ClusterObserver.UNKNOWN_VALUE));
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

  @Nullable SettingConflict findConflict(TrialSettings settings) {
    AckPoint ackPoint = settings.replication().ackPoint();
    if (settings.load().waitForFsync()) {
      return "yes".equalsIgnoreCase(parameters.get(APPEND_ONLY))
          ? null
          : new SettingConflict(APPEND_ONLY, "no", "load.wait_for_fsync must be false");
    }
    for (Map.Entry<String, String> required : FSYNC_VALUES) {
      String value = parameters.getOrDefault(required.getKey(), required.getValue());
      if (!value.equalsIgnoreCase(required.getValue())) {
        return ackPoint == AckPoint.FSYNC
            ? new SettingConflict(required.getKey(), value, "replication.ack_point must be receive")
            : null;
      }
    }
    return ackPoint == AckPoint.FSYNC
        ? null
        : new SettingConflict(APPEND_FSYNC, "always", "replication.ack_point must be fsync");
  }
}

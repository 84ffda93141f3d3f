package org.lossmeter.adapters.mysql;

import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.lossmeter.adapters.SettingConflict;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.TrialSettings;

/** The server options that follow from a trial's settings. */
final class ServerOptions {
  /** The largest timeout that MySQL accepts, about 49 days. */
  static final long MAX_FALLBACK_MILLIS = 0xFFFF_FFFFL;

  /**
   * Leaves room for the sessions that an old primary keeps while their commits wait, and for
   * cancels.
   */
  private static final int SESSIONS_PER_CLIENT = 5;

  private static final int ADMINISTRATIVE_SESSIONS = 200;

  private ServerOptions() {}

  /** Returns the options by name, or throws a {@link UsageException} for a refused setting. */
  static Map<String, String> deriveOptions(TrialSettings settings, Flavor flavor) {

    Map<String, String> options = new TreeMap<>(flavor.getServerOptions());
    options.put("log_bin", "binlog");
    options.put("relay_log", "relay");
    options.put("binlog_format", "ROW");
    options.put("max_binlog_size", "64M");
    options.put("sync_binlog", "1");
    options.put("skip_name_resolve", "ON");
    options.put(
        "max_connections",
        Integer.toString(
            SESSIONS_PER_CLIENT * settings.load().clients() + ADMINISTRATIVE_SESSIONS));
    // A node takes no role until the failover manager gives it one.
    options.put("read_only", "ON");
    options.put(flavor.translateName("skip_replica_start"), "ON");
    options.put(flavor.translateName("log_replica_updates"), "ON");
    options.put(
        flavor.translateName("rpl_semi_sync_source_timeout"),
        Long.toString(computeFallbackMillis(settings.replication())));
    if (settings.replication().ackPoint() == AckPoint.FSYNC) {
      options.put("sync_relay_log", "1");
    }
    SortedMap<String, String> overrides = new OptionFormat(flavor).normalizeSettings(settings);
    if (settings.database().configuration() != null) {
      // Where the team's files are silent, the server's own durability applies.
      options
          .keySet()
          .removeAll(
              Set.of(
                  "sync_binlog",
                  "sync_relay_log",
                  flavor.translateName("rpl_semi_sync_source_timeout")));
      options.putAll(overrides);
      return options;
    }
    options.putAll(overrides);
    SettingConflict conflict =
        ServerVariables.normalizeNames(options).findConflict(settings.replication());
    if (conflict != null) {
      throw conflict.toUsageException();
    }
    return options;
  }

  static long computeFallbackMillis(ReplicationSettings settings) {
    Duration timeout = settings.fallbackTimeout();
    return timeout == null
        ? MAX_FALLBACK_MILLIS
        : Math.min(timeout.toMillis(), MAX_FALLBACK_MILLIS);
  }
}

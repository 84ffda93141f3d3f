package org.lossmeter.adapters.mysql;

import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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

  /** The options that {@code database.settings} may set. None names a path or loads code. */
  private static final Set<String> ALLOWED_NAMES =
      Set.of(
          "binlog_commit_wait_count",
          "binlog_commit_wait_usec",
          "binlog_group_commit_sync_delay",
          "binlog_group_commit_sync_no_delay_count",
          "innodb_buffer_pool_size",
          "innodb_doublewrite",
          "innodb_flush_log_at_timeout",
          "innodb_flush_log_at_trx_commit",
          "innodb_flush_method",
          "innodb_io_capacity",
          "innodb_io_capacity_max",
          "innodb_log_buffer_size",
          "innodb_log_file_size",
          "innodb_redo_log_capacity",
          "innodb_use_native_aio",
          "max_binlog_size",
          "max_connections",
          "relay_log_purge",
          "relay_log_recovery",
          "replica_net_timeout",
          "replica_parallel_workers",
          "rpl_semi_sync_master_wait_no_slave",
          "rpl_semi_sync_master_wait_point",
          "rpl_semi_sync_source_wait_no_replica",
          "rpl_semi_sync_source_wait_point",
          "slave_net_timeout",
          "slave_parallel_mode",
          "slave_parallel_threads",
          "sync_binlog",
          "sync_master_info",
          "sync_relay_log",
          "sync_relay_log_info",
          "sync_source_info");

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
    settings
        .database()
        .settings()
        .forEach((name, value) -> options.put(checkOption(name, value), value));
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

  /** Returns the option's canonical name. */
  private static String checkOption(String name, String value) {
    String canonicalName = name.toLowerCase(Locale.ROOT).replace('-', '_');
    if (!ALLOWED_NAMES.contains(canonicalName)) {
      throw new UsageException(
          "database.settings."
              + name
              + " is not allowed; use replication.* for the semi-sync mode and timeout, or one of "
              + new TreeSet<>(ALLOWED_NAMES));
    }
    if (!value.matches("\\w{1,64}")) {
      throw new UsageException("database.settings." + name + " must be a number or a single word");
    }
    return canonicalName;
  }
}

package org.lossmeter.adapters.mysql;

import java.util.List;
import java.util.regex.Pattern;

/**
 * Classifies the variables and status columns that concern replication or durability, by the names
 * of {@link ServerVariables}. It lists what is harmless, so a name of a later version counts.
 * journal/capture-facts.md gives the reasons.
 */
final class ReplicationFacts {
  private static final Pattern REPLICATION_VARIABLE =
      Pattern.compile(
          "repl|source|rpl|relay|binlog|log_bin|gtid|sync|flush|doublewrite|recovery|storage_engine");

  /** These size a buffer or a file, pace page writes, log a message, or depend on the role. */
  private static final Pattern HARMLESS_VARIABLE =
      Pattern.compile(
          "binlog_((stmt|file)_)?cache_size|binlog_expire_logs_\\w+|max_(binlog|relay_log)_size|rpl_read_size"
              + "|rpl_semi_sync_\\w+_trace_level|log_slow_replica_statements|log_statements_unsafe_for_binlog"
              + "|log_bin_trust_function_creators|session_track_gtids|select_into_disk_sync(_delay)?"
              + "|innodb_(adaptive_flushing(_lwm)?|flush_(neighbors|sync)|flushing_avg_loops|idle_flush_pct"
              + "|lru_flush_size|sync_(array_size|spin_loops)|log_wait_for_flush_spin_hwm)"
              + "|(default_tmp|internal_tmp_\\w+)_storage_engine|skip_replica_start|"
              + ServerVariables.SOURCE_ENABLED);

  private static final String IDENTITY_COLUMNS =
      "(connection|channel)_name|network_namespace|get_source_public_key"
          + "|source_(host|port|user|bind|uuid|info_file|tls_version|public_key_path|ssl_\\w+)";
  private static final String POSITION_COLUMNS =
      "(source|relay|relay_source)_log_file|(read_source|exec_source|relay)_log_pos|relay_log_space"
          + "|(retrieved|executed)_gtid_set|gtid_(io|replica)_pos|seconds_behind_source"
          + "|(source|replica)_last_event_time|source_replica_time_diff";
  private static final String PROGRESS_COLUMNS =
      "replica_(io|sql|sql_running)_state|last_((io|sql)_)?(errno|error|error_timestamp)|sql_remaining_delay"
          + "|replica_(ddl|(non_)?transactional)_groups|retried_transactions|executed_log_entries"
          + "|replica_received_heartbeats|connects_tried";

  /** These decide how soon a replica reconnects, and not what it stores or confirms. */
  private static final String TIMING_COLUMNS =
      "connect_retry|source_retry_count|replica_heartbeat_period|max_relay_log_size";

  /** {@link MysqlCapturer} refuses a harmful value of these. */
  private static final String CHECKED_COLUMNS =
      "replica_(io|sql)_running|source_server_id|sql_delay";

  private static final Pattern HARMLESS_COLUMN =
      Pattern.compile(
          String.join(
              "|",
              IDENTITY_COLUMNS,
              POSITION_COLUMNS,
              PROGRESS_COLUMNS,
              TIMING_COLUMNS,
              CHECKED_COLUMNS));

  private ReplicationFacts() {}

  /** Returns whether the value of the variable {@code name} can decide what a failover loses. */
  static boolean isReplicationVariable(String name) {
    return REPLICATION_VARIABLE.matcher(name).find() && !HARMLESS_VARIABLE.matcher(name).matches();
  }

  /** Returns the columns of {@code channel} whose value a trial's channel does not have. */
  static List<String> listUnreproducedColumns(ServerVariables channel, ServerVariables variables) {
    return channel.values().keySet().stream()
        .filter(
            name -> !HARMLESS_COLUMN.matcher(name).matches() && !ReplicationFilters.isFilter(name))
        .filter(name -> !isReproduced(name, channel.getText(name), variables))
        .sorted()
        .toList();
  }

  private static boolean isReproduced(String column, String value, ServerVariables variables) {
    return switch (column) {
      case "auto_position" -> value.equals("1");
      case "using_gtid" -> value.matches("(?i)(slave|replica|current)_pos");
      case "parallel_mode" -> value.equalsIgnoreCase(variables.getText("replica_parallel_mode"));
      // 0 is a valid element of these lists.
      case "replicate_do_domain_ids", "replicate_ignore_domain_ids" -> value.isEmpty();
      default -> value.matches("(?i)|0|no|none");
    };
  }
}

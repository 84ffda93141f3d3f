package org.lossmeter.adapters.postgresql;

import java.util.regex.Pattern;

/**
 * Classifies the parameters that concern replication or durability. It lists what is harmless, so a
 * parameter of a later version counts. journal/capture-facts.md gives the reasons.
 */
final class ReplicationFacts {
  private static final Pattern REPLICATION_PARAMETER =
      Pattern.compile(
          "wal|sync|commit|checkpoint|recovery|standby|replica|slot|archive|full_page|ignore_|zero_damaged");

  /**
   * These size a buffer, pace writes, log a message, or concern queries and logical subscribers.
   */
  private static final Pattern HARMLESS_PARAMETER =
      Pattern.compile(
          "(log|track|debug|enable|checkpoint)_\\w+|(min|max)_wal_size|archive_timeout|commit_(delay|siblings|timestamp_buffers)"
              + "|wal_(buffers|compression|decode_buffer_size|init_zero|recycle|skip_threshold|summary_keep_time)|summarize_wal"
              + "|recovery_prefetch|max_standby_\\w+_delay|hot_standby_feedback|synchronize_seqscans|ignore_system_indexes"
              + "|max_(logical_replication_workers|sync_workers_per_subscription|active_replication_origins)");

  private ReplicationFacts() {}

  /** Returns whether a trial runs the parameter {@code name}, and it can decide what is lost. */
  static boolean isReplicationParameter(String name) {
    return REPLICATION_PARAMETER.matcher(name).find()
        && !HARMLESS_PARAMETER.matcher(name).matches()
        && !PostgresqlFormat.INSTANCE.isIsolated(name, "");
  }
}

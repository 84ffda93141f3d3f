package org.lossmeter.adapters.redis;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Classifies the parameters and status fields that concern replication or persistence. It lists
 * what is harmless, so a name of a later version counts. journal/capture-facts.md gives the
 * reasons.
 */
final class ReplicationFacts {
  private static final Pattern REPLICATION_PARAMETER =
      Pattern.compile(
          "repl|append|aof|rdb|save|maxmemory|shutdown|propagation|import-mode|^databases$");

  /** These choose an encoding, a CPU or the precision of an eviction. */
  private static final Pattern HARMLESS_PARAMETER =
      Pattern.compile(
          ".*cpulist|rdbcompression|aof-timestamp-enabled|maxmemory-(samples|eviction-tenacity)|slot-migration-.*");

  /** Positions, counters, copies of parameters, and what {@link RedisCapturer} checks itself. */
  private static final Pattern HARMLESS_FIELD =
      Pattern.compile(
          "role|connected_slaves|slave\\d+|min_slaves_good_slaves|slave_(priority|read_only)|replica_announced"
              + "|master_(host|port|link_status|last_io_seconds_ago|replid2?|link_down_since_seconds|link_up_since_seconds)"
              + "|master_(current|total)_sync_attempts|master_client_(id|io_thread)|total_disconnect_time_sec"
              + "|(master|second|slave|slave_read)_repl_offset|repl_backlog_(active|size|first_byte_offset|histlen)"
              + "|replica(_full_sync|s_repl)_buffer_(size|peak)|replicas_waiting_psync");

  private static final Pattern DEFAULT_FIELD_VALUE = Pattern.compile("|0|-1|no|no-failover");

  private ReplicationFacts() {}

  /** Returns whether a trial runs the parameter {@code name}, and it can decide what is lost. */
  static boolean isReplicationParameter(String name) {
    return REPLICATION_PARAMETER.matcher(name).find()
        && !HARMLESS_PARAMETER.matcher(name).matches()
        && !RedisFormat.INSTANCE.isIsolated(name);
  }

  /** Returns the fields of {@code INFO replication} that a trial's server would not report so. */
  static List<String> listUnreproducedFields(ServerInfo replication) {
    return replication.fields().entrySet().stream()
        .filter(field -> !HARMLESS_FIELD.matcher(field.getKey()).matches())
        .filter(field -> !DEFAULT_FIELD_VALUE.matcher(field.getValue()).matches())
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }
}

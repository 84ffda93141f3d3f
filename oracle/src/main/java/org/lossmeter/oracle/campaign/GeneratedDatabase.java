package org.lossmeter.oracle.campaign;

import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The databases of generated trials, with the settings and actions that each accepts. */
enum GeneratedDatabase {
  BUILTIN,
  MYSQL,
  MARIADB,
  POSTGRESQL,
  REDIS,
  SENTINEL;

  /** Every third seed selects a real server, and those seeds take the servers in turn. */
  static GeneratedDatabase selectBySeed(long seed) {
    return Math.floorMod(seed, 3) == 0
        ? values()[1 + Math.floorMod(seed / 3, values().length - 1)]
        : BUILTIN;
  }

  Map<String, Object> getSettings() {
    return switch (this) {
      case SENTINEL ->
          Map.of(
              "database.type",
              "redis",
              "failover.manager",
              "sentinel",
              "replication.mode",
              "semi-sync");
      // With an fsync for each relay log event or a commit for each write, these servers fall
      // behind on a shared disk.
      case MYSQL, MARIADB ->
          Map.of(
              "database.type",
              name().toLowerCase(Locale.ROOT),
              "replication.ack_point",
              "receive",
              "load.writes_per_commit",
              10_000);
      default -> Map.of("database.type", name().toLowerCase(Locale.ROOT));
    };
  }

  List<Map<String, Object>> listProfiles() {
    Map<String, Object> async = Map.of("replication.mode", "async");
    Map<String, Object> noQuorum =
        Map.of("failover.promotion", "first-reachable", "failover.require_quorum", false);
    return switch (this) {
      case BUILTIN -> RandomFaults.PROFILES;
      case MYSQL, MARIADB ->
          List.of(
              Map.of(),
              async,
              noQuorum,
              Map.of("replication.fallback_timeout", "500ms"),
              Map.of("failover.apply_backlog", false),
              Map.of(
                  "database.settings.innodb_flush_log_at_trx_commit",
                  "0",
                  "database.settings.sync_binlog",
                  "0"));
      case POSTGRESQL ->
          List.of(
              Map.of(),
              async,
              noQuorum,
              Map.of("load.on_timeout", "close"),
              Map.of("load.on_timeout", "cancel"),
              Map.of("database.settings.synchronous_commit", "off"));
      case REDIS -> List.of(Map.of(), async, noQuorum);
      case SENTINEL -> List.of(Map.of(), async);
    };
  }

  /** Real servers need root for disk faults, or refuse them. */
  boolean acceptsDiskFaults() {
    return this == BUILTIN;
  }

  boolean acceptsApplyStall() {
    return this != REDIS && this != SENTINEL;
  }

  /** The started Sentinel supports one failover and no switchover. */
  boolean acceptsSeveralPromotions() {
    return this != SENTINEL;
  }
}

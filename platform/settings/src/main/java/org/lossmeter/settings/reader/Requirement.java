package org.lossmeter.settings.reader;

import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.DatabaseSettings;
import org.lossmeter.settings.FailoverSettings;
import org.lossmeter.settings.Labeled;
import org.lossmeter.settings.NetworkMode;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.ReplicationSettings;

/** A property of the trial without which a variant of a schedule is never drawn. */
enum Requirement implements Labeled {
  BUILTIN_DATABASE,
  REAL_DATABASE,
  BUILTIN_MANAGER,
  /** A link fault between two nodes reaches their replication, also after a failover. */
  REPLICATION_LINKS,
  /** The failover tool promotes a replica also if it had lost its connection before the fault. */
  PROMOTES_DISCONNECTED,
  SEVERAL_REPLICAS,
  /** Every ack follows an fsync, so a slow disk takes effect at once. */
  FSYNC_BEFORE_ACK,
  /** The primary acknowledges writes while one replica is unreachable. */
  SPARE_REPLICA;

  boolean isMet(
      DatabaseSettings database,
      ReplicationSettings replication,
      FailoverSettings failover,
      NetworkMode network) {
    return switch (this) {
      case BUILTIN_DATABASE -> database.resolveType().withholdsVoteAfterRestart();
      case REAL_DATABASE -> !BUILTIN_DATABASE.isMet(database, replication, failover, network);
      case BUILTIN_MANAGER -> failover.hasBuiltinManager();
      case REPLICATION_LINKS -> failover.hasBuiltinManager() || network == NetworkMode.NAMESPACE;
      case PROMOTES_DISCONNECTED -> promotesDisconnected(database, failover);
      case SEVERAL_REPLICAS -> database.nodes() > 2;
      case FSYNC_BEFORE_ACK -> replication.ackPoint() == AckPoint.FSYNC;
      case SPARE_REPLICA -> database.nodes() > 2 && replication.mode() != ReplicationMode.SYNC;
    };
  }

  static boolean promotesDisconnected(DatabaseSettings database, FailoverSettings failover) {
    return database.resolveType().listManagerTypes().stream()
        .filter(manager -> manager.name().equals(failover.manager()))
        .noneMatch(manager -> manager.presetsWithoutFailover().contains("replica-disconnect"));
  }
}

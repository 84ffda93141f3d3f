package org.lossmeter.settings.topology;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.stream.Collectors;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.TrialSettings;

/** The part of a database's adapter on which defaults, presets and selectors depend. */
public interface DatabaseType {
  /** Lets this module reach the adapters, which depend on it. Found by {@link ServiceLoader}. */
  interface Registry {
    Optional<DatabaseType> findType(String name);

    /** Returns every valid {@code database.type}; empty if other names are valid too. */
    default List<String> listTypes() {
      return List.of();
    }
  }

  /** Returns every valid {@code database.type}; empty in a process without the adapters. */
  static List<String> listTypes() {
    return UnregisteredType.REGISTRY.map(Registry::listTypes).orElse(List.of());
  }

  /** Returns the type for {@code database.type}, or generic defaults if no adapter has it. */
  static DatabaseType resolveType(String name) {
    return UnregisteredType.REGISTRY
        .flatMap(registry -> registry.findType(name))
        .orElseGet(UnregisteredType::new);
  }

  /** Returns the supported values of {@code failover.manager}. */
  List<ManagerType> listManagerTypes();

  /** Returns the database servers together with the processes of their failover tool. */
  Topology describeTopology(TrialSettings settings);

  /** Returns true if {@code load.rate} defaults to a fixed rate instead of {@code auto}. */
  default boolean sustainsDefaultRate() {
    return false;
  }

  /** Returns how long presets let a replica retry a lost connection under another failover tool. */
  default Duration getReconnectInterval() {
    return Duration.ZERO;
  }

  /**
   * Returns true if a restarted node has no vote until it has caught up. Presets then restart
   * enough nodes for an election.
   */
  default boolean withholdsVoteAfterRestart() {
    return false;
  }

  /**
   * Returns true if a replica that confirms on receipt starts its fsync at once. Presets then slow
   * the replicas' disks before a power cut, which would rarely meet so short an interval.
   */
  default boolean syncsRightAfterConfirming() {
    return false;
  }

  /** Returns true if the failover tool never lets a deposed primary restart writable. */
  default boolean restartsAsReplica(TrialSettings settings) {
    return false;
  }

  /**
   * Returns true if a client's own command, such as {@code WAIT}, makes a write await the replicas.
   * No server setting reveals whether an application sends it, so {@code replication.mode} then
   * defaults to {@code async}.
   */
  default boolean clientsAwaitReplicas() {
    return false;
  }

  /**
   * Returns true if a replica applies each write as it reads it. The preset {@code apply-lag} then
   * delays its link instead of stalling an applier.
   */
  default boolean appliesOnReceipt() {
    return false;
  }

  /** Returns true if a server answers no request while one of its fsyncs is stalled. */
  default boolean blocksDuringFsync() {
    return false;
  }

  /** Returns true if writes are transactions, of which a connection runs one at a time. */
  default boolean hasTransactions() {
    return false;
  }

  /** Returns true if a commit that waits for a replica may succeed when its client cancels it. */
  default boolean mayAcknowledgeCancelledCommit() {
    return hasTransactions();
  }

  /** Returns the fixed {@code load.rate} above which appends are batched by default. */
  default long getMaxUnbatchedRate(ReplicationSettings replication) {
    return Long.MAX_VALUE;
  }

  /** Returns one key for all names in {@code database.settings} that set the same variable. */
  default String normalizeSettingName(String name) {
    return name;
  }

  /** Returns an entry of {@code database.settings} in the syntax of the user's own file. */
  default String formatSettingLine(String name, String value) {
    return name + "=" + value;
  }

  /**
   * Returns the sentences that tell a user how to apply {@code valuesByName}, which is not empty,
   * to a running cluster. They must be safe to follow in their order, also after a failover.
   */
  default String describeFix(Map<String, String> valuesByName) {
    return valuesByName.entrySet().stream()
        .map(entry -> formatSettingLine(entry.getKey(), entry.getValue()))
        .collect(Collectors.joining(", ", "On every server, set ", "."));
  }

  /**
   * Returns why an entry of {@code database.settings} is refused, as text that follows its name.
   */
  default Optional<String> findSettingProblem(String name, String value) {
    return Optional.empty();
  }
}

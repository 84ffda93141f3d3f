package org.lossmeter.adapters.mysql;

import java.math.BigInteger;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.TrialSettings;

/**
 * Derives from the nodes' variables how a cluster replicates.
 *
 * @param nodes each node's variables
 * @param primaries the nodes whose commits are measured; the weakest of them decides
 */
record SemiSyncRules(Map<String, ServerVariables> nodes, List<String> primaries) {
  /** A server's timeout of at least this length counts as {@code fallback_timeout: never}. */
  static final Duration MIN_INFINITE_TIMEOUT = Duration.ofDays(1);

  private static final Duration IMMEDIATE_FALLBACK = Duration.ofMillis(1);

  /** The variable {@code name} of {@code node}. */
  record NodeVariable(String node, String name) {}

  /** With several rounds, any node may be the primary at a fault. */
  static SemiSyncRules of(
      TrialSettings settings, Map<String, ServerVariables> nodes, String primary) {
    return new SemiSyncRules(
        nodes, settings.fault().count() > 1 ? List.copyOf(nodes.keySet()) : List.of(primary));
  }

  /**
   * Returns the rules under a tool that gives each promoted node the source flag of {@code
   * primary}. A node without the plugin cannot get it.
   */
  SemiSyncRules copySourceFlag(String primary) {
    String flag = ServerVariables.SOURCE_ENABLED;
    String value = getVariables(primary).isEnabled(flag) ? "ON" : "OFF";
    Map<String, ServerVariables> promotedNodes = new TreeMap<>(nodes);
    promotedNodes.replaceAll(
        (node, variables) ->
            variables.hasVariable(flag) ? variables.withValue(flag, value) : variables);
    return new SemiSyncRules(promotedNodes, primaries);
  }

  ReplicationSettings deriveReplication(ReplicationSettings trialReplication) {
    ReplicationSettings requested = trialReplication.resolveRequested();
    int awaitedCount = countAwaitedReplicas(findWeakestPrimary());
    if (awaitedCount == 0) {
      return requested.withObserved(
          nodes.size(), 0, requested.fallbackTimeout(), requested.ackPoint());
    }
    return requested.withObserved(
        nodes.size(),
        awaitedCount,
        deriveFallback(requested),
        findUnsyncedNode().isPresent() ? AckPoint.RECEIVE : AckPoint.FSYNC);
  }

  /** Returns the variables that decide {@link #deriveReplication}. */
  List<NodeVariable> listDecidingVariables() {
    String primary = findWeakestPrimary();
    if (!getVariables(primary).isEnabled(ServerVariables.SOURCE_ENABLED)) {
      return List.of(new NodeVariable(primary, ServerVariables.SOURCE_ENABLED));
    }
    if (lacksReplicas(primary)) {
      return List.of(
          nodes.keySet().stream()
              .filter(node -> !node.equals(primary) && !isConfirming(node))
              .findFirst()
              .map(node -> new NodeVariable(node, ServerVariables.REPLICA_ENABLED))
              .orElse(new NodeVariable(primary, ServerVariables.WAIT_COUNT)));
    }
    String fallbackNode = findEarliestFallback();
    return List.of(
        new NodeVariable(
            primary,
            getWaitCount(primary) > 1
                ? ServerVariables.WAIT_COUNT
                : ServerVariables.SOURCE_ENABLED),
        new NodeVariable(
            fallbackNode,
            fallsBackOnlyWithoutReplicas(fallbackNode)
                ? ServerVariables.WAIT_NO_REPLICA
                : ServerVariables.TIMEOUT),
        new NodeVariable(findUnsyncedNode().orElse(primary), ServerVariables.SYNC_RELAY_LOG));
  }

  /**
   * Returns 0 also if too few replicas confirm, because the first commit then falls back for good.
   */
  int countAwaitedReplicas(String primary) {
    return getVariables(primary).isEnabled(ServerVariables.SOURCE_ENABLED)
            && !lacksReplicas(primary)
        ? getWaitCount(primary)
        : 0;
  }

  /** Returns the semi-sync flags that no node has, so that no choice of primary waits. */
  List<String> listDisabledFlags() {
    return ServerVariables.SEMI_SYNC_FLAGS.stream()
        .filter(flag -> nodes.values().stream().noneMatch(variables -> variables.isEnabled(flag)))
        .toList();
  }

  long countConfirmingReplicas(String primary) {
    return listConfirmingReplicas(primary).size();
  }

  List<String> listConfirmingReplicas(String primary) {
    return nodes.keySet().stream()
        .filter(node -> !node.equals(primary) && isConfirming(node))
        .toList();
  }

  /**
   * Returns how long the first commit of {@code primary} waits for confirmations that cannot come.
   */
  Duration computeInitialWait(String primary) {
    ServerVariables variables = getVariables(primary);
    return variables.isEnabled(ServerVariables.SOURCE_ENABLED)
            && variables.isEnabled(ServerVariables.WAIT_NO_REPLICA)
            && lacksReplicas(primary)
        ? getTimeout(primary)
        : Duration.ZERO;
  }

  ServerVariables getVariables(String node) {
    return Objects.requireNonNull(nodes.get(node), node);
  }

  private @Nullable Duration deriveFallback(ReplicationSettings requested) {
    Duration timeout = computeFallback(findEarliestFallback());
    if (timeout.toMillis() == SettingsOptions.computeFallbackMillis(requested)) {
      return requested.fallbackTimeout();
    }
    return timeout.compareTo(MIN_INFINITE_TIMEOUT) < 0 ? timeout : null;
  }

  private String findEarliestFallback() {
    return Collections.min(primaries, Comparator.comparing(this::computeFallback));
  }

  private Duration computeFallback(String node) {
    return fallsBackOnlyWithoutReplicas(node) ? IMMEDIATE_FALLBACK : getTimeout(node);
  }

  private boolean fallsBackOnlyWithoutReplicas(String node) {
    return !getVariables(node).isEnabled(ServerVariables.WAIT_NO_REPLICA)
        && getTimeout(node).compareTo(MIN_INFINITE_TIMEOUT) >= 0;
  }

  private Duration getTimeout(String node) {
    return parseTimeout(getVariables(node));
  }

  static Duration parseTimeout(ServerVariables variables) {
    BigInteger millis = new BigInteger(variables.getText(ServerVariables.TIMEOUT));
    return Duration.ofMillis(
        millis.min(BigInteger.valueOf(ServerOptions.MAX_FALLBACK_MILLIS)).longValue());
  }

  private String findWeakestPrimary() {
    return Collections.min(primaries, Comparator.comparingInt(this::countAwaitedReplicas));
  }

  /** Returns a replica that confirms a commit before it has synced its relay log. */
  private Optional<String> findUnsyncedNode() {
    return nodes.keySet().stream()
        .filter(node -> isConfirming(node) && !primaries.equals(List.of(node)))
        .filter(node -> !getVariables(node).getText(ServerVariables.SYNC_RELAY_LOG).equals("1"))
        .findFirst();
  }

  private boolean lacksReplicas(String primary) {
    return countConfirmingReplicas(primary) < getWaitCount(primary);
  }

  private boolean isConfirming(String node) {
    return getVariables(node).isEnabled(ServerVariables.REPLICA_ENABLED);
  }

  /** MariaDB has no such variable. */
  private int getWaitCount(String node) {
    return Math.max(1, Math.toIntExact(getVariables(node).getCount(ServerVariables.WAIT_COUNT)));
  }
}

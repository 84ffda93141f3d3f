package org.lossmeter.rules.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.CommitContract;
import org.lossmeter.recording.observation.ConfigurationObservation;
import org.lossmeter.recording.observation.ReplicationObservation;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Fingerprint;
import org.lossmeter.result.ObservedSetup;
import org.lossmeter.result.ServerSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;

/**
 * Creates and compares fingerprints. Two may match unless something that both know differs. What
 * the user stated about servers that were observed never separates them.
 */
public final class Fingerprints {
  private static final List<String> SYSTEM_KEYS =
      List.of(
          "/database/type",
          "/database/nodes",
          "/database/group_commit_interval",
          "/failover/manager");

  /** Only lossmeter's own failover manager obeys these. */
  private static final List<String> OWN_MANAGER_KEYS =
      List.of(
          "/failover/promotion",
          "/failover/apply_backlog",
          "/failover/require_quorum",
          "/failover/restart_as_primary");

  private static final List<String> USER_SERVER_KEYS =
      List.of("/database/configuration", "/database/cluster");

  /** The prefix of the servers' settings that summarize the user's files. */
  private static final String CONFIGURATION_PREFIX = "configuration.";

  /** The digests change with any edit, and the upgrade's version belongs to a fault. */
  private static final Set<String> IGNORED_SETTINGS =
      Set.of(
          ServerObservation.SQL_DIGEST,
          ServerObservation.APPLICATION_DIGEST,
          ServerObservation.TOOL_DIGEST,
          ServerObservation.UPGRADE_VERSION);

  private Fingerprints() {}

  /** {@code settings} are the recorded settings of {@code trial}. */
  public static Fingerprint ofAttempt(
      TrialSummary trial, JsonNode settings, AttemptSummary attempt) {
    return ofAttempt(trial, parseSettings(settings), attempt);
  }

  /** Returns the fingerprint of an attempt whose servers are not known yet. */
  public static Fingerprint ofPlan(TrialSummary trial, JsonNode settings) {
    return createFingerprint(
        trial.profile(), trial.buildVersion(), parseSettings(settings), null, List.of());
  }

  static Fingerprint ofAttempt(
      TrialSummary trial, Fingerprint.Planned planned, AttemptSummary attempt) {
    return createFingerprint(
        trial.profile(),
        Objects.requireNonNullElse(attempt.buildVersion(), trial.buildVersion()),
        planned,
        attempt.evidence().serversChanged() ? null : describeServers(attempt),
        List.of(attempt));
  }

  /** Every application runs beside the same probes, so what those found is no application's own. */
  private static @Nullable ServerSummary describeServers(AttemptSummary attempt) {
    ServerSummary servers = attempt.evidence().servers();
    return servers == null
            || attempt.verdict() == Verdict.ZERO_LOSS
            || attempt.evidence().onlyApplicationLoss()
        ? servers
        : servers.withCommitContracts(removeApplications(servers.commitContracts()));
  }

  private static List<CommitContract> removeApplications(List<CommitContract> contracts) {
    return contracts.stream().map(contract -> contract.withApplication(null)).toList();
  }

  static Fingerprint ofVariant(Variant variant, Fingerprint.Planned planned) {
    return createFingerprint(
        variant.getName(),
        variant.buildVersion(),
        planned,
        variant.servers(),
        variant.listAttempts());
  }

  private static Fingerprint createFingerprint(
      String profile,
      String buildVersion,
      Fingerprint.Planned planned,
      @Nullable ServerSummary servers,
      List<AttemptSummary> attempts) {
    List<ReplicationObservation> replications =
        attempts.stream()
            .flatMap(attempt -> Stream.ofNullable(attempt.diagnosis().observedSetup()))
            .map(ObservedSetup::replication)
            .map(
                observed ->
                    new ReplicationObservation(
                        observed.mode(),
                        observed.waitCount(),
                        observed.fallbackTimeout(),
                        observed.ackPoint(),
                        /* origin= */ null))
            .distinct()
            .toList();
    boolean certain = servers != null && hasUniformNodes(servers) && replications.size() == 1;
    return new Fingerprint(
        profile, buildVersion, planned, servers, certain ? replications.get(0) : null);
  }

  private static boolean hasUniformNodes(ServerSummary servers) {
    return Set.of(ConfigurationObservation.DIGEST_SETTING)
        .containsAll(getDistributions(servers).keySet());
  }

  static Fingerprint.Planned parseSettings(JsonNode settings) {
    boolean userServers = !selectValues(settings, USER_SERVER_KEYS).isEmpty();
    String manager = settings.at("/failover/manager").asText();
    Map<String, String> system = selectValues(settings, SYSTEM_KEYS);
    if (manager.equals("builtin")) {
      system.putAll(selectValues(settings, OWN_MANAGER_KEYS));
      system.put(
          "/failover/toggle_semi_sync", settings.at("/failover/toggle_semi_sync").asText("false"));
    }
    // Otherwise the timeout only describes the user's tool, or repeats its file.
    if (manager.equals("builtin") || !(userServers || TrialRecord.hasUserTool(settings))) {
      system.putAll(selectValues(settings, List.of("/failover/detection_timeout")));
    }
    Map<String, String> clients = selectValues(settings, List.of("/load/on_timeout"));
    clients.put("/load/retries", settings.at("/load/retries").asText("0"));
    Map<String, String> serverSettings = new TreeMap<>();
    settings
        .at("/database/settings")
        .forEachEntry((name, value) -> serverSettings.put(name, value.asText()));
    List<String> source = new ArrayList<>(selectValues(settings, USER_SERVER_KEYS).values());
    source.add(serverSettings.toString());
    source.add(settings.at("/replication/mode").asText());
    return new Fingerprint.Planned(
        system,
        userServers ? null : serverSettings,
        userServers ? List.of() : listReplications(settings.path("replication")),
        clients,
        String.join(", ", source));
  }

  private static List<String> listReplications(JsonNode replication) {
    return Stream.of(replication, replication.path("requested"))
        .filter(JsonNode::isObject)
        .map(values -> values.<ObjectNode>deepCopy().without("requested").toString())
        .toList();
  }

  private static Map<String, String> selectValues(JsonNode settings, List<String> pointers) {
    return pointers.stream()
        .filter(pointer -> settings.at(pointer).isValueNode() && !settings.at(pointer).isNull())
        .collect(
            Collectors.toMap(
                pointer -> pointer,
                pointer -> settings.at(pointer).asText(),
                (first, second) -> first,
                TreeMap::new));
  }

  /**
   * Returns whether a finding about {@code second} may apply to {@code first}, which may add an
   * application to it.
   */
  public static boolean mayMatch(Fingerprint first, Fingerprint second) {
    if (!mayMatchPlans(first, second)) {
      return false;
    }
    ServerSummary firstServers = first.servers();
    ServerSummary secondServers = second.servers();
    if (firstServers == null || secondServers == null) {
      return (first.profile().equals(second.profile())
              || first.planned().source().equals(second.planned().source()))
          && mayMatchClients(first, second);
    }
    boolean contractsObserved =
        !firstServers.commitContracts().isEmpty() && !secondServers.commitContracts().isEmpty();
    return mayMatchServers(firstServers, secondServers)
        && !differInFilesAndWaitCount(first, second)
        && (contractsObserved
            ? mayMatchContracts(firstServers, secondServers)
            : mayMatchClients(first, second));
  }

  /** An application stays the same as long as it keeps its name or its digest. */
  private static boolean mayMatchContracts(ServerSummary first, ServerSummary second) {
    List<String> digests =
        second.settings().getOrDefault(ServerObservation.APPLICATION_DIGEST, List.of());
    boolean sameProgram =
        first.settings().getOrDefault(ServerObservation.APPLICATION_DIGEST, List.of()).stream()
            .anyMatch(digests::contains);
    List<CommitContract> contracts = second.commitContracts();
    if (contracts.stream().allMatch(contract -> contract.application() == null)) {
      return removeApplications(first.commitContracts()).equals(contracts);
    }
    List<CommitContract> firstShared = removeProbeOptions(first.commitContracts());
    List<CommitContract> secondShared = removeProbeOptions(contracts);
    return firstShared.equals(secondShared)
        || (sameProgram
            && removeApplications(firstShared).equals(removeApplications(secondShared)));
  }

  /** An application handles its own timeouts and retries. */
  private static List<CommitContract> removeProbeOptions(List<CommitContract> contracts) {
    return contracts.stream()
        .map(contract -> contract.withCancelsOnTimeout(false).withRetryCount(0))
        .toList();
  }

  private static boolean mayMatchPlans(Fingerprint first, Fingerprint second) {
    Fingerprint.Planned firstPlan = first.planned();
    Fingerprint.Planned secondPlan = second.planned();
    if (!agreeOnSharedKeys(
        firstPlan.settings(),
        secondPlan.settings(),
        key -> EffectivePlans.hasEffect(key, first, second))) {
      return false;
    }
    if (firstPlan.serverSettings() == null || secondPlan.serverSettings() == null) {
      return true;
    }
    // A name that only one plan states may have the same value by default in the other.
    return agreeOnSharedKeys(
            firstPlan.serverSettings(),
            secondPlan.serverSettings(),
            name -> !(isReported(name, first) && isReported(name, second)))
        && (firstPlan.replications().equals(secondPlan.replications())
            || !Collections.disjoint(
                EffectivePlans.listReplications(firstPlan),
                EffectivePlans.listReplications(secondPlan)));
  }

  private static boolean isReported(String name, Fingerprint fingerprint) {
    return fingerprint.servers() != null
        && fingerprint.servers().settings().keySet().stream()
            .anyMatch(
                reported -> reported.replace('-', '_').equalsIgnoreCase(name.replace('-', '_')));
  }

  /**
   * A summary of the user's files, SQL or program changes with any edit, so it separates no
   * systems.
   */
  private static boolean mayMatchServers(ServerSummary first, ServerSummary second) {
    Map<String, List<String>> firstValues = listValues(first);
    Map<String, List<String>> secondValues = listValues(second);
    Predicate<String> comparable =
        name ->
            !name.startsWith(CONFIGURATION_PREFIX)
                && !IGNORED_SETTINGS.contains(name)
                && Stream.of(firstValues, secondValues)
                    .flatMap(values -> values.getOrDefault(name, List.of()).stream())
                    .noneMatch(ServerSummary.UNKNOWN_VALUE::equals);
    return agreeOnSharedKeys(firstValues, secondValues, comparable)
        && agreeOnSharedKeys(getDistributions(first), getDistributions(second), comparable);
  }

  /**
   * Files can change the wait count through options that no server reports, such as a tool's tags.
   * Their digest includes what a build overrides, so it is comparable only within one build.
   */
  private static boolean differInFilesAndWaitCount(Fingerprint first, Fingerprint second) {
    return first.buildVersion().equals(second.buildVersion())
        && first.servers() != null
        && second.servers() != null
        && !agreeOnSharedKeys(
            first.servers().settings(),
            second.servers().settings(),
            ConfigurationObservation.DIGEST_SETTING::equals)
        && first.replication() != null
        && second.replication() != null
        && first.replication().waitCount() != second.replication().waitCount();
  }

  /** Without a commit contract, the replication shows whether the clients waited for replicas. */
  private static boolean mayMatchClients(Fingerprint first, Fingerprint second) {
    return agreeOnSharedKeys(reduceClients(first), reduceClients(second), key -> true)
        && (first.replication() == null
            || second.replication() == null
            || first.replication().equals(second.replication()));
  }

  /** A commit contract shows only whether any client cancels. */
  private static Map<String, String> reduceClients(Fingerprint fingerprint) {
    Map<String, String> settings = new TreeMap<>(fingerprint.planned().clientSettings());
    settings.replace("/load/on_timeout", "both", "cancel");
    return settings;
  }

  private static Map<String, List<String>> listValues(ServerSummary servers) {
    Map<String, List<String>> values = new TreeMap<>(servers.settings());
    values.put(ServerSummary.VERSION_KEY, servers.versions());
    return values;
  }

  private static Map<String, String> getDistributions(ServerSummary servers) {
    return Objects.requireNonNullElse(servers.distributions(), Map.of());
  }

  private static <V> boolean agreeOnSharedKeys(
      Map<String, V> first, Map<String, V> second, Predicate<String> comparable) {
    return first.keySet().stream()
        .filter(comparable.and(second::containsKey))
        .allMatch(key -> Objects.equals(first.get(key), second.get(key)));
  }
}

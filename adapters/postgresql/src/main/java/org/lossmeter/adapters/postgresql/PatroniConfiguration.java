package org.lossmeter.adapters.postgresql;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.lossmeter.adapters.server.ServerDirectory;
import org.lossmeter.common.Json;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.TrialSettings;

/** Creates the content of a node's patroni.yml. */
final class PatroniConfiguration {
  /** Patroni takes these parameters only from etcd. */
  private static final Pattern CLUSTER_PARAMETER =
      Pattern.compile(
          "max_(connections|locks_per_transaction|worker_processes|prepared_transactions|wal_senders|replication_slots)"
              + "|wal_level|wal_keep_size|track_commit_timestamp");

  /** In a node's network namespace, only the node's own processes can connect from 127.0.0.1. */
  private static final String SUPERUSER_RULE = "host all postgres 127.0.0.1/32 trust";

  private PatroniConfiguration() {}

  static boolean isClusterParameter(String name) {
    return CLUSTER_PARAMETER.matcher(name).matches();
  }

  /**
   * Returns whether Patroni passes the parameter on the command line, which overrides every file.
   */
  static boolean isCommandLineOption(String name) {
    return (isClusterParameter(name) && !name.equals("wal_keep_size"))
        || name.matches("hot_standby|wal_log_hints");
  }

  static ObjectNode createConfiguration(
      ProcessConfiguration node,
      NodeConfiguration configuration,
      ServerDirectory directory,
      Path serverProgram) {
    ObjectNode root = Json.getMapper().createObjectNode();
    ObjectNode dynamic = root.withObject(PatroniFile.DYNAMIC_SECTION);
    PatroniFile file = configuration.user.patroni();
    if (file == null) {
      dynamic.setAll(createDynamicSection(node.plan().settings(), configuration.user));
    } else {
      file.flattenContent().forEach((pointer, value) -> copyIfApplied(file, root, pointer, value));
      file.listReplacedTimeouts(node.plan().settings()).forEach(dynamic::put);
    }
    configuration
        .listOverridingValues()
        .forEach(
            (name, value) ->
                (isClusterParameter(name) ? dynamic : root)
                    .withObject(PatroniFile.PARAMETER_SECTION)
                    .put(name, value));
    root.withObject("/postgresql")
        .put("bin_dir", serverProgram.resolveSibling("").toString())
        .put("data_dir", directory.resolveServerPath(PostgresqlSetup.DATA_DIRECTORY))
        .put("custom_conf", "../" + PostgresqlSetup.CONFIGURATION_FILE)
        .put("pgpass", directory.resolveServerPath("pgpass"));
    // Under load, a copy would wait minutes for a spread checkpoint.
    root.withObject("/postgresql/basebackup").put("checkpoint", "fast");
    addIdentity(root, node.plan(), node.plan().getProcess(node.name()));
    // A watchdog would reset the whole machine.
    root.putObject("watchdog").put("mode", "off");
    return root;
  }

  private static void copyIfApplied(
      PatroniFile file, ObjectNode root, String pointer, JsonNode value) {
    if (file.isApplied(pointer, value)) {
      JsonPointer path = JsonPointer.compile(pointer);
      root.withObject(path.head()).set(path.last().getMatchingProperty(), value);
    }
  }

  /**
   * Returns {@code bootstrap.dcs} for a user without a patroni.yml. Synchronous mode would replace
   * the user's standby names.
   */
  static ObjectNode createDynamicSection(TrialSettings settings, UserConfiguration user) {
    ObjectNode dynamic = Json.getMapper().createObjectNode();
    ReplicationSettings requested = settings.replication().resolveRequested();
    deriveTimeouts(settings).forEach(dynamic::put);
    int awaitedCount =
        user.getValue(ServerParameters.STANDBY_NAMES).isEmpty()
            ? requested.countAwaitedReplicas(settings.database().nodes())
            : 0;
    Duration fallback = requested.fallbackTimeout();
    dynamic
        .put("synchronous_mode", awaitedCount > 0)
        .put("synchronous_mode_strict", awaitedCount > 0 && fallback == null)
        .put("synchronous_node_count", Math.max(1, awaitedCount));
    dynamic.withObject("/postgresql").put("use_pg_rewind", true);
    if (fallback != null) {
      // Patroni stops waiting for a standby in its first loop after the WAL sender has ended.
      dynamic
          .withObject(PatroniFile.PARAMETER_SECTION)
          .put(
              ServerParameters.SENDER_TIMEOUT,
              Math.min(
                  Integer.MAX_VALUE,
                  fallback.minusSeconds(dynamic.path("loop_wait").asLong()).toMillis()));
    }
    return dynamic.setAll(PatroniSettings.selectOverrides(settings));
  }

  /** The timeouts keep the proportions of Patroni's defaults. */
  static Map<String, Long> deriveTimeouts(TrialSettings settings) {
    long ttlSeconds = settings.failover().detectionTimeout().toSeconds();
    return Map.of("ttl", ttlSeconds, "loop_wait", ttlSeconds / 3, "retry_timeout", ttlSeconds / 3);
  }

  private static void addIdentity(ObjectNode root, AttemptPlan plan, ProcessPlan node) {
    Map<String, String> login =
        Map.of("username", PostgresqlConnector.USER, "password", plan.token());
    String apiAddress = node.resolvePort(PatroniTool.API_PORT).toString();
    root.put("scope", "lossmeter").put("name", node.name());
    root.putObject("restapi")
        .put("listen", apiAddress)
        .put("connect_address", apiAddress)
        .putPOJO(
            "authentication",
            Map.of("username", PostgresqlConnector.USER, "password", plan.managerPassword()));
    root.putObject("etcd3")
        .putPOJO(
            "hosts",
            PatroniTool.ETCD_MEMBERS.stream()
                .map(
                    member ->
                        plan.getProcess(member).address().host()
                            + ":"
                            + PatroniSetup.ETCD_CLIENT_PORT)
                .toList());
    root.withObject("/postgresql")
        .put("listen", "127.0.0.1," + node.address())
        .put("connect_address", node.address().toString())
        .put("database", PostgresqlConnector.USER)
        .putPOJO("pg_hba", List.of(SUPERUSER_RULE, PostgresqlSetup.formatAccessRule(plan)))
        .putPOJO(
            "authentication",
            Map.of(
                "superuser",
                Map.of("username", "postgres"),
                "replication",
                login,
                "rewind",
                login));
  }
}

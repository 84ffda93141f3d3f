package org.lossmeter.adapters.postgresql;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.lossmeter.adapters.server.ServerDirectory;
import org.lossmeter.common.Json;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.TrialSettings;

/** Creates the content of a node's patroni.yml. */
final class PatroniConfiguration {
  static final String SENDER_TIMEOUT = "wal_sender_timeout";

  /** Patroni sets these parameters itself, or only the built-in failover manager needs them. */
  private static final Set<String> EXCLUDED_PARAMETERS =
      Set.of(
          "listen_addresses",
          "port",
          "wal_log_hints",
          ServerParameters.STANDBY_NAMES,
          ServerParameters.READ_ONLY,
          ServerParameters.TERM_RECORD);

  /** Patroni takes these parameters only from etcd. */
  private static final Pattern CLUSTER_PARAMETER =
      Pattern.compile(
          "max_(connections|locks_per_transaction|worker_processes|prepared_transactions|wal_senders|replication_slots)"
              + "|wal_level|wal_keep_size|track_commit_timestamp");

  /** In a node's network namespace, only the node's own processes can connect from 127.0.0.1. */
  private static final String SUPERUSER_RULE = "host all postgres 127.0.0.1/32 trust";

  private PatroniConfiguration() {}

  static ObjectNode createConfiguration(
      ProcessConfiguration node, ServerDirectory directory, Path serverProgram) {
    ObjectNode root = Json.getMapper().createObjectNode();
    Map<String, Object> values = ServerParameters.deriveParameters(node);
    values.keySet().removeAll(EXCLUDED_PARAMETERS);
    if (!PatroniFiles.hasDynamicSection(values)) {
      addFailoverSettings(root.withObject("/bootstrap/dcs"), node.plan().settings());
    }
    values.forEach((name, value) -> addValue(root, name, value));
    root.withObject("/postgresql")
        .put("bin_dir", serverProgram.resolveSibling("").toString())
        .put("data_dir", directory.resolveServerPath(PostgresqlSetup.DATA_DIRECTORY))
        .put("pgpass", directory.resolveServerPath("pgpass"));
    addIdentity(root, node.plan(), node.plan().getProcess(node.name()));
    // A watchdog would reset the whole machine.
    root.putObject("watchdog").put("mode", "off");
    return root;
  }

  /** Adds a server parameter, or another key of {@link PatroniFiles}. */
  private static void addValue(ObjectNode root, String name, Object value) {
    if (name.startsWith(PatroniFiles.ROOT)) {
      JsonPointer path = JsonPointer.compile("/" + name.substring(PatroniFiles.ROOT.length()));
      root.withObject(path.head())
          .putPOJO(path.last().getMatchingProperty(), PatroniFiles.parseScalar(value.toString()));
    } else {
      root.withObject(
              (CLUSTER_PARAMETER.matcher(name).matches() ? "/bootstrap/dcs" : "")
                  + "/postgresql/parameters")
          .putPOJO(name, value);
    }
  }

  /** The timeouts keep the proportions of Patroni's defaults. */
  private static void addFailoverSettings(ObjectNode dynamic, TrialSettings settings) {
    long ttlSeconds = settings.failover().detectionTimeout().toSeconds();
    long loopSeconds = ttlSeconds / 3;
    int awaitedCount = ServerParameters.countAwaitedStandbys(settings);
    Duration fallback = settings.replication().fallbackTimeout();
    dynamic
        .put("ttl", ttlSeconds)
        .put("loop_wait", loopSeconds)
        .put("retry_timeout", loopSeconds)
        .put("synchronous_mode", awaitedCount > 0)
        .put("synchronous_mode_strict", awaitedCount > 0 && fallback == null)
        .put("synchronous_node_count", Math.max(1, awaitedCount));
    dynamic.withObject("/postgresql").put("use_pg_rewind", true);
    if (fallback != null) {
      // Patroni stops waiting for a standby in its first loop after the WAL sender has ended.
      dynamic
          .withObject("/postgresql/parameters")
          .put(
              SENDER_TIMEOUT,
              Math.min(Integer.MAX_VALUE, fallback.minusSeconds(loopSeconds).toMillis()));
    }
  }

  private static void addIdentity(ObjectNode root, AttemptPlan plan, ProcessPlan node) {
    Map<String, String> login =
        Map.of("username", PostgresqlConnector.USER, "password", plan.token());
    String apiAddress = node.resolvePort(PatroniTool.API_PORT).toString();
    root.put("scope", "lossmeter").put("name", node.name());
    root.putObject("restapi")
        .put("listen", apiAddress)
        .put("connect_address", apiAddress)
        .putPOJO("authentication", login);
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

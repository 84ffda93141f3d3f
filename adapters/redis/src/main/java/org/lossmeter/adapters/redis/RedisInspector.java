package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ConfigurationInspection;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.SettingConflict;
import org.lossmeter.adapters.configuration.DirectReplication;
import org.lossmeter.adapters.server.ServerFaults;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.common.UsageException;
import org.lossmeter.network.Dialer;
import org.lossmeter.recording.observation.ConfigurationObservation;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.recording.observation.SettingChange;
import org.lossmeter.settings.AckPoint;
import org.lossmeter.settings.ClusterCapture;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;

/**
 * Finds the ack point of the user's servers. The mode is the clients' choice of {@code WAIT}, which
 * no server setting changes.
 */
record RedisInspector(TrialSettings settings, LocalConfiguration machine) {
  private static final String SERVE_STALE_DATA = "replica-serve-stale-data";

  private record Probe(Path server, ServerLines lines) {}

  ConfigurationInspection inspectStartedServers() throws IOException {
    Map<String, ConfigurationObservation> nodes = new TreeMap<>();
    Map<Probe, Map<String, String>> resolved = new HashMap<>();
    Map<String, ServerLines> linesByNode = new LinkedHashMap<>();
    SentinelOptions sentinel = SentinelOptions.readOptions(settings, machine);
    ClusterCapture capture = machine.findCapture(settings).orElse(null);
    List<MissingInput> missingInputs = new ArrayList<>();
    String unsyncedOrigin = null;
    for (String node : settings.describeTopology().listNames(Role.DATABASE)) {
      ServerLines lines = ServerLines.readLines(settings, machine, node);
      linesByNode.put(node, lines);
      Probe probe = new Probe(findServer(node), lines);
      if (!resolved.containsKey(probe)) {
        resolved.put(
            probe, ParameterProbe.resolveParameters(probe.server(), listProbedLines(lines)));
      }
      Map<String, String> parameters = Objects.requireNonNull(resolved.get(probe));
      RedisConfiguration configuration = new RedisConfiguration(new TreeMap<>(parameters));
      refuseUnsupported(lines, configuration);
      if (configuration.getValue(RedisConfiguration.APPEND_ONLY).equals("yes")) {
        lines
            .findLastUserLine("dir")
            .flatMap(
                line -> ServerFaults.findTmpfsInput(line.location() + ": dir", line.getValue()))
            .filter(input -> !missingInputs.contains(input))
            .ifPresent(missingInputs::add);
      }
      String unsynced = configuration.findUnsyncedParameter(settings);
      if (unsynced != null) {
        unsyncedOrigin = describeOrigin(lines, unsynced, configuration);
      }
      nodes.put(node, describeConfiguration(lines, parameters, sentinel));
      if (capture != null) {
        new CaptureInspection(settings, machine, capture)
            .checkNode(node, probe.server(), parameters)
            .ifPresent(missingInputs::add);
      }
    }
    Path server = findServer(Role.DATABASE.formatName(1));
    List<RedisLine> sentinelLines =
        CaptureInspection.readSentinelLines(settings, machine, Role.DATABASE.formatName(1));
    // A capture lacks the Sentinels' passwords and renamed commands.
    if (machine.findListedFiles(settings, Role.DATABASE.formatName(1)).failoverTool().isEmpty()) {
      sentinelLines = List.of();
    }
    RenamedCommands.refuseMissingCommands(settings, linesByNode.values(), sentinelLines);
    AccessCheck.refuseDeniedLogins(server, linesByNode, sentinelLines);
    if (!sentinelLines.isEmpty()) {
      // A Sentinel may ignore an unknown name, and has fewer commands to rename.
      ParameterProbe.resolveParameters(server, sentinel.processLines());
      ParameterProbe.runCommands(server, true, sentinel.processLines(), List.of("PING"));
      AccessCheck.refuseDeniedSentinelPeers(server, sentinelLines);
    }
    DirectReplication.refuseCascade(
        "replicaof",
        linesByNode.values().stream().map(lines -> lines.getUserValue("replicaof")).toList());
    return new ConfigurationInspection(
            resolveReplication(unsyncedOrigin),
            describeOrigins(unsyncedOrigin),
            nodes,
            sentinel.detectionTimeout())
        .withMissingInputs(missingInputs);
  }

  /**
   * Throws unless each running server has the values that a server resolves from the user's lines.
   */
  void confirmRunningServers(RedisConnector connector) throws IOException {
    Map<Probe, Map<String, String>> resolved = new HashMap<>();
    for (String node : settings.describeTopology().listNames(Role.DATABASE)) {
      ServerLines lines = ServerLines.readLines(settings, machine, node);
      if (lines.userLines().isEmpty()) {
        continue;
      }
      Map<String, String> running =
          connector.runQuery(node, RedisConnector.STATUS_TIMEOUT, jedis -> jedis.configGet("*"));
      Probe probe = new Probe(findServer(node), lines);
      if (!resolved.containsKey(probe)) {
        resolved.put(
            probe, ParameterProbe.resolveParameters(probe.server(), lines.listAppliedLines()));
      }
      for (RedisLine line : RedisLine.selectApplied(lines.userLines())) {
        String name = line.getName();
        String expected = Objects.requireNonNull(resolved.get(probe)).get(name);
        // A server lowers maxclients to its user's limit of open files.
        if (!name.equals("maxclients") && !Objects.equals(running.get(name), expected)) {
          throw new PermanentSetupException(
              "%s: %s is %s, but %s runs %s"
                  .formatted(line.location(), name, expected, node, running.get(name)));
        }
      }
    }
  }

  private Path findServer(String node) {
    String type = settings.database().type();
    return ServerPrograms.findProgram(
        type, machine.selectNodeBinaries(settings, node), RedisSetup.formatProgramName(type));
  }

  ConfigurationInspection inspectAttachedCluster() throws IOException {
    AdapterContext context = AdapterContext.ofAttachedCluster(settings, machine);
    try (Dialer unused = context.dialer();
        RedisObserver observer = new RedisObserver(context)) {
      observer.initializeCluster();
      for (String node : observer.nodes) {
        RedisAdapter.MINIMUM_VERSION.requireSupported(
            node, observer.connector.queryInfo(node).getVersion());
      }
      String unsyncedOrigin = null;
      for (String node : observer.nodes) {
        RedisConfiguration configuration = observer.queryConfiguration(node);
        String unsynced = configuration.findUnsyncedParameter(settings);
        if (unsynced != null) {
          unsyncedOrigin = "a server reports " + unsynced + " " + configuration.getValue(unsynced);
        }
      }
      return new ConfigurationInspection(
          resolveReplication(unsyncedOrigin), describeOrigins(unsyncedOrigin), Map.of());
    }
  }

  private ReplicationSettings resolveReplication(@Nullable String unsyncedOrigin) {
    int nodeCount = settings.database().nodes();
    return settings
        .replication()
        .withObserved(
            nodeCount,
            settings.replication().countAwaitedReplicas(nodeCount),
            null,
            unsyncedOrigin == null ? AckPoint.FSYNC : AckPoint.RECEIVE);
  }

  /** Returns what decides an async mode, followed by what lets an ack precede the fsync. */
  private @Nullable String describeOrigins(@Nullable String unsyncedOrigin) {
    if (settings.replication().mode() != ReplicationMode.ASYNC) {
      return unsyncedOrigin;
    }
    return "the clients send no WAIT"
        + (unsyncedOrigin == null ? "" : ". For ack_point, " + unsyncedOrigin);
  }

  /** Omits lossmeter's tuning, so that the server reports the vendor's values for it. */
  private static List<RedisLine> listProbedLines(ServerLines lines) {
    List<RedisLine> probed = new ArrayList<>(lines.listAppliedLines());
    probed.removeAll(listTuning(lines));
    return probed;
  }

  private static List<RedisLine> listTuning(ServerLines lines) {
    return lines.defaults().stream()
        .filter(line -> ServerLines.TUNING.containsKey(line.getName()))
        .toList();
  }

  private void refuseUnsupported(ServerLines lines, RedisConfiguration configuration) {
    for (RedisLine line : lines.userLines()) {
      if (line.isIsolated()
          && !RedisFormat.INSTANCE.isKnownToServer(line.getName(), configuration.parameters())) {
        throw line.createError(line.getName() + " is unknown to the installed server");
      }
    }
    Optional<RedisLine> cluster = lines.findLastUserLine("cluster-enabled");
    if (cluster.isPresent() && cluster.get().getValue().equalsIgnoreCase("yes")) {
      throw cluster.get().createError("cluster-enabled is yes, but Redis Cluster is not supported");
    }
    SettingConflict conflict = configuration.findUnsupportedParameter(settings);
    if (conflict != null) {
      throw new UsageException(
          describeOrigin(lines, conflict.name(), configuration) + ", so " + conflict.requirement());
    }
  }

  private static String describeOrigin(
      ServerLines lines, String name, RedisConfiguration configuration) {
    return "%s: %s is %s"
        .formatted(
            lines.findLastUserLine(name).map(RedisLine::location).orElse("by default"),
            name,
            configuration.getValue(name));
  }

  private static ConfigurationObservation describeConfiguration(
      ServerLines lines, Map<String, String> parameters, SentinelOptions sentinel) {
    List<String> applied = new ArrayList<>();
    List<SettingChange> changes = new ArrayList<>(sentinel.changes());

    for (RedisLine line : lines.userLines()) {
      if (!line.isIsolated()) {
        applied.add(line.text());
      } else if (!line.getName().equals(SERVE_STALE_DATA)) {
        changes.add(SettingChange.createIsolation(line.getName()));
      } else if (!line.getValue().equalsIgnoreCase("yes")) {
        // An election reads the replicas while they have no primary.
        changes.add(SettingChange.createRequired(SERVE_STALE_DATA, line.getValue(), "yes"));
      }
    }
    for (RedisLine line : listTuning(lines)) {
      changes.add(
          SettingChange.createRequired(
              line.getName(), parameters.getOrDefault(line.getName(), ""), line.getValue()));
    }
    applied.addAll(sentinel.formatUserLines());
    return new ConfigurationObservation(applied, changes);
  }
}

package org.lossmeter.adapters.postgresql;

import static org.lossmeter.adapters.postgresql.ServerParameters.FSYNC;
import static org.lossmeter.adapters.postgresql.ServerParameters.SENDER_TIMEOUT;
import static org.lossmeter.adapters.postgresql.ServerParameters.STANDBY_NAMES;
import static org.lossmeter.adapters.postgresql.ServerParameters.SYNCHRONOUS_COMMIT;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.ConfigurationInspection;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.TrialSettings;

/** Determines how the servers that a trial starts will replicate, and refuses what cannot run. */
record ConfigurationInspector(
    TrialSettings settings, ServerProgram server, List<NodeConfiguration> nodes) {
  static ConfigurationInspection inspectFiles(TrialSettings settings, LocalConfiguration machine)
      throws IOException {
    return new ConfigurationInspector(
            settings,
            ServerProgram.findProgram(machine),
            NodeConfiguration.resolveNodes(settings, machine))
        .inspectNodes();
  }

  private ConfigurationInspection inspectNodes() {
    nodes.stream()
        .map(NodeConfiguration::listAppliedParameters)
        .distinct()
        .forEach(server::checkParameters);
    List<ServerConfiguration> servers = nodes.stream().map(this::predictConfiguration).toList();
    nodes.forEach(this::checkNode);
    ServerConfiguration weakest = Collections.min(servers, ServerConfiguration.DURABILITY_ORDER);
    NodeConfiguration weakestNode = nodes.get(servers.indexOf(weakest));
    boolean uniform =
        servers.stream()
            .allMatch(other -> ServerConfiguration.DURABILITY_ORDER.compare(other, weakest) == 0);
    PatroniFile patroni = nodes.get(0).user.patroni();
    return new ConfigurationInspection(
        weakest.observeReplication(settings),
        (uniform ? "" : "on " + weakestNode.name + ", ") + formatOrigin(weakestNode, weakest),
        nodes.stream()
            .collect(Collectors.toMap(node -> node.name, NodeConfiguration::describeConfiguration)),
        patroni == null ? null : Duration.ofSeconds(patroni.ttlSeconds()));
  }

  /** Returns what {@code node} will report as the primary of a healthy cluster. */
  private ServerConfiguration predictConfiguration(NodeConfiguration node) {
    SortedMap<String, String> values = new TreeMap<>();
    Stream.of(SYNCHRONOUS_COMMIT, FSYNC, SENDER_TIMEOUT)
        .forEach(name -> values.put(name, node.evaluateValue(name)));
    PatroniSettings patroni = predictPatroniSettings();
    List<NodeConfiguration> standbys = nodes.stream().filter(other -> !other.equals(node)).toList();
    if (patroni != null && patroni.isSynchronous()) {
      long eligibleCount = standbys.stream().filter(standby -> !hasTag(standby, "nosync")).count();
      return new ServerConfiguration(
          values, patroni.countAwaitedStandbys((int) eligibleCount), patroni);
    }
    StandbyNames names = node.getStandbyNames();
    ServerConfiguration configuration = new ServerConfiguration(values, names.count(), patroni);
    long matchCount =
        standbys.stream().filter(standby -> names.matchesStandby(standby.name)).count();
    if (node.equals(nodes.get(0)) && matchCount < configuration.countAwaitedStandbys()) {
      throw new UsageException(
          "%s, which waits for %d standbys and matches %d of the trial's %d, so no commit would return"
              .formatted(
                  formatParameterOrigin(node, STANDBY_NAMES),
                  names.count(),
                  matchCount,
                  standbys.size()));
    }
    return configuration;
  }

  /** The first node stores its dynamic configuration in etcd, for all nodes. */
  private @Nullable PatroniSettings predictPatroniSettings() {
    if (!PatroniTool.isSelected(settings)) {
      return null;
    }
    UserConfiguration first = nodes.get(0).user;
    return new PatroniSettings(
        first.patroni() == null
            ? PatroniConfiguration.createDynamicSection(settings, first)
            : first.patroni().dynamic());
  }

  private void checkNode(NodeConfiguration node) {
    if (node.user.evaluateValue("wal_level", server).equals("minimal")) {
      throw new UsageException(
          formatParameterOrigin(node, "wal_level") + ", which allows no standby");
    }
    if (Integer.parseInt(node.user.evaluateValue("max_wal_senders", server)) < nodes.size() - 1) {
      throw new UsageException(
          "%s, but the trial has %d standbys"
              .formatted(formatParameterOrigin(node, "max_wal_senders"), nodes.size() - 1));
    }
    PatroniFile patroni = node.user.patroni();
    if (patroni == null) {
      return;
    }
    String source = patroni.content().at("/tags/replicatefrom").asText("");
    if (!source.isEmpty()
        && nodes.stream()
            .anyMatch(
                other -> source.equals(other.name) || source.equals(other.user.getStandbyName()))) {
      throw new UsageException(
          patroni.getLocation("/tags/replicatefrom") + ": cascading replication is not supported");
    }
    if (patroni.content().hasNonNull("citus")) {
      throw new UsageException(patroni.getLocation("/citus") + ": Citus is not supported");
    }
    if (node.equals(nodes.get(0))) {
      if (hasTag(node, "nofailover")) {
        throw new UsageException(
            patroni.getLocation("/tags/nofailover")
                + ": "
                + node.name
                + " is the first leader, so it cannot have the tag nofailover");
      }
      PatroniTool.checkTimeouts(settings.failover(), patroni);
    }
  }

  private String formatOrigin(NodeConfiguration node, ServerConfiguration configuration) {
    String parameter = configuration.getDecidingParameter();
    PatroniSettings patroni = configuration.patroni();
    if (patroni == null
        || !parameter.equals(STANDBY_NAMES)
        || (!patroni.isSynchronous() && configuration.namedCount() > 0)) {
      return formatParameterOrigin(node, parameter);
    }
    if (patroni.isSynchronous() && configuration.namedCount() == 0) {
      return "Patroni reads the tag nosync of every standby as true";
    }
    PatroniFile file = nodes.get(0).user.patroni();
    return file == null ? "Patroni runs " + patroni.listSettings() : file.formatModeOrigin();
  }

  private String formatParameterOrigin(NodeConfiguration node, String name) {
    String otherSource =
        settings.database().configuration() == null
            ? "replication.* sets "
            : "the server's files do not set ";
    return node.user.findParameter(name).map(Parameter::formatOrigin).orElse(otherSource + name);
  }

  private static boolean hasTag(NodeConfiguration node, String tag) {
    return node.user.patroni() != null && node.user.patroni().enabledTags().contains(tag);
  }
}

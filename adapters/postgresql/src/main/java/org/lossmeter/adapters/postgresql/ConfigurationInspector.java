package org.lossmeter.adapters.postgresql;

import static org.lossmeter.adapters.postgresql.ServerParameters.FSYNC;
import static org.lossmeter.adapters.postgresql.ServerParameters.SENDER_TIMEOUT;
import static org.lossmeter.adapters.postgresql.ServerParameters.STANDBY_NAMES;
import static org.lossmeter.adapters.postgresql.ServerParameters.SYNCHRONOUS_COMMIT;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.ConfigurationInspection;
import org.lossmeter.adapters.configuration.DirectReplication;
import org.lossmeter.adapters.server.ServerFaults;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.TrialSettings;

/** Determines how the servers that a trial starts will replicate, and refuses what cannot run. */
record ConfigurationInspector(
    TrialSettings settings,
    LocalConfiguration machine,
    ServerProgram server,
    List<NodeConfiguration> nodes) {
  /** A hot standby does not start with a lower value than its primary's. */
  private static final List<String> SHARED_LIMITS =
      List.of(
          "max_connections",
          "max_locks_per_transaction",
          "max_prepared_transactions",
          "max_wal_senders",
          "max_worker_processes");

  private static final String PRELOADED_LIBRARIES = "shared_preload_libraries";
  private static final Pattern REPLICATION_LIBRARY =
      Pattern.compile("(?i)\\b(citus|bdr|pgactive|spock)\\b");

  static ConfigurationInspection inspectFiles(TrialSettings settings, LocalConfiguration machine)
      throws IOException {
    return new ConfigurationInspector(
            settings,
            machine,
            ServerProgram.findProgram(machine),
            NodeConfiguration.resolveNodes(settings, machine))
        .inspectNodes();
  }

  private ConfigurationInspection inspectNodes() throws IOException {
    nodes.stream()
        .map(NodeConfiguration::listAppliedParameters)
        .distinct()
        .forEach(server::checkParameters);
    List<ServerConfiguration> servers = nodes.stream().map(this::predictConfiguration).toList();
    nodes.forEach(this::checkNode);
    checkUpstreams();
    checkAccessRules();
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
                .collect(
                    Collectors.toMap(node -> node.name, NodeConfiguration::describeConfiguration)),
            patroni == null ? null : Duration.ofSeconds(patroni.ttlSeconds()))
        .withMissingInputs(
            Stream.of(
                    new MissingInputs(settings, machine, nodes).listInputs().stream(),
                    CaptureInspection.listMissingInputs(settings, machine, server, nodes).stream(),
                    nodes.stream().flatMap(node -> listTmpfsInputs(node.user).stream()).distinct())
                .flatMap(inputs -> inputs)
                .toList());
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
    Matcher library = REPLICATION_LIBRARY.matcher(node.user.getValue(PRELOADED_LIBRARIES));
    if (library.find()) {
      throw new UsageException(
          "%s: %s has %s, which distributes writes itself and is not supported"
              .formatted(
                  node.user.findParameter(PRELOADED_LIBRARIES).orElseThrow().location(),
                  PRELOADED_LIBRARIES,
                  library.group()));
    }
    if (node.user.evaluateValue("wal_level", server).equals("minimal")) {
      throw new UsageException(
          formatParameterOrigin(node, "wal_level") + ", which allows no standby");
    }
    // Patroni copies the last standby through two connections.
    int senderCount = PatroniTool.isSelected(settings) ? nodes.size() : nodes.size() - 1;
    if (node.user.evaluateNumber("max_wal_senders", server) < senderCount) {
      throw new UsageException(
          "%s, but the trial's standbys need %d"
              .formatted(formatParameterOrigin(node, "max_wal_senders"), senderCount));
    }
    if (node.user.patroni() != null) {
      checkPatroniFile(node, node.user.patroni());
    }
    PatroniSettings patroni = predictPatroniSettings();
    if (patroni == null) {
      checkStandbyParameters(node);
    } else {
      checkAlteredParameters(node, patroni);
    }
  }

  private static List<MissingInput> listTmpfsInputs(UserConfiguration user) {
    List<MissingInput> inputs = new ArrayList<>();
    user.findParameter("data_directory")
        .flatMap(
            parameter ->
                ServerFaults.findTmpfsInput(
                    parameter.location() + ": data_directory", parameter.value()))
        .ifPresent(inputs::add);
    PatroniFile patroni = user.patroni();
    if (patroni != null) {
      String pointer = "/postgresql/data_dir";
      ServerFaults.findTmpfsInput(
              patroni.getLocation(pointer) + ": data_dir", patroni.content().at(pointer).asText())
          .ifPresent(inputs::add);
    }
    return inputs;
  }

  /** Patroni writes its own {@code primary_conninfo}. */
  private void checkUpstreams() {
    if (!PatroniTool.isSelected(settings)) {
      DirectReplication.refuseCascade(
          "primary_conninfo", nodes.stream().map(node -> node.user.getUpstream()).toList());
    }
  }

  /** Every node may become the primary, so each must admit all others. */
  private void checkAccessRules() throws IOException {
    for (NodeConfiguration primary : nodes) {
      AccessRules rules =
          AccessRules.findRules(primary.user, machine.findFiles(settings, primary.name).server())
              .orElse(null);
      for (NodeConfiguration standby : nodes) {
        if (rules != null
            && !standby.equals(primary)
            && !rules.mayAdmitStandby(standby.user.getReplicationRole())) {
          throw new UsageException(
              "%s: no host rule for the database replication admits the role of %s, so it cannot replicate from %s"
                  .formatted(rules.location(), standby.name, primary.name));
        }
      }
    }
  }

  /**
   * Patroni would promote the standbys that it lists as synchronous, whichever the server awaits.
   */
  private static void checkAlteredParameters(NodeConfiguration node, PatroniSettings patroni) {
    node.user
        .findParameter(STANDBY_NAMES)
        .filter(
            parameter ->
                patroni.isSynchronous() && node.user.alteredParameters().contains(parameter))
        .ifPresent(
            parameter -> {
              throw new UsageException(
                  parameter.formatOrigin()
                      + ", which overrides Patroni's synchronous_mode; run ALTER SYSTEM RESET for it");
            });
  }

  /** Refuses what a trial would repair by replacing it. Patroni replaces these values itself. */
  private void checkStandbyParameters(NodeConfiguration node) {
    for (Parameter parameter : node.user.serverParameters()) {
      if (parameter.name().matches("recovery_target(_lsn|_name|_time|_xid)?")
          && !parameter.value().isEmpty()) {
        throw new UsageException(
            "%s: %s stops a standby's replay, and its promotion discards the later commits that it confirmed"
                .formatted(parameter.location(), parameter.name()));
      }
    }
    for (String name : SHARED_LIMITS) {
      int value = node.user.evaluateNumber(name, server);
      if (value < nodes.get(0).user.evaluateNumber(name, server)) {
        throw new UsageException(
            "%s, but %s has only %d, so it does not start as a hot standby"
                .formatted(formatParameterOrigin(nodes.get(0), name), node.name, value));
      }
    }
  }

  private void checkPatroniFile(NodeConfiguration node, PatroniFile patroni) {
    if (patroni.enabledTags().contains("replicatefrom")
        && mayNameMember(patroni.content().at("/tags/replicatefrom").asText())) {
      throw new UsageException(
          patroni.getLocation("/tags/replicatefrom")
              + ": cascading replication is not supported; if no member has that name, remove the tag");
    }
    if (patroni.content().hasNonNull("citus")) {
      throw new UsageException(patroni.getLocation("/citus") + ": Citus is not supported");
    }
    patroni.refuseUnknownKeys();
    for (String pointer : List.of("/tags/nostream", PatroniFile.DYNAMIC_SECTION + "/pause")) {
      if (PatroniSettings.isTrue(patroni.content().at(pointer))) {
        throw new UsageException(
            patroni.getLocation(pointer)
                + ": "
                + pointer
                + " is not supported, because every standby must start streaming");
      }
    }
    if (node.equals(nodes.get(0))) {
      if (hasTag(node, "nofailover")) {
        throw new UsageException(
            patroni.getLocation(
                    patroni.content().at("/tags/nofailover").isMissingNode()
                        ? "/tags/failover_priority"
                        : "/tags/nofailover")
                + ": "
                + node.name
                + " is the first leader, so it cannot have the tag nofailover");
      }
      PatroniTool.checkTimeouts(settings.failover(), patroni);
    }
  }

  /** Patroni ignores an upstream that is no member. A shared file hides the members' names. */
  private boolean mayNameMember(String name) {
    Set<String> names =
        nodes.stream()
            .map(node -> node.user.patroni() == null ? "" : node.user.getStandbyName())
            .collect(Collectors.toSet());
    return names.contains(name)
        || ((names.size() < nodes.size() || names.contains("")) && mayCascadeWeakenCommits());
  }

  /**
   * A cascaded standby confirms no commit. Patroni awaits only as many standbys as can confirm, and
   * in strict mode at least one.
   */
  private boolean mayCascadeWeakenCommits() {
    PatroniSettings patroni = Objects.requireNonNull(predictPatroniSettings());
    return patroni.isSynchronous()
        && patroni.countAwaitedStandbys(0) < patroni.countAwaitedStandbys(nodes.size() - 1);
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

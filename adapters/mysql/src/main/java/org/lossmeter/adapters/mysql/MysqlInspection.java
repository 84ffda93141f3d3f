package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ConfigurationInspection;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.common.Durations;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.observation.ConfigurationObservation;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.settings.ClusterCapture;
import org.lossmeter.settings.ConfigurationFiles;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.ServerSizes;
import org.lossmeter.settings.TrialSettings;

/** Finds out how a trial's servers replicate, before any of them is started or changed. */
final class MysqlInspection {
  /** The longest fallback timeout that set-up waits for if too few replicas confirm commits. */
  static final Duration MAX_INITIAL_WAIT = Duration.ofSeconds(30);

  private MysqlInspection() {}

  static ConfigurationInspection inspectOptions(
      TrialSettings settings, LocalConfiguration machine, Function<String, ServerProgram> servers) {
    List<String> nodes = settings.describeTopology().listNames(Role.DATABASE);
    Map<ServerProgram, Map<ConfigurationFiles, ServerOptions>> optionsByServer =
        new LinkedHashMap<>();
    Function<String, ServerOptions> options =
        node -> {
          ServerProgram server = servers.apply(node);
          return optionsByServer
              .computeIfAbsent(server, unused -> new HashMap<>())
              .computeIfAbsent(
                  machine.findFiles(settings, node),
                  files ->
                      OptionResolver.resolveOptions(
                          settings, server, files, machine.findFiles(settings, nodes.get(0))));
        };
    Map<String, ServerVariables> variables = new TreeMap<>();
    Map<String, ConfigurationObservation> observations = new TreeMap<>();
    for (String node : nodes) {
      variables.put(node, options.apply(node).variables());
      observations.put(node, options.apply(node).describeConfiguration());
    }
    // These checks compare the nodes' files, whichever version reads them.
    Map<ConfigurationFiles, ServerOptions> optionsByFiles = new HashMap<>();
    optionsByServer.values().forEach(optionsByFiles::putAll);
    ServerProgram server = servers.apply(nodes.get(0));
    PersistedVariables.refuseHiddenDifferences(optionsByFiles);
    PersistedVariables.refuseSharedDurabilityChanges(server, optionsByFiles);
    SemiSyncRules rules = SemiSyncRules.of(settings, variables, nodes.get(0));
    List<MissingInput> missingInputs =
        new ArrayList<>(listMissingInputs(settings, server, optionsByFiles.keySet()));
    nodes.stream()
        .flatMap(node -> options.apply(node).tmpfsInputs().stream())
        .distinct()
        .forEach(missingInputs::add);
    missingInputs.addAll(listStatementFilters(nodes.stream().map(options).toList()));
    ClusterCapture capture = machine.findCapture(settings).orElse(null);
    if (capture != null) {
      CaptureInspection inspection = new CaptureInspection(settings, machine, capture);
      inspection
          .checkSourceFlag(server.flavor())
          .or(() -> inspection.checkPromotedNodes(rules))
          .ifPresent(missingInputs::add);
      for (String node : nodes) {
        missingInputs.addAll(inspection.checkNode(node, servers.apply(node), options.apply(node)));
      }
      missingInputs.addAll(new ServerIds(settings, machine, capture).listDuplicates(servers));
    }
    String origin =
        rules.listDecidingVariables().stream()
            .flatMap(
                variable ->
                    describeOrigin(
                        options.apply(variable.node()),
                        variable.name(),
                        machine.findFiles(settings, variable.node()))
                        .stream())
            .collect(Collectors.joining("; "));
    for (String primary : rules.primaries()) {
      Duration initialWait = rules.computeInitialWait(primary);
      if (initialWait.compareTo(MAX_INITIAL_WAIT) > 0) {
        throw new UsageException(
            "%s, so too few replicas confirm commits, and %s would acknowledge none for %s"
                .formatted(origin, primary, Durations.format(initialWait)));
      }
    }
    refuseStepsWithoutPlugin(settings, variables.values());
    if (rules.countAwaitedReplicas(nodes.get(0)) > 0) {
      UnsafeOptions.refuseNodeWithoutBinaryLog(observations);
    }
    return new ConfigurationInspection(
            rules.deriveReplication(settings.replication()),
            origin.isEmpty() ? null : origin,
            observations,
            /* detectionTimeout= */ null,
            findLargestSizes(nodes.stream().map(options).toList()))
        .withMissingInputs(missingInputs);
  }

  private static List<MissingInput> listMissingInputs(
      TrialSettings settings, ServerProgram server, Collection<ConfigurationFiles> nodes) {
    return settings.database().configuration() != null
            && server.flavor() instanceof MysqlFlavor
            && nodes.stream().anyMatch(files -> PersistedVariables.isUnlocated(server, files))
        ? List.of(
            new MissingInput(
                "persisted_settings",
                "The files do not locate the data directory, whose mysqld-auto.cnf would override them."))
        : List.of();
  }

  /** Any node may become the primary whose statements another node filters. */
  private static List<MissingInput> listStatementFilters(List<ServerOptions> nodes) {
    if (nodes.stream().allMatch(node -> node.variables().getText("binlog_format").equals("ROW"))) {
      return List.of();
    }
    return nodes.stream()
        .flatMap(node -> node.databaseFilters().stream())
        .limit(1)
        .map(
            filter ->
                new MissingInput(
                    "server",
                    filter
                        + " selects a logged statement by the session's default database, and not by the table that it writes to.",
                    "binlog_format ROW on every node, or a replicate_wild_* filter instead"))
        .toList();
  }

  private static @Nullable ServerSizes findLargestSizes(Collection<ServerOptions> nodes) {
    ServerSizes largest = ServerSizes.NONE;
    for (ServerOptions node : nodes) {
      ServerSizes sizes = node.computeSizes();
      largest =
          new ServerSizes(
              Math.max(largest.cacheBytes(), sizes.cacheBytes()),
              Math.max(largest.preallocatedBytes(), sizes.preallocatedBytes()),
              Math.max(largest.threadPoolSize(), sizes.threadPoolSize()));
    }
    return largest.equals(ServerSizes.NONE) ? null : largest;
  }

  static ConfigurationInspection inspectAttachedCluster(AdapterContext context, Flavor flavor)
      throws IOException {
    try (AttachedMysqlAdmin admin = AttachedMysqlAdmin.createForInspection(context, flavor)) {
      return admin.inspectCluster();
    } catch (PermanentSetupException e) {
      throw new UsageException(String.valueOf(e.getMessage()), e);
    } finally {
      context.dialer().close();
    }
  }

  /** Is empty for a value that follows from {@code replication.*}. */
  private static Optional<String> describeOrigin(
      ServerOptions options, String name, ConfigurationFiles files) {
    String state = options.variables().describeVariable(name);
    Optional<ServerOption> option = ServerOption.findLast(options.userOptions(), name);
    if (!options.variables().hasVariable(name) && option.isPresent()) {
      return Optional.of(option.get() + " has no effect, because its plug-in is not loaded");
    }
    return option
        .map(found -> found.origin() + ": " + state)
        .or(
            () ->
                files.server().stream()
                    .findFirst()
                    .map(file -> Path.of(file).getFileName() + " leaves the default: " + state));
  }

  private static void refuseStepsWithoutPlugin(
      TrialSettings settings, Collection<ServerVariables> nodes) {
    for (String name : OptionPolicy.INSTANCE.listChangedNames(settings)) {
      if (name.startsWith("rpl_semi_sync_")
          && nodes.stream()
              .noneMatch(node -> node.hasVariable(ServerVariables.normalizeName(name)))) {
        throw new UsageException(
            "a change-setting step sets " + name + ", which is not a variable of the servers");
      }
    }
  }
}

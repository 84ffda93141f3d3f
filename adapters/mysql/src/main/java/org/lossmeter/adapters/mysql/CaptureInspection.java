package org.lossmeter.adapters.mysql;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.adapters.configuration.RestartCheck;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.settings.ClusterCapture;
import org.lossmeter.settings.ConfigurationFiles;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;

/** Finds where the servers of a trial would differ from the captured ones. */
record CaptureInspection(
    TrialSettings settings, LocalConfiguration machine, ClusterCapture capture) {
  private static final Pattern ENABLED_SOURCE_FLAG =
      Pattern.compile("rpl_semi_sync_(source|master)_enabled = \"ON\"");

  /** A server reports no origin for these, so its files may have lost one without a trace. */
  private static final List<String> UNTRACKED_NAMES = List.of("log_bin", "init_rpl_role");

  private static boolean hasSourceFlag(ClusterCapture.Node node) {
    return node.server().stream().anyMatch(ENABLED_SOURCE_FLAG.asMatchPredicate());
  }

  /**
   * Reports a source flag that only the primary has, unless a setting says what a promotion does.
   * Throws under the built-in manager, which would have to guess what the user's tool does.
   */
  Optional<MissingInput> checkSourceFlag(Flavor flavor) {
    if (settings.failover().toggleSemiSync()
        || listOverriddenNames(flavor).contains(ServerVariables.SOURCE_ENABLED)
        || !hasSourceFlag(capture.nodes().get(0))
        || capture.nodes().stream().skip(1).anyMatch(CaptureInspection::hasSourceFlag)) {
      return Optional.empty();
    }
    if (settings.failover().hasBuiltinManager()) {
      throw new UsageException(
          """
          the capture has %1$s ON only on the primary. If your failover tool enables it at a promotion, \
          set failover.toggle_semi_sync: true. If not, a promoted node runs async, which database.settings.%1$s: OFF measures"""
              .formatted(ServerVariables.SOURCE_ENABLED));
    }
    return Optional.of(
        new MissingInput(
            "capture",
            "The capture has " + ServerVariables.SOURCE_ENABLED + " ON only on the primary.",
            "failover.toggle_semi_sync: true, and a tool that enables it at a promotion"));
  }

  /** With one round, {@code rules} cover only the first primary. */
  Optional<MissingInput> checkPromotedNodes(SemiSyncRules rules) {
    SemiSyncRules allPrimaries =
        new SemiSyncRules(rules.nodes(), List.copyOf(rules.nodes().keySet()));
    ReplicationSettings replication = allPrimaries.deriveReplication(settings.replication());
    return replication.equals(rules.deriveReplication(settings.replication()))
        ? Optional.empty()
        : Optional.of(
            new MissingInput(
                "capture",
                allPrimaries.listDecidingVariables().stream()
                    .map(
                        variable ->
                            variable.node()
                                + ": "
                                + rules
                                    .getVariables(variable.node())
                                    .describeVariable(variable.name()))
                    .collect(
                        Collectors.joining(
                            "; ",
                            "The captured cluster replicates differently after a promotion (",
                            ").")),
                "a fault.count of at least 2"));
  }

  List<MissingInput> checkNode(String node, ServerProgram server, ServerOptions options) {
    ClusterCapture.Node captured =
        capture.nodes().get(settings.describeTopology().listNames(Role.DATABASE).indexOf(node));
    Map<String, ClusterCapture.Origin> origins =
        captured.origins().entrySet().stream()
            .filter(entry -> !entry.getKey().equals(ServerVariables.SOURCE_ENABLED))
            .filter(entry -> !PluginLists.isSemiSync(entry.getKey()))
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    List<MissingInput> inputs = new ArrayList<>();
    origins.keySet().stream()
        .filter(Predicate.not(options.variables()::hasVariable))
        .sorted()
        .map(
            name ->
                new MissingInput(
                    "capture",
                    "%s sets %s, which is not an option of the trial's server."
                        .formatted(captured.address(), name),
                    "a matching program in binary_directories, or a capture without that setting"))
        .forEach(inputs::add);

    Set<String> overriddenNames = listOverriddenNames(server.flavor());
    RestartCheck check = new RestartCheck(node, captured.address(), origins, overriddenNames);
    ConfigurationFiles listed = machine.findListedFiles(settings, node);
    boolean restartsWithFlag =
        hasSourceFlag(captured)
            && captured.origins().get(ServerVariables.SOURCE_ENABLED)
                != ClusterCapture.Origin.RUN_TIME;
    List<ServerOption> listedOptions = OptionFiles.readOptions(server, listed);
    if (listed.server().isEmpty()) {
      check.checkOrigins().ifPresent(inputs::add);
      if (captured.omitted().contains(CapturedServer.FILTER_TABLE)) {
        inputs.add(
            new MissingInput(
                "server",
                "The capture does not show the replication filters of %s (%s)."
                    .formatted(node, captured.address()),
                "that node's files in server, or a new capture by an account with SELECT on "
                    + CapturedServer.FILTER_TABLE));
      }
    } else {
      List<ServerOption> capturedOptions = readCapturedOptions(node, server);
      List<ServerOption> fileOptions = selectRestartOptions(server, listedOptions, capturedOptions);
      ServerVariables restarted = server.resolveVariables(fileOptions);
      OptionIsolation isolation = new OptionIsolation(server);
      check
          .compareFiles(
              Stream.concat(
                      UNTRACKED_NAMES.stream(),
                      fileOptions.stream()
                          .map(option -> isolation.expandName(option).getVariableName()))
                  .filter(ReplicationFacts::isReplicationVariable)
                  .collect(Collectors.toSet()),
              selectValues(server.resolveVariables(capturedOptions)),
              selectValues(restarted))
          .ifPresent(inputs::add);
      if (!overriddenNames.contains(SemiSyncPlugins.LOAD_OPTION)) {
        checkPlugins(node, captured, listedOptions, capturedOptions).ifPresent(inputs::add);
      }
      if (captured.origins().get(ServerVariables.SOURCE_ENABLED)
          != ClusterCapture.Origin.OVERRIDE) {
        restartsWithFlag = restarted.isEnabled(ServerVariables.SOURCE_ENABLED);
      }
    }

    if (captured.omitted().contains("init_file")
        && ServerOption.findLast(listedOptions, "init_file").isEmpty()) {
      inputs.add(
          new MissingInput(
              "server",
              "%s (%s) runs an init_file at each start, which may change replication."
                  .formatted(node, captured.address()),
              "that node's files in server, beside the capture"));
    }
    // A failover tool sets the flag again before it makes a read-only node writable.
    if (options.variables().isEnabled(ServerVariables.SOURCE_ENABLED)
        && options.restartsWritable()
        && !restartsWithFlag
        && !overriddenNames.contains(ServerVariables.SOURCE_ENABLED)) {
      inputs.add(
          new MissingInput(
              "server",
              "As a primary, %s (%s) may restart writable and without %s."
                  .formatted(
                      node,
                      captured.address(),
                      options.variables().getServerName(ServerVariables.SOURCE_ENABLED)),
              "that node's files in server, with that flag or read_only enabled"));
    }
    return inputs;
  }

  /** Reports the loaded plug-ins that neither the files nor {@code mysql.plugin} account for. */
  private static Optional<MissingInput> checkPlugins(
      String node,
      ClusterCapture.Node captured,
      List<ServerOption> listedOptions,
      List<ServerOption> capturedOptions) {
    List<String> libraries =
        capturedOptions.stream()
            .filter(PluginLists::isPluginList)
            .flatMap(list -> PluginLists.listEntries(list).stream())
            .filter(PluginLists::isSemiSync)
            .filter(library -> !captured.origins().containsKey(library))
            .filter(library -> !PluginLists.isLoadedOrRequired(listedOptions, library))
            .toList();
    return libraries.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new MissingInput(
                "server",
                "Neither the server files nor the capture show that a restart of %s (%s) loads %s."
                    .formatted(node, captured.address(), String.join(", ", libraries)),
                "plugin_load_add in that node's files or, after INSTALL PLUGIN, a new capture by an account with SELECT on mysql.plugin"));
  }

  private List<ServerOption> readCapturedOptions(String node, ServerProgram server) {
    ConfigurationFiles files = machine.findFiles(settings, node);
    return new OptionIsolation(server)
        .isolateOptions(
            OptionFiles.readOptions(
                server,
                files
                    .withServer(List.of(files.findCapturedFile().orElseThrow()))
                    .withGroupSuffix(null)));
  }

  /** Assumes that the captured plug-ins are loaded again, which {@link #checkPlugins} verifies. */
  private static List<ServerOption> selectRestartOptions(
      ServerProgram server, List<ServerOption> listedOptions, List<ServerOption> capturedOptions) {
    OptionIsolation isolation = new OptionIsolation(server);
    List<ServerOption> options = new ArrayList<>(listedOptions);
    options.addAll(
        StartupSql.listAssignedOptions(listedOptions.stream().map(isolation::expandName).toList()));
    return Stream.concat(
            isolation.isolateOptions(options).stream(),
            capturedOptions.stream().filter(PluginLists::isPluginList))
        .toList();
  }

  /** The binary log's name is a path. */
  private static Map<String, String> selectValues(ServerVariables variables) {
    return variables
        .withValue("log_bin", variables.getText("log_bin").equals("OFF") ? "OFF" : "ON")
        .values();
  }

  private Set<String> listOverriddenNames(Flavor flavor) {
    return new SettingsOptions(settings, flavor)
        .listServerSettings().stream()
            .map(ServerOption::getVariableName)
            .collect(Collectors.toSet());
  }
}

package org.lossmeter.adapters.postgresql;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.adapters.configuration.RestartCheck;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.settings.ClusterCapture;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;

/** Finds the captured parameters that a restart or a reload of the user's servers would change. */
record CaptureInspection(
    TrialSettings settings,
    LocalConfiguration machine,
    ServerProgram server,
    ClusterCapture capture) {
  /** Is empty without a capture. */
  static List<MissingInput> listMissingInputs(
      TrialSettings settings,
      LocalConfiguration machine,
      ServerProgram server,
      List<NodeConfiguration> nodes)
      throws IOException {
    ClusterCapture capture = machine.findCapture(settings).orElse(null);
    if (capture == null) {
      return List.of();
    }
    CaptureInspection inspection = new CaptureInspection(settings, machine, server, capture);
    Map<String, UserConfiguration> listed = UserConfiguration.resolveListedFiles(settings, machine);
    List<MissingInput> inputs = new ArrayList<>(inspection.checkOutsidePeers());
    for (NodeConfiguration node : nodes) {
      inputs.addAll(inspection.checkNode(node, Objects.requireNonNull(listed.get(node.name))));
    }
    return inputs;
  }

  /**
   * The capture tells who confirms commits only under the captured settings. An explicit name that
   * is no node's is refused elsewhere.
   */
  private List<MissingInput> checkOutsidePeers() {
    JsonNode patroni = PatroniSettings.selectOverrides(settings);
    boolean changesMode =
        Stream.of("synchronous_mode", "synchronous_mode_strict").anyMatch(patroni::has);
    List<StandbyNames> names =
        UserConfiguration.listOverrides(settings).stream()
            .filter(parameter -> parameter.name().equals(ServerParameters.STANDBY_NAMES))
            .map(parameter -> StandbyNames.parseValue(parameter.value()))
            .toList();
    return capture.outsidePeers().stream()
        .filter(peer -> !peer.confirmsCommits())
        .filter(
            peer ->
                changesMode || names.stream().anyMatch(list -> list.matchesStandby(peer.name())))
        .map(
            peer ->
                new MissingInput(
                    "capture",
                    "Under database.settings, %s may confirm commits that no captured standby has."
                        .formatted(peer.description()),
                    "standby names that do not match it, or a new capture after that change"))
        .toList();
  }

  /** {@code listed} has the node's server files without the capture. */
  private List<MissingInput> checkNode(NodeConfiguration node, UserConfiguration listed) {
    ClusterCapture.Node captured =
        capture
            .nodes()
            .get(settings.describeTopology().listNames(Role.DATABASE).indexOf(node.name));
    Map<String, ClusterCapture.Origin> origins = new HashMap<>(captured.origins());
    // No file contradicts these values.
    if (listed.files().base().isEmpty()) {
      origins.values().removeIf(origin -> origin == ClusterCapture.Origin.FILE);
    }
    if (listed.files().altered().isEmpty()) {
      origins.replaceAll(
          (name, origin) ->
              origin == ClusterCapture.Origin.PERSISTED ? ClusterCapture.Origin.OVERRIDE : origin);
    }
    Map<String, String> fileValues = new HashMap<>();
    for (Parameter parameter : listed.serverParameters()) {
      if (ReplicationFacts.isReplicationParameter(parameter.name())) {
        fileValues.put(parameter.name(), server.evaluateParameter(parameter));
        // ALTER SYSTEM has no effect until a reload.
        if (listed.files().altered().stream().anyMatch(file -> isFrom(parameter, file))) {
          origins.put(parameter.name(), ClusterCapture.Origin.FILE);
        }
      }
    }
    PatroniFile patroni = node.user.patroni();
    if (patroni != null) {
      for (Parameter parameter : patroni.listParameters()) {
        // Patroni ignores a node's own value of a parameter that must be equal on all nodes.
        if (patroni.content().at(PatroniFile.PARAMETER_SECTION).has(parameter.name())
            && !PatroniConfiguration.isClusterParameter(parameter.name())
            && !PatroniConfiguration.isCommandLineOption(parameter.name())
            && ReplicationFacts.isReplicationParameter(parameter.name())) {
          fileValues.put(parameter.name(), server.evaluateParameter(parameter));
          origins.put(parameter.name(), ClusterCapture.Origin.FILE);
        }
      }
    }

    String capturedFile = machine.findFiles(settings, node.name).findCapturedFile().orElseThrow();
    Map<String, String> capturedValues =
        node.user.serverParameters().stream()
            .filter(parameter -> isFrom(parameter, capturedFile))
            .collect(Collectors.toMap(Parameter::name, Parameter::value));
    for (String name : List.copyOf(origins.keySet())) {
      if (origins.get(name) != ClusterCapture.Origin.GENERATED) {
        continue;
      }
      if (patroni != null && isConfigurable(name, capturedValues.getOrDefault(name, ""))) {
        fileValues.remove(name);
        findRestartParameter(name, patroni, listed)
            .ifPresent(parameter -> fileValues.put(name, server.evaluateParameter(parameter)));
      } else {
        origins.put(name, ClusterCapture.Origin.OVERRIDE);
      }
    }
    Set<String> overriddenNames = new HashSet<>();
    UserConfiguration.listOverrides(settings)
        .forEach(parameter -> overriddenNames.add(parameter.name()));
    if (patroni != null && new PatroniSettings(patroni.dynamic()).isSynchronous()) {
      overriddenNames.add(ServerParameters.STANDBY_NAMES);
    }
    List<MissingInput> inputs = new ArrayList<>();
    if (machine.findListedFiles(settings, node.name).failoverTool().isEmpty()) {
      List<String> localNames =
          origins.keySet().stream()
              .filter(name -> origins.get(name) == ClusterCapture.Origin.GENERATED)
              .filter(name -> !overriddenNames.contains(name))
              .filter(name -> !Objects.equals(capturedValues.get(name), fileValues.get(name)))
              .sorted()
              .toList();
      if (!localNames.isEmpty()) {
        inputs.add(
            new MissingInput(
                "failover_tool",
                "Patroni's dynamic configuration lacks the value that %s (%s) runs for %s, so a restart may change it."
                    .formatted(node.name, captured.address(), String.join(", ", localNames)),
                "that node's patroni.yml in failover_tool, beside the capture"));
        overriddenNames.addAll(localNames);
      }
    }
    new RestartCheck(node.name, captured.address(), origins, overriddenNames)
        .compareFiles(fileValues.keySet(), capturedValues, fileValues)
        .ifPresent(inputs::add);
    return inputs;
  }

  /** Patroni derives the other parameters from a node's role, or takes them only from etcd. */
  private static boolean isConfigurable(String name, String value) {
    return CapturedServer.isPortable(name, value)
        && !PatroniConfiguration.isClusterParameter(name)
        && !name.matches("primary_\\w+|recovery_(target\\w*|min_apply_delay)");
  }

  /**
   * Returns Patroni's local or dynamic parameter, or else that of a base file. Patroni replaces
   * postgresql.conf at each start.
   */
  private static Optional<Parameter> findRestartParameter(
      String name, PatroniFile patroni, UserConfiguration listed) {
    return patroni.listParameters().stream()
        .filter(parameter -> parameter.name().equals(name))
        .findFirst()
        .or(
            () ->
                listed
                    .findParameter(name)
                    .filter(parameter -> !isFrom(parameter, PostgresqlSetup.CONFIGURATION_FILE)));
  }

  private static boolean isFrom(Parameter parameter, String file) {
    return parameter.location().startsWith(Path.of(file).getFileName() + ",");
  }
}

package org.lossmeter.adapters.postgresql;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.ConfigurationFiles;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;

/**
 * What the user's files and {@code database.settings} set for one node. It may hold secrets.
 *
 * @param serverParameters from the server's files and {@code database.settings}, in order
 * @param parameters the effective ones by name, including Patroni's
 */
record UserConfiguration(
    List<Parameter> serverParameters,
    Map<String, Parameter> parameters,
    @Nullable PatroniFile patroni) {
  /** An option of a connection string or URI. A quoted value is consumed whole. */
  private static final Pattern CONNECTION_OPTION =
      Pattern.compile("(\\w+)\\s*=\\s*(?:'((?:[^'\\\\]|\\\\.)*+)'|([^\\s&]*))");

  /** Returns the configuration of each node, in the nodes' order. */
  static Map<String, UserConfiguration> resolveNodes(
      TrialSettings settings, LocalConfiguration machine) throws IOException {
    ServerProgram server = ServerProgram.findProgram(machine);
    Map<List<String>, PatroniFile> patroniFiles = new HashMap<>();
    Map<String, List<String>> serverFiles = new LinkedHashMap<>();
    for (String node : settings.describeTopology().listNames(Role.DATABASE)) {
      ConfigurationFiles files = machine.findFiles(settings, node);
      List<String> toolFiles = files.failoverTool();
      if (!toolFiles.isEmpty() && !patroniFiles.containsKey(toolFiles)) {
        patroniFiles.put(
            toolFiles,
            PatroniFile.loadFiles(
                toolFiles,
                PatroniSettings.selectOverrides(settings),
                server.queryVersionNumber(),
                machine));
      }
      serverFiles.put(node, listServerFiles(files.server(), patroniFiles.get(toolFiles)));
    }
    Map<String, List<Parameter>> contents =
        ParameterFiles.resolveFiles(
            server,
            serverFiles.values().stream()
                .flatMap(List::stream)
                .collect(Collectors.toCollection(TreeSet::new)));
    Map<String, UserConfiguration> nodes = new LinkedHashMap<>();
    serverFiles.forEach(
        (node, files) ->
            nodes.put(
                node,
                mergeSources(
                    files.stream()
                        .flatMap(file -> Objects.requireNonNull(contents.get(file)).stream())
                        .toList(),
                    patroniFiles.get(machine.findFiles(settings, node).failoverTool()),
                    listOverrides(settings))));
    return nodes;
  }

  static List<Parameter> listOverrides(TrialSettings settings) {
    JsonNode patroniOverrides = PatroniSettings.selectOverrides(settings);
    return PostgresqlFormat.INSTANCE.normalizeSettings(settings).entrySet().stream()
        .filter(entry -> !patroniOverrides.has(entry.getKey()))
        .map(entry -> new Parameter(entry.getKey(), entry.getValue(), "database.settings"))
        .toList();
  }

  Optional<Parameter> findParameter(String name) {
    return Optional.ofNullable(parameters.get(name));
  }

  /** Returns the value as written, or the server's default. */
  String getValue(String name) {
    return findParameter(name).map(Parameter::value).orElse(ServerParameters.getDefault(name));
  }

  /** Returns the value as a running server would report it. */
  String evaluateValue(String name, ServerProgram server) {
    return findParameter(name)
        .map(server::evaluateParameter)
        .orElse(ServerParameters.getDefault(name));
  }

  /** Returns the options of {@code primary_conninfo}. */
  Map<String, String> listConnectionOptions() {
    Map<String, String> options = new TreeMap<>();
    CONNECTION_OPTION
        .matcher(getValue("primary_conninfo"))
        .results()
        .forEach(
            option ->
                options.put(
                    option.group(1), Objects.requireNonNullElse(option.group(2), option.group(3))));
    return options;
  }

  /**
   * Returns the name by which {@code synchronous_standby_names} selects this node in the user's
   * cluster.
   */
  String getStandbyName() {
    if (patroni != null) {
      return patroni.content().path("name").asText();
    }
    String clusterName = getValue("cluster_name");
    return listConnectionOptions()
        .getOrDefault("application_name", clusterName.isEmpty() ? "walreceiver" : clusterName);
  }

  private static UserConfiguration mergeSources(
      List<Parameter> fileParameters, @Nullable PatroniFile patroni, List<Parameter> overrides) {
    List<Parameter> patroniParameters = patroni == null ? List.of() : patroni.listParameters();
    return new UserConfiguration(
        List.copyOf(selectLastValues(List.of(fileParameters, overrides)).values()),
        selectLastValues(List.of(fileParameters, patroniParameters, overrides)),
        patroni);
  }

  private static Map<String, Parameter> selectLastValues(List<List<Parameter>> sources) {
    Map<String, Parameter> parameters = new LinkedHashMap<>();
    sources.stream()
        .flatMap(List::stream)
        .forEach(parameter -> parameters.put(parameter.name(), parameter));
    return parameters;
  }

  /** Adds the files that a server reads besides the {@code listed} ones. */
  private static List<String> listServerFiles(List<String> listed, @Nullable PatroniFile patroni) {
    List<String> files = new ArrayList<>();
    if (listed.isEmpty() && patroni != null && patroni.baseFile() != null) {
      if (!Path.of(patroni.baseFile()).isAbsolute() || !Files.exists(Path.of(patroni.baseFile()))) {
        throw new UsageException(
            patroni.getLocation("/postgresql/custom_conf")
                + ": cannot read custom_conf; list a copy as a server file of the configuration");
      }
      files.add(patroni.baseFile());
    }
    for (String file : listed) {
      files.add(file);
      Path alteredFile = Path.of(file).resolveSibling("postgresql.auto.conf");
      if (Path.of(file).endsWith("postgresql.conf") && Files.exists(alteredFile)) {
        files.add(alteredFile.toString());
      }
    }
    return files;
  }
}

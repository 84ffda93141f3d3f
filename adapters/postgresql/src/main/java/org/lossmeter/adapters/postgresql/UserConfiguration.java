package org.lossmeter.adapters.postgresql;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.settings.ConfigurationFiles;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;

/**
 * What the user's files and {@code database.settings} set for one node. It may hold secrets.
 *
 * @param serverParameters from the server's files and {@code database.settings}, in order
 * @param parameters the effective ones by name, including Patroni's
 * @param alteredParameters the values of ALTER SYSTEM that override Patroni's; empty without
 *     Patroni
 */
record UserConfiguration(
    List<Parameter> serverParameters,
    Map<String, Parameter> parameters,
    List<Parameter> alteredParameters,
    @Nullable PatroniFile patroni,
    ServerFiles files) {

  private static final String OVERRIDE_LOCATION = "database.settings";

  /** An option of a connection string or URI. A quoted value is consumed whole. */
  private static final Pattern CONNECTION_OPTION =
      Pattern.compile("(\\w+)\\s*=\\s*(?:'((?:[^'\\\\]|\\\\.)*+)'|([^\\s&]*))");

  private static final Pattern CONNECTION_URI =
      Pattern.compile("postgres(?:ql)?://(?:[^@/]*@)?([^/?]*)");

  /** Returns the configuration of each node, in the nodes' order. */
  static Map<String, UserConfiguration> resolveNodes(
      TrialSettings settings, LocalConfiguration machine) throws IOException {
    ServerProgram server = ServerProgram.findProgram(machine);
    Map<List<String>, PatroniFile> patroniFiles = new HashMap<>();
    Map<String, ServerFiles> serverFiles = new LinkedHashMap<>();
    for (String node : settings.describeTopology().listNames(Role.DATABASE)) {
      ConfigurationFiles files = machine.findFiles(settings, node);
      List<String> toolFiles = listToolFiles(settings, machine, node);
      if (!toolFiles.isEmpty() && !patroniFiles.containsKey(toolFiles)) {
        patroniFiles.put(
            toolFiles,
            PatroniFile.loadFiles(
                toolFiles,
                listToolFiles(settings, machine, Role.DATABASE.formatName(1)),
                !toolFiles.equals(machine.findListedFiles(settings, node).failoverTool()),
                PatroniSettings.selectOverrides(settings),
                server.queryVersionNumber(),
                machine));
      }
      serverFiles.put(node, ServerFiles.findFiles(files, patroniFiles.get(toolFiles)));
    }
    Map<String, List<Parameter>> contents = new HashMap<>();
    readFiles(server, serverFiles.values(), contents);
    serverFiles.replaceAll(
        (node, files) -> {
          ConfigurationFiles listed = machine.findFiles(settings, node);
          PatroniFile patroni = patroniFiles.get(listToolFiles(settings, machine, node));
          return listed.capture() != null
              ? files
              : files.addDataDirectory(
                  patroni == null
                      ? ServerFiles.resolveDirectory(
                          mergeSources(files, contents, null, settings).getValue("data_directory"),
                          listed.server())
                      : ServerFiles.resolveDirectory(
                          patroni.content().at("/postgresql/data_dir").asText(""),
                          listed.failoverTool()),
                  listed.server());
        });
    readFiles(server, serverFiles.values(), contents);
    if (!patroniFiles.isEmpty()) {
      for (Map.Entry<String, List<Parameter>> file : contents.entrySet()) {
        file.setValue(ParameterFiles.removeGeneratedStandbyNames(file.getKey(), file.getValue()));
      }
    }

    BiFunction<String, ServerFiles, UserConfiguration> merger =
        (node, files) ->
            mergeSources(
                files,
                contents,
                patroniFiles.get(listToolFiles(settings, machine, node)),
                settings);
    Set<String> unlistedFiles = new TreeSet<>();
    serverFiles.forEach(
        (node, files) ->
            files.altered().stream()
                .filter(file -> !machine.findFiles(settings, node).server().contains(file))
                .forEach(unlistedFiles::add));
    unlistedFiles.forEach(file -> restrictUnlistedFile(file, serverFiles, contents, merger));

    Map<String, UserConfiguration> nodes = new LinkedHashMap<>();
    serverFiles.forEach((node, files) -> nodes.put(node, merger.apply(node, files)));
    SharedAlteredFile.checkBaseFiles(nodes, node -> machine.findFiles(settings, node), merger);
    nodes
        .values()
        .forEach(
            user -> user.parameters.values().forEach(PostgresqlFormat.INSTANCE::checkIsolation));
    return nodes;
  }

  /** Returns what the listed server files alone set for each node, whatever a capture has. */
  static Map<String, UserConfiguration> resolveListedFiles(
      TrialSettings settings, LocalConfiguration machine) throws IOException {
    ServerProgram server = ServerProgram.findProgram(machine);
    Map<String, ServerFiles> serverFiles = new LinkedHashMap<>();
    for (String node : settings.describeTopology().listNames(Role.DATABASE)) {
      serverFiles.put(
          node, ServerFiles.findRestartFiles(machine.findListedFiles(settings, node).server()));
    }
    Map<String, List<Parameter>> contents = new HashMap<>();
    readFiles(server, serverFiles.values(), contents);
    Map<String, UserConfiguration> nodes = new LinkedHashMap<>();
    serverFiles.forEach(
        (node, files) -> nodes.put(node, mergeSources(files, contents, null, settings)));
    return nodes;
  }

  /** Returns the node's patroni.yml files, followed by the captured one. */
  private static List<String> listToolFiles(
      TrialSettings settings, LocalConfiguration machine, String node) {
    List<String> listed = machine.findListedFiles(settings, node).failoverTool();
    List<String> captured = machine.findFiles(settings, node).failoverTool();
    return captured.equals(listed)
        ? listed
        : Stream.concat(listed.stream(), captured.stream()).toList();
  }

  static List<Parameter> listOverrides(TrialSettings settings) {
    JsonNode patroniOverrides = PatroniSettings.selectOverrides(settings);
    return PostgresqlFormat.INSTANCE.normalizeSettings(settings).entrySet().stream()
        .filter(entry -> !patroniOverrides.has(entry.getKey()))
        .map(entry -> new Parameter(entry.getKey(), entry.getValue(), OVERRIDE_LOCATION))
        .toList();
  }

  static boolean isOverride(Parameter parameter) {
    return parameter.location().equals(OVERRIDE_LOCATION);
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

  int evaluateNumber(String name, ServerProgram server) {
    return Integer.parseInt(evaluateValue(name, server));
  }

  /** Returns the options of {@code primary_conninfo}. */
  Map<String, String> listConnectionOptions() {
    return parseConnectionOptions(getValue("primary_conninfo"));
  }

  static Map<String, String> parseConnectionOptions(String connectionInfo) {
    Map<String, String> options = new TreeMap<>();
    CONNECTION_OPTION
        .matcher(connectionInfo)
        .results()
        .forEach(
            option ->
                options.put(
                    option.group(1), Objects.requireNonNullElse(option.group(2), option.group(3))));
    return options;
  }

  /** Returns the host and port in {@code primary_conninfo}, or an empty text if it has neither. */
  String getUpstream() {
    Matcher uri = CONNECTION_URI.matcher(getValue("primary_conninfo"));
    Map<String, String> options = listConnectionOptions();
    String host = options.getOrDefault("host", uri.lookingAt() ? uri.group(1) : "");
    String port = options.containsKey("port") ? ":" + options.get("port") : "";
    return (options.getOrDefault("hostaddr", host) + port).replaceFirst(":5432$", "");
  }

  /** Returns the role as which this node replicates, or an empty text if it is unknown. */
  String getReplicationRole() {
    return patroni == null
        ? listConnectionOptions().getOrDefault("user", "")
        : patroni.content().at("/postgresql/authentication/replication/username").asText("");
  }

  /**
   * Returns the name by which {@code synchronous_standby_names} selects this node in the user's
   * cluster.
   */
  String getStandbyName() {
    if (patroni != null) {
      return patroni.content().path("name").asText();
    }
    return findStandbyName(getValue("primary_conninfo"), getValue("cluster_name"));
  }

  static String findStandbyName(String connectionInfo, String clusterName) {
    return parseConnectionOptions(connectionInfo)
        .getOrDefault("application_name", clusterName.isEmpty() ? "walreceiver" : clusterName);
  }

  /** Keeps one server's {@code file} of ALTER SYSTEM from overriding other nodes' own files. */
  private static void restrictUnlistedFile(
      String file,
      Map<String, ServerFiles> serverFiles,
      Map<String, List<Parameter>> contents,
      BiFunction<String, ServerFiles, UserConfiguration> merger) {
    Map<String, ServerFiles> readers = new LinkedHashMap<>(serverFiles);
    readers.values().removeIf(files -> !files.altered().contains(file));
    List<UserConfiguration> nodes = new ArrayList<>();
    readers.forEach(
        (node, files) -> {
          boolean hasOwnFile =
              readers.values().stream()
                  .anyMatch(other -> !other.altered().containsAll(files.altered()));
          if (hasOwnFile) {
            serverFiles.put(node, files.removeAlteredFile(file));
          } else {
            nodes.add(merger.apply(node, files.removeAlteredFile(file)));
          }
        });
    contents.put(
        file,
        SharedAlteredFile.selectParameters(
            file, Objects.requireNonNull(contents.get(file)), nodes));
  }

  /** Adds the files that {@code contents} lacks. */
  private static void readFiles(
      ServerProgram server, Collection<ServerFiles> nodes, Map<String, List<Parameter>> contents)
      throws IOException {
    contents.putAll(
        ParameterFiles.resolveFiles(
            server,
            nodes.stream()
                .flatMap(files -> Stream.concat(files.base().stream(), files.altered().stream()))
                .filter(file -> !contents.containsKey(file))
                .collect(Collectors.toCollection(TreeSet::new))));
  }

  /**
   * In ascending precedence, a server reads its files, Patroni's parameters, the values of ALTER
   * SYSTEM, and the parameters that Patroni puts on its command line.
   */
  private static UserConfiguration mergeSources(
      ServerFiles files,
      Map<String, List<Parameter>> contents,
      @Nullable PatroniFile patroni,
      TrialSettings settings) {
    List<Parameter> base = new ArrayList<>();
    files.base().forEach(file -> base.addAll(Objects.requireNonNull(contents.get(file))));
    List<Parameter> altered = new ArrayList<>();
    for (String file : files.altered()) {
      for (Parameter parameter : Objects.requireNonNull(contents.get(file))) {
        if (!PatroniTool.isSelected(settings)
            || PatroniConfiguration.isCommandLineOption(parameter.name())) {
          base.add(parameter);
        } else if (!parameter.name().startsWith("recovery_")
            || parameter.name().matches("recovery_(prefetch|init_sync_method)")) {
          // Patroni deletes the parameters of a standby's recovery from the file.
          altered.add(parameter);
        }
      }
    }

    List<Parameter> patroniParameters = patroni == null ? List.of() : patroni.listParameters();
    List<Parameter> overrides = listOverrides(settings);
    return new UserConfiguration(
        List.copyOf(selectLastValues(List.of(base, altered, overrides)).values()),
        selectLastValues(List.of(base, patroniParameters, altered, overrides)),
        altered,
        patroni,
        files);
  }

  private static Map<String, Parameter> selectLastValues(List<List<Parameter>> sources) {
    Map<String, Parameter> parameters = new LinkedHashMap<>();
    sources.stream()
        .flatMap(List::stream)
        .forEach(parameter -> parameters.put(parameter.name(), parameter));
    return parameters;
  }
}

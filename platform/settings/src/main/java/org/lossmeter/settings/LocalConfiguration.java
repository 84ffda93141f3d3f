package org.lossmeter.settings;

import io.soabase.recordbuilder.core.RecordBuilder;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.yaml.Section;
import org.lossmeter.settings.yaml.Value;
import org.lossmeter.settings.yaml.YamlFile;

/**
 * One machine's own configuration. It is never sent over the network.
 *
 * @param binaryDirectories by {@code database.type} or {@code database.binaries}, where the
 *     programs are if not on PATH
 * @param hooks by name, a program and its arguments
 * @param clusters by name, the existing clusters that {@code database.cluster} can refer to
 * @param adapterJars the absolute paths of adapters' jars, or of directories of jars
 * @param sql by name, the statements that {@code load.sql} can refer to
 * @param configurations by name, the files that {@code database.configuration} can refer to
 * @param applications by name, the programs that {@code load.application} can refer to
 * @param failoverTools by name, the programs that {@code failover.tool} can refer to
 */
@RecordBuilder
public record LocalConfiguration(
    Map<String, String> binaryDirectories,
    Map<String, List<String>> hooks,
    Map<String, AttachedCluster> clusters,
    List<String> adapterJars,
    Map<String, UserSql> sql,
    Map<String, ConfigurationFiles> configurations,
    Map<String, Application> applications,
    Map<String, ToolPrograms> failoverTools)
    implements LocalConfigurationBuilder.With {
  private static final int MAX_LIST_SIZE = 1_000;

  /**
   * Reads {@code file}, or returns an empty configuration if it is null. Relative paths start at
   * the file's directory.
   */
  public static LocalConfiguration load(@Nullable Path file) {
    if (file == null) {
      return new LocalConfiguration(
          Map.of(), Map.of(), Map.of(), List.of(), Map.of(), Map.of(), Map.of(), Map.of());
    }
    return YamlFile.readFile(file)
        .asRecord(
            section ->
                new LocalConfiguration(
                    readMap(
                        section, "binary_directories", directory -> resolvePath(file, directory)),
                    readMap(section, "hooks", hook -> readHook(file, hook)),
                    readMap(
                        section,
                        "clusters",
                        cluster ->
                            readCluster(
                                file, cluster, readMap(section, "hooks", hook -> hook).keySet())),
                    section.getList("adapter_jars", MAX_LIST_SIZE, jar -> resolvePath(file, jar)),
                    readMap(section, "sql", UserSql::readSql),
                    readMap(section, "configurations", files -> readFiles(file, files, true)),
                    readApplications(file, section),
                    readMap(
                        section, "failover_tools", tool -> ToolPrograms.readPrograms(file, tool))));
  }

  /**
   * Returns the cluster that {@code database.cluster} names, and throws if it is not defined or its
   * size differs from {@code database.nodes}.
   */
  public Optional<AttachedCluster> findCluster(TrialSettings settings) {
    String name = settings.database().cluster();
    if (name == null) {
      return Optional.empty();
    }
    AttachedCluster cluster = clusters.get(name);
    if (cluster == null) {
      throw new UsageException(
          "database.cluster is \""
              + name
              + "\", but the clusters in --local-config are "
              + clusters.keySet());
    }
    if (cluster.nodes().size() != settings.database().nodes()) {
      throw new UsageException(
          "database.nodes is %d; expected %d, the number of nodes of database.cluster \"%s\""
              .formatted(settings.database().nodes(), cluster.nodes().size(), name));
    }
    if (!settings.database().tls()
        && (cluster.caFile() != null || cluster.clientCertificateFile() != null)) {
      throw new UsageException(
          "database.cluster \"" + name + "\" has certificate files, which need database.tls: true");
    }
    cluster.findEndpoint(settings.database());
    return Optional.of(cluster);
  }

  /** Selects the binaries that the first node starts with. */
  public LocalConfiguration selectBinaries(TrialSettings settings) {
    return selectBinaries(settings, settings.database().findBinaries(1));
  }

  /** Selects the binaries that the database node {@code node} starts with. */
  public LocalConfiguration selectNodeBinaries(TrialSettings settings, String node) {
    int number = settings.describeTopology().listNames(Role.DATABASE).indexOf(node) + 1;
    return selectBinaries(settings, settings.database().findBinaries(number));
  }

  /**
   * Returns this configuration with the directory {@code binaries} as that of {@code
   * database.type}, and throws if it is not defined.
   */
  public LocalConfiguration selectBinaries(TrialSettings settings, Optional<String> binaries) {
    if (binaries.isEmpty()) {
      return this;
    }
    String directory = binaryDirectories.get(binaries.get());
    if (directory == null) {
      throw new UsageException(
          "the settings name the binaries \"%s\", but the binary_directories in --local-config are %s"
              .formatted(binaries.get(), binaryDirectories.keySet()));
    }
    Map<String, String> directories = new TreeMap<>(binaryDirectories);
    directories.put(settings.database().type(), directory);
    return withBinaryDirectories(directories);
  }

  /** Returns the entry that {@code failover.tool} names, and throws if it is not defined. */
  public ToolPrograms resolveTool(TrialSettings settings) {
    String name = Objects.requireNonNull(settings.failover().tool());
    ToolPrograms programs = failoverTools.get(name);
    if (programs == null) {
      throw new UsageException(
          "failover.tool is \"%s\", but the failover_tools in --local-config are %s"
              .formatted(name, failoverTools.keySet()));
    }
    return programs;
  }

  /** Returns the statements that {@code load.sql} names, and throws if they are not defined. */
  public UserSql resolveSql(TrialSettings settings) {
    String name = settings.load().sql();
    UserSql statements = name == null ? UserSql.NONE : sql.get(name);
    if (statements == null) {
      throw new UsageException(
          "load.sql is \"%s\", but the sql entries in --local-config are %s"
              .formatted(name, sql.keySet()));
    }
    return statements;
  }

  /**
   * Returns the files of {@code database.configuration} for {@code node}; none without that
   * setting.
   */
  public ConfigurationFiles findFiles(TrialSettings settings, String node) {
    ConfigurationFiles files = selectFiles(settings, node);
    return findCapture(settings)
        .map(capture -> CapturedFiles.addCapture(files, capture, settings, node))
        .orElse(files);
  }

  /** Like {@link #findFiles}, but without the capture. */
  public ConfigurationFiles findListedFiles(TrialSettings settings, String node) {
    return selectFiles(settings, node).withCapture(null);
  }

  private ConfigurationFiles selectFiles(TrialSettings settings, String node) {
    String name = settings.database().configuration();
    ConfigurationFiles files = name == null ? ConfigurationFiles.NONE : configurations.get(name);
    if (files == null) {
      throw new UsageException(
          "database.configuration is \"%s\", but the configurations in --local-config are %s"
              .formatted(name, configurations.keySet()));
    }
    List<String> nodes = settings.describeTopology().listNames(Role.DATABASE);
    if (!nodes.containsAll(files.nodes().keySet())) {
      throw new UsageException(
          "configurations.%s.nodes has %s, but the trial's nodes are %s"
              .formatted(name, files.nodes().keySet(), nodes));
    }
    return files.selectNode(node);
  }

  /** Returns the capture of {@code database.configuration}, and throws if it is unreadable. */
  public Optional<ClusterCapture> findCapture(TrialSettings settings) {
    return Optional.ofNullable(settings.database().configuration())
        .map(configurations::get)
        .map(ConfigurationFiles::capture)
        .map(file -> ClusterCapture.readFile(Path.of(file)));
  }

  /** Returns the program that {@code load.application} names, and throws if it is not defined. */
  public Optional<Application> findApplication(TrialSettings settings) {
    String name = settings.load().application();
    if (name != null && !applications.containsKey(name)) {
      throw new UsageException(
          "load.application is \"%s\", but the applications in --local-config are %s"
              .formatted(name, applications.keySet()));
    }
    return Optional.ofNullable(name).map(applications::get);
  }

  private static Map<String, Application> readApplications(Path file, Section section) {
    Map<String, Application> applications = new TreeMap<>();
    readMap(section, "applications", value -> value)
        .forEach(
            (name, value) ->
                applications.put(
                    name,
                    Application.readApplication(
                        name, file, value, command -> readHook(file, command))));
    return applications;
  }

  private static ConfigurationFiles readFiles(Path file, Value value, boolean shared) {
    return value.asRecord(
        fields ->
            new ConfigurationFiles(
                Stream.concat(
                        fields
                            .getList("server", MAX_LIST_SIZE, path -> resolvePath(file, path))
                            .stream(),
                        readPersistedFiles(file, fields).stream())
                    .toList(),
                fields.getList("failover_tool", MAX_LIST_SIZE, path -> resolvePath(file, path)),
                fields.findValue("group_suffix").map(Value::asText).orElse(null),
                fields.findValue("schema").map(Value::asText).orElse(null),
                shared ? findPath(file, fields, "capture") : null,
                fields.findValue("persisted_settings").isPresent(),
                shared
                    ? fields
                        .findValue("standby_names")
                        .map(names -> names.asList(MAX_LIST_SIZE, Value::asText))
                        .orElse(null)
                    : null,
                shared
                    ? readMap(fields, "nodes", node -> readFiles(file, node, false))
                    : Map.of()));
  }

  /** The servers recognize these files by their names, and read them after all others. */
  private static List<String> readPersistedFiles(Path file, Section fields) {
    return fields.getList("persisted_settings", MAX_LIST_SIZE, entry -> entry).stream()
        .filter(entry -> !entry.asText().equals("none"))
        .map(
            entry -> {
              if (!entry.asText().matches("(.*/)?\\w+[.-]auto\\.co?nf")) {
                throw entry.createError(
                    "must be none, or a copy of the server's file of persisted settings under its own name");
              }
              return resolvePath(file, entry);
            })
        .toList();
  }

  /** Returns a program and its arguments as they are written. */
  static List<String> readCommand(Value hook) {
    List<String> arguments = hook.asList(MAX_LIST_SIZE, Value::asText);
    // No shell splits a command line, so a single value with a space is ambiguous.
    if (arguments.isEmpty() || (!hook.isSequence() && hook.asText().contains(" "))) {
      throw hook.createError(
          "must be a list of a program and its arguments, such as [/usr/local/bin/fence, --force]");
    }
    return arguments;
  }

  private static List<String> readHook(Path file, Value hook) {
    // A program without a slash is looked up on PATH.
    List<String> command = new ArrayList<>(readCommand(hook));
    if (command.get(0).contains("/")) {
      command.set(0, resolvePath(file, hook.asList(MAX_LIST_SIZE, argument -> argument).get(0)));
    }
    return command;
  }

  private static String readHookName(Value hook, Set<String> hookNames) {
    if (!hookNames.contains(hook.asText())) {
      // The value may be a command line with a password.
      throw hook.createError("names no hook; expected one of the hooks " + hookNames);
    }
    return hook.asText();
  }

  private static AttachedCluster readCluster(Path file, Value value, Set<String> hookNames) {
    AttachedCluster cluster =
        value.asRecord(
            fields ->
                new AttachedCluster(
                    fields
                        .requireValue("nodes", value)
                        .asList(DatabaseSettings.MAX_NODES, Value::asEndpoint),
                    fields.findValue("user").map(Value::asText).orElse(null),
                    findPath(file, fields, "password_file"),
                    readMap(fields, "endpoints", Value::asEndpoint),
                    findPath(file, fields, "ca_file"),
                    findPath(file, fields, "client_certificate_file"),
                    fields
                        .findValue("cleanup_hook")
                        .map(hook -> readHookName(hook, hookNames))
                        .orElse(null),
                    fields.findValue("owner").map(Value::asEndpoint).orElse(null),
                    AttachedCluster.readActions(fields, hook -> readHookName(hook, hookNames))));
    if (Set.copyOf(cluster.nodes()).size()
        < Math.max(DatabaseSettings.MIN_NODES, cluster.nodes().size())) {
      throw value.createError(
          "needs %d to %d distinct nodes"
              .formatted(DatabaseSettings.MIN_NODES, DatabaseSettings.MAX_NODES));
    }
    return cluster;
  }

  private static @Nullable String findPath(Path file, Section fields, String name) {
    return fields.findValue(name).map(path -> resolvePath(file, path)).orElse(null);
  }

  private static String resolvePath(Path file, Value path) {
    try {
      return file.toAbsolutePath().resolveSibling(path.asText()).toString();
    } catch (InvalidPathException e) {
      throw path.createError("is not a valid path: " + e.getReason());
    }
  }

  private static <T> Map<String, T> readMap(
      Section section, String name, Function<Value, T> converter) {
    Map<String, T> entries = new TreeMap<>();
    section
        .findValue(name)
        .ifPresent(
            mapping ->
                mapping.asMap().forEach((key, value) -> entries.put(key, converter.apply(value))));
    return entries;
  }
}

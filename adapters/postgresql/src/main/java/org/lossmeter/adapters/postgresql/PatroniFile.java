package org.lossmeter.adapters.postgresql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.common.Json;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.observation.ConfigurationObservation;
import org.lossmeter.recording.observation.SettingChange;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.TrialSettings;

/**
 * A node's patroni.yml, as the installed Patroni loads it. It may hold secrets.
 *
 * @param content the merged files, with their own spelling and types, and the first node's {@code
 *     bootstrap.dcs}
 * @param locations by the JSON pointer of a key, its file and line
 * @param dynamic {@code bootstrap.dcs}, or nothing if Patroni discards that section as invalid
 * @param parameters what Patroni passes to the server, with its own defaults
 * @param baseFile {@code postgresql.custom_conf}
 */
record PatroniFile(
    ObjectNode content,
    Map<String, String> locations,
    JsonNode dynamic,
    Map<String, String> parameters,
    Set<String> enabledTags,
    @Nullable String baseFile,
    long ttlSeconds,
    long loopSeconds) {
  static final String DYNAMIC_SECTION = "/bootstrap/dcs";
  static final String PARAMETER_SECTION = "/postgresql/parameters";

  private static final String SERVER_SECTION = "(/bootstrap/dcs)?/postgresql";
  private static final Pattern PARAMETER_KEY = Pattern.compile(SERVER_SECTION + "/parameters/(.+)");
  private static final Pattern OPEN_SECTION =
      Pattern.compile(
          "|/tags|/bootstrap(/dcs)?|" + SERVER_SECTION + "(/parameters|/recovery_conf)?");

  private static final Pattern APPLIED_KEY =
      Pattern.compile(
          "/tags/(no(failover|loadbalance|stream|sync)|clonefrom|(failover|sync)_priority)|/bootstrap/dcs/[\\w-]+|"
              + SERVER_SECTION
              + "/(use_pg_rewind|use_slots|remove_data_directory_on_\\w+|pg_ctl_timeout|recovery_conf/recovery_min_apply_delay)");

  /**
   * The only keys that a trial may drop. They set an address, a path, an account, a command or a
   * label, or name the slot of a consumer outside the cluster.
   */
  private static final Pattern ISOLATED_KEY =
      Pattern.compile(
          "/(namespace|log|restapi|ctl|etcd3?|consul|zookeeper|exhibitor|kubernetes|raft|citus)|/tags/.*"
              + "|.*/(scope|name|watchdog|standby_cluster|(ignore_)?slots|method|initdb|users|post_(init|bootstrap)"
              + "|listen|(connect|proxy)_address|(bin|config|data)_dir|bin_name|custom_conf|pgpass|database|pg_(hba|ident)"
              + "|authentication|superuser|replication|(pg_)?rewind|krbsrvname|use_unix_socket(_repl)?"
              + "|callbacks|pre_promote|before_stop|create_replica_methods?|basebackup|stats_temp_directory)"
              + "|.*/recovery_conf/(primary_.*|recovery_target.*|.*_command|.*trigger_file)");

  /** A number, a duration, a switch or a keyword, none of which can be a command or a secret. */
  private static final Pattern PLAIN_VALUE =
      Pattern.compile(
          "(?i)(-?[\\d.]+ ?[a-z]{0,3})?|null|true|false|on|off|yes|no|quorum|local|remote_(write|apply)"
              + "|replica|logical|hot_standby|always|fast|debug|info|warning|error");

  /** Matches the first line of a script, and the shell wrapper that pip writes for a long path. */
  private static final Pattern INTERPRETER =
      Pattern.compile("(?s)#!.*?([^\\s\"']*python[\\d.]*)[\\s\"']");

  private static final int SCRIPT_HEADER_BYTES = 1024;

  static PatroniFile loadFiles(
      List<String> files,
      List<String> firstNodeFiles,
      boolean hasCapture,
      JsonNode dynamicOverrides,
      int serverVersion,
      LocalConfiguration machine)
      throws IOException {
    List<String> command =
        PatroniSetup.createCommand(findInterpreter(machine), "-I", "-W", "ignore", "-c");
    try (InputStream script =
        Objects.requireNonNull(PatroniFile.class.getResourceAsStream("load_patroni_files.py"))) {
      command.add(new String(script.readAllBytes(), UTF_8));
    }
    command.add(Integer.toString(serverVersion));
    command.add(dynamicOverrides.toString());
    command.add(new String(Json.toBytes(firstNodeFiles), UTF_8));
    command.add(Boolean.toString(hasCapture));
    command.addAll(files);
    try {
      return Json.fromBytes(ServerPrograms.runProgram(command).getBytes(UTF_8), PatroniFile.class);
    } catch (IOException e) {
      throw new UsageException(
          String.valueOf(e.getMessage()).replaceFirst("(?s).* exited with code \\d+: ", ""), e);
    }
  }

  /** Returns whether the trial's Patroni gets the key at {@code pointer}. */
  boolean isApplied(String pointer, JsonNode value) {
    if (isIsolated(pointer, value) || !value.isValueNode()) {
      return false;
    }
    Matcher parameter = PARAMETER_KEY.matcher(pointer);
    if (!parameter.matches()) {
      return PLAIN_VALUE.matcher(value.asText()).matches();
    }
    // Patroni logs the value of a parameter that it discards.
    String key = pointer.substring(pointer.indexOf(PARAMETER_SECTION));
    return parameters.keySet().stream().anyMatch(parameter.group(2)::equalsIgnoreCase)
        || Stream.of(key, DYNAMIC_SECTION + key)
            .allMatch(other -> PLAIN_VALUE.matcher(content.at(other).asText()).matches());
  }

  /** Returns whether a trial runs the key at {@code pointer}, whose value can be no secret. */
  static boolean isPlainKey(String pointer, String value) {
    return APPLIED_KEY.matcher(pointer).matches()
        && !ISOLATED_KEY.matcher(pointer.replaceFirst("^/tags/", "/")).matches()
        && PLAIN_VALUE.matcher(value).matches();
  }

  /** Returns whether a trial may drop the key or section at {@code pointer}. */
  static boolean isIsolatedKey(String pointer) {
    return ISOLATED_KEY.matcher(pointer).matches();
  }

  /** Throws for a key that can be neither dropped nor passed to Patroni. */
  void refuseUnknownKeys() {
    flattenContent()
        .forEach(
            (pointer, value) -> {
              if (!isAccepted(pointer, value)) {
                throw new UsageException(
                    "%s: %s is not a known key with a number or a switch, so it can neither run nor be dropped; if Patroni ignores it, remove it"
                        .formatted(getLocation(pointer), formatKey(pointer)));
              }
            });
  }

  /** Returns the values by JSON pointer. A section of which no key is applied is one value. */
  Map<String, JsonNode> flattenContent() {
    Map<String, JsonNode> values = new LinkedHashMap<>();
    addValues(values, "", content);
    return values;
  }

  /** Lists a parameter as a line only if it is among the node's {@code effective} ones. */
  ConfigurationObservation describeConfiguration(
      TrialSettings settings, List<Parameter> effective) {
    List<String> lines = new ArrayList<>();
    List<SettingChange> changes = new ArrayList<>();
    flattenContent()
        .forEach(
            (pointer, value) -> {
              if (isIsolated(pointer, value)) {
                changes.add(SettingChange.createIsolation(PatroniTool.PATRONI + pointer));
              } else if (isEffective(pointer, value, settings, effective)) {
                lines.add(formatKey(pointer) + ": " + value);
              }
            });
    listReplacedTimeouts(settings)
        .forEach(
            (name, seconds) ->
                changes.add(
                    SettingChange.createRequired(
                        PatroniTool.PATRONI + DYNAMIC_SECTION + "/" + name,
                        Long.toString(new PatroniSettings(dynamic).getSeconds(name)),
                        seconds.toString())));
    return new ConfigurationObservation(lines, changes);
  }

  /**
   * Throws unless {@code running} has each listed key of {@code bootstrap.dcs}, other than the
   * server's parameters.
   */
  void confirmDynamicSection(TrialSettings settings, JsonNode running) throws IOException {
    for (Map.Entry<String, JsonNode> key : flattenContent().entrySet()) {
      String pointer = key.getKey();
      if (pointer.startsWith(DYNAMIC_SECTION + "/")
          && isEffective(pointer, key.getValue(), settings, List.of())
          && isApplied(pointer, key.getValue())) {
        String value = running.at(pointer.substring(DYNAMIC_SECTION.length())).asText("");
        if (!value.equals(key.getValue().asText(""))) {
          throw new PermanentSetupException(
              "%s: %s is %s, but Patroni runs '%s'"
                  .formatted(getLocation(pointer), formatKey(pointer), key.getValue(), value));
        }
      }
    }
  }

  /** Throws unless {@code running} has each listed tag. Patroni omits a tag that is false. */
  void confirmTags(JsonNode running) throws IOException {
    for (Map.Entry<String, JsonNode> tag : content.path("tags").properties()) {
      String pointer = "/tags/" + tag.getKey();
      JsonNode value = running.path(tag.getKey());
      boolean matches =
          value.isMissingNode()
              ? !enabledTags.contains(tag.getKey())
              : value.asText().equals(tag.getValue().asText());
      if (!matches && isApplied(pointer, tag.getValue())) {
        throw new IOException(
            "%s: %s is %s, but Patroni runs '%s'"
                .formatted(
                    getLocation(pointer), formatKey(pointer), tag.getValue(), value.asText()));
      }
    }
  }

  List<Parameter> listParameters() {
    List<Parameter> result = new ArrayList<>();
    parameters.forEach(
        (name, value) -> {
          String pointer = PARAMETER_SECTION + "/" + name;
          String location = locations.getOrDefault(pointer, getLocation(DYNAMIC_SECTION + pointer));
          result.add(new Parameter(name.toLowerCase(Locale.ROOT), value, location));
        });
    return result;
  }

  /**
   * Returns the values of {@code bootstrap.dcs} that a stated {@code failover.detection_timeout}
   * replaces.
   */
  Map<String, Long> listReplacedTimeouts(TrialSettings settings) {
    return settings.failover().detectionTimeout().toSeconds() == ttlSeconds
        ? Map.of()
        : PatroniConfiguration.deriveTimeouts(settings);
  }

  boolean isDynamicSectionDiscarded() {
    return dynamic.isEmpty() && !content.at(DYNAMIC_SECTION).isEmpty();
  }

  String getLocation(String pointer) {
    return locations.getOrDefault(pointer, "Patroni's configuration");
  }

  /** Returns the line that decides Patroni's synchronous mode. */
  String formatModeOrigin() {
    String pointer = DYNAMIC_SECTION + "/" + PatroniSettings.SYNCHRONOUS_MODE;
    if (isDynamicSectionDiscarded()) {
      return getLocation(DYNAMIC_SECTION)
          + ": Patroni discards bootstrap.dcs, because a value in it has the wrong type";
    }
    return content.at(pointer).isMissingNode()
        ? "Patroni's files do not set bootstrap.dcs." + PatroniSettings.SYNCHRONOUS_MODE
        : "%s: %s is %s"
            .formatted(getLocation(pointer), PatroniSettings.SYNCHRONOUS_MODE, content.at(pointer));
  }

  private boolean isEffective(
      String pointer, JsonNode value, TrialSettings settings, List<Parameter> effective) {
    Matcher key = PARAMETER_KEY.matcher(pointer);
    if (key.matches()) {
      return listParameters().stream()
          .filter(effective::contains)
          .anyMatch(
              parameter ->
                  parameter.name().equalsIgnoreCase(key.group(2))
                      && parameter.value().equalsIgnoreCase(value.asText()));
    }
    boolean replaced =
        listReplacedTimeouts(settings).keySet().stream()
            .anyMatch(name -> pointer.equals(DYNAMIC_SECTION + "/" + name));
    return APPLIED_KEY.matcher(pointer).matches()
        && !replaced
        && !isOverridden(pointer)
        && (!pointer.startsWith(DYNAMIC_SECTION)
            || dynamic.at(pointer.substring(DYNAMIC_SECTION.length())).equals(value));
  }

  /** A node's own server section overrides the dynamic one, except that it cannot set use_slots. */
  private boolean isOverridden(String pointer) {
    boolean isDynamic = pointer.startsWith(DYNAMIC_SECTION + "/postgresql/");
    return pointer.endsWith("/postgresql/use_slots")
        ? !isDynamic
        : isDynamic && !content.at(pointer.substring(DYNAMIC_SECTION.length())).isMissingNode();
  }

  /** A section with a {@code command} is a method of creating a cluster or a replica. */
  private boolean isIsolated(String pointer, JsonNode value) {
    Matcher parameter = PARAMETER_KEY.matcher(pointer);
    if (parameter.matches()) {
      return PostgresqlFormat.INSTANCE.isIsolated(
          parameter.group(2).toLowerCase(Locale.ROOT), value.asText());
    }
    if (pointer.startsWith("/tags/") && APPLIED_KEY.matcher(pointer).matches()) {
      return false;
    }
    String key = pointer.substring(pointer.lastIndexOf('/') + 1);
    return ISOLATED_KEY.matcher(pointer).matches()
        || (value.isValueNode() && PostgresqlFormat.INSTANCE.isIsolated(key, value.asText()))
        || value.has("command")
        || content.findValues("create_replica_methods").stream()
            .flatMap(JsonNode::valueStream)
            .anyMatch(method -> method.asText().equals(key));
  }

  private static String formatKey(String pointer) {
    return pointer.substring(1).replace('/', '.');
  }

  private boolean isAccepted(String pointer, JsonNode value) {
    return isIsolated(pointer, value)
        || isApplied(pointer, value)
        || PARAMETER_KEY.matcher(pointer).matches();
  }

  /** An unknown section, such as a misplaced one, is split if each of its keys is accepted. */
  private void addValues(Map<String, JsonNode> values, String pointer, JsonNode value) {
    Map<String, JsonNode> children = new LinkedHashMap<>();
    boolean isOpen = OPEN_SECTION.matcher(pointer).matches();
    // A section such as parameters_primary could override the parameters that a trial needs.
    if (isOpen || !(isAccepted(pointer, value) || pointer.contains(PARAMETER_SECTION + "_"))) {
      value
          .properties()
          .forEach(
              entry ->
                  addValues(
                      children,
                      pointer + "/" + entry.getKey().replace("/", "~1"),
                      entry.getValue()));
    }
    if (isOpen
        || (!children.isEmpty()
            && children.entrySet().stream()
                .allMatch(key -> isAccepted(key.getKey(), key.getValue())))) {
      values.putAll(children);
    } else {
      values.put(pointer, value);
    }
  }

  static String findInterpreter(LocalConfiguration machine) throws IOException {
    Path program = ServerPrograms.findTool(PatroniTool.PATRONI, machine);
    try (InputStream input = Files.newInputStream(program)) {
      Matcher interpreter =
          INTERPRETER.matcher(new String(input.readNBytes(SCRIPT_HEADER_BYTES), ISO_8859_1));
      if (!interpreter.lookingAt()) {
        throw new UsageException(
            "a failover_tool file needs Patroni's Python modules, but "
                + program
                + " is not a Python script");
      }
      return interpreter.group(1);
    }
  }
}

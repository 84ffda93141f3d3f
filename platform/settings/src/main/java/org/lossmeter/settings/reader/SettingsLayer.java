package org.lossmeter.settings.reader;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.lossmeter.settings.DatabaseSettings;
import org.lossmeter.settings.topology.DatabaseType;
import org.lossmeter.settings.yaml.Section;
import org.lossmeter.settings.yaml.Value;
import org.lossmeter.settings.yaml.YamlFile;

/**
 * Unconverted trial settings from one source, by dotted name, so that {@code load: {rate: 1}} and
 * {@code load.rate: 1} are the same. Immutable.
 */
public final class SettingsLayer {
  public static final SettingsLayer EMPTY = new SettingsLayer(Map.of(), List.of());

  static final Set<String> LOAD_LENGTHS = Set.of("load.duration", "load.writes", "load.stages");

  /** A layer that sets one name of a set replaces all names of that set. */
  private static final List<Set<String>> ALTERNATIVES =
      List.of(
          LOAD_LENGTHS, Set.of("fault.type", "fault.steps"), Set.of("load.rate", "load.auto_rate"));

  /** The names that contain other settings; the empty name is the root. */
  private static final Set<String> GROUPS =
      Set.of(
          "",
          "database",
          "database.settings",
          "replication",
          "replication.requested",
          "failover",
          "ledger",
          "load",
          "fault",
          "conditions");

  private static final String SERVER_PREFIX = "database.settings.";

  private final Map<String, Value> values;

  /** The values of each mapping or argument, in ascending precedence. */
  private final List<Map<String, Value>> sources;

  private SettingsLayer(Map<String, Value> values, List<Map<String, Value>> sources) {
    this.values = values;
    this.sources = sources;
  }

  /** Returns the layer in which the setting or group {@code name} has {@code value}. */
  public static SettingsLayer of(String name, Value value) {
    Map<String, Value> values = new LinkedHashMap<>();
    addFlattened(name, value, values);
    return new SettingsLayer(values, List.of(values));
  }

  /** Returns whether the first segment of {@code name} is a group, such as {@code load}. */
  public static boolean startsWithGroup(String name) {
    return GROUPS.contains(name.split("\\.", 2)[0]);
  }

  /** Parses {@code KEY=VALUE} arguments. The last one for a key takes precedence. */
  public static SettingsLayer parseOverrides(List<String> overrides) {
    Map<String, Value> values = new LinkedHashMap<>();
    List<Map<String, Value>> sources = new ArrayList<>();
    for (String override : overrides) {
      Value value = YamlFile.parseOverride(override);
      sources.add(of(value.name(), value).values);
    }
    sources.forEach(values::putAll);
    return new SettingsLayer(values, sources);
  }

  /** Returns these values overridden by those of {@code layer}. */
  public SettingsLayer applyLayer(SettingsLayer layer) {
    Map<String, Value> merged = new LinkedHashMap<>(values);
    ALTERNATIVES.stream()
        .filter(names -> !Collections.disjoint(names, layer.values.keySet()))
        .forEach(merged.keySet()::removeAll);
    merged.putAll(layer.values);
    return new SettingsLayer(
        merged, Stream.concat(sources.stream(), layer.sources.stream()).toList());
  }

  public Optional<Value> findValue(String name) {
    return Optional.ofNullable(values.get(name));
  }

  /** Keeps only the last source's spelling of each entry of {@code database.settings}. */
  Section toSection() {
    DatabaseType type =
        DatabaseType.resolveType(
            findValue("database.type").map(Value::asLabel).orElse(DatabaseSettings.DEFAULT_TYPE));
    Map<String, String> spellings = new HashMap<>();
    sources.forEach(source -> spellings.putAll(collectSpellings(source, type)));
    Map<String, Value> effective = new LinkedHashMap<>(values);
    effective
        .keySet()
        .removeIf(name -> name.startsWith(SERVER_PREFIX) && !spellings.containsValue(name));
    return new Section(effective);
  }

  /** Returns the names of the server settings in {@code source}, by their normalized name. */
  private static Map<String, String> collectSpellings(
      Map<String, Value> source, DatabaseType type) {
    Map<String, String> spellings = new HashMap<>();
    source.forEach(
        (name, value) -> {
          if (name.startsWith(SERVER_PREFIX)) {
            String other =
                spellings.put(
                    type.normalizeSettingName(name.substring(SERVER_PREFIX.length())), name);
            if (other != null
                && !Objects.requireNonNull(source.get(other)).asText().equals(value.asText())) {
              throw value.createError("is set twice, also as " + other);
            }
          }
        });
    return spellings;
  }

  private static void addFlattened(String name, Value value, Map<String, Value> values) {
    if (GROUPS.contains(name)) {
      value
          .asMap()
          .forEach(
              (key, child) -> addFlattened(name.isEmpty() ? key : name + "." + key, child, values));
    } else if (values.put(name, value) != null) {
      throw value.createError("is set twice");
    }
  }
}

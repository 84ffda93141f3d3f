package org.lossmeter.settings.reader;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.lossmeter.settings.yaml.Section;
import org.lossmeter.settings.yaml.Value;
import org.lossmeter.settings.yaml.YamlFile;

/**
 * Unconverted trial settings from one source, by dotted name, so that {@code load: {rate: 1}} and
 * {@code load.rate: 1} are the same. Immutable.
 */
public final class SettingsLayer {
  public static final SettingsLayer EMPTY = new SettingsLayer(Map.of());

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

  private final Map<String, Value> values;

  private SettingsLayer(Map<String, Value> values) {
    this.values = values;
  }

  /** Returns the layer in which the setting or group {@code name} has {@code value}. */
  public static SettingsLayer of(String name, Value value) {
    Map<String, Value> values = new LinkedHashMap<>();
    addFlattened(name, value, values);
    return new SettingsLayer(values);
  }

  /** Returns whether the first segment of {@code name} is a group, such as {@code load}. */
  public static boolean startsWithGroup(String name) {
    return GROUPS.contains(name.split("\\.", 2)[0]);
  }

  /** Parses {@code KEY=VALUE} arguments. The last one for a key takes precedence. */
  public static SettingsLayer parseOverrides(List<String> overrides) {
    Map<String, Value> values = new LinkedHashMap<>();
    for (String override : overrides) {
      Value value = YamlFile.parseOverride(override);
      values.putAll(of(value.name(), value).values);
    }
    return new SettingsLayer(values);
  }

  /** Returns these values overridden by those of {@code layer}. */
  public SettingsLayer applyLayer(SettingsLayer layer) {
    Map<String, Value> merged = new LinkedHashMap<>(values);
    ALTERNATIVES.stream()
        .filter(names -> !Collections.disjoint(names, layer.values.keySet()))
        .forEach(merged.keySet()::removeAll);
    merged.putAll(layer.values);
    return new SettingsLayer(merged);
  }

  public Optional<Value> findValue(String name) {
    return Optional.ofNullable(values.get(name));
  }

  Section toSection() {
    return new Section(values);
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

package org.lossmeter.settings.yaml;

import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.lossmeter.common.Durations;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.Labeled;

/**
 * Named values that remember which names were asked for, so that every other name can be refused.
 */
public final class Section {
  private static final int MAX_TYPO_DISTANCE = 2;

  private final Map<String, Value> values;
  private final Set<String> knownNames = new LinkedHashSet<>();

  public Section(Map<String, Value> values) {
    this.values = new LinkedHashMap<>(values);
  }

  public Optional<Value> findValue(String name) {
    knownNames.add(name);
    return Optional.ofNullable(values.get(name));
  }

  /** Accepts {@code names} with any value. */
  public void ignoreNames(String... names) {
    List.of(names).forEach(values::remove);
  }

  /** Returns the value of {@code name}, which the mapping {@code parent} must contain. */
  public Value requireValue(String name, Value parent) {
    return findValue(name)
        .orElseThrow(
            () ->
                values.entrySet().stream()
                    .filter(entry -> !knownNames.contains(entry.getKey()))
                    .filter(entry -> computeDistance(entry.getKey(), name) <= MAX_TYPO_DISTANCE)
                    .findFirst()
                    .map(entry -> createUnknownNameError(entry.getValue(), name))
                    .orElseGet(() -> parent.createError("has an entry without " + name)));
  }

  /** Returns the text of every value below {@code prefix}, by the rest of its name. */
  public Map<String, String> getTexts(String prefix) {
    knownNames.add(prefix);
    Map<String, String> texts = new TreeMap<>();
    values.forEach(
        (name, value) -> {
          if (name.startsWith(prefix + ".")) {
            knownNames.add(name);
            texts.put(name.substring(prefix.length() + 1), value.asText());
          }
        });
    return texts;
  }

  public int getInt(String name, int defaultValue, int minimum, int maximum) {
    return findValue(name).map(value -> value.asInt(minimum, maximum)).orElse(defaultValue);
  }

  public double getDecimal(String name, double defaultValue, double maximum) {
    return findValue(name).map(value -> value.asDecimal(maximum)).orElse(defaultValue);
  }

  public boolean getBoolean(String name, boolean defaultValue) {
    return findValue(name).map(Value::asBoolean).orElse(defaultValue);
  }

  public <T extends Enum<T> & Labeled> T getChoice(String name, T defaultValue) {
    return findValue(name)
        .map(value -> value.asChoice(defaultValue.getDeclaringClass().getEnumConstants()))
        .orElse(defaultValue);
  }

  public Optional<Duration> findDuration(String name, String minimum, String maximum) {
    return findValue(name)
        .map(value -> value.asDuration(Durations.parse(minimum), Durations.parse(maximum)));
  }

  public Duration getDuration(String name, String defaultValue, String minimum, String maximum) {
    return findDuration(name, minimum, maximum).orElse(Durations.parse(defaultValue));
  }

  public <T> List<T> getList(String name, int maxSize, Function<Value, T> converter) {
    return findValue(name).map(value -> value.asList(maxSize, converter)).orElse(List.of());
  }

  /** Runs {@code reader}, then refuses the first name that it did not ask for. */
  public <T> T readAll(Function<Section, T> reader) {
    T result = reader.apply(this);
    refuseUnknownNames();
    return result;
  }

  public void refuseUnknownNames() {
    values.forEach(
        (name, value) -> {
          if (!knownNames.contains(name)) {
            throw createUnknownNameError(value, findNearestName(name));
          }
        });
  }

  /** Groups are candidates too, so that {@code lod} suggests {@code load}. */
  private String findNearestName(String name) {
    return knownNames.stream()
        .flatMap(known -> Stream.of(known, known.replaceFirst("\\..*", "")))
        .min(Comparator.comparing(known -> computeDistance(name, known)))
        .orElseThrow();
  }

  /** Returns the edit distance, which is capped for a valid name in the wrong group. */
  private static int computeDistance(String name, String knownName) {
    String lowercaseName = name.toLowerCase(Locale.ROOT);
    int distance = LevenshteinDistance.getDefaultInstance().apply(lowercaseName, knownName);
    String lastSegment = lowercaseName.substring(lowercaseName.lastIndexOf('.') + 1);
    return knownName.endsWith("." + lastSegment) ? Math.min(distance, MAX_TYPO_DISTANCE) : distance;
  }

  private static UsageException createUnknownNameError(Value value, String nearestName) {
    return value.createError(
        "is an unknown setting. The nearest valid name is " + nearestName + ".");
  }
}

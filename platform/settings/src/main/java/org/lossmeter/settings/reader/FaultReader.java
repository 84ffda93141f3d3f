package org.lossmeter.settings.reader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.lossmeter.common.Durations;
import org.lossmeter.recording.Marker;
import org.lossmeter.settings.Direction;
import org.lossmeter.settings.FaultSettings;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.HarnessFault;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.yaml.Section;
import org.lossmeter.settings.yaml.Value;
import org.lossmeter.settings.yaml.YamlFile;

/** Reads {@code fault.*} and {@code harness_faults}. */
public final class FaultReader {
  public static final List<String> PRESETS =
      List.of(
          "kill-9",
          "power-cut",
          "pause",
          "one-way-partition",
          "full-partition",
          "split-brain",
          "replica-lag",
          "apply-lag",
          "disk-stall",
          "crash-restart",
          "double-failure",
          "cluster-power-cut");

  private static final String NO_FAULT = "none";

  private static final List<String> PRESET_PARAMETERS =
      List.of("fault.direction", "fault.duration");

  private final StepReader stepReader;
  private final Map<String, String> derivedDurations;
  private final Map<Value, Duration> offsets = new LinkedHashMap<>();
  private final List<Value> concurrentHarnessFaults = new ArrayList<>();

  FaultReader(StepReader stepReader, Map<String, String> derivedDurations) {
    this.derivedDurations = derivedDurations;
    this.stepReader = stepReader;
  }

  FaultSettings readFault(Section section) {
    Optional<Value> type = section.findValue("fault.type");
    Optional<Value> steps = section.findValue("fault.steps");
    Direction direction =
        section
            .findValue("fault.direction")
            .map(value -> value.asChoice(Direction.values()))
            .orElse(null);
    Duration duration = section.findDuration("fault.duration", "1ms", "1h").orElse(null);
    Duration offset = section.findValue("fault.at").map(this::readOffset).orElse(null);
    type.ifPresent(Value::asName);
    String label = type.map(Value::asLabel).orElse(steps.isPresent() ? "custom" : PRESETS.get(0));
    boolean requiresFailover =
        section.getBoolean("fault.requires_failover", requiresFailover(label));
    if (!label.equals(NO_FAULT) && !PRESETS.contains(label)) {
      Value customSteps =
          steps.orElseThrow(
              () ->
                  type.orElseThrow()
                      .createMismatch(
                          "one of "
                              + String.join(", ", PRESETS)
                              + ", none, or any name together with fault.steps"));
      readParameters(label, name -> false, section);
      List<FaultStep> resolvedSteps = stepReader.readSteps(customSteps, true);
      if (resolvedSteps.isEmpty()) {
        throw customSteps.createError(
            "is empty; for a trial without a fault, set fault.type to none");
      }
      return new FaultSettings(label, resolvedSteps, direction, duration, offset, requiresFailover);
    }
    List<FaultStep> presetSteps = readPreset(label, section);
    // The resolved settings in a recording state both the preset and its steps.
    if (steps.isPresent() && !new StepReader().readSteps(steps.get(), true).equals(presetSteps)) {
      throw steps
          .get()
          .createError("differs from the preset " + label + "; give fault.type another name");
    }
    return new FaultSettings(label, presetSteps, direction, duration, offset, requiresFailover);
  }

  /**
   * Returns the default of {@code fault.requires_failover}: false if the primary may return first.
   */
  static boolean requiresFailover(String faultType) {
    return !Set.of("crash-restart", "double-failure", "cluster-power-cut").contains(faultType);
  }

  HarnessFault readHarnessFault(Value value) {
    HarnessFault fault =
        value.asRecord(
            fields ->
                new HarnessFault(
                    fields
                        .findValue("at")
                        .filter(offset -> !offset.isWord(Marker.REFERENCE_STEP))
                        .map(this::readOffset)
                        .orElse(null),
                    stepReader.readSteps(fields.requireValue("steps", value), false)));
    if (fault.steps().isEmpty()) {
      throw value.createError("has an entry without steps");
    }
    if (fault.at() == null) {
      concurrentHarnessFaults.add(value);
    }
    return fault;
  }

  /** Refuses faults that would start after the load or never. */
  void checkOffsets(TrialSettings settings) {
    Duration loadDuration = settings.load().computeDuration();
    offsets.forEach(
        (value, offset) -> {
          if (offset.compareTo(loadDuration) > 0) {
            throw value.createMismatch(
                "an offset within the load, which lasts " + Durations.format(loadDuration));
          }
        });
    if (settings.fault().steps().isEmpty() && !concurrentHarnessFaults.isEmpty()) {
      throw concurrentHarnessFaults
          .get(0)
          .createError(
              "has an entry that starts with the fault, but fault.type is none; give it an offset, such as at: 5s");
    }
  }

  private Duration readOffset(Value value) {
    Duration offset = value.asDuration(Duration.ZERO, Duration.ofDays(7));
    offsets.put(value, offset);
    return offset;
  }

  private List<FaultStep> readPreset(String preset, Section section) {
    if (preset.equals(NO_FAULT)) {
      readParameters(preset, name -> false, section);
      return List.of();
    }
    PresetTemplate template = new PresetTemplate(preset);
    Map<String, String> variables = readParameters(preset, template::usesVariable, section);
    variables.putAll(derivedDurations);
    return stepReader.readSteps(
        YamlFile.parseText(
            "fault.steps", "preset " + preset, template.substituteVariables(variables)),
        true);
  }

  /** Returns the parameters that are set, and refuses any that the fault does not use. */
  private static Map<String, String> readParameters(
      String faultType, Predicate<String> isUsed, Section section) {
    Map<String, String> parameters = new HashMap<>();
    for (String name : PRESET_PARAMETERS) {
      section
          .findValue(name)
          .ifPresent(
              value -> {
                if (!isUsed.test(name)) {
                  throw value.createError("does not apply to the fault " + faultType);
                }
                parameters.put(name, value.asText().strip());
              });
    }
    return parameters;
  }
}

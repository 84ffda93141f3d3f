package org.lossmeter.settings.action;

import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.Labeled;
import org.lossmeter.settings.yaml.Section;
import org.lossmeter.settings.yaml.Value;

/** The YAML fields of one step. A field that its action does not ask for is refused. */
public final class StepFields {
  /** A recorded step has an empty list for each of these that its action lacks. */
  private static final Set<String> LIST_FIELDS = Set.of("target", "targets", "peers");

  private final Value source;
  private final Section section;
  private final Action action;
  private final Set<String> acceptedNames = new HashSet<>(Set.of("action", "offset"));

  public StepFields(Value source, Section section, Action action) {
    this.source = source;
    this.section = section;
    this.action = action;
    FaultStep.DEFAULT_FIELDS.fieldNames().forEachRemaining(section::findValue);
  }

  /** Accepts one of the fields that {@link FaultStep} itself holds. */
  public void acceptField(String name) {
    acceptedNames.add(name);
  }

  public Optional<Value> findValue(String name) {
    acceptedNames.add(name);
    return section
        .findValue(name)
        .filter(value -> !(value.isEmptySequence() && LIST_FIELDS.contains(name)));
  }

  public Value requireValue(String name) {
    if (findValue(name).isEmpty()) {
      section.refuseUnknownNames();
    }
    return findValue(name).orElseThrow(() -> createError("needs " + name));
  }

  public <T extends Labeled> @Nullable T findChoice(String name, T[] choices) {
    return findValue(name).map(value -> value.asChoice(choices)).orElse(null);
  }

  <T extends Enum<T> & Labeled> T getChoice(String name, T defaultValue) {
    acceptedNames.add(name);
    return section.getChoice(name, defaultValue);
  }

  Duration requireDelay() {
    return requireValue("delay").asDuration(Duration.ofNanos(1_000), FaultStep.MAX_DURATION);
  }

  /** Recorded settings state the defaults of other actions' fields, so those are accepted. */
  public void refuseOtherFields() {
    section.refuseUnknownNames();
    Stream.concat(
            Stream.of("target"), FaultStep.DEFAULT_FIELDS.propertyStream().map(Map.Entry::getKey))
        .filter(name -> !acceptedNames.contains(name))
        .filter(
            name ->
                findValue(name)
                    .filter(value -> !value.isWord(FaultStep.DEFAULT_FIELDS.path(name).asText()))
                    .isPresent())
        .findFirst()
        .ifPresent(
            name -> {
              throw createError("cannot have " + name);
            });
  }

  private UsageException createError(String problem) {
    return source.createError("has a " + action.getLabel() + " step that " + problem);
  }
}

package org.lossmeter.settings.reader;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.lossmeter.common.Durations;
import org.lossmeter.common.Json;
import org.lossmeter.common.fact.ReferenceStep;
import org.lossmeter.settings.FaultSchedule;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.TargetBinding;
import org.lossmeter.settings.action.ControlActions;
import org.lossmeter.settings.yaml.Section;
import org.lossmeter.settings.yaml.Value;

/**
 * Reads one list of steps with its ranges and choices, and checks that every draw from it is valid.
 */
final class ScheduleReader {
  private static final int MAX_LIST_SIZE = 100;
  private static final int MAX_ENTRY_COUNT = 1_000;
  private static final int MAX_WEIGHT = 1_000_000;

  private final Set<Requirement> metRequirements;
  private final List<SourcedStep> steps = new ArrayList<>();
  private int entryCount;

  /** The names of the steps so far that some draw has, and that every draw has. */
  private record StepNames(Set<String> possible, Set<String> certain) {
    StepNames copy() {
      return new StepNames(new HashSet<>(possible), new HashSet<>(certain));
    }
  }

  ScheduleReader(Set<Requirement> metRequirements) {
    this.metRequirements = metRequirements;
  }

  /** Returns the name of the unnamed step at {@code index}, counted from 0. */
  static String formatDefaultName(int index) {
    return "step-" + (index + 1);
  }

  /** Returns every possible step, for the checks that need the complete settings. */
  List<SourcedStep> getSourcedSteps() {
    return List.copyOf(steps);
  }

  /** Unnamed steps get their number as a name, except that a single step is named {@code fault}. */
  FaultSchedule readSchedule(Value list) {
    StepNames names = new StepNames(new HashSet<>(), new HashSet<>());
    ArrayNode entries =
        readEntries(list, names, list.asList(MAX_LIST_SIZE, Function.identity()).size() == 1);
    if (!entries.isEmpty() && !names.certain().contains(ReferenceStep.NAME)) {
      throw list.createError(
          "needs one step with \"name: fault\" in every round, which loss windows are measured from");
    }
    return FaultSchedule.of(entries);
  }

  List<FaultStep> readHarnessSteps(Value list) {
    ArrayNode entries = readEntries(list, new StepNames(new HashSet<>(), new HashSet<>()), false);
    List<FaultStep> fixedSteps = steps.stream().map(SourcedStep::step).toList();
    if (!entries.equals(Json.getMapper().valueToTree(fixedSteps))
        || fixedSteps.stream().flatMap(ScheduleReader::listReferences).findAny().isPresent()) {
      throw list.createError("cannot have ranges, one_of or targets-of; only fault.steps can");
    }
    return fixedSteps;
  }

  private ArrayNode readEntries(Value list, StepNames names, boolean single) {
    ArrayNode entries = Json.getMapper().createArrayNode();
    for (Value entry : list.asList(MAX_LIST_SIZE, Function.identity())) {
      if (++entryCount > MAX_ENTRY_COUNT) {
        throw list.createError("has more than " + MAX_ENTRY_COUNT + " entries in all");
      }
      if (entry.isSequence()) {
        entries.addAll(readEntries(entry, names, false));
      } else if (entry.asMap().containsKey(FaultSchedule.CHOICE_FIELD)) {
        Value variants =
            entry.asRecord(fields -> fields.requireValue(FaultSchedule.CHOICE_FIELD, entry));
        entries.addObject().set(FaultSchedule.CHOICE_FIELD, readVariants(variants, names));
      } else {
        entries.add(
            readStep(entry, single ? ReferenceStep.NAME : formatDefaultName(steps.size()), names));
      }
    }
    return entries;
  }

  /** Leaves out the variants whose requirements the trial does not meet. */
  private ArrayNode readVariants(Value list, StepNames names) {
    ArrayNode variants = Json.getMapper().createArrayNode();
    List<StepNames> outcomes = new ArrayList<>();
    for (Value value : list.asList(MAX_LIST_SIZE, Function.identity())) {
      Section fields = new Section(value.asMap());
      ObjectNode variant = variants.objectNode();
      fields.findValue("name").ifPresent(name -> variant.put("name", name.asName()));
      variant.put("weight", fields.getInt("weight", 1, 1, MAX_WEIGHT));
      List<Requirement> requirements =
          fields.getList("requires", MAX_LIST_SIZE, name -> name.asChoice(Requirement.values()));
      Value variantSteps = fields.findValue("steps").orElse(null);
      fields.refuseUnknownNames();
      if (metRequirements.containsAll(requirements)) {
        StepNames outcome = names.copy();
        if (variantSteps != null) {
          variant.set("steps", readEntries(variantSteps, outcome, false));
        }
        variants.add(variant);
        outcomes.add(outcome);
      }
    }
    if (variants.isEmpty()) {
      throw list.createError("has no variant whose requirements this trial meets");
    }
    names.certain().addAll(outcomes.get(0).certain());
    for (StepNames outcome : outcomes) {
      names.possible().addAll(outcome.possible());
      names.certain().retainAll(outcome.certain());
    }
    return variants;
  }

  private JsonNode readStep(Value value, String defaultName, StepNames names) {
    FaultStep step = readBound(value, defaultName, 1);
    JsonNode lowerBounds = Json.getMapper().valueToTree(readBound(value, defaultName, 0));
    checkOrder(value, step, names);
    steps.add(new SourcedStep(step, value));
    ObjectNode entry = Json.getMapper().valueToTree(step);
    lowerBounds.forEachEntry(
        (field, lower) -> {
          JsonNode upper = entry.path(field);
          if (!lower.equals(upper)) {
            if (measureBound(lower) > measureBound(upper)) {
              throw value.createError(
                  "has a range of " + field + " whose minimum exceeds its maximum");
            }
            entry.put(field, lower.asText() + ".." + upper.asText());
          }
        });
    return entry;
  }

  private static long measureBound(JsonNode bound) {
    return bound.isNumber() ? bound.asLong() : Durations.parse(bound.asText()).toNanos();
  }

  /** Reads the step with each range at its minimum ({@code boundIndex} 0) or its maximum (1). */
  private static FaultStep readBound(Value value, String defaultName, int boundIndex) {
    Map<String, Value> fields = value.asMap();
    Stream.concat(FaultSchedule.DURATION_FIELDS.stream(), FaultSchedule.NUMBER_FIELDS.stream())
        .forEach(
            name ->
                fields.computeIfPresent(
                    name,
                    (key, field) -> {
                      String[] bounds = FaultSchedule.RANGE_SEPARATOR.split(field.asText(), 2);
                      return bounds.length == 2 ? field.withText(bounds[boundIndex]) : field;
                    }));
    return StepReader.readStep(value, new Section(fields), defaultName);
  }

  private void checkOrder(Value value, FaultStep step, StepNames names) {
    if (step.name().startsWith("lossmeter:")) {
      throw value.createError("has a step name with the reserved prefix lossmeter:");
    }
    if (!names.possible().add(step.name())) {
      throw value.createError("has two steps named " + step.name());
    }
    if (step.unless() != null
        && steps.stream()
            .noneMatch(
                earlier ->
                    earlier.step().parameters().equals(new ControlActions.Wait(step.unless())))) {
      throw value.createError("has a step with unless, but no earlier wait until that condition");
    }
    for (String name : listReferences(step).toList()) {
      if (!names.certain().contains(name)) {
        throw value.createError(
            "selects the targets of " + name + ", which must be an earlier step in every round");
      }
    }
    names.certain().add(step.name());
  }

  private static Stream<String> listReferences(FaultStep step) {
    return Stream.concat(step.targets().stream(), step.peers().stream())
        .filter(selector -> selector.startsWith(TargetBinding.STEP_PREFIX))
        .map(selector -> selector.substring(TargetBinding.STEP_PREFIX.length()));
  }
}

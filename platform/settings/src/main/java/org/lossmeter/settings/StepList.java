package org.lossmeter.settings;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.lossmeter.common.Json;
import org.lossmeter.common.fact.ReferenceStep;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.Yaml;

/**
 * An unvalidated value of {@code fault.steps} without variants, as a user would write it.
 *
 * @param steps must not be modified
 */
public record StepList(@JsonValue List<ObjectNode> steps) {
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public StepList {
    steps = List.copyOf(steps);
  }

  /** Omits each field that has its default, and each name that nothing refers to. */
  public static StepList of(List<FaultStep> steps) {
    List<ObjectNode> entries = steps.stream().map(FaultStep::toJson).toList();
    for (ObjectNode entry : entries) {
      entry.properties().removeAll(FaultStep.DEFAULT_FIELDS.properties());
      String name = entry.path("name").asText();
      String selector = TargetBinding.STEP_PREFIX + name;
      if (!name.equals(ReferenceStep.NAME)
          && steps.stream()
              .noneMatch(
                  step -> step.targets().contains(selector) || step.peers().contains(selector))) {
        entry.remove("name");
      }
    }
    return new StepList(entries);
  }

  public int countSteps() {
    return steps.size();
  }

  public StepList removeSteps(Collection<Integer> indexes) {
    return new StepList(
        IntStream.range(0, steps.size())
            .filter(index -> !indexes.contains(index))
            .mapToObj(steps::get)
            .toList());
  }

  public StepList replaceField(int index, String field, JsonNode value) {
    List<ObjectNode> copies = steps.stream().map(ObjectNode::deepCopy).toList();
    copies.get(index).set(field, value);
    return new StepList(copies);
  }

  /** Returns each step as a YAML mapping on one line. */
  public List<String> formatSteps() {
    DumperOptions options = new DumperOptions();
    options.setDefaultFlowStyle(DumperOptions.FlowStyle.FLOW);
    options.setSplitLines(false);
    return steps.stream().map(step -> new Yaml(options).dump(convertStep(step)).strip()).toList();
  }

  private static Map<String, Object> convertStep(ObjectNode step) {
    Map<String, Object> fields = new LinkedHashMap<>();
    step.forEachEntry(
        (name, value) -> {
          boolean single = value.isArray() && value.size() == 1;
          fields.put(
              single && name.equals("targets") ? "target" : name,
              Json.getMapper().convertValue(single ? value.get(0) : value, Object.class));
        });
    return fields;
  }
}

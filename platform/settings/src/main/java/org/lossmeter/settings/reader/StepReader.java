package org.lossmeter.settings.reader;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.lossmeter.recording.Marker;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.Direction;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.Signal;
import org.lossmeter.settings.WaitCondition;
import org.lossmeter.settings.WipeMode;
import org.lossmeter.settings.yaml.Section;
import org.lossmeter.settings.yaml.Value;

/** Reads and checks a list of fault steps. */
final class StepReader {
  private static final int MAX_STEPS = 100;

  private static final int MAX_SELECTORS = 1_000;

  private final List<SourcedStep> sourcedSteps = new ArrayList<>();

  /** Returns every step read so far, for the checks that need the complete settings. */
  List<SourcedStep> getSourcedSteps() {
    return List.copyOf(sourcedSteps);
  }

  /** Returns the name of the unnamed step at {@code index}, counted from 0. */
  static String formatDefaultName(int index) {
    return "step-" + (index + 1);
  }

  /**
   * Unnamed steps get their number as a name. With {@code needsReference}, one is named {@code
   * fault}.
   */
  List<FaultStep> readSteps(Value list, boolean needsReference) {
    List<Value> values = list.asList(MAX_STEPS, Function.identity());
    List<FaultStep> steps = new ArrayList<>();
    Set<String> names = new HashSet<>();
    for (Value value : values) {
      FaultStep step =
          readStep(
              value,
              needsReference && values.size() == 1
                  ? Marker.REFERENCE_STEP
                  : formatDefaultName(steps.size()));
      if (step.name().startsWith("lossmeter:")) {
        throw value.createError("has a step name with the reserved prefix lossmeter:");
      }
      if (!names.add(step.name())) {
        throw value.createError("has two steps named " + step.name());
      }
      if (step.unless() != null
          && steps.stream().noneMatch(earlier -> earlier.until() == step.unless())) {
        throw value.createError("has a step with unless, but no earlier wait until that condition");
      }
      steps.add(step);
      sourcedSteps.add(new SourcedStep(step, value));
    }
    if (needsReference && !steps.isEmpty() && !names.contains(Marker.REFERENCE_STEP)) {
      throw list.createError(
          "needs one step with \"name: fault\", which loss windows are measured from");
    }
    return List.copyOf(steps);
  }

  private static FaultStep readStep(Value value, String defaultName) {
    Section fields = new Section(value.asMap());
    boolean singular = fields.findValue("target").isPresent();
    if (fields.findValue("targets").isPresent() && singular) {
      throw value.createError("has a step with both target and targets");
    }
    List<String> targets =
        fields.getList(singular ? "target" : "targets", MAX_SELECTORS, Value::asLabel);
    FaultStep step =
        new FaultStep(
            fields.requireValue("action", value).asChoice(Action.values()),
            fields.findValue("name").map(Value::asName).orElse(defaultName),
            targets,
            fields.getList("peers", MAX_SELECTORS, Value::asLabel),
            fields.getChoice("direction", Direction.BOTH),
            fields.findValue("signal").map(signal -> signal.asChoice(Signal.values())).orElse(null),
            fields.findDuration("delay", "1us", "1h").orElse(null),
            fields.findDuration("duration", "1ms", "1h").orElse(null),
            fields
                .findValue("until")
                .map(until -> until.asChoice(WaitCondition.values()))
                .orElse(null),
            fields.getBoolean("auto_restart", true),
            fields.getChoice("wipe", WipeMode.EMPTY),
            fields.findValue("hook").map(Value::asName).orElse(null),
            fields
                .findValue("unless")
                .map(unless -> unless.asChoice(WaitCondition.values()))
                .orElse(null));
    fields.refuseUnknownNames();
    checkFields(value, step);
    return step;
  }

  private static void checkFields(Value value, FaultStep step) {
    Map<String, Boolean> present =
        new TreeMap<>(
            Map.of(
                "target",
                !step.targets().isEmpty(),
                "peers",
                !step.peers().isEmpty(),
                "direction",
                step.direction() != Direction.BOTH,
                "signal",
                step.signal() != null,
                "delay",
                step.delay() != null,
                "duration",
                step.duration() != null,
                "until",
                step.until() != null,
                "auto_restart",
                !step.autoRestart(),
                "wipe",
                step.wipe() != WipeMode.EMPTY,
                "hook",
                step.hook() != null));
    // A question mark makes a field optional.
    List<String> fields =
        switch (step.action()) {
          case SIGNAL ->
              List.of(
                  "target", "signal", step.signal() == Signal.STOP ? "duration?" : "auto_restart?");
          case POWER_CUT -> List.of("target", "auto_restart?");
          case RESTART, SNAPSHOT -> List.of("target");
          case WIPE -> List.of("target", "wipe?");
          case LINK_STALL, LINK_RESET -> List.of("target", "peers?", "direction?", "duration?");
          case LINK_DELAY -> List.of("target", "delay", "peers?", "direction?", "duration?");
          case DISK_STALL, DISK_FULL, APPLY_STALL -> List.of("target", "duration?");
          case DISK_DELAY -> List.of("target", "delay", "duration?");
          case WAIT -> step.until() == null ? List.of("duration") : List.of("until", "duration?");
          case SWITCHOVER, HEAL -> List.of();
          case EXTERNAL -> List.of("target", "hook?", "duration?");
        };
    present.forEach(
        (field, isPresent) -> {
          if (isPresent != fields.contains(field) && !fields.contains(field + "?")) {
            throw value.createError(
                "has a "
                    + step.action().getLabel()
                    + " step that "
                    + (isPresent ? "cannot have " : "needs ")
                    + field);
          }
        });
  }
}

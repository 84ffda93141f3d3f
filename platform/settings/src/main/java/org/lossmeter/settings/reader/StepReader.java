package org.lossmeter.settings.reader;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Json;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.Direction;
import org.lossmeter.settings.ExpectedEffect;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.Signal;
import org.lossmeter.settings.TargetBinding;
import org.lossmeter.settings.Trigger;
import org.lossmeter.settings.WaitCondition;
import org.lossmeter.settings.WipeMode;
import org.lossmeter.settings.yaml.Section;
import org.lossmeter.settings.yaml.Value;

/** Reads one fault step, and checks that its fields suit its action. */
final class StepReader {
  private static final int MAX_SELECTORS = 1_000;
  private static final int MAX_BURST_FACTOR = 20;

  /** The offset of an ack trigger passes between the step's markers. */
  private static final Duration MAX_ACK_OFFSET = Duration.ofSeconds(1);

  private static final List<String> ACTION_FIELDS =
      List.of(
          "auto_restart",
          "bandwidth",
          "bytes",
          "delay",
          "direction",
          "duration",
          "expect",
          "factor",
          "hook",
          "peers",
          "setting",
          "signal",
          "target",
          "until",
          "value",
          "wipe");

  private StepReader() {}

  /** {@code fields} are those of {@code value}, without ranges. */
  static FaultStep readStep(Value value, Section fields, String defaultName) {
    boolean singular = fields.findValue("target").isPresent();
    if (fields.findValue("targets").isPresent() && singular) {
      throw value.createError("has a step with both target and targets");
    }
    List<String> targets =
        fields.getList(singular ? "target" : "targets", MAX_SELECTORS, StepReader::readSelector);
    FaultStep step =
        new FaultStep(
            fields.requireValue("action", value).asChoice(Action.values()),
            fields.findValue("name").map(Value::asName).orElse(defaultName),
            targets,
            fields.getList("peers", MAX_SELECTORS, StepReader::readSelector),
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
                .orElse(null),
            fields
                .findValue("trigger")
                .map(trigger -> trigger.asChoice(Trigger.values()))
                .orElse(null),
            fields.findDuration("offset", "0s", "1h").orElse(null),
            findNumber(fields, "bandwidth", 1, Integer.MAX_VALUE),
            findNumber(fields, "factor", 2, MAX_BURST_FACTOR),
            findNumber(fields, "bytes", 1, Integer.MAX_VALUE),
            fields.findValue("setting").map(Value::asName).orElse(null),
            fields.findValue("value").map(Value::asText).orElse(null),
            fields
                .findValue("expect")
                .map(expect -> expect.asChoice(ExpectedEffect.values()))
                .orElse(null));
    fields.refuseUnknownNames();
    checkFields(value, step);
    checkTrigger(value, step);
    return step;
  }

  private static void checkFields(Value value, FaultStep step) {
    ObjectNode present = Json.getMapper().valueToTree(step);
    present
        .properties()
        .removeAll(
            Json.getMapper().<ObjectNode>valueToTree(FaultStep.of(step.action())).properties());
    // A question mark makes a field optional.
    List<String> fields =
        switch (step.action()) {
          case SIGNAL ->
              List.of(
                  "target", "signal", step.signal() == Signal.STOP ? "duration?" : "auto_restart?");
          case POWER_CUT -> List.of("target", "auto_restart?");
          case REPOINT -> List.of("target", "peers");
          case CHANGE_SETTING -> List.of("target", "setting", "value", "duration?");
          case RESTART, SNAPSHOT, PROMOTE, PURGE_RELAY_LOG -> List.of("target");
          case WIPE ->
              step.wipe().damagesLogTail()
                  ? List.of("target", "wipe", "bytes")
                  : List.of("target", "wipe?");
          case LINK_STALL, LINK_RESET -> List.of("target", "peers?", "direction?", "duration?");
          case LINK_DELAY -> List.of("target", "delay", "peers?", "direction?", "duration?");
          case LINK_LIMIT -> List.of("target", "bandwidth", "peers?", "direction?", "duration?");
          case LOAD_BURST -> List.of("factor", "duration");
          case DISK_STALL, DISK_FULL, APPLY_STALL -> List.of("target", "duration?");
          case DISK_DELAY -> List.of("target", "delay", "duration?");
          case WAIT -> step.until() == null ? List.of("duration") : List.of("until", "duration?");
          case SWITCHOVER, HEAL -> List.of();
          case EXTERNAL -> List.of("target", "hook?", "expect?", "duration?");
        };
    for (String field : ACTION_FIELDS) {
      boolean isPresent = present.has(field.equals("target") ? "targets" : field);
      if (isPresent != fields.contains(field) && !fields.contains(field + "?")) {
        throw value.createError(
            "has a "
                + step.action().getLabel()
                + " step that "
                + (isPresent ? "cannot have " : "needs ")
                + field);
      }
    }
  }

  private static void checkTrigger(Value value, FaultStep step) {
    Duration offset = step.offset();
    if (offset != null && step.trigger() == null) {
      throw value.createError("has a step with offset, but no trigger");
    }
    if (offset != null && step.trigger() == Trigger.ACK && offset.compareTo(MAX_ACK_OFFSET) > 0) {
      throw value.createError(
          "has a step with trigger: ack and an offset above 1s; use a wait step instead");
    }
  }

  /** The name of a step keeps its spelling. */
  private static String readSelector(Value selector) {
    return selector.asText().startsWith(TargetBinding.STEP_PREFIX)
        ? selector.asText()
        : selector.asLabel();
  }

  private static @Nullable Integer findNumber(
      Section fields, String name, int minimum, int maximum) {
    return fields.findValue(name).map(number -> number.asInt(minimum, maximum)).orElse(null);
  }
}

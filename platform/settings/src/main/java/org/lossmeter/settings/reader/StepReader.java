package org.lossmeter.settings.reader;

import java.time.Duration;
import java.util.List;
import org.lossmeter.common.Durations;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.TargetBinding;
import org.lossmeter.settings.Trigger;
import org.lossmeter.settings.WaitCondition;
import org.lossmeter.settings.action.FaultAction;
import org.lossmeter.settings.action.StepFields;
import org.lossmeter.settings.yaml.Section;
import org.lossmeter.settings.yaml.Value;

/** Reads one fault step, and checks that its fields suit its action. */
final class StepReader {
  private static final int MAX_SELECTORS = 1_000;

  /** The offset of an ack trigger passes between the step's markers. */
  private static final Duration MAX_ACK_OFFSET = Duration.ofSeconds(1);

  private StepReader() {}

  /** {@code section} holds the fields of {@code value}, without ranges. */
  static FaultStep readStep(Value value, Section section, String defaultName) {
    boolean plural = section.findValue("targets").isPresent();
    if (section.findValue("target").isPresent() && plural) {
      throw value.createError("has a step with both target and targets");
    }
    Action action = section.requireValue("action", value).asChoice(Action.values());
    StepFields fields = new StepFields(value, section, action);
    FaultAction parameters = action.readParameters(fields);
    if (parameters.describeProperties().affectsLinks()) {
      fields.acceptField("peers");
    }
    if (parameters.hasLastingEffect()) {
      fields.acceptField("duration");
    }
    FaultStep step =
        new FaultStep(
            parameters,
            fields.findValue("name").map(Value::asName).orElse(defaultName),
            parameters.hasTargets()
                ? fields
                    .requireValue(plural ? "targets" : "target")
                    .asList(MAX_SELECTORS, StepReader::readSelector)
                : List.of(),
            section.getList("peers", MAX_SELECTORS, StepReader::readSelector),
            section
                .findDuration("duration", "1ms", Durations.format(FaultStep.MAX_DURATION))
                .orElse(null),
            fields.findChoice("unless", WaitCondition.values()),
            fields.findChoice("trigger", Trigger.values()),
            section.findDuration("offset", "0s", "1h").orElse(null),
            parameters.hasLastingEffect()
                ? fields.findChoice("duration_from", WaitCondition.values())
                : null);
    fields.refuseOtherFields();
    checkTrigger(value, step);
    if (step.durationFrom() != null && step.duration() == null) {
      throw value.createError("has a step with duration_from, but no duration");
    }
    return step;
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
}

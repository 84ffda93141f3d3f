package org.lossmeter.adapter;

import java.util.ArrayList;
import java.util.List;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.action.ServerActions;

/** Refuses the operator commands that a database cannot apply. */
final class OperatorStepValidator {
  private OperatorStepValidator() {}

  static void validateSteps(DatabaseAdapter adapter, TrialSettings settings) {
    List<String> errors = new ArrayList<>();
    for (FaultStep step : settings.fault().steps()) {
      String prefix = "step %s (%s): ".formatted(step.name(), step.action().getLabel());
      if (step.parameters() instanceof ServerActions.Command
          && !(adapter instanceof OperatorSupport support
              && support.listServerCommands().contains(step.action()))) {
        errors.add(prefix + "it is not supported for database.type " + adapter.getType());
      } else if (step.parameters() instanceof ServerActions.ChangeSetting change) {
        adapter
            .findSettingProblem(change.setting(), change.value())
            .ifPresent(problem -> errors.add(prefix + change.setting() + " " + problem));
      }
    }
    UsageException.throwIfAny(errors);
  }
}

package org.lossmeter.adapter;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TargetBinding;
import org.lossmeter.settings.TrialSettings;

/** Refuses the operator commands that a database cannot apply. */
final class OperatorStepValidator {
  private OperatorStepValidator() {}

  static void validateSteps(DatabaseAdapter adapter, TrialSettings settings) {
    TargetBinding binding = new TargetBinding(settings, Role.DATABASE.formatName(1));
    List<FaultStep> steps = new ArrayList<>(settings.fault().steps());
    settings.harnessFaults().forEach(fault -> steps.addAll(fault.steps()));
    Set<String> changedNames = new HashSet<>();
    List<String> errors = new ArrayList<>();
    for (FaultStep step : steps) {
      List<String> targets = binding.resolveTargets(step);
      if (!step.action().isServerCommand()) {
        continue;
      }
      List<String> peers = binding.resolvePeers(step);
      String prefix = "step %s (%s): ".formatted(step.name(), step.action().getLabel());
      if (!adapter.listServerCommands().contains(step.action())) {
        errors.add(prefix + "it is not supported for database.type " + adapter.getType());
      } else if (Stream.concat(targets.stream(), peers.stream())
          .anyMatch(name -> binding.getRole(name) != Role.DATABASE)) {
        errors.add(prefix + "every target and peer must be a database node");
      } else if (step.action() == Action.REPOINT && peers.size() != 1) {
        errors.add(prefix + "peers must select one source besides the targets");
      } else if (step.action() == Action.CHANGE_SETTING) {
        // Effects end in any order, so a second change could restore the first one's value.
        if (!changedNames.add(step.requireSetting())) {
          errors.add(prefix + "an earlier step already changes " + step.setting());
        }

        adapter
            .findSettingProblem(step.requireSetting(), step.requireValue())
            .ifPresent(problem -> errors.add(prefix + step.setting() + " " + problem));
      }
    }
    UsageException.throwIfAny(errors);
  }
}

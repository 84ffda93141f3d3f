package org.lossmeter.settings.action;

import java.util.List;
import java.util.Set;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TargetBinding;
import org.lossmeter.settings.TrialSettings;

/**
 * A step in its trial, with its selectors resolved as if the first node were the primary.
 *
 * @param harnessStep whether the step belongs to {@code harness_faults}
 */
public record StepCheck(
    TrialSettings settings,
    TargetBinding binding,
    FaultStep step,
    boolean harnessStep,
    List<FaultStep> earlierSteps) {
  /** Throws a {@link UsageException} with {@code problem} unless {@code condition} holds. */
  public void requireThat(boolean condition, String problem) {
    if (!condition) {
      throw new UsageException(problem);
    }
  }

  public void requireDatabaseTargets() {
    requireThat(
        Set.of(Role.DATABASE).containsAll(listTargetRoles()),
        "every target must be a database node");
  }

  public List<Role> listTargetRoles() {
    return binding.resolveTargets(step).stream().map(binding::getRole).toList();
  }

  public List<Role> listPeerRoles() {
    return binding.resolvePeers(step).stream().map(binding::getRole).toList();
  }
}

package org.lossmeter.settings.reader;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.Signal;
import org.lossmeter.settings.TargetBinding;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.WipeMode;
import org.lossmeter.settings.topology.ManagerType;

/** Refuses steps that cannot take effect, or that mix up the system under test and the harness. */
final class StepValidator {
  private final TrialSettings settings;
  private final List<SourcedStep> steps;
  private final TargetBinding binding;
  private final Set<String> snapshotTargets = new HashSet<>();
  private final Set<String> externalStepNames = new HashSet<>();

  /** {@code steps} lists the steps of the fault first, then those of the harness faults. */
  StepValidator(TrialSettings settings, List<SourcedStep> steps) {
    this.settings = settings;
    this.steps = steps;
    this.binding = new TargetBinding(settings, Role.DATABASE.formatName(1));
  }

  void checkSteps() {
    for (int index = 0; index < steps.size(); index++) {
      SourcedStep sourced = steps.get(index);
      List<String> targets = resolveProcesses(sourced, binding::resolveTargets);
      List<String> peers = resolveProcesses(sourced, binding::resolvePeers);
      if (index < settings.fault().steps().size()) {
        checkDatabaseStep(sourced, targets, peers);
        checkAttachedStep(sourced, targets, peers);
        checkRepeatedStep(sourced);
      } else {
        checkHarnessStep(sourced, targets);
      }
      checkNetwork(sourced, targets, peers);
      checkEffect(sourced, targets, peers);
    }
  }

  /** A link with a harness process at one end is emulated in that process, in every mode. */
  private void checkNetwork(SourcedStep sourced, List<String> targets, List<String> peers) {
    Action action = sourced.step().action();
    if (!action.isLinkFault()
        || !Stream.of(targets, peers)
            .allMatch(names -> names.stream().map(binding::getRole).anyMatch(Role::isUnderTest))) {
      return;
    }
    if (settings.conditions().usesNamespaces()) {
      if (!settings.conditions().network().supportsStep(sourced.step())) {
        throw sourced.createError(
            "with conditions.network: namespace, the only link faults between servers are link-stall and link-reset");
      }
    } else if (settings.describeTopology().discoversPeers()) {
      throw sourced.createError(
          "these servers find their peers themselves, so a link fault between them needs conditions.network: namespace");
    }
  }

  private void checkDatabaseStep(SourcedStep sourced, List<String> targets, List<String> peers) {
    boolean targetsWorker = containsRole(targets, Role.WORKER);
    if (containsLedgerOrController(targets)
        || (targetsWorker && !sourced.step().action().isLinkFault())) {
      throw sourced.createError(
          "targets "
              + sourced.step().targets()
              + " include a harness process; move the step to harness_faults");
    }
    if (targetsWorker && containsLedgerOrController(peers)) {
      throw sourced.createError(
          "a worker's links to the ledger and the controller belong in harness_faults; set peers, for example to databases");
    }
  }

  /** lossmeter controls neither the processes of an attached cluster nor the links between them. */
  private void checkAttachedStep(SourcedStep sourced, List<String> targets, List<String> peers) {
    Action action = sourced.step().action();
    boolean applicable =
        action.isLinkFault()
            ? !(containsRole(targets, Role.DATABASE) && containsRole(peers, Role.DATABASE))
            : Set.of(Action.EXTERNAL, Action.WAIT, Action.HEAL, Action.LOAD_BURST).contains(action);
    if (settings.database().endpoint() != null
        && action.isLinkFault()
        && (containsRole(targets, Role.DATABASE) || containsRole(peers, Role.DATABASE))) {
      throw sourced.createError(
          "with database.endpoint, the clients have no link to a database node");
    }
    if (settings.database().cluster() != null && !applicable) {
      throw sourced.createError(
          "with database.cluster, only external, wait and heal steps, load bursts and faults of the clients' links are supported");
    }
  }

  private void checkRepeatedStep(SourcedStep sourced) {
    if (settings.fault().count() > 1
        && sourced.step().action() == Action.EXTERNAL
        && sourced.step().hook() == null) {
      throw sourced.createError(
          "an operator confirms a step once, so with fault.count above 1 it needs a hook");
    }
  }

  private void checkHarnessStep(SourcedStep sourced, List<String> targets) {
    FaultStep step = sourced.step();
    if (containsRole(targets, Role.DATABASE) || step.action() == Action.SWITCHOVER) {
      throw sourced.createError("it acts on a database node; move the step to fault.steps");
    }
    if (containsRole(targets, Role.CONTROLLER)) {
      if (step.signal() == Signal.STOP && step.duration() == null) {
        throw sourced.createError("the controller runs the steps, so stopping it needs a duration");
      }
      if (!step.autoRestart()) {
        throw sourced.createError("the controller runs the steps, so it needs auto_restart: true");
      }
    }
  }

  private void checkEffect(SourcedStep sourced, List<String> targets, List<String> peers) {
    FaultStep step = sourced.step();
    Action action = step.action();
    if (targets.isEmpty() && !step.targets().isEmpty()) {
      throw sourced.createError("targets " + step.targets() + " match no process of this trial");
    }
    if (action.isLinkFault() && peers.isEmpty()) {
      throw sourced.createError("peers " + step.peers() + " match no process besides the targets");
    }
    if ((action == Action.APPLY_STALL || step.wipe().damagesLogTail())
        && targets.stream().anyMatch(target -> binding.getRole(target) != Role.DATABASE)) {
      throw sourced.createError("every target must be a database node");
    }
    if (action == Action.SWITCHOVER && !supportsSwitchover()) {
      throw sourced.createError(
          "it needs failover.manager: builtin, or another tool with a switchover; use an external step instead");
    }
    if (action == Action.EXTERNAL && !externalStepNames.add(step.name())) {
      throw sourced.createError("external steps are confirmed by name, so each needs its own name");
    }
    if (action == Action.SNAPSHOT) {
      snapshotTargets.addAll(targets);
    }
    if (step.wipe() == WipeMode.SNAPSHOT && !snapshotTargets.containsAll(targets)) {
      throw sourced.createError("it needs an earlier snapshot step for " + step.targets());
    }
  }

  private static List<String> resolveProcesses(
      SourcedStep sourced, Function<FaultStep, List<String>> resolver) {
    try {
      return resolver.apply(sourced.step());
    } catch (UsageException e) {
      throw sourced.createError(String.valueOf(e.getMessage()));
    }
  }

  private boolean containsLedgerOrController(List<String> processes) {
    return containsRole(processes, Role.LEDGER) || containsRole(processes, Role.CONTROLLER);
  }

  private boolean containsRole(List<String> processes, Role role) {
    return processes.stream().anyMatch(process -> binding.getRole(process) == role);
  }

  private boolean supportsSwitchover() {
    return settings.database().resolveType().listManagerTypes().stream()
        .filter(ManagerType::supportsSwitchover)
        .anyMatch(manager -> manager.name().equals(settings.failover().manager()));
  }
}

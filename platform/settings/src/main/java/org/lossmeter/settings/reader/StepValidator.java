package org.lossmeter.settings.reader;

import java.util.Collections;
import java.util.List;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.ClusterSteps;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TargetBinding;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.action.HookedAction;
import org.lossmeter.settings.action.StepCheck;

/** Refuses steps that cannot take effect, or that mix up the system under test and the harness. */
final class StepValidator {
  private static final String EVEN_WORKERS = "even-workers";

  private final TrialSettings settings;
  private final List<SourcedStep> sourcedSteps;
  private final ClusterSteps clusterSteps;

  /** {@code sourcedSteps} lists the steps of the fault first, then those of the harness faults. */
  StepValidator(TrialSettings settings, List<SourcedStep> sourcedSteps) {
    this.settings = settings;
    this.sourcedSteps = sourcedSteps;
    this.clusterSteps = new ClusterSteps(settings);
  }

  void checkSteps() {
    TargetBinding binding = new TargetBinding(settings, Role.DATABASE.formatName(1));
    List<FaultStep> steps = sourcedSteps.stream().map(SourcedStep::step).toList();
    for (int index = 0; index < steps.size(); index++) {
      boolean harnessStep = index >= settings.fault().steps().size();
      try {
        checkStep(
            new StepCheck(
                settings, binding, steps.get(index), harnessStep, steps.subList(0, index)));
      } catch (UsageException e) {
        throw sourcedSteps.get(index).createError(String.valueOf(e.getMessage()));
      }
    }
  }

  private void checkStep(StepCheck check) {
    FaultStep step = check.step();
    List<Role> targets = check.listTargetRoles();
    List<Role> peers = check.listPeerRoles();
    if (check.harnessStep()) {
      check.requireThat(
          !targets.contains(Role.DATABASE),
          "it acts on a database node; move the step to fault.steps");
    } else {
      checkDatabaseStep(check, targets, peers);
      checkAttachedStep(check, targets.contains(Role.DATABASE), peers.contains(Role.DATABASE));
    }
    // A link with a harness process at one end is emulated in that process, in every mode.
    if (step.affectsLinks()
        && targets.stream().anyMatch(Role::isUnderTest)
        && peers.stream().anyMatch(Role::isUnderTest)) {
      checkNetwork(check);
    }
    check.requireThat(
        !targets.isEmpty() || step.targets().isEmpty(),
        "targets " + step.targets() + " match no process of this trial");
    check.requireThat(
        !step.affectsLinks() || !peers.isEmpty(),
        "peers " + step.peers() + " match no process besides the targets");
    check.requireThat(
        settings.load().workers() > 1
            || !(step.targets().contains(EVEN_WORKERS) || step.peers().contains(EVEN_WORKERS)),
        "with load.workers: 1, even-workers selects no client, so one side of the split would have no load; set load.workers to 2 or more");
    if (check.harnessStep() || clusterSteps.hasOwnPart(step)) {
      step.parameters().validateStep(check);
    }
  }

  private void checkNetwork(StepCheck check) {
    check.requireThat(
        settings.conditions().usesNamespaces() || !settings.describeTopology().discoversPeers(),
        "these servers find their peers themselves, so a link fault between them needs conditions.network: namespace");
  }

  private static void checkDatabaseStep(StepCheck check, List<Role> targets, List<Role> peers) {
    List<Role> internalRoles = List.of(Role.LEDGER, Role.CONTROLLER);
    boolean targetsWorker = targets.contains(Role.WORKER);
    check.requireThat(
        Collections.disjoint(targets, internalRoles)
            && (!targetsWorker || check.step().affectsLinks()),
        "targets "
            + check.step().targets()
            + " include a harness process; move the step to harness_faults");
    check.requireThat(
        !targetsWorker || Collections.disjoint(peers, internalRoles),
        "a worker's links to the ledger and the controller belong in harness_faults; set peers, for example to databases");
  }

  /** Hooks control the processes of an attached cluster and the links between them. */
  private void checkAttachedStep(StepCheck check, boolean databaseTarget, boolean databasePeer) {
    FaultStep step = check.step();
    check.requireThat(
        settings.database().endpoint() == null
            || !step.affectsLinks()
            || !clusterSteps.hasOwnPart(step)
            || !(databaseTarget || databasePeer),
        "with database.endpoint, the clients have no link to a database node");
    boolean applicable =
        HookedAction.ACTIONS.contains(step.action())
            || step.describeAction().external()
            || !step.parameters().hasTargets();
    check.requireThat(
        settings.database().cluster() == null || applicable,
        "with database.cluster, lossmeter cannot observe this action's effect; use an external step with expect");
  }
}

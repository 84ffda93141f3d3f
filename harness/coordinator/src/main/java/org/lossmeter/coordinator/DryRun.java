package org.lossmeter.coordinator;

import java.io.IOException;
import java.util.List;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.agent.network.NamespaceBackend;
import org.lossmeter.common.Numbers;
import org.lossmeter.coordinator.attempt.ProgressText;
import org.lossmeter.coordinator.fleet.Fleet;
import org.lossmeter.coordinator.fleet.Preflight;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.placement.Placement;
import org.lossmeter.coordinator.placement.Placer;
import org.lossmeter.coordinator.placement.ResourceModel;
import org.lossmeter.settings.RoundSchedule;
import org.lossmeter.settings.TrialSettings;

/** Checks settings against the machines. It starts no server and keeps no file. */
public final class DryRun {
  private DryRun() {}

  /** Returns the available machines, or throws the refusal that a real run would get. */
  public static List<MachineLoad> checkSettings(List<TrialSettings> trials, RunOptions options)
      throws IOException {
    trials.forEach(Adapters::validateSettings);
    Preflight.warnOfUnreadFiles(trials, options.log());
    if (options.fleet().isLocal()) {
      trials.forEach(settings -> Adapters.checkDiskFaults(settings, options.outputDirectory()));
      trials.forEach(NamespaceBackend::checkMachine);
      return List.of(Fleet.measureLocalMachine(options.outputDirectory()));
    }
    try (Fleet fleet = options.openFleet()) {
      Preflight.checkDiskFaults(trials, fleet);
      List<MachineLoad> machines = fleet.listAvailableMachines();
      Preflight.checkOpenFileLimits(trials, machines);
      return machines;
    }
  }

  /** Describes what one trial runs and needs. A trial that does not fit is refused. */
  public static List<String> describeTrial(TrialSettings settings, RunOptions options)
      throws IOException {
    List<MachineLoad> machines = checkSettings(List.of(settings), options);
    Placement placement = Placer.requirePlacement(ResourceModel.estimateDemand(settings), machines);
    return List.of(
        "Planned: %s of %s on %s, with %s and up to %s."
            .formatted(
                Numbers.formatCount(settings.fault().count(), "round"),
                settings.fault().type(),
                settings.database().type(),
                Numbers.formatCount(settings.load().clients(), "client"),
                Numbers.formatCount(new RoundSchedule(settings).estimateWriteCount(), "write")),
        "Needed: about %s, with %s."
            .formatted(
                ProgressText.formatElapsed(ResourceModel.estimateDuration(settings)),
                placement.sumResources()),
        "Usable on %s: %s."
            .formatted(
                Numbers.formatCount(machines.size(), "machine"), Placer.sumCapacity(machines)));
  }
}

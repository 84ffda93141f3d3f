package org.lossmeter.coordinator.fleet;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.agent.MachineRequirements;
import org.lossmeter.agent.network.NamespaceBackend;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.placement.Placement;
import org.lossmeter.coordinator.placement.Placer;
import org.lossmeter.coordinator.placement.ResourceModel;
import org.lossmeter.coordinator.placement.TrialDemand;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;

/** The checks that refuse a run, with a {@link UsageException}, before any trial starts. */
public final class Preflight {
  /** Up to this multiple of a machine's capacity, larger batches absorb the shortage of CPU. */
  private static final double TOLERATED_OVERLOAD = 1.5;

  private static final Duration DISK_CHECK_TIMEOUT = Duration.ofSeconds(30);

  private Preflight() {}

  /** Checks what needs no agent. Starts no process and writes no file. */
  public static void checkSettings(Collection<TrialSettings> trials, FleetOptions options)
      throws IOException {
    LocalConfiguration configuration = LocalConfiguration.load(options.localConfigurationFile());
    for (TrialSettings settings : trials) {
      Adapters.validateSettings(settings);
      if (options.isLocal()) {
        configuration.findCluster(settings);
        MachineRequirements.checkOpenFileLimit(settings);
        NamespaceBackend.checkMachine(settings);
        Adapters.checkMachine(settings, configuration);
        checkHooks(settings, configuration);
      }
    }
  }

  private static void checkHooks(TrialSettings settings, LocalConfiguration configuration) {
    for (FaultStep step : settings.fault().steps()) {
      if (step.findHook() != null && !configuration.hooks().containsKey(step.findHook())) {
        throw new UsageException(
            "step %s runs the hook \"%s\", but the hooks in --local-config are %s"
                .formatted(step.name(), step.findHook(), configuration.hooks().keySet()));
      }
    }
  }

  /** Checks this machine's memory and disk before its agent starts. Writes no file. */
  public static void checkLocalCapacity(
      Collection<TrialSettings> trials, FleetOptions options, Path outputDirectory)
      throws IOException {
    if (options.isLocal()) {
      trials.forEach(settings -> Adapters.checkDiskFaults(settings, outputDirectory));
      List<MachineLoad> machines = List.of(Fleet.measureLocalMachine(outputDirectory));
      trials.forEach(
          settings -> Placer.requirePlacement(ResourceModel.estimateDemand(settings), machines));
    }
  }

  /**
   * Checks that every machine of an inventory can apply the trials' disk faults. An agent that does
   * not reply is checked again by each attempt.
   */
  public static void checkDiskFaults(Collection<TrialSettings> trials, Fleet fleet) {
    if (fleet.isLocal()) {
      return;
    }
    List<Endpoint> agents = fleet.listAvailableMachines().stream().map(MachineLoad::agent).toList();
    for (TrialSettings settings : trials) {
      Map<Endpoint, String> refusals =
          fleet
              .callAgents(
                  agents,
                  DISK_CHECK_TIMEOUT,
                  (agent, client) -> client.getApi().findDiskFaultRefusal(settings))
              .values();
      refusals.forEach(
          (agent, refusal) -> {
            if (!refusal.isEmpty()) {
              throw new UsageException("on agent " + agent + ", " + refusal);
            }
          });
      agents = List.copyOf(refusals.keySet());
    }
  }

  /**
   * Checks that enough agents have the open file limit that each trial needs. If others have it, an
   * attempt that an agent refuses is repeated there.
   */
  public static void checkOpenFileLimits(
      Collection<TrialSettings> trials, List<MachineLoad> machines) {
    for (TrialSettings settings : trials) {
      if (listOpenFileRefusals(
              settings, MachineRequirements.relaysRemoteClients(settings), machines)
          .isEmpty()) {
        continue;
      }
      Placement placement =
          Placer.requirePlacement(ResourceModel.estimateDemand(settings), machines);
      requireOpenFileLimit(
          settings, /* relaysClients= */ false, placement.processesByAgent().size(), machines);
      if (MachineRequirements.relaysRemoteClients(settings)) {
        List<Endpoint> workerAgents = placement.listAgents(role -> role == Role.WORKER);
        long relayCount =
            placement.listAgents(role -> role == Role.DATABASE).stream()
                .filter(agent -> !workerAgents.stream().allMatch(agent::equals))
                .count();
        requireOpenFileLimit(settings, /* relaysClients= */ true, relayCount, machines);
      }
    }
  }

  private static void requireOpenFileLimit(
      TrialSettings settings, boolean relaysClients, long agentCount, List<MachineLoad> machines) {
    List<String> refusals = listOpenFileRefusals(settings, relaysClients, machines);
    if (machines.size() - refusals.size() < agentCount) {
      throw new UsageException(refusals.get(0));
    }
  }

  private static List<String> listOpenFileRefusals(
      TrialSettings settings, boolean relaysClients, List<MachineLoad> machines) {
    return machines.stream()
        .flatMap(
            machine ->
                MachineRequirements.findOpenFileRefusal(
                    settings,
                    relaysClients,
                    MachineRequirements.computeOpenFileLimit(machine.descriptorLimit()))
                    .map(refusal -> "on agent " + machine.agent() + ", " + refusal)
                    .stream())
        .toList();
  }

  public static void warnOfUnreadFiles(Collection<TrialSettings> trials, Consumer<String> log) {
    trials.stream()
        .flatMap(settings -> settings.database().listUnreadFiles().stream())
        .distinct()
        .map(
            "Warning: cannot read %s in your data directory, which rules out zero_loss. List a copy as a server file, or an empty file of that name if it sets nothing."
                ::formatted)
        .forEach(log);
  }

  /** Checks that each trial fits, and warns of unread files and of machines that are too small. */
  public static void checkMachines(
      Collection<TrialSettings> trials, List<MachineLoad> machines, Consumer<String> log) {
    checkOpenFileLimits(trials, machines);
    warnOfUnreadFiles(trials, log);
    List<TrialDemand> demands =
        trials.stream().map(ResourceModel::estimateDemand).distinct().toList();
    for (TrialDemand demand : demands) {
      Placement placement = Placer.requirePlacement(demand, machines);
      if (!placement.addReservations(machines).stream().allMatch(MachineLoad::hasEnoughNetwork)
          && machines.size() > 1) {
        log.accept(
            "Warning: a trial needs more packets or bytes per second than the inventory's network setting allows, so its machines run no other trial.");
      }
      if (isOverloaded(placement, machines)) {
        log.accept(
            "Warning: a trial needs about %s. Its machines have fewer cores, so they run no other trial, and it may end inconclusive (under_load)."
                .formatted(placement.sumResources()));
      }
    }
    for (MachineLoad machine : machines) {
      if (demands.stream()
          .flatMap(demand -> demand.processes().stream())
          .noneMatch(
              process -> machine.withReserved(process.resources()).hasEnoughMemoryAndDisk())) {
        log.accept(
            "Machine %s is undersized; continuing without it: it offers %s"
                .formatted(machine.agent(), machine.capacity()));
      }
    }
  }

  private static boolean isOverloaded(Placement placement, List<MachineLoad> machines) {
    return placement.addReservations(machines).stream()
        .anyMatch(
            machine ->
                machine.reserved().millicores()
                    > TOLERATED_OVERLOAD * machine.capacity().millicores());
  }
}

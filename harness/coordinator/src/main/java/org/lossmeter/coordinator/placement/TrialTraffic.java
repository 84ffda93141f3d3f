package org.lossmeter.coordinator.placement;

import java.util.List;
import org.lossmeter.agent.MachineRequirements;
import org.lossmeter.settings.Role;

/**
 * The traffic between a trial's processes. Only what leaves a machine uses its network.
 *
 * @param clients between all workers and the primary
 * @param replication between the primary and one replica
 * @param ledger between one worker and one ledger node
 * @param databaseCount 0 for an attached cluster, whose nodes run on no agent's machine
 * @param connectionCount the clients' connections to the primary; 0 if no agent relays them
 */
public record TrialTraffic(
    Traffic clients,
    Traffic replication,
    Traffic ledger,
    int workerCount,
    int databaseCount,
    int ledgerCount,
    int connectionCount) {

  /** Returns what a machine with {@code processes} needs, including its network. */
  Resources sumMachineResources(List<ProcessDemand> processes) {
    return ResourceModel.sumResources(processes)
        .plus(
            new Resources(0, 0, 0, computeMachineTraffic(processes))
                .withDescriptorCount(countRelayDescriptors(processes)));
  }

  /** The agent of a database node may relay the connections of the workers on other machines. */
  private long countRelayDescriptors(List<ProcessDemand> processes) {
    if (databaseCount == 0 || countProcesses(processes, Role.DATABASE) == 0) {
      return 0;
    }
    long remoteWorkerCount = (long) workerCount - countProcesses(processes, Role.WORKER);
    return MachineRequirements.DESCRIPTORS_PER_RELAYED_CONNECTION
        * remoteWorkerCount
        * connectionCount
        / workerCount;
  }

  /** Returns the traffic of a machine with {@code processes}. Any node may become the primary. */
  private Traffic computeMachineTraffic(List<ProcessDemand> processes) {
    int workers = countProcesses(processes, Role.WORKER);
    int databases = Math.min(databaseCount, countProcesses(processes, Role.DATABASE));
    int ledgers = countProcesses(processes, Role.LEDGER);
    double localShare = (double) workers / workerCount;
    double clientShare = localShare;
    int replicationLinkCount = 0;
    if (databases > 0) {
      boolean hasRemoteNode = databases < databaseCount;
      clientShare = Math.max(1 - localShare, hasRemoteNode ? localShare : 0);
      replicationLinkCount = hasRemoteNode ? Math.max(databases, databaseCount - databases) : 0;
    }
    int ledgerLinkCount = workers * (ledgerCount - ledgers) + ledgers * (workerCount - workers);
    return clients
        .times(clientShare)
        .plus(replication.times(replicationLinkCount))
        .plus(ledger.times(ledgerLinkCount));
  }

  private static int countProcesses(List<ProcessDemand> processes, Role role) {
    int processCount = 0;
    for (ProcessDemand process : processes) {
      processCount += process.role() == role ? 1 : 0;
    }
    return processCount;
  }
}

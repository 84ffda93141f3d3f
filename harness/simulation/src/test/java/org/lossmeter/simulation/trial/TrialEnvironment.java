package org.lossmeter.simulation.trial;

import java.util.List;
import java.util.Map;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.simulation.database.SimulatedCluster;
import org.lossmeter.simulation.database.SimulatedServer;
import org.lossmeter.simulation.kernel.IoPath;
import org.lossmeter.simulation.kernel.Simulator;

/** What the simulated harness processes of one trial share. */
record TrialEnvironment(
    AttemptPlan plan,
    SimulatedCluster<?> cluster,
    Map<String, SupervisedProcess> processes,
    Map<Endpoint, SimulatedMachine> machines,
    SimulatedLedger ledger,
    GroundTruth truth,
    FailureHistory failures) {
  SimulatedMachine getMachine(String process) {
    return machines.get(processes.get(process).getPlan().agent());
  }

  /** Leaves out a replaced primary that is still frozen because a machine has failed. */
  List<? extends SimulatedServer> listPrimaries() {
    List<GroundTruth.Promotion> promotions = truth.listPromotions();
    String latest = promotions.get(promotions.size() - 1).node();
    return cluster.listPrimaries().stream()
        .filter(
            node ->
                failures.getMachineFailures().isEmpty()
                    || node.getName().equals(latest)
                    || node.getScheduler().getProcess().isRunnable())
        .toList();
  }

  Simulator getSimulator() {
    return cluster.getSimulator();
  }

  IoPath getPath(String sender, String receiver) {
    return cluster.getNetwork().getPath(sender, receiver);
  }
}

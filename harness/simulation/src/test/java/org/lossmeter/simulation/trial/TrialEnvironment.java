package org.lossmeter.simulation.trial;

import java.util.Collections;
import java.util.Comparator;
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

  /**
   * Returns the primaries that end a round. A failed machine can keep a replaced primary frozen
   * beyond the read, and that one is left out even if it restarted after its successor's election.
   */
  List<? extends SimulatedServer> listPrimaries() {
    List<GroundTruth.Promotion> promotions = truth.listPromotions();
    if (promotions.isEmpty()) {
      return List.of();
    }
    SimulatedServer latest = cluster.getNode(promotions.get(promotions.size() - 1).node());
    return failures.hasDisturbedTrial() && latest.isPrimary()
        ? List.of(
            Collections.max(
                cluster.listPrimaries(),
                Comparator.comparingLong((SimulatedServer node) -> truth.getPromotion(node).term())
                    .thenComparing(latest::equals)))
        : cluster.listPrimaries();
  }

  Simulator getSimulator() {
    return cluster.getSimulator();
  }

  IoPath getPath(String sender, String receiver) {
    return cluster.getNetwork().getPath(sender, receiver);
  }
}

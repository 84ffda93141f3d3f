package org.lossmeter.simulation.trial;

import java.util.Map;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.simulation.database.SimulatedCluster;
import org.lossmeter.simulation.database.SimulatedNode;
import org.lossmeter.simulation.kernel.IoPath;
import org.lossmeter.simulation.kernel.Simulator;

/** What the simulated harness processes of one trial share. */
record TrialEnvironment(
    AttemptPlan plan,
    SimulatedCluster<SimulatedNode> cluster,
    Map<String, SupervisedProcess> processes,
    SimulatedLedger ledger,
    GroundTruth truth) {
  Simulator getSimulator() {
    return cluster.getSimulator();
  }

  IoPath getPath(String sender, String receiver) {
    return cluster.getNetwork().getPath(sender, receiver);
  }
}

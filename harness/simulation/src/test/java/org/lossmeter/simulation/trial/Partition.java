package org.lossmeter.simulation.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.common.Endpoint;
import org.lossmeter.simulation.kernel.IoPath;

/** Stalls all traffic between one machine and the others, while its processes keep running. */
final class Partition {
  private final TrialEnvironment environment;
  private final Endpoint machine;
  private final CompletableFuture<Void> end = new CompletableFuture<>();
  private List<IoPath.Fault> faults = List.of();

  Partition(TrialEnvironment environment, Endpoint machine) {
    this.environment = environment;
    this.machine = machine;
    updatePaths();
  }

  CompletableFuture<Void> awaitEnd() {
    return end;
  }

  void healPaths() {
    end.complete(null);
    faults.forEach(IoPath.Fault::removeFault);
  }

  /** Must run again when the controller has moved. */
  void updatePaths() {
    if (end.isDone()) {
      return;
    }
    Set<String> inside = new TreeSet<>(List.of(machine.host()));
    // The controller's recording port needs the ledger.
    Set<String> outside = new TreeSet<>(List.of(SimulatedDeployment.RECORDING_HOST));
    environment.machines().keySet().forEach(agent -> outside.add(agent.host()));
    outside.remove(machine.host());
    environment
        .processes()
        .forEach(
            (name, process) ->
                (process.getPlan().agent().equals(machine) ? inside : outside).add(name));
    List<IoPath.Fault> earlier = faults;
    faults = new ArrayList<>();
    for (String host : inside) {
      for (String peer : outside) {
        faults.add(environment.getPath(host, peer).addFault(IoPath.FaultKind.STALL, 0));
        faults.add(environment.getPath(peer, host).addFault(IoPath.FaultKind.STALL, 0));
      }
    }
    earlier.forEach(IoPath.Fault::removeFault);
  }
}

package org.lossmeter.simulation.trial;

import java.util.ArrayList;
import java.util.List;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.simulation.kernel.Simulator;

/** Which processes share a machine. */
enum Layout {
  /** Each process is on any of one or four machines. */
  RANDOM,
  /** Each ledger node has its own machine, and the other processes share one. */
  COMPACT,
  /** Each process has its own machine. */
  SPREAD;

  List<ProcessPlan> placeProcesses(Simulator simulator, TrialSettings settings) {
    int machineCount = simulator.getRandom("layout").drawElement(List.of(1, 4));
    List<ProcessPlan> processes = new ArrayList<>();
    for (Role role : Role.values()) {
      for (int number = 1; number <= settings.countProcesses(role); number++) {
        int machineIndex =
            switch (this) {
              case RANDOM -> simulator.getRandom("layout").nextInt(machineCount);
              case COMPACT -> role == Role.LEDGER ? number : 0;
              case SPREAD -> processes.size();
            };
        String machine = "machine-" + machineIndex;
        processes.add(
            new ProcessPlan(
                role.formatName(number),
                role,
                number,
                new Endpoint(machine, 1),
                new Endpoint(machine, 2 + processes.size())));
      }
    }
    return processes;
  }
}

package org.lossmeter.oracle.campaign;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.lossmeter.oracle.OracleJson;
import org.lossmeter.oracle.check.Launcher;

/** The machines of one check. Without any, lossmeter starts its own agent. */
final class Inventory implements AutoCloseable {
  /** A compact trial has one machine, and another for each of three ledger nodes. */
  private static final int MACHINE_COUNT = 4;

  private final List<LocalMachine> machines = new ArrayList<>();

  /** Returns the arguments that make a command use the new machines. */
  List<String> startMachines(Launcher launcher, Path directory, boolean mountsDisks, int spareCount)
      throws IOException, InterruptedException {
    for (int number = 1; number <= MACHINE_COUNT + spareCount; number++) {
      LocalMachine machine = new LocalMachine(launcher, directory.resolve("machine-" + number));
      machines.add(machine);
      if (mountsDisks) {
        machine.mountDisk();
      }
      machine.startAgent();
    }
    Path file = directory.resolve("inventory.json");
    OracleJson.MAPPER.writeValue(
        file.toFile(), Map.of("hosts", machines.stream().map(LocalMachine::getAddress).toList()));
    return List.of("--inventory", file.toString());
  }

  LocalMachine getMachine(String address) {
    return machines.stream()
        .filter(machine -> machine.getAddress().equals(address))
        .findFirst()
        .orElseThrow();
  }

  boolean hostsProcess(ProcessHandle process) {
    return machines.stream().anyMatch(machine -> machine.hostsProcess(process));
  }

  @Override
  public void close() throws IOException {
    for (LocalMachine machine : machines) {
      machine.close();
    }
  }
}

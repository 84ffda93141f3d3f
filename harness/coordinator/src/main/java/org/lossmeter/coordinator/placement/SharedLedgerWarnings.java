package org.lossmeter.coordinator.placement;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.lossmeter.common.Endpoint;
import org.lossmeter.settings.Role;

/** Warns once for each machine that gets several ledger nodes of one attempt. Thread-safe. */
public final class SharedLedgerWarnings {
  private final Set<String> reportedMachineIds = new HashSet<>();
  private final Function<Endpoint, String> machineIds;
  private final Consumer<String> log;

  /** Agents with equal {@code machineIds} count as one machine. */
  public SharedLedgerWarnings(Function<Endpoint, String> machineIds, Consumer<String> log) {
    this.machineIds = machineIds;
    this.log = log;
  }

  public synchronized void checkPlacement(Placement placement) {
    Map<String, List<Endpoint>> ledgerAgentsByMachineId =
        placement.processesByAgent().entrySet().stream()
            .flatMap(
                entry ->
                    entry.getValue().stream()
                        .filter(process -> process.role() == Role.LEDGER)
                        .map(process -> entry.getKey()))
            .collect(Collectors.groupingBy(machineIds, TreeMap::new, Collectors.toList()));
    int ledgerCount = placement.traffic().ledgerCount();
    ledgerAgentsByMachineId.forEach(
        (machineId, agents) -> {
          if (agents.size() > 1 && reportedMachineIds.add(machineId)) {
            String hosts =
                agents.stream()
                    .map(Endpoint::host)
                    .distinct()
                    .sorted()
                    .collect(Collectors.joining(" = "));
            log.accept(
                "Warning: %s of a trial's %s ledger nodes share the machine %s, so losing it can invalidate such a trial. Separate ledger nodes need %s usable machines."
                    .formatted(agents.size(), ledgerCount, hosts, ledgerCount));
          }
        });
  }
}

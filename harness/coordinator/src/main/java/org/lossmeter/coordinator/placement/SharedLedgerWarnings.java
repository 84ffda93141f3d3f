package org.lossmeter.coordinator.placement;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.lossmeter.settings.Role;

/** Warns once for each host that gets several ledger nodes of one attempt. Thread-safe. */
public final class SharedLedgerWarnings {
  private final Set<String> reportedHosts = new HashSet<>();
  private final Consumer<String> log;

  public SharedLedgerWarnings(Consumer<String> log) {
    this.log = log;
  }

  /** Several agents with one host name count as one machine. */
  public synchronized void checkPlacement(Placement placement) {
    Map<String, Integer> countsByHost = new TreeMap<>();
    placement
        .processesByAgent()
        .forEach(
            (agent, processes) ->
                processes.stream()
                    .filter(process -> process.role() == Role.LEDGER)
                    .forEach(process -> countsByHost.merge(agent.host(), 1, Integer::sum)));
    int ledgerCount = placement.traffic().ledgerCount();
    countsByHost.forEach(
        (host, count) -> {
          if (count > 1 && reportedHosts.add(host)) {
            log.accept(
                "Warning: %s of a trial's %s ledger nodes share the machine %s, so losing it can invalidate such a trial. Separate ledger nodes need %s usable machines."
                    .formatted(count, ledgerCount, host, ledgerCount));
          }
        });
  }
}

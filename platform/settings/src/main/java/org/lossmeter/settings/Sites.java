package org.lossmeter.settings;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.lossmeter.settings.topology.ProcessSpec;
import org.lossmeter.settings.topology.Topology;

/**
 * The site of each process. A process that {@code conditions.sites} does not list is in the site of
 * its node, and a worker's router in that of its worker. Any other is in no site.
 */
public final class Sites {
  private final Conditions conditions;
  private final Map<String, String> sitesByProcess = new HashMap<>();

  public Sites(TrialSettings settings) {
    conditions = settings.conditions();
    conditions
        .sites()
        .forEach((site, processes) -> processes.forEach(name -> sitesByProcess.put(name, site)));
    if (!sitesByProcess.isEmpty()) {
      Topology topology = settings.describeTopology();
      for (ProcessSpec process : settings.listProcesses()) {
        findSite(process.node())
            .ifPresent(site -> sitesByProcess.putIfAbsent(process.name(), site));
        if (process.role() == Role.WORKER) {
          findSite(process.name())
              .ifPresent(
                  site ->
                      topology
                          .findOwnRouter(process.name())
                          .ifPresent(router -> sitesByProcess.putIfAbsent(router, site)));
        }
      }
    }
  }

  public Set<String> listNames() {
    return conditions.sites().keySet();
  }

  public Optional<String> findSite(String process) {
    return Optional.ofNullable(sitesByProcess.get(process));
  }

  /** Returns those of {@code processes} that are in {@code site}. */
  public List<String> selectProcesses(String site, List<String> processes) {
    return processes.stream().filter(process -> site.equals(sitesByProcess.get(process))).toList();
  }

  /** Returns the one-way delay that their sites add between two processes. */
  public Duration getLatency(String first, String second) {
    return findSite(first).isPresent()
            && findSite(second).isPresent()
            && !findSite(first).equals(findSite(second))
        ? Objects.requireNonNull(conditions.siteLatency())
        : Duration.ZERO;
  }
}

package org.lossmeter.common.fact;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The recorded topology of a trial.
 *
 * @param kinds the kind of every process, by name
 * @param links the processes of the system under test to which each process connects, except for
 *     the controller's probes
 */
public record ProcessGraph(Map<String, ProcessKind> kinds, Map<String, List<String>> links) {
  public ProcessGraph {
    kinds = Collections.unmodifiableMap(new TreeMap<>(kinds));
    links = Map.copyOf(links);
  }

  public boolean hasKind(String process, ProcessKind kind) {
    return kinds.get(process) == kind;
  }

  public List<String> listProcesses(ProcessKind kind) {
    return kinds.keySet().stream().filter(process -> hasKind(process, kind)).toList();
  }

  public ProcessGraph removeLinksFrom(ProcessKind kind) {
    Map<String, List<String>> remaining = new HashMap<>(links);
    remaining.replaceAll((process, servers) -> hasKind(process, kind) ? List.of() : servers);
    return new ProcessGraph(kinds, remaining);
  }

  /** Returns the processes to which {@code process} connects. */
  public List<String> listServers(String process) {
    return links.getOrDefault(process, List.of());
  }
}

package org.lossmeter.settings;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lossmeter.common.UsageException;

/** Resolves the selectors in fault steps to process names, for the roles under one primary. */
public final class TargetBinding {
  private final Map<String, List<String>> namesBySelector = new LinkedHashMap<>();
  private final Map<String, Role> roles = new LinkedHashMap<>();

  public TargetBinding(TrialSettings settings, String primary) {
    for (Role role : Role.values()) {
      IntStream.rangeClosed(1, settings.countProcesses(role))
          .forEach(number -> roles.put(role.formatName(number), role));
    }
    List<String> replicas =
        listNames(Role.DATABASE).stream().filter(node -> !node.equals(primary)).toList();
    List<String> workers = listNames(Role.WORKER);
    // Drawn from the seed, so that a policy that prefers one node meets both cases.
    int firstReplica = new SplittableRandom(settings.seed()).split().nextInt(2);
    namesBySelector.put("primary", List.of(primary));
    namesBySelector.put("replica-1", List.of(replicas.get(firstReplica)));
    namesBySelector.put("replica-2", List.of(replicas.get(1 - firstReplica)));
    namesBySelector.put("replicas", replicas);
    namesBySelector.put("databases", listNames(Role.DATABASE));
    namesBySelector.put(
        "peers",
        Stream.concat(listNames(Role.DATABASE).stream(), listNames(Role.FAILOVER_MANAGER).stream())
            .toList());
    namesBySelector.put("clients", workers);
    namesBySelector.put(
        "odd-workers",
        IntStream.range(0, workers.size())
            .filter(index -> index % 2 == 0)
            .mapToObj(workers::get)
            .toList());
    namesBySelector.put(
        "even-workers",
        IntStream.range(0, workers.size())
            .filter(index -> index % 2 == 1)
            .mapToObj(workers::get)
            .toList());
    namesBySelector.put("ledgers", listNames(Role.LEDGER));
    namesBySelector.put("all", List.copyOf(roles.keySet()));
  }

  public List<String> resolveTargets(FaultStep step) {
    return resolveSelectors(step.targets()).toList();
  }

  /** Returns the other ends of a link fault: by default every process that is not a target. */
  public List<String> resolvePeers(FaultStep step) {
    List<String> targets = resolveTargets(step);
    return resolveSelectors(
            step.peers().isEmpty() && step.action().isLinkFault() ? List.of("all") : step.peers())
        .filter(peer -> !targets.contains(peer))
        .toList();
  }

  public Role getRole(String process) {
    return Objects.requireNonNull(roles.get(process), process);
  }

  private Stream<String> resolveSelectors(List<String> selectors) {
    return selectors.stream()
        .flatMap(
            selector -> {
              List<String> names =
                  roles.containsKey(selector) ? List.of(selector) : namesBySelector.get(selector);
              if (names == null) {
                throw new UsageException(
                    "selector \""
                        + selector
                        + "\" is neither a process of this trial nor one of "
                        + String.join(", ", namesBySelector.keySet())
                        + ".");
              }
              return names.stream();
            })
        .distinct();
  }

  private List<String> listNames(Role role) {
    return roles.keySet().stream().filter(name -> roles.get(name) == role).toList();
  }
}

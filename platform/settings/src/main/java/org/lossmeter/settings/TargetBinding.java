package org.lossmeter.settings;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.topology.Topology;

/** Resolves the selectors in the steps of one fault to process names. Not thread-safe. */
public final class TargetBinding {
  /** Followed by the name of an earlier step, this selects that step's targets. */
  public static final String STEP_PREFIX = "targets-of:";

  private static final String SITE_PREFIX = "site:";
  private static final String PRIMARY_SITE = "primary-site";

  private final List<FaultStep> possibleSteps;
  private final List<String> clients;

  /** The replicas by their number, then the primary. */
  private final List<String> nodeOrder = new ArrayList<>();

  private final Map<String, List<String>> namesBySelector = new LinkedHashMap<>();
  private final Map<String, Role> roles = new LinkedHashMap<>();

  public TargetBinding(TrialSettings settings, String primary) {
    this(settings, primary, settings.seed());
  }

  /**
   * {@code primary} is the primary before the first step, and {@code targetSeed} orders the
   * replicas.
   */
  public TargetBinding(TrialSettings settings, String primary, long targetSeed) {
    possibleSteps = settings.fault().steps();
    settings.listProcesses().forEach(process -> roles.put(process.name(), process.role()));
    List<String> replicas =
        listNames(Role.DATABASE).stream().filter(node -> !node.equals(primary)).toList();
    List<String> workers = listNames(Role.WORKER);
    // A router is a client of the database servers.
    Topology topology = settings.describeTopology();
    List<String> endpoints = topology.clientEndpoints();
    List<String> routers =
        listNames(Role.FAILOVER_MANAGER).stream().filter(endpoints::contains).toList();
    List<String> managers =
        listNames(Role.FAILOVER_MANAGER).stream().filter(name -> !routers.contains(name)).toList();
    // Drawn from the seed, so that a policy that prefers one node meets both cases.
    SplittableRandom random = new SplittableRandom(targetSeed).split();
    List<String> unnumbered = new ArrayList<>(replicas);
    for (int number = 1; number <= replicas.size(); number++) {
      String replica = unnumbered.remove(random.nextInt(unnumbered.size()));
      nodeOrder.add(replica);
      namesBySelector.put("replica-" + number, List.of(replica));
    }
    nodeOrder.add(primary);
    namesBySelector.put("primary", List.of(primary));
    // Until a fault runs, any other node stands for the former primary.
    setCurrentRoles(primary, replicas, replicas.subList(0, 1));
    namesBySelector.put("replicas", replicas);
    namesBySelector.put("databases", listNames(Role.DATABASE));
    namesBySelector.put(
        "peers", Stream.concat(listNames(Role.DATABASE).stream(), managers.stream()).toList());
    if (!managers.isEmpty()) {
      namesBySelector.put(Role.FAILOVER_MANAGER.getLabel(), managers);
    }
    clients = Stream.concat(workers.stream(), routers.stream()).toList();
    namesBySelector.put("clients", clients);
    namesBySelector.put("odd-workers", selectWorkers(workers, 0, topology));
    namesBySelector.put("even-workers", selectWorkers(workers, 1, topology));
    namesBySelector.put("ledgers", listNames(Role.LEDGER));
    namesBySelector.put("all", List.copyOf(roles.keySet()));
    Sites sites = new Sites(settings);
    for (String site : sites.listNames()) {
      List<String> members = sites.selectProcesses(site, List.copyOf(roles.keySet()));
      namesBySelector.put(SITE_PREFIX + site, members);
      if (members.contains(primary)) {
        namesBySelector.put(PRIMARY_SITE, members);
        boolean hasReplica = members.stream().anyMatch(replicas::contains);
        namesBySelector.put(
            PRIMARY_SITE + "-standby",
            members.stream().filter(name -> !(hasReplica && name.equals(primary))).toList());
      }
    }
  }

  /** Returns every second worker from {@code firstIndex}, each with its own router, if any. */
  private static List<String> selectWorkers(
      List<String> workers, int firstIndex, Topology topology) {
    return IntStream.range(0, workers.size())
        .filter(index -> index % 2 == firstIndex)
        .mapToObj(workers::get)
        .flatMap(
            worker -> Stream.concat(Stream.of(worker), topology.findOwnRouter(worker).stream()))
        .toList();
  }

  /** Updates the selectors that follow a promotion. {@code formerPrimary} is empty before one. */
  public void setCurrentRoles(String primary, List<String> replicas, List<String> formerPrimary) {
    namesBySelector.put("former-primary", formerPrimary);
    namesBySelector.put(
        "current-replica", nodeOrder.stream().filter(replicas::contains).limit(1).toList());
    namesBySelector.put("current-primary", List.of(primary));
    namesBySelector.put("current-replicas", replicas);
  }

  /** Fixes what {@link #STEP_PREFIX} and the name of {@code step} select. */
  public void recordTargets(FaultStep step, List<String> targets) {
    namesBySelector.put(STEP_PREFIX + step.name(), targets);
  }

  public List<String> resolveTargets(FaultStep step) {
    return resolveSelectors(step, step.targets())
        .filter(target -> isInScope(step, target))
        .toList();
  }

  /** Returns the other ends of a link fault: by default every process that is not a target. */
  public List<String> resolvePeers(FaultStep step) {
    List<String> targets = resolveTargets(step);
    return resolveSelectors(
            step, step.peers().isEmpty() && step.affectsLinks() ? List.of("all") : step.peers())
        .filter(peer -> !targets.contains(peer) && isInScope(step, peer))
        .toList();
  }

  private boolean isInScope(FaultStep step, String process) {
    return !step.isHooked() || getRole(process) == Role.DATABASE;
  }

  public Role getRole(String process) {
    return Objects.requireNonNull(roles.get(process), process);
  }

  private Stream<String> resolveSelectors(FaultStep step, List<String> selectors) {
    return selectors.stream()
        .flatMap(
            selector -> {
              List<String> names = findNames(selector);
              if (names == null) {
                throw new UsageException(
                    "selector \""
                        + selector
                        + "\" is neither a process of this trial nor one of "
                        + String.join(", ", namesBySelector.keySet())
                        + ".");
              }
              // The clients record the loss, so they share only their site's link faults.
              boolean sparesClients =
                  !step.affectsLinks()
                      && (selector.startsWith(SITE_PREFIX) || selector.startsWith(PRIMARY_SITE));
              return names.stream().filter(name -> !(sparesClients && clients.contains(name)));
            })
        .distinct();
  }

  private @Nullable List<String> findNames(String selector) {
    if (selector.startsWith(STEP_PREFIX) && !namesBySelector.containsKey(selector)) {
      return possibleSteps.stream()
          .filter(step -> selector.equals(STEP_PREFIX + step.name()))
          .findFirst()
          .map(this::resolveTargets)
          .orElse(null);
    }
    return roles.containsKey(selector) ? List.of(selector) : namesBySelector.get(selector);
  }

  private List<String> listNames(Role role) {
    return roles.keySet().stream().filter(name -> roles.get(name) == role).toList();
  }
}

package org.lossmeter.coordinator.fleet;

import io.netty.channel.EventLoopGroup;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.lossmeter.agent.LocalAgent;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Failures;
import org.lossmeter.common.UsageException;
import org.lossmeter.control.AgentApi;
import org.lossmeter.control.AgentClient;
import org.lossmeter.control.Credentials;
import org.lossmeter.control.MachineInfo;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.placement.Placement;
import org.lossmeter.coordinator.placement.Placer;
import org.lossmeter.coordinator.placement.ProcessDemand;
import org.lossmeter.coordinator.placement.SharedLedgerWarnings;
import org.lossmeter.network.EventLoops;
import org.lossmeter.settings.Inventory;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.NetworkCapacity;

/** The agents of one run, served by a fixed number of threads. Thread-safe. */
public final class Fleet implements Closeable {
  private static final Duration LISTING_TIMEOUT = Duration.ofSeconds(10);
  private static final int EVENT_LOOP_THREADS = 2;

  /** The attempts that are polled each second; see journal/fleet-scale.md. */
  private static final int MAX_POLLS_PER_SECOND = 150;

  /** Far below the time after which the agents stop an attempt for lack of contact. */
  private static final long MAX_POLL_DELAY_MILLIS = 9_000;

  private final FleetOptions options;
  private final Consumer<String> log;
  private final Membership membership;
  private final Reservations reservations;
  private final SlowMachines slowMachines;
  private final SharedLedgerWarnings ledgerWarnings;
  private final Closeable connections;
  private final @Nullable LocalAgent localAgent;
  private final Heartbeats heartbeats;
  private final ClusterOwners clusterOwners;
  private final RateLimiter startLimiter = new RateLimiter(System.nanoTime());

  /** Separate from the heartbeats' thread, because reading the inventory can block. */
  private final ScheduledExecutorService inventoryTimer =
      Executors.newSingleThreadScheduledExecutor();

  private Fleet(
      Function<Endpoint, AgentClient> connector,
      Closeable connections,
      @Nullable LocalAgent localAgent,
      FleetOptions options,
      Consumer<String> log) {
    this.options = options;
    this.log = log;
    this.reservations = new Reservations(options.network());
    this.membership =
        new Membership(
            localAgent == null ? options.agents() : List.of(localAgent.getEndpoint()),
            connector,
            reservations,
            log);
    // A run without an inventory has one machine by design.
    Consumer<String> inventoryLog = localAgent == null ? log : line -> {};
    this.slowMachines = new SlowMachines(System::nanoTime, inventoryLog);
    this.ledgerWarnings = new SharedLedgerWarnings(reservations::getMachineId, inventoryLog);
    this.connections = connections;
    this.localAgent = localAgent;
    this.heartbeats = new Heartbeats(membership, reservations, log);
    this.clusterOwners =
        new ClusterOwners(
            listAgents(),
            this::callApis,
            heartbeats::getGeneration,
            LocalConfiguration.load(options.localConfigurationFile()),
            log);
  }

  /**
   * Connects to the inventory, or starts an agent on {@code localDataDirectory}. Unreachable agents
   * are named in {@code log}, and join when they answer a later heartbeat.
   *
   * @throws UsageException if no agent is reachable, or if one is listed twice
   */
  public static Fleet open(FleetOptions options, Path localDataDirectory, Consumer<String> log)
      throws IOException {
    return open(options, localDataDirectory, log, /* singleBuiltinTrial= */ false);
  }

  /** {@code singleBuiltinTrial} tunes a local agent for one trial of the built-in database. */
  public static Fleet open(
      FleetOptions options,
      Path localDataDirectory,
      Consumer<String> log,
      boolean singleBuiltinTrial)
      throws IOException {
    Fleet fleet =
        options.isLocal()
            ? startLocalAgent(options, localDataDirectory, log, singleBuiltinTrial)
            : connectInventory(options, log);
    try {
      fleet.surveyMachines();
      return fleet;
    } catch (RuntimeException e) {
      fleet.close();
      throw e;
    }
  }

  /** Returns this machine's capacity without starting an agent or creating {@code directory}. */
  public static MachineLoad measureLocalMachine(Path directory) throws IOException {
    Path existing = directory.toAbsolutePath();
    while (!Files.exists(existing)) {
      existing = Objects.requireNonNull(existing.getParent());
    }
    Reservations local = new Reservations(NetworkCapacity.DEFAULT);
    local.updateCapacity(new Endpoint("localhost", 0), MachineInfo.measure(existing));
    return local.listMachines().get(0);
  }

  /** Fences every earlier coordinator of these agents, and starts the heartbeats. */
  public void claimAgents(String runId) {
    heartbeats.start(runId);
  }

  /** Follows the edits of the inventory file from now on. Call it after {@link #claimAgents}. */
  public void watchInventory() {
    Path file = options.inventoryFile();
    if (file == null) {
      return;
    }
    InventoryWatcher watcher =
        new InventoryWatcher(file, new Inventory(options.agents(), options.network()), log);
    inventoryTimer.scheduleWithFixedDelay(
        () -> {
          Inventory inventory = watcher.pollInventory();
          reservations.setNetwork(inventory.network());
          membership.applyInventory(inventory.agents(), heartbeats::joinRun);
        },
        0,
        Heartbeats.INTERVAL_SECONDS,
        TimeUnit.SECONDS);
  }

  /** Returns the fencing token that requests to start, stop or delete an attempt carry. */
  public long getGeneration() {
    return heartbeats.getGeneration();
  }

  /** Sends a request to {@code agents} at once and blocks until each has replied or failed. */
  public <T> Replies<T> callAgents(
      Collection<Endpoint> agents,
      Duration timeout,
      BiFunction<Endpoint, AgentClient, CompletableFuture<T>> request) {
    Map<Endpoint, CompletableFuture<T>> calls = new LinkedHashMap<>();
    for (Endpoint agent : agents) {
      Machine machine = findMachine(agent);
      calls.put(
          agent,
          machine == null
              ? CompletableFuture.failedFuture(new IOException(agent + " is not in the inventory"))
              : machine.callAgent(timeout, client -> request.apply(agent, client)));
    }
    return Replies.awaitAll(calls);
  }

  /** Includes the agents that were removed from the inventory during this run. */
  public List<Endpoint> listAgents() {
    return membership.listMembers().stream().map(Machine::getEndpoint).toList();
  }

  /** Returns the current address of {@code agent}. A local agent gets a new port in each run. */
  public Endpoint resolveAgent(Endpoint agent) {
    return localAgent == null ? agent : localAgent.getEndpoint();
  }

  /**
   * Keeps {@code agents}, which may hold evidence of the attempt, from counting as drained.
   * Replaces the attempt's earlier ones.
   */
  public void holdAgents(String attemptId, Set<Endpoint> agents) {
    membership.holdAgents(attemptId, agents);
  }

  /**
   * Returns the machines on which a trial may start now. An agent with two addresses, which was
   * unreachable at the start, is listed once.
   */
  public List<MachineLoad> listAvailableMachines() {
    Set<String> agentIds = new HashSet<>();
    return reservations.listMachines().stream()
        .filter(load -> getMachine(load.agent()).isAvailable())
        .filter(load -> agentIds.add(reservations.getAgentId(load.agent())))
        .map(slowMachines::applyHealth)
        .toList();
  }

  /** Returns whether {@link #listAvailableMachines} lacks a machine that may be back in seconds. */
  public boolean hasUnsettledMachine() {
    return membership.listMembers().stream().anyMatch(Machine::isUnsettled);
  }

  public List<MachineStatus> listMachineStatuses() {
    Map<Endpoint, MachineStatus> statuses = new LinkedHashMap<>();
    for (Machine machine : membership.listMembers()) {
      Endpoint agent = machine.getEndpoint();
      statuses.put(
          agent,
          machine
              .findFailure()
              .or(() -> slowMachines.findStatus(agent).filter(status -> !isLocal()))
              .orElseGet(() -> new MachineStatus(agent, MachineStatus.State.AVAILABLE, "")));
    }
    statuses.putAll(membership.listChanges());
    return List.copyOf(statuses.values());
  }

  /** Call it with the placement of each attempt that starts. */
  public void warnOfSharedLedgerMachines(Placement placement) {
    ledgerWarnings.checkPlacement(placement);
  }

  /**
   * Reserves another machine for the process {@code processName} of a running attempt. Returns
   * empty if every available one is in {@code excludedAgents}, is full or has one of its ledger
   * nodes.
   */
  public Optional<Replacement> reserveReplacement(
      Placement placement, String processName, Set<Endpoint> excludedAgents) {
    ProcessDemand process = placement.getProcess(processName);
    // Attempts that have lost the same machine must see each other's reservations.
    synchronized (reservations) {
      return Placer.chooseReplacementAgent(
              placement,
              process,
              listAvailableMachines().stream()
                  .filter(machine -> !excludedAgents.contains(machine.agent()))
                  .toList(),
              agent -> getMachine(agent).computeReplacementRank())
          .map(
              agent -> {
                Placement moved = placement.moveProcesses(process::equals, agent);
                warnOfSharedLedgerMachines(moved);
                getMachine(agent).recordReplacement();
                return new Replacement(
                    agent,
                    moved,
                    reservations.reserveResources(
                        new Placement(
                            Map.of(agent, List.of(process)),
                            placement.traffic(),
                            /* undersized= */ false)));
              });
    }
  }

  public SlowMachines getSlowMachines() {
    return slowMachines;
  }

  /**
   * Returns what each attempt adds to its second between two polls, so that their total is bounded.
   */
  public Duration computePollDelay() {
    long intervalMillis = 1_000L * reservations.countReservations() / MAX_POLLS_PER_SECOND;
    return Duration.ofMillis(Math.max(0, Math.min(MAX_POLL_DELAY_MILLIS, intervalMillis - 1_000)));
  }

  /** Blocks until another attempt may start. */
  public void awaitStartPermit() throws InterruptedException {
    startLimiter.awaitPermit();
  }

  /** Withholds new trials from a machine that failed an attempt, for longer each time. */
  public void recordFailure(Endpoint agent) {
    recordOutcome(agent, /* succeeded= */ false);
  }

  /** Ends the growth of the backoff of a machine that completed an attempt. */
  public void recordSuccess(Endpoint agent) {
    recordOutcome(agent, /* succeeded= */ true);
  }

  /** Returns whether {@code agent} has missed its heartbeats or is not in the inventory. */
  public boolean isLost(Endpoint agent) {
    Machine machine = findMachine(agent);
    return machine == null || machine.isLost();
  }

  /** Continues a stopped local agent and waits for its reply, so that it can clean up. */
  public void prepareShutdown() {
    if (localAgent != null) {
      localAgent.prepareShutdown();
      heartbeats.probeMachines(membership.listMembers().stream().filter(Machine::isLost).toList());
    }
  }

  public boolean isLocal() {
    return localAgent != null;
  }

  public boolean hasLocalAgentExited() {
    return localAgent != null && !localAgent.isAlive();
  }

  public ClusterOwners getClusterOwners() {
    return clusterOwners;
  }

  public Reservations getReservations() {
    return reservations;
  }

  /** Throws if a newer coordinator has fenced this one, or if the local agent has exited. */
  public void requireControl() throws IOException {
    if (heartbeats.isFenced()) {
      throw new IOException("a newer coordinator has claimed the agents, so this one stops");
    }
    if (hasLocalAgentExited()) {
      throw new IOException("the local agent exited unexpectedly");
    }
  }

  @Override
  public void close() throws IOException {
    inventoryTimer.shutdownNow();
    heartbeats.stop();
    if (localAgent == null) {
      membership.closeClients();
    }
    connections.close();
  }

  private static Fleet startLocalAgent(
      FleetOptions options, Path dataDirectory, Consumer<String> log, boolean singleBuiltinTrial)
      throws IOException {
    LocalAgent agent =
        LocalAgent.start(dataDirectory, options.localConfigurationFile(), singleBuiltinTrial);
    return new Fleet(
        endpoint -> agent.getClient(),
        () -> {
          boolean exited = !agent.isAlive();
          stopLocalAgent(agent, dataDirectory);
          if (exited) {
            LocalAgent.cleanUpClusters(dataDirectory, options.localConfigurationFile());
          }
        },
        agent,
        options,
        log);
  }

  /** Also deletes the agent's directory, unless it holds kept data or an uncollected attempt. */
  private static void stopLocalAgent(LocalAgent agent, Path dataDirectory) throws IOException {
    agent.prepareShutdown();
    AgentApi api = agent.getClient().getApi();
    // An attempt whose state file is missing or damaged has no plan either.
    boolean empty =
        api.listAttempts()
            .thenCompose(
                attempts ->
                    attempts.stream()
                            .allMatch(
                                attempt ->
                                    attempt.plan() == null
                                        && attempt.committedDigest() == null
                                        && !attempt.hasSegments())
                        ? api.listKeptData()
                            .thenApply(
                                kept -> kept.stream().allMatch(data -> data.dataBytes() == 0))
                        : CompletableFuture.completedFuture(false))
            .orTimeout(LISTING_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
            .exceptionally(failure -> false)
            .join();
    agent.close();
    if (empty) {
      FileUtils.deleteDirectory(dataDirectory.toFile());
    }
  }

  private static Fleet connectInventory(FleetOptions options, Consumer<String> log)
      throws IOException {
    Credentials credentials = Credentials.load(options.credentialsDirectory());
    EventLoopGroup group = EventLoops.createGroup(EVENT_LOOP_THREADS, "coordinator");
    return new Fleet(
        agent -> new AgentClient(agent, credentials, group),
        () -> EventLoops.shutDownGroup(group),
        /* localAgent= */ null,
        options,
        log);
  }

  private <T> Replies<T> callApis(
      Collection<Endpoint> agents,
      Duration timeout,
      BiFunction<Endpoint, AgentApi, CompletableFuture<T>> request) {
    return callAgents(agents, timeout, (agent, client) -> request.apply(agent, client.getApi()));
  }

  private void recordOutcome(Endpoint agent, boolean succeeded) {
    Machine machine = findMachine(agent);
    // With one machine, a backoff would send no trial elsewhere.
    if (machine != null && membership.listMembers().size() > 1) {
      machine.recordOutcome(succeeded);
    }
  }

  /** After a resume, stored plans name the port that the previous local agent had. */
  private @Nullable Machine findMachine(Endpoint agent) {
    return membership.findMember(resolveAgent(agent));
  }

  private Machine getMachine(Endpoint agent) {
    return Objects.requireNonNull(membership.findMember(agent));
  }

  private void requireDistinctAgents() {
    Map<String, Endpoint> agentsById = new HashMap<>();
    for (Endpoint agent : listAgents()) {
      Endpoint first = agentsById.putIfAbsent(reservations.getAgentId(agent), agent);
      if (first != null) {
        throw new UsageException(
            "the inventory lists one agent twice, as %s and %s; remove one of them"
                .formatted(first, agent));
      }
    }
  }

  private void surveyMachines() {
    Replies<MachineInfo> replies =
        Survey.DEFAULT.callAgents(
            listAgents(), agent -> getMachine(agent).getClient().getApi().getMachine());
    if (replies.values().isEmpty()) {
      throw new UsageException("no agent is usable: " + replies.describeFailures("the preflight"));
    }
    replies.values().forEach(reservations::updateCapacity);
    requireDistinctAgents();
    replies.values().values().forEach(heartbeats::observeClaim);
    replies
        .failures()
        .forEach(
            (agent, failure) -> {
              getMachine(agent).markLost();
              log.accept(
                  "Machine %s is unreachable; continuing without it: %s"
                      .formatted(agent, Failures.describeFailure(failure)));
            });
  }
}

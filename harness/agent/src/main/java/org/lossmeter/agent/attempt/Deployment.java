package org.lossmeter.agent.attempt;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.adapter.LocalTool;
import org.lossmeter.adapter.NodeLauncher;
import org.lossmeter.agent.AgentOptions;
import org.lossmeter.agent.fault.FaultApplier;
import org.lossmeter.agent.fault.LinkFaults;
import org.lossmeter.agent.fault.PowerCuts;
import org.lossmeter.agent.fault.ServerCommands;
import org.lossmeter.agent.network.NetworkBackend;
import org.lossmeter.agent.process.ClassArchive;
import org.lossmeter.agent.process.HookRunner;
import org.lossmeter.agent.process.Incarnation;
import org.lossmeter.agent.process.LedgerHosts;
import org.lossmeter.agent.process.LogTextScanner;
import org.lossmeter.agent.process.ManagedProcess;
import org.lossmeter.agent.process.OrphanWatchdog;
import org.lossmeter.agent.process.ProcessLauncher;
import org.lossmeter.agent.process.StartLimiter;
import org.lossmeter.agent.service.AgentContext;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.UsageException;
import org.lossmeter.common.fact.HookReport;
import org.lossmeter.control.ProcessFailure;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.ledger.LedgerSession;
import org.lossmeter.load.ReservationRelease;
import org.lossmeter.network.Dialer;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.settings.AttachedCluster;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.topology.ProcessSpec;

/** The processes and links that one agent runs for one attempt. Thread-safe. */
public final class Deployment {
  private static final Duration LEDGER_PROBE_TIMEOUT = Duration.ofSeconds(8);
  private static final long RELEASE_TIMEOUT_SECONDS = 5;
  private static final Duration STATE_SAMPLE_INTERVAL = Duration.ofMillis(500);
  private static final Duration MAX_TIMER_DELAY = Duration.ofSeconds(1);

  private final AttemptPlan plan;
  private final LongAdder rowDeliveryCount = new LongAdder();
  private final AtomicLong cursorCount = new AtomicLong();
  private final Set<RestoreObservation> restoreObservations = new CopyOnWriteArraySet<>();
  private final Map<String, ProcessSpec> specs;
  private final NetworkBackend network;
  private final Set<Endpoint> localAgents;
  private final AttemptFiles files;
  private final AgentOptions options;
  private final EventLoop loop;
  private final DatabaseAdapter adapter;
  private final NodeLauncher nodeLauncher;
  private final Map<String, Map<String, String>> logDetailsByText;
  private final LogTextScanner logScanner;
  private final Dialer dialer;
  private final Map<String, ManagedProcess> processes = new ConcurrentSkipListMap<>();
  private final List<CompletableFuture<Void>> releases = new CopyOnWriteArrayList<>();
  private final LinkFaults links;
  private final OrphanWatchdog watchdog;
  private final LedgerHosts ledgerHosts;
  private final HookRunner hooks;
  private final CleanupFailures cleanupFailures;
  private final FaultApplier faults;
  private final MachineHealth health;
  private final Runnable changeListener;
  private final AtomicInteger controllerGeneration = new AtomicInteger();
  private volatile boolean stopped;

  Deployment(
      AttemptPlan plan,
      List<Endpoint> localAddresses,
      NetworkBackend network,
      AttemptFiles files,
      AgentContext context,
      Runnable changeListener)
      throws IOException {
    this.plan = plan;
    controllerGeneration.set(plan.controllerGeneration());
    this.specs = plan.settings().indexProcesses();
    this.changeListener = changeListener;
    this.network = network;
    this.links = new LinkFaults(network::getLinkControl);
    // The coordinator may know this agent by any name, so the reserved addresses identify it.
    this.localAgents =
        plan.processes().stream()
            .filter(process -> localAddresses.contains(process.address()))
            .filter(
                process -> process.role() != Role.CONTROLLER || plan.controllerGeneration() == 0)
            .map(ProcessPlan::agent)
            .collect(Collectors.toSet());
    this.files = files;
    this.health =
        new MachineHealth(
            files.getStateFile().resolveSibling("disk-probe"),
            () -> processes.values().forEach(ManagedProcess::recordDiskFailure),
            this::markMachineLost,
            System::nanoTime);
    this.options = context.options();
    this.cleanupFailures = context.cleanupFailures();
    LocalConfiguration configuration = LocalConfiguration.load(options.localConfigurationFile());
    checkAttachedAddresses(plan, configuration);
    files.setPasswords(listPasswords(plan, configuration));
    this.loop = context.group().next();
    this.watchdog = context.watchdog();
    this.ledgerHosts = context.ledgerHosts();
    this.hooks =
        new HookRunner(
            plan.attemptId(),
            files.getProcessFiles("hooks").getLogFile(),
            watchdog,
            this::recordHookReport);
    this.adapter = Adapters.find(plan.settings().database().type());
    this.nodeLauncher = adapter.createNodeLauncher();
    this.logDetailsByText = LogTexts.indexEventDetails(adapter);
    this.logScanner = new LogTextScanner(logDetailsByText.keySet());
    this.dialer = network.createDialer(plan);
    this.faults =
        new FaultApplier(
            processes,
            links,
            new PowerCuts(plan, network, files.getDataDirectory()),
            nodeLauncher,
            new ServerCommands(adapter, getDatabase().context()),
            plan.settings().failover().deadline(),
            plan.settings().seed());
    for (ProcessPlan process : plan.processes()) {
      addIfLocal(plan, process, added -> {});
    }
  }

  void startProcesses() throws IOException {
    network.startLinks(plan);
    // Lines from before a restart of the agent must not get the current time.
    processes.values().forEach(process -> logScanner.findNewTexts(process.getFiles().getLogFile()));
    for (ManagedProcess process : processes.values()) {
      if (process.getRole() == Role.LEDGER) {
        StartLimiter.startLedgerNode(process);
      } else {
        process.startSupervision();
      }
    }
    checkProcessStates();
    ClassArchive.startPendingDump();
    if (processes.values().stream().anyMatch(process -> process.getRole() != Role.LEDGER)) {
      ClassArchive.scheduleEndOfTraining();
    }
  }

  /**
   * Returns this deployment, unless a later controller has replaced the one of {@code generation}.
   */
  public Deployment admitController(int generation) throws IOException {
    int latest = controllerGeneration.accumulateAndGet(generation, Math::max);
    if (generation < latest) {
      throw new IOException(
          "the controller of generation %d was replaced by one of generation %d"
              .formatted(generation, latest));
    }
    return this;
  }

  void moveController(AttemptPlan newPlan) throws IOException {
    controllerGeneration.accumulateAndGet(newPlan.controllerGeneration(), Math::max);
    ProcessPlan controller = newPlan.getProcesses(Role.CONTROLLER).get(0);
    removeProcess(controller.name());
    addIfLocal(newPlan, controller, ManagedProcess::markMoved);
    Optional.ofNullable(processes.get(controller.name()))
        .ifPresent(ManagedProcess::startSupervision);
  }

  /** Ends a local ledger node that was replaced, and tells the harness where the new ones are. */
  void updateLedgerNodes(AttemptPlan newPlan) {
    dialer.updatePlan(newPlan);
    newPlan.getProcesses(Role.LEDGER).stream()
        .filter(node -> !node.equals(plan.getProcess(node.name())))
        .forEach(node -> removeProcess(node.name()));
    processes.values().stream()
        .filter(process -> !process.getRole().isUnderTest())
        .forEach(process -> process.updatePlan(newPlan));
  }

  private void removeProcess(String name) {
    List<ManagedProcess> removed = Stream.ofNullable(processes.remove(name)).toList();
    retireProcesses(removed);
    awaitExits(removed);
  }

  void stopProcesses() throws IOException {
    stopped = true;
    health.stopChecks();
    hooks.stopHooks();
    retireProcesses(processes.values());
    network.stopLinks();
    dialer.close();
    // Before the wait: a process may be unable to exit while its disk has no power.
    faults.revertSteps("");
    awaitExits(processes.values());
    files.removePasswords();
    for (ManagedProcess process : processes.values()) {
      if (process.getRole().isUnderTest()) {
        nodeLauncher.cleanUp(process.getConfiguration());
      }
    }
  }

  /**
   * A release that fails or is late leaves the worker's whole reservation uncovered, which is safe.
   */
  public void finishWorkers() {
    List<ManagedProcess> workers =
        processes.values().stream().filter(process -> process.getRole() == Role.WORKER).toList();
    retireProcesses(workers);
    awaitExits(workers);
    CompletableFuture.allOf(releases.toArray(CompletableFuture<?>[]::new))
        .orTimeout(RELEASE_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  void cleanUpCluster() {
    Path log = files.getProcessFiles("hooks").getLogFile();
    long outputOffset = log.toFile().length();
    String failure =
        hooks.runCleanupHook(
            LocalConfiguration.load(options.localConfigurationFile()), plan.settings());
    files.removePasswords();
    // The coordinator has fetched the logs before this hook ran.
    cleanupFailures.recordResult(
        Objects.requireNonNull(plan.settings().database().cluster()),
        failure.isEmpty() ? "" : failure + files.quoteLogEnd(log, outputOffset));
  }

  public DatabaseAccess getDatabase() {
    return new DatabaseAccess(
        adapter,
        new AdapterContext(plan, dialer, LocalConfiguration.load(options.localConfigurationFile())),
        processes,
        rowDeliveryCount,
        restoreObservations,
        cursorCount);
  }

  public Map<String, Long> measureDiskUsage() {
    return processes.entrySet().stream()
        .collect(
            Collectors.toMap(
                Map.Entry::getKey, entry -> entry.getValue().getFiles().measureData()));
  }

  public boolean probeLedgerMajority(List<String> excludedNodes) {
    return LedgerSession.probeMajority(
        dialer.getPlan(), dialer, excludedNodes, LEDGER_PROBE_TIMEOUT);
  }

  public List<Event> readRetractions() throws IOException {
    return LedgerRetractions.readEvents(dialer, LEDGER_PROBE_TIMEOUT);
  }

  public FaultApplier getFaults() {
    return faults;
  }

  public HookRunner getHooks() {
    return hooks;
  }

  public LinkFaults getLinks() {
    return links;
  }

  /** See {@link org.lossmeter.control.AgentApi#probeMachine}. */
  public CompletableFuture<Boolean> probeMachine(List<Endpoint> peers) {
    return health.probeMachine(peers.stream().filter(plan.getAgents()::contains).toList());
  }

  /** See {@link ManagedProcess#markMachineLost}. */
  void markMachineLost() {
    processes.values().forEach(ManagedProcess::markMachineLost);
  }

  List<ProcessStatus> listStatuses() {
    return processes.values().stream().map(ManagedProcess::getStatus).toList();
  }

  List<ProcessFailure> listFailures() {
    return processes.values().stream().flatMap(process -> process.findFailure().stream()).toList();
  }

  private static List<String> listPasswords(AttemptPlan plan, LocalConfiguration configuration) {
    if (plan.settings().failover().hasCommandManager()
        && Adapters.findFailoverTool(plan.settings()) instanceof LocalTool tool) {
      return tool.listPasswords(plan);
    }
    try {
      return configuration.findCluster(plan.settings()).map(AttachedCluster::readPassword).stream()
          .toList();
    } catch (UsageException unreadable) {
      // A restarted agent must still clean up.
      return List.of();
    }
  }

  /** The cluster's password goes only to the addresses that this machine has configured for it. */
  private static void checkAttachedAddresses(AttemptPlan plan, LocalConfiguration configuration)
      throws IOException {
    List<Endpoint> planned =
        plan.getProcesses(Role.DATABASE).stream().map(ProcessPlan::address).toList();
    List<Endpoint> configured =
        configuration.findCluster(plan.settings()).map(AttachedCluster::nodes).orElse(planned);
    if (!planned.equals(configured)) {
      throw new IOException(
          "the coordinator's database.cluster has the nodes "
              + planned
              + ", but this agent's has "
              + configured);
    }
  }

  private void addIfLocal(
      AttemptPlan currentPlan, ProcessPlan process, Consumer<ManagedProcess> initializer)
      throws IOException {
    ProcessSpec spec = specs.get(process.name());
    if (spec == null || spec.role() != process.role() || spec.number() != process.number()) {
      throw new IOException(
          "the process name \"" + process.name() + "\" does not match its role and number");
    }
    boolean attached =
        process.role() == Role.DATABASE && plan.settings().database().cluster() != null;
    if (!attached && localAgents.contains(process.agent())) {
      ProcessLauncher launcher =
          new ProcessLauncher(
              currentPlan,
              process,
              files.getProcessFiles(process.name()),
              options,
              nodeLauncher,
              network,
              watchdog,
              ledgerHosts);
      Consumer<Incarnation> startListener =
          network.needsRulesInProcess(process) ? links::attachProcess : incarnation -> {};
      ManagedProcess managed =
          new ManagedProcess(launcher, startListener, this::handleExit, changeListener);
      initializer.accept(managed);
      processes.put(process.name(), managed);
    }
  }

  private void checkProcessStates() {
    if (!stopped) {
      processes.values().forEach(ManagedProcess::checkProcessState);
      processes.values().stream()
          .filter(process -> process.getRole().isUnderTest())
          .forEach(this::recordLogTexts);
      long dueNanos = System.nanoTime() + STATE_SAMPLE_INTERVAL.toNanos();
      BlockingTasks.scheduleTask(
          "checking the process states",
          STATE_SAMPLE_INTERVAL,
          () -> {
            recordPause(Duration.ofNanos(System.nanoTime() - dueNanos));
            checkProcessStates();
          });
    }
  }

  /**
   * The agent relays the links of the system under test and times its effects, so both pause with
   * it.
   */
  private void recordPause(Duration timerDelay) {
    if (!stopped && timerDelay.compareTo(MAX_TIMER_DELAY) > 0) {
      Map<String, String> details =
          Map.of(EventKinds.PAUSE_MILLIS, Long.toString(timerDelay.toMillis()));
      processes.values().stream()
          .filter(process -> process.getRole().isUnderTest())
          .findFirst()
          .ifPresent(process -> process.recordEvent(EventKinds.AGENT_PAUSED, details));
    }
  }

  private void recordHookReport(String step) {
    processes.values().stream()
        .findFirst()
        .ifPresent(
            process -> process.recordEvent(HookReport.EVENT_KIND, Map.of(HookReport.STEP, step)));
  }

  private void recordLogTexts(ManagedProcess process) {
    for (String text : logScanner.findNewTexts(process.getFiles().getLogFile())) {
      process.recordEvent(
          EventKinds.SERVER_LOG, Objects.requireNonNull(logDetailsByText.get(text)));
    }
  }

  private void handleExit(ProcessConfiguration exited) {
    // If the disk has ended the controller, no probe would find that.
    health.checkDisk();
    network.getLinkControl().discardFrom(exited.name());
    if (plan.getProcess(exited.name()).role() == Role.WORKER) {
      releases.add(ReservationRelease.releaseUnsent(exited, dialer, loop));
    }
  }

  private static void retireProcesses(Collection<ManagedProcess> selected) {
    BlockingTasks.runAll(selected.stream().map(process -> process::retireProcess));
  }

  private static void awaitExits(Collection<ManagedProcess> selected) {
    selected.stream().map(ManagedProcess::awaitExit).toList().forEach(CompletableFuture::join);
  }
}

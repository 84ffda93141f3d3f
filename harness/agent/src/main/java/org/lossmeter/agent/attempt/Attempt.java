package org.lossmeter.agent.attempt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.lossmeter.agent.network.NamespaceBackend;
import org.lossmeter.agent.network.NetworkBackend;
import org.lossmeter.agent.network.ProxyBackend;
import org.lossmeter.agent.process.ProcessFiles;
import org.lossmeter.agent.process.SharedUsage;
import org.lossmeter.agent.service.AgentContext;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;
import org.lossmeter.control.AttemptListing;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.KeptData;
import org.lossmeter.control.Phase;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.rules.history.RunningFindings;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.CaptureDirectory;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;

/** The life cycle of one attempt on one agent: prepared, running, stopped. Thread-safe. */
public final class Attempt {
  private static final Duration CONTACT_TIMEOUT = Duration.ofSeconds(60);

  /** Exists from the start to the stop, so that a stop needs no free disk space. */
  private static final String RUNNING_MARKER = "running";

  private static final String FAULT_MARKER = "fault-began";
  private static final String ABORT_FILE_NAME = "abort.json";

  private final String attemptId;
  private final AttemptFiles files;
  private final AgentContext context;
  private final SharedUsage.Share agentUsage;
  private final RunningFindings findings = new RunningFindings();

  private final ChangeCounter changes = new ChangeCounter();
  private final Set<String> confirmedSteps = ConcurrentHashMap.newKeySet();
  private NetworkBackend network;

  /** Null unless this agent runs the attempt's controller on an attached cluster. */
  private @Nullable ClusterLock clusterLock;

  private volatile boolean usingCluster;
  private volatile boolean cleanupPending;
  private volatile State state = new State(List.of(), null, false);
  private volatile @Nullable Deployment deployment;
  private volatile @Nullable AttemptProgress progress;
  private volatile @Nullable Invalidity abort;
  private volatile boolean resumed;
  private volatile long contactDeadlineNanos = System.nanoTime();
  private volatile boolean retentionDecided;
  private volatile boolean stopRequested;

  /**
   * What survives a restart of the agent. A process or proxy is local if its address is in {@code
   * addresses}.
   */
  record State(List<Endpoint> addresses, @Nullable AttemptPlan plan, boolean active) {
    Map<String, String> getLabels() {
      return plan == null ? Map.of() : plan.labels();
    }
  }

  public Attempt(String attemptId, AttemptFiles files, AgentContext context) {
    this.attemptId = attemptId;
    this.files = files;
    this.context = context;
    this.agentUsage = context.usage().createShare();
    this.network = new ProxyBackend(context.options(), context.group().next());
  }

  /** Returns an address for each of {@code portNodes}. */
  public synchronized List<Endpoint> reservePorts(TrialSettings settings, List<String> portNodes)
      throws IOException {
    selectNetwork(settings);
    // The contact timeout also frees the ports of a reservation that fails halfway.
    state = new State(List.of(), null, true);
    agentUsage.setActive(true);
    startContactTimeout();
    List<Endpoint> addresses = new ArrayList<>();
    for (String node : portNodes) {
      addresses.add(network.reserveAddress(node));
    }
    state = new State(addresses, null, true);
    return addresses;
  }

  /** Starts the local processes of {@code plan}, or applies the changes of a newer plan. */
  public synchronized void applyPlan(AttemptPlan plan) throws IOException {
    requireActive();
    AttemptPlan current = state.plan();
    if (current == null) {
      clusterLock = createClusterLock(plan);
      usingCluster = clusterLock != null;
      if (clusterLock != null && !clusterLock.tryAcquire()) {
        throw new IOException(
            "another attempt on this machine is using cluster "
                + plan.settings().database().cluster());
      }
    }
    if (current != null && !plan.isCompatibleWith(current)) {
      throw new IOException(
          "the ledger nodes of attempt "
              + attemptId
              + " were replaced in another way: "
              + current.getProcesses(Role.LEDGER));
    }
    if (current == null || plan.computeRevision() > current.computeRevision()) {
      saveState(new State(state.addresses(), plan, true));
      DurableFiles.replace(resolveMarker(RUNNING_MARKER), new byte[0]);
      if (deployment == null || current == null) {
        deployment =
            new Deployment(plan, state.addresses(), network, files, context, changes::recordChange);
        getDeployment().startProcesses();
        return;
      }
      if (plan.controllerGeneration() > current.controllerGeneration()) {
        if (hasLocalController(current)) {
          // The replacement controller decides how the attempt ends.
          abort = null;
          Files.deleteIfExists(resolveMarker(ABORT_FILE_NAME));
        }
        getDeployment().moveController(plan);
      }
      if (!plan.formerLedgerNodes().equals(current.formerLedgerNodes())) {
        getDeployment().updateLedgerNodes(plan);
      }
    }
  }

  /** Takes over from an agent that died. Its database nodes stay down, as after any crash. */
  public synchronized void recoverFromDisk() throws IOException {
    State saved = readState(files);
    state =
        new State(
            saved.addresses(),
            saved.plan(),
            saved.plan() != null && Files.exists(resolveMarker(RUNNING_MARKER)));
    if (Files.exists(resolveMarker(ABORT_FILE_NAME))) {
      setAbort(
          Json.fromBytes(Files.readAllBytes(resolveMarker(ABORT_FILE_NAME)), Invalidity.class));
    }
    AttemptPlan plan = state.plan();
    if (plan != null && state.active()) {
      selectNetwork(plan.settings());
      deployment =
          new Deployment(plan, state.addresses(), network, files, context, changes::recordChange);
      clusterLock = createClusterLock(plan);
      usingCluster = clusterLock != null;
      if (isResumable() && abort == null) {
        resumed = true;
        agentUsage.setActive(true);
        startContactTimeout();

        for (Endpoint address : state.addresses()) {
          network.restoreAddress(address);
        }
        getDeployment().startProcesses();
      } else {
        stopUnattendedAttempt();
      }
    }
  }

  static State readState(AttemptFiles files) throws IOException {
    return Files.exists(files.getStateFile())
        ? Json.fromBytes(Files.readAllBytes(files.getStateFile()), State.class)
        : new State(List.of(), null, false);
  }

  /** Kills the processes but leaves the durable state, so that the next agent resumes them. */
  public synchronized void suspendAttempt() throws IOException {
    if (state.active()) {
      state = new State(state.addresses(), state.plan(), false);
      agentUsage.setActive(false);
      files.recordEndTime();
      try {
        if (deployment != null) {
          getDeployment().stopProcesses();
        }
      } finally {
        network.releaseAddresses();
      }
    }
  }

  /** Makes the controller end the attempt, as after the loss of this machine. */
  public void markMachineLost() {
    Deployment current = deployment;
    if (current != null) {
      current.markMachineLost();
    }
  }

  /** Writes no file, so it succeeds on a full disk. */
  public synchronized void stopAttempt(boolean keepData) throws IOException {
    suspendAttempt();
    try {
      if (clusterLock != null
          && deployment != null
          && Files.exists(resolveMarker(RUNNING_MARKER))) {
        if (!clusterLock.tryAcquire()) {
          postponeCleanup();
          return;
        }
        getDeployment().cleanUpCluster();
      }
      cleanupPending = false;
      CaptureDirectory.deleteAbandonedDirectories();
      if (!keepData) {
        DirectoryDeletion.deleteDirectory(files.getDataDirectory());
      }
      if (Files.deleteIfExists(resolveMarker(RUNNING_MARKER))) {
        DurableFiles.syncParent(resolveMarker(RUNNING_MARKER));
      }
    } finally {
      usingCluster = cleanupPending;
      if (clusterLock != null) {
        clusterLock.release();
      }
    }
  }

  /** Returns whether the attempt has stopped, and its {@code cleanup_hook} has yet to run. */
  public boolean isCleanupPending() {
    return cleanupPending;
  }

  /** Returns whether this agent may yet run a hook on the cluster. It waits for no running hook. */
  public boolean isUsingCluster(String clusterName) {
    AttemptPlan plan = state.plan();
    return usingCluster && plan != null && clusterName.equals(plan.settings().database().cluster());
  }

  synchronized void retryCleanup() throws IOException {
    if (cleanupPending) {
      stopAttempt(/* keepData= */ false);
    }
  }

  /** Leaves a pending clean-up to the next agent. */
  public void cancelCleanupRetry() {
    usingCluster = false;
    cleanupPending = false;
  }

  /** The lock on an attached cluster ends with its owner agent, and so does the attempt. */
  public synchronized boolean isResumable() {
    return context.options().resumeAttempts() && clusterLock == null;
  }

  public synchronized void retainData(Set<String> processes) throws IOException {
    if (state.active()) {
      throw new IOException("attempt " + attemptId + " is running, so its data cannot be deleted");
    }
    retentionDecided = true;
    files.retainData(processes);
  }

  /** Returns whether a coordinator still polls the attempt, and has yet to decide on its data. */
  public boolean isAwaitingRetention() {
    return !retentionDecided && contactDeadlineNanos - System.nanoTime() > 0;
  }

  /**
   * Returns the bytes by process. A stopped attempt has no deployment after the agent's restart.
   */
  public Map<String, Long> measureDiskUsage() {
    Deployment current = deployment;
    return current == null ? files.measureProcessData() : current.measureDiskUsage();
  }

  public KeptData measureFiles() {
    return files.measureFiles(attemptId, state.getLabels());
  }

  public synchronized void recordFaultStart() throws IOException {
    requireActive();
    DurableFiles.replace(resolveMarker(FAULT_MARKER), new byte[0]);
  }

  /** See {@link org.lossmeter.control.AgentApi#storeSegmentChunk}. */
  public synchronized int storeSegmentChunk(SegmentId id, long offset, byte[] chunk)
      throws IOException {
    files.getSegments().storeChunk(id, offset, chunk);
    changes.recordChange();
    return files.getSegments().getIndex().countClosedRounds();
  }

  public synchronized void commitRecording(String checksums) throws IOException {
    requireActive();
    files.commitRecording(checksums);
  }

  /** Durably replaces the reason for which the attempt ends. */
  public void recordAbort(Invalidity invalidity) throws IOException {
    setAbort(invalidity);
    saveAbort();
  }

  /** Makes the reason for which the attempt ends durable, if there is one. */
  public synchronized void saveAbort() throws IOException {
    Invalidity current = abort;
    if (current != null) {
      DurableFiles.replace(resolveMarker(ABORT_FILE_NAME), Json.toBytes(current));
    }
  }

  /**
   * After the agent's restart, a controller reports the set-up phase until it has reached the
   * ledger. Its own polls must not keep an attempt alive that has ended on all other machines.
   */
  public void recordContact() {
    AttemptProgress current = progress;
    if (!resumed || current == null || current.phase() != Phase.SETUP) {
      contactDeadlineNanos = System.nanoTime() + CONTACT_TIMEOUT.toNanos();
    }
  }

  /** A restarted controller reports earlier phases again, but the attempt's phase only advances. */
  public void setProgress(AttemptProgress newProgress) {
    AttemptProgress current = progress;
    if (current == null
        || (current.phase() != Phase.DONE
            && current.phase() != Phase.ABORTED
            && newProgress.phase().compareTo(current.phase()) >= 0)) {
      progress = newProgress;
      if (newProgress.abort() != null) {
        abort = newProgress.abort();
      }
      if (current == null
          || current.phase() != newProgress.phase()
          || !current.activity().equals(newProgress.activity())
          || !Objects.equals(current.awaitedExternalStep(), newProgress.awaitedExternalStep())) {
        changes.recordChange();
      }
    }
  }

  public CompletableFuture<Long> awaitChange(long knownChangeCount) {
    return changes.awaitChange(knownChangeCount);
  }

  /**
   * A confirmation counts only while the controller waits for it, because it must follow the first
   * marker.
   */
  public void confirmStep(String step) throws IOException {
    AttemptProgress current = progress;
    if (current == null || !step.equals(current.awaitedExternalStep())) {
      throw new IOException(
          "attempt " + attemptId + " is not waiting for step \"" + step + "\" on this agent");
    }
    confirmedSteps.add(step);
  }

  public void requestStop() {
    stopRequested = true;
  }

  public boolean isStopRequested() {
    return stopRequested;
  }

  public boolean isActive() {
    return state.active();
  }

  public AttemptListing getListing() {
    return new AttemptListing(
        attemptId,
        state.plan(),
        state.active(),
        files.getCommittedDigest(),
        countSegments() > 0,
        abort);
  }

  /** Has the checker judge the new segments, and returns the findings of each round. */
  public List<RoundFindings> listRounds() {
    synchronized (findings) {
      findings.judgeNewSegments(files.getSegments());
      return findings.listFindings();
    }
  }

  public AttemptStatus getStatus() {
    Deployment current = deployment;
    return new AttemptStatus(
        state.active(),
        progress,
        current == null ? List.of() : current.listStatuses(),
        files.getCommittedDigest(),
        Set.copyOf(confirmedSteps),
        agentUsage.readCpuNanos(),
        agentUsage.readPeakResidentBytes(),
        // An unreadable directory is no evidence that the fault never began.
        !Files.notExists(resolveMarker(FAULT_MARKER)),
        current == null ? List.of() : current.listFailures(),
        countSegments());
  }

  public AttemptFiles getFiles() {
    return files;
  }

  public Deployment getDeployment() throws IOException {
    return Optional.ofNullable(deployment)
        .orElseThrow(() -> new IOException("attempt " + attemptId + " has not been started"));
  }

  private void setAbort(Invalidity invalidity) {
    abort = invalidity;
    AttemptProgress current = progress;
    if (current == null || current.phase() != Phase.DONE) {
      progress =
          new AttemptProgress(
              Phase.ABORTED,
              0,
              0,
              0,
              0,
              "",
              null,
              invalidity,
              null,
              current == null ? 0 : current.round(),
              false);
      changes.recordChange();
    }
  }

  private boolean hasLocalController(AttemptPlan plan) {
    return plan.getProcesses(Role.CONTROLLER).stream()
        .anyMatch(controller -> state.addresses().contains(controller.address()));
  }

  private int countSegments() {
    return files.getSegments().getIndex().countIds();
  }

  private void selectNetwork(TrialSettings settings) {
    if (settings.conditions().usesNamespaces()) {
      network =
          new NamespaceBackend(
              settings.describeTopology(),
              network,
              files.getStateFile().resolveSibling("network"),
              context.group());
    }
  }

  private Path resolveMarker(String name) {
    return files.getStateFile().resolveSibling(name);
  }

  private void requireActive() throws IOException {
    if (!state.active()) {
      throw new IOException("attempt " + attemptId + " has been stopped");
    }
  }

  private @Nullable ClusterLock createClusterLock(AttemptPlan plan) {
    return plan.settings().database().cluster() != null && hasLocalController(plan)
        ? context
            .clusterReservations()
            .takeLock(plan.getProcesses(Role.DATABASE).stream().map(ProcessPlan::address).toList())
        : null;
  }

  /** While an agent of an inventory was down or paused, its cluster may have got another owner. */
  private void stopUnattendedAttempt() throws IOException {
    if (clusterLock != null && context.options().resumeAttempts()) {
      suspendAttempt();
      postponeCleanup();
    } else {
      stopAttempt(false);
    }
  }

  private void postponeCleanup() {
    if (!cleanupPending) {
      cleanupPending = true;
      new CleanupRetry(this, Objects.requireNonNull(state.plan()), context).scheduleCleanup();
    }
  }

  private void saveState(State newState) throws IOException {
    ProcessFiles.writeSecret(files.getStateFile(), newState);
    state = newState;
  }

  private void startContactTimeout() throws IOException {
    recordContact();
    checkContactTimeout();
  }

  private synchronized void checkContactTimeout() throws IOException {
    long remainingNanos = contactDeadlineNanos - System.nanoTime();
    if (state.active() && remainingNanos <= 0) {
      stopUnattendedAttempt();
    } else if (state.active()) {
      BlockingTasks.scheduleTask(
          "checking the contact timeout of " + attemptId,
          Duration.ofNanos(remainingNanos),
          this::checkContactTimeout);
    }
  }
}

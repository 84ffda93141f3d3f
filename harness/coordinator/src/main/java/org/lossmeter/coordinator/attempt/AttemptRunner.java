package org.lossmeter.coordinator.attempt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Event;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.Phase;
import org.lossmeter.coordinator.fleet.Replies;
import org.lossmeter.coordinator.fleet.StoredAttempt;
import org.lossmeter.coordinator.placement.Placement;
import org.lossmeter.process.Certificates;
import org.lossmeter.recording.DamagedRecordingException;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.RecordingReader;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.report.AttemptReader;
import org.lossmeter.report.DataFiles;
import org.lossmeter.report.TrialAnalyzer;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.report.TrialReport;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.AttemptRules;
import org.lossmeter.rules.trial.InvalidityRules;
import org.lossmeter.settings.AttachedCluster;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.ServerCertificate;
import org.lossmeter.settings.TrialSettings;

/**
 * Takes one attempt from its placement to its result files. A failure on an agent makes the result
 * invalid; an exception means that the coordinator itself cannot go on. Confined to one thread,
 * except for {@link #getProgress()} and {@link #listRoundFindings()}.
 */
public final class AttemptRunner {
  private static final String TOKEN_FILE_NAME = "database.token";
  private static final String CERTIFICATE_FILE_NAME = "database.pem";
  private static final long CONTACT_INTERVAL_SECONDS = 10;

  /** Bounds the heap and the transfer threads when hundreds of attempts end together. */
  private static final Semaphore COLLECTION_PERMITS = new Semaphore(8, /* fair= */ true);

  private final AttemptContext context;
  private final Path directory;

  private final Placement placement;
  private final AttemptAgents agents;
  private final AttemptState state;
  private final AttemptDirectory files;
  private AttemptInfo info;
  private @Nullable AttemptMonitor monitor;
  private @Nullable TrialMetrics metrics;
  private Map<Endpoint, Map<String, Long>> diskUsage = Map.of();
  private @Nullable Invalidity publishedAbort;
  private boolean recordingUnfetched;

  /** Whether a silent agent may have a plan, with another controller, that this runner lacks. */
  private boolean planMayBeStale;

  public AttemptRunner(
      AttemptContext context, Path directory, AttemptInfo info, Placement placement) {
    this.context = context;
    this.directory = directory;
    this.info = info;
    this.placement = placement;
    this.agents =
        new AttemptAgents(context.fleet(), info.attemptId(), placement.processesByAgent().keySet());
    this.state = new AttemptState(directory, agents);
    this.files = new AttemptDirectory(directory);
  }

  /** Starts the attempt and blocks until its result is durable. */
  public TrialResult runAttempt(Consumer<AttemptProgress> listener)
      throws IOException, InterruptedException {
    info.writeTo(directory);
    context.fleet().awaitStartPermit();
    AttemptPlan plan;
    try {
      plan = preparePlan();
    } catch (IOException e) {
      return collectResult(
          InvalidityRules.describeHarnessError(String.valueOf(e.getMessage())).markBeforeFault());
    }
    Replies<Void> started = agents.sendPlan(plan.getAgents(), plan);
    if (!started.failures().isEmpty()) {
      String detail = started.describeFailures("process start-up");
      // Neither an agent's own error nor a timeout is an IOException.
      boolean disconnected =
          started.failures().values().stream().anyMatch(IOException.class::isInstance);
      return collectResult(
          disconnected
              ? InvalidityRules.describeLostAgents(detail)
              : InvalidityRules.describeHarnessError(detail));
    }
    return followAttempt(
        plan,
        InvalidityRules.describeLostAgents(
            "the attempt's agents restarted, or stopped it for lack of contact"),
        listener);
  }

  /** Like {@link #runAttempt}, for an attempt that is already running or has ended. */
  public TrialResult adoptAttempt(StoredAttempt stored) throws IOException, InterruptedException {
    info.writeTo(directory);
    planMayBeStale = !stored.agents().containsAll(stored.plan().getAgents());
    if (files.isUnobserved()) {
      // The controller may move, so what an earlier collection knew no longer holds.
      files.markUnobserved();
    }
    return followAttempt(
        stored.plan(),
        Objects.requireNonNullElse(stored.abort(), InvalidityRules.COORDINATOR_EXIT),
        progress -> {});
  }

  /** Keeps a finished attempt's processes running until the run is cancelled. */
  public void holdProcesses() throws IOException, InterruptedException {
    if (monitor != null && state.getPhase() == Phase.DONE) {
      context.log().accept("Holding the cluster until SIGINT or SIGTERM.");
      monitor.holdProcesses();
    }
  }

  /** Ends the processes. On an unreachable machine they end after 60 s without contact. */
  public void stopProcesses(DataRetention retention, TrialResult result, boolean lossExpected)
      throws IOException {
    Map<String, Long> bytesByProcess = new HashMap<>();
    diskUsage.values().forEach(bytesByProcess::putAll);
    Set<String> kept = retention.decideRetention(directory, result, lossExpected, bytesByProcess);
    long startMillis = state.getElapsedMillis();
    Set<Endpoint> failedAgents = kept.isEmpty() ? deleteProbeData(result) : Set.of();
    logFailures(agents.stopAttempt(!kept.isEmpty()), "Teardown");
    if (!failedAgents.isEmpty()) {
      // The cleanup_hook may have restored the node that prevented the deletion.
      logFailures(agents.retryProbeDataDeletion(failedAgents), "Deleting the probe data");
    }
    if (!kept.isEmpty()) {
      retention.recordDecision(directory, bytesByProcess, retainData(kept));
    }
    List<String> retentionLines = DataFiles.describeRetention(directory);
    if (!retentionLines.isEmpty()) {
      retentionLines.forEach(context.log());
      TrialReport.writeHtml(directory, result);
    }
    if (metrics != null) {
      writeMetrics(metrics.withTeardownMillis(state.getElapsedMillis() - startMillis));
    }
    if (monitor != null) {
      monitor.pollStatuses();
      monitor.releaseMachines();
      // A resumed campaign writes these again only for a running attempt.
      for (String name : List.of(ProcessList.FILE_NAME, TOKEN_FILE_NAME, CERTIFICATE_FILE_NAME)) {
        AdvisoryFiles.trySync(directory.resolve(name));
      }
    }
  }

  /** Deletes the agents' copies of the logs and the recording, unless evidence may be missing. */
  public void deleteAgentFiles() {
    if (!recordingUnfetched && !files.isUnobserved()) {
      agents.deleteAttempt();
    }
  }

  /** Ends the processes after an exception. A later coordinator adopts the attempt. */
  public void abandonAttempt() {
    context.fleet().holdAgents(info.attemptId(), agents.getAgents());
    logFailures(agents.stopAttempt(/* keepData= */ true), "Teardown");
    if (monitor != null) {
      monitor.releaseMachines();
    }
  }

  public @Nullable AttemptProgress getProgress() {
    return state.getProgress();
  }

  /** Returns the numbers of the rounds that offered too little load. Any thread may call it. */
  public Set<Integer> listShortfallRounds() {
    return state.segments.getFindings().shortfallRounds();
  }

  public List<RoundFindings> listRoundFindings() {
    return state.segments.getFindings().rounds();
  }

  /**
   * Returns the number of segments behind {@link #listRoundFindings}, or behind an earlier call.
   */
  public int countSegments() {
    return state.segments.getFindings().segmentCount();
  }

  /**
   * The durable recording replaces the rows. After any other verdict, they remain as evidence.
   * Returns the agent on which the deletion failed, if any.
   */
  private Set<Endpoint> deleteProbeData(TrialResult result) {
    if (info.settings().database().cluster() == null || result.verdict() != Verdict.ZERO_LOSS) {
      return Set.of();
    }
    String primary = result.rounds().get(result.rounds().size() - 1).newPrimary();
    return agents
        .deleteProbeData(
            placement.listAgents(role -> role == Role.CONTROLLER), Objects.requireNonNull(primary))
        .failures()
        .keySet();
  }

  /** Returns the {@code requested} processes whose data also fits their agents' limits. */
  private Set<String> retainData(Set<String> requested) {
    Replies<List<String>> replies = agents.retainData(requested);
    logFailures(replies, "Deleting data");
    Set<String> kept = new HashSet<>();
    diskUsage.forEach(
        (agent, usage) -> {
          List<String> prunedIds = replies.values().getOrDefault(agent, List.of());
          if (!prunedIds.isEmpty()) {
            context
                .log()
                .accept(
                    "Agent %s deleted the data of attempts %s for its --data-limit."
                        .formatted(agent, prunedIds));
          }
          usage.forEach(
              (process, bytes) -> {
                if (requested.contains(process) && !prunedIds.contains(info.attemptId())) {
                  kept.add(process);
                  context.fleet().getReservations().deductDisk(agent, bytes);
                }
              });
        });
    return kept;
  }

  private AttemptPlan preparePlan() throws IOException {
    TrialSettings settings = info.settings();
    AttemptPlan plan =
        AttemptPlans.createPlan(
            info, placement, agents.prepareAttempt(settings, placement).requireAll("set-up"));
    String clusterName = settings.database().cluster();
    if (clusterName == null) {
      return Certificates.addCertificate(plan);
    }

    // Each agent refuses a plan whose nodes differ from its own configuration.
    AttachedCluster cluster = context.localConfiguration().clusters().get(clusterName);
    return cluster != null
        ? plan.attachCluster(cluster)
        : plan.attachNodes(
            agents.listClusterNodes(settings).requireAll("set-up").values().iterator().next());
  }

  private boolean mayHaveMovedController() {
    return planMayBeStale || (monitor != null && monitor.hasControllerMoved());
  }

  /** Requires a stopped attempt on every agent on which a controller may have run. */
  private boolean isStoppedBeforeFault(Map<Endpoint, AttemptStatus> statuses) {
    return placement
        .listAgents(role -> mayHaveMovedController() || role == Role.CONTROLLER)
        .stream()
        .map(statuses::get)
        .allMatch(status -> status != null && !status.active() && !status.faultBegan());
  }

  private void writeSecret(String fileName, String content) throws IOException {
    Path file = directory.resolve(fileName);
    Files.deleteIfExists(file);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, content);
  }

  private TrialResult followAttempt(
      AttemptPlan plan, Invalidity stopped, Consumer<AttemptProgress> listener)
      throws IOException, InterruptedException {
    writeSecret(TOKEN_FILE_NAME, plan.token());
    ServerCertificate certificate = plan.certificate();
    if (certificate != null) {
      writeSecret(CERTIFICATE_FILE_NAME, certificate.certificate() + certificate.privateKey());
    }
    monitor = new AttemptMonitor(context, agents, state, directory, plan);
    Invalidity end = monitor.awaitEnd(stopped, listener);
    if (!monitor.getPlan().formerLedgerNodes().isEmpty()) {
      info = AttemptInfo.of(monitor.getPlan());
    }
    return collectResult(end);
  }

  private TrialResult collectResult(Invalidity invalidity)
      throws IOException, InterruptedException {
    diskUsage = agents.measureDiskUsage();
    CopyCollector collector = new CopyCollector(agents, state.segments);
    Invalidity selected = files.selectAbort(invalidity);
    if (state.getPhase() != Phase.DONE) {
      recordAbort(selected);
      collector.collectEvents();
      if (info.settings().load().application() != null && state.hasFaultBegun()) {
        collector
            .collectRetractions()
            .ifPresent(failure -> context.log().accept("Warning: " + failure.getMessage()));
      }
      // A stopped attempt accepts no commit, so the search for a recording below is final.
      agents.stopAttempt(/* keepData= */ true);
    } else {
      info.listAgents().forEach(context.fleet()::recordSuccess);
    }
    while (!COLLECTION_PERMITS.tryAcquire(CONTACT_INTERVAL_SECONDS, TimeUnit.SECONDS)) {
      agents.pollStatuses();
    }
    try {
      if (fetchRecording()) {
        state.segments.deleteCopies();
        files.deleteAbort();
        if (context.cancellation().isCancelled()) {
          recordInterruptionBeforeFault();
        }
        files.markObserved();
      } else if (files.hasCommittedRecording()) {
        files.markObserved();
      } else {
        writeInvalidRecording(selected, collector);
      }
      logFailures(agents.fetchLogs(directory.resolve(TrialFiles.LOGS)), "Fetching logs");
      Path recordingDirectory = directory.resolve(TrialFiles.RECORDING);
      TrialResult result = TrialAnalyzer.analyze(recordingDirectory);
      writeMetrics(
          TrialMetrics.compute(
              state, diskUsage.values(), result, PathUtils.sizeOfDirectory(recordingDirectory)));
      TrialReport.write(directory, result);
      return result;
    } finally {
      COLLECTION_PERMITS.release();
    }
  }

  /** The attempt keeps its mark, and so its trial stays pending, if evidence may be missing. */
  private void writeInvalidRecording(Invalidity selected, CopyCollector collector)
      throws IOException {
    recordAbort(selected);
    CollectionState collected =
        collector.collectSegments(
            CollectionState.createInitial(
                mayHaveMovedController()
                    ? null
                    : placement.listAgents(role -> role == Role.CONTROLLER).get(0)));
    Map<Endpoint, AttemptStatus> statuses = collector.getStatuses();
    // A recording that could not be fetched may hold a loss from before the fault.
    boolean beforeFault =
        state.getPhase() != Phase.DONE
            && !recordingUnfetched
            && statuses.values().stream().allMatch(status -> status.committedDigest() == null)
            && isStoppedBeforeFault(statuses);
    Invalidity reason = recordAbort(selected);
    boolean complete = reason.beforeFault() || collected.isComplete(info);
    if (!complete) {
      files.markUnobserved(collected);
      context.fleet().holdAgents(info.attemptId(), collected.listMissingAgents(agents.getAgents()));
      collected
          .failures()
          .forEach(
              failure ->
                  context.log().accept("Warning: the result may lack a finding. " + failure));
    }
    info.writeInvalidRecording(
        directory,
        beforeFault ? reason.markBeforeFault() : reason,
        addRecordedEvents(collector.getEvents()));
    if (complete) {
      files.markObserved();
    }
  }

  /** An agent that delivered its events to an earlier collection may be silent now. */
  private List<Event> addRecordedEvents(List<Event> fetched) throws IOException {
    Path recordingDirectory = directory.resolve(TrialFiles.RECORDING);
    try {
      return Files.exists(recordingDirectory)
          ? LateFindings.mergeEvents(fetched, RecordingReader.read(recordingDirectory).events())
          : fetched;
    } catch (DamagedRecordingException damaged) {
      return fetched;
    }
  }

  /**
   * The controller of a degraded trial can commit between the cancellation and the stop. If that
   * recording holds no evidence, the result is the same as if the stop had come first.
   */
  private void recordInterruptionBeforeFault() throws IOException {
    if (AttemptRules.isEmptyBeforeFault(AttemptReader.readSummary(directory, directory))) {
      info.writeInvalidRecording(
          directory,
          InvalidityRules.describeInterruption(context.cancellation().getCause()).markBeforeFault(),
          RecordingReader.read(directory.resolve(TrialFiles.RECORDING)).events());
    }
  }

  /**
   * Makes the reason durable here and on the agents, so that no later coordinator takes the attempt
   * for merely interrupted. Returns it with its current limit on the kept rounds.
   */
  private Invalidity recordAbort(Invalidity selected) throws IOException {
    context.fleet().requireControl();
    Invalidity reason = files.replaceAbort(selected, state.getRound());
    if (!reason.equals(InvalidityRules.COORDINATOR_EXIT) && !reason.equals(publishedAbort)) {
      agents.publishAbort(reason);
      publishedAbort = reason;
    }
    return reason;
  }

  /** Tries each agent that holds a committed recording, and returns whether one delivered it. */
  private boolean fetchRecording() throws IOException {
    for (Map.Entry<Endpoint, AttemptStatus> entry : agents.pollStatuses().values().entrySet()) {
      if (entry.getValue().committedDigest() == null) {
        continue;
      }
      Path download = files.createStagingPath();
      Replies<Void> replies = agents.fetchRecording(entry.getKey(), download);
      recordingUnfetched = !replies.failures().isEmpty();
      if (!recordingUnfetched) {
        files.installRecording(download);
        return true;
      }
      logFailures(replies, "Fetching the recording");
      FileUtils.deleteQuietly(download.toFile());
    }
    return false;
  }

  private void writeMetrics(TrialMetrics newMetrics) throws IOException {
    metrics = newMetrics;
    JsonFiles.writeDurably(directory.resolve(TrialFiles.METRICS), newMetrics);
  }

  private void logFailures(Replies<?> replies, String operation) {
    if (!replies.failures().isEmpty()) {
      context.log().accept(replies.describeFailures(operation));
    }
  }
}

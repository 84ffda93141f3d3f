package org.lossmeter.agent.service;

import static org.lossmeter.process.BlockingTasks.callAsync;
import static org.lossmeter.process.BlockingTasks.runAsync;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.ConfigurationInspection;
import org.lossmeter.adapter.ExpectedRows;
import org.lossmeter.agent.AgentOptions;
import org.lossmeter.agent.MachineRequirements;
import org.lossmeter.agent.attempt.Attempt;
import org.lossmeter.agent.attempt.AttemptFiles;
import org.lossmeter.agent.attempt.ClusterUsage;
import org.lossmeter.agent.attempt.DatabaseAccess;
import org.lossmeter.agent.attempt.Deployment;
import org.lossmeter.agent.attempt.ProbeDataDeletion;
import org.lossmeter.agent.network.NamespaceBackend;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Event;
import org.lossmeter.common.Json;
import org.lossmeter.common.UsageException;
import org.lossmeter.control.AgentApi;
import org.lossmeter.control.AttemptListing;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.BoundStep;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.control.CampaignManifestStore;
import org.lossmeter.control.ClusterOwnership;
import org.lossmeter.control.FileArea;
import org.lossmeter.control.KeptData;
import org.lossmeter.control.MachineInfo;
import org.lossmeter.control.PowerClock;
import org.lossmeter.control.RunClaim;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.process.Uptime;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.settings.AttachedCluster;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.TrialSettings;

/** Checks the coordinator's generation and routes each operation to its attempt. */
public final class AgentService implements AgentApi {
  private static final int MAX_PORT_COUNT = 4096;

  /** A week of nightly campaigns can be rebuilt. */
  private static final int RETAINED_CAMPAIGN_COUNT = 7;

  private final AgentOptions options;
  private final AttemptRegistry attempts;
  private final Path generationFile;
  private final CampaignManifestStore campaignManifests;
  private final String agentId = UUID.randomUUID().toString();
  private final ClaimTracker claims = new ClaimTracker();
  private final RunMarkers runMarkers;
  private final ClusterAssignmentStore clusterAssignments;
  private volatile long highestGeneration;

  public AgentService(AgentOptions options, AttemptRegistry attempts) throws IOException {
    this.options = options;
    this.attempts = attempts;
    runMarkers = new RunMarkers(claims, attempts);
    campaignManifests = new CampaignManifestStore(options.dataDirectory());
    clusterAssignments = new ClusterAssignmentStore(options.dataDirectory());
    generationFile = options.dataDirectory().resolve("generation.json");
    highestGeneration =
        Files.exists(generationFile)
            ? Json.fromBytes(Files.readAllBytes(generationFile), Long.class)
            : 0;
  }

  @Override
  public CompletableFuture<MachineInfo> getMachine() {
    return callAsync(
        () -> {
          MachineInfo measured = MachineInfo.measure(options.dataDirectory());
          return new MachineInfo(
              Objects.requireNonNullElse(options.cores(), measured.cores()),
              Objects.requireNonNullElse(options.memoryBytes(), measured.memoryBytes()),
              measured.freeDiskBytes(),
              measured.version(),
              highestGeneration,
              measured.machineId(),
              measured.usage(),
              measured.openFileLimit(),
              agentId);
        });
  }

  @Override
  public CompletableFuture<Void> claim(long generation) {
    return runAsync(
        () -> {
          boolean newRun = generation > highestGeneration;
          admitCoordinator(generation);
          if (newRun) {
            BlockingTasks.scheduleTask(
                "applying the data limit", Duration.ZERO, attempts::applyDataLimit);
          }
        });
  }

  @Override
  public CompletableFuture<Void> renewClaim(long generation, String runId) {
    return runAsync(
        () -> {
          checkGeneration(generation);
          claims.renewClaim(runId);
        });
  }

  @Override
  public CompletableFuture<Void> joinRun(long generation, String runId) {
    return runAsync(() -> transferClaim(generation, runId));
  }

  @Override
  public CompletableFuture<RunClaim> getClaim() {
    return callAsync(claims::getClaim);
  }

  @Override
  public CompletableFuture<List<Endpoint>> listClusterNodes(TrialSettings settings) {
    return callAsync(
        () ->
            LocalConfiguration.load(options.localConfigurationFile())
                .findCluster(settings)
                .map(AttachedCluster::nodes)
                .orElse(List.of()));
  }

  @Override
  public CompletableFuture<List<Endpoint>> prepareAttempt(
      long generation, String attemptId, TrialSettings settings, List<String> portNodes) {
    return callAsync(
        () -> {
          if (portNodes.size() > MAX_PORT_COUNT) {
            throw new IOException(
                "portNodes has "
                    + portNodes.size()
                    + " entries; expected at most "
                    + MAX_PORT_COUNT);
          }
          MachineRequirements.checkOpenFileLimit(settings);
          NamespaceBackend.checkMachine(settings);
          Adapters.checkMachine(
              settings, LocalConfiguration.load(options.localConfigurationFile()));
          return admitCoordinator(generation)
              .addAttempt(attemptId)
              .reservePorts(settings, portNodes);
        });
  }

  @Override
  public CompletableFuture<ConfigurationInspection> inspectConfiguration(TrialSettings settings) {
    return callAsync(
        () ->
            Adapters.inspectConfiguration(
                settings, LocalConfiguration.load(options.localConfigurationFile())));
  }

  @Override
  public CompletableFuture<List<String>> hashApplicationCommand(TrialSettings settings) {
    return callAsync(
        () ->
            LocalConfiguration.load(options.localConfigurationFile())
                .findApplication(settings)
                .orElseThrow()
                .hashCommand());
  }

  @Override
  public CompletableFuture<String> findDiskFaultRefusal(TrialSettings settings) {
    return callAsync(
        () -> {
          try {
            Adapters.checkDiskFaults(settings, options.dataDirectory());
            NamespaceBackend.checkMachine(settings);
            return "";
          } catch (UsageException e) {
            return String.valueOf(e.getMessage());
          }
        });
  }

  @Override
  public CompletableFuture<Void> startAttempt(long generation, AttemptPlan plan) {
    return runAsync(
        () -> admitCoordinator(generation).getAttempt(plan.attemptId()).applyPlan(plan));
  }

  @Override
  public CompletableFuture<ClusterOwnership> getClusterOwnership(String clusterName) {
    return callAsync(
        () ->
            new ClusterOwnership(
                getCluster(clusterName).owner(), clusterAssignments.getAssignment(clusterName)));
  }

  @Override
  public CompletableFuture<Boolean> assignCluster(
      String clusterName, ClusterOwnership.Assignment assignment) {
    return callAsync(
        () -> {
          AttemptRegistry registry = checkGeneration(assignment.generation());
          if (assignment.self()) {
            registry.getClusterReservations().cancelReservation(getCluster(clusterName).nodes());
          }
          boolean cleanedUp = registry.cleanUpCluster(clusterName);
          clusterAssignments.mergeAssignment(clusterName, assignment);
          return cleanedUp;
        });
  }

  @Override
  public CompletableFuture<Boolean> reserveCluster(long generation, String clusterName) {
    return callAsync(
        () ->
            checkGeneration(generation)
                .getClusterReservations()
                .tryReserve(getCluster(clusterName).nodes()));
  }

  @Override
  public CompletableFuture<String> getCleanupFailure(long generation, String clusterName) {
    return callAsync(
        () ->
            checkGeneration(generation)
                .getCleanupFailures()
                .reportFailure(generation, clusterName));
  }

  @Override
  public CompletableFuture<Boolean> hasRunningAttempt(TrialSettings settings) {
    return callAsync(
        () -> {
          ClusterUsage usage =
              new ClusterUsage(settings, LocalConfiguration.load(options.localConfigurationFile()));
          return runMarkers.ensureMarker(usage).isClusterInUse(usage);
        });
  }

  @Override
  public CompletableFuture<Void> abortAttempt(
      long generation, String attemptId, Invalidity invalidity) {
    return runAsync(
        () -> checkGeneration(generation).getAttempt(attemptId).recordAbort(invalidity));
  }

  @Override
  public CompletableFuture<Void> deleteProbeData(
      long generation, String attemptId, String primary) {
    return runAsync(
        () -> {
          checkGeneration(generation);
          DatabaseAccess database = getDeployment(attemptId).getDatabase();
          new ProbeDataDeletion(database.adapter(), database.context()).deleteOnPrimary(primary);
        });
  }

  @Override
  public CompletableFuture<Void> retryProbeDataDeletion(long generation, String attemptId) {
    return runAsync(
        () -> {
          checkGeneration(generation);
          DatabaseAccess database = getDeployment(attemptId).getDatabase();
          new ProbeDataDeletion(database.adapter(), database.context()).deleteAfterCleanup();
        });
  }

  @Override
  public CompletableFuture<Void> stopAttempt(long generation, String attemptId, boolean keepData) {
    return runAsync(() -> checkGeneration(generation).stopAttempt(attemptId, keepData));
  }

  @Override
  public CompletableFuture<List<String>> retainData(
      long generation, String attemptId, Set<String> processes) {
    return callAsync(
        () -> {
          checkGeneration(generation).getAttempt(attemptId).retainData(processes);
          return attempts.applyDataLimit();
        });
  }

  @Override
  public CompletableFuture<Void> storeCampaignManifest(long generation, CampaignManifest manifest) {
    return runAsync(
        () -> {
          checkGeneration(generation);
          campaignManifests.mergeManifest(manifest);
          if (!manifest.open()) {
            evictSealedCampaigns();
          }
        });
  }

  @Override
  public CompletableFuture<List<CampaignManifest.Version>> listCampaigns() {
    return callAsync(campaignManifests::listVersions);
  }

  @Override
  public CompletableFuture<List<CampaignManifest>> listCampaignManifests(List<String> campaignIds) {
    return callAsync(
        () -> {
          List<CampaignManifest> manifests = new ArrayList<>();
          for (String campaignId : campaignIds) {
            campaignManifests.findManifest(campaignId).ifPresent(manifests::add);
          }
          return manifests;
        });
  }

  @Override
  public CompletableFuture<List<KeptData>> listKeptData() {
    return callAsync(() -> attempts.listKeptData(attempt -> true));
  }

  @Override
  public CompletableFuture<Void> deleteAttempt(long generation, String attemptId) {
    return runAsync(() -> checkGeneration(generation).deleteAttempt(attemptId));
  }

  @Override
  public CompletableFuture<List<AttemptListing>> listAttempts() {
    return callAsync(
        () -> {
          Set<String> sealedIds = new HashSet<>();
          campaignManifests
              .listManifests()
              .forEach(manifest -> sealedIds.addAll(manifest.listSealedRecordings()));
          return selectListings(
              listing -> listing.active() || !sealedIds.contains(listing.attemptId()));
        });
  }

  @Override
  public CompletableFuture<List<AttemptListing>> listCampaignAttempts(String campaignId) {
    return callAsync(
        () ->
            selectListings(
                listing ->
                    listing.plan() != null
                        && campaignId.equals(
                            listing.plan().labels().get(CampaignManifest.ID_LABEL))));
  }

  @Override
  public CompletableFuture<AttemptStatus> getAttempt(String attemptId) {
    return callAsync(
        () -> {
          Attempt attempt = attempts.getAttempt(attemptId);
          attempt.recordContact();
          return attempt.getStatus();
        });
  }

  @Override
  public CompletableFuture<Long> awaitChange(String attemptId, long knownChangeCount) {
    return callAsync(() -> attempts.getAttempt(attemptId))
        .thenCompose(attempt -> attempt.awaitChange(knownChangeCount));
  }

  @Override
  public CompletableFuture<Map<String, Long>> getDiskUsage(String attemptId) {
    return callAsync(() -> attempts.getAttempt(attemptId).measureDiskUsage());
  }

  @Override
  public CompletableFuture<Void> confirmExternalStep(String attemptId, String step) {
    return runAsync(() -> attempts.getAttempt(attemptId).confirmStep(step));
  }

  /** Runs on the event loop, so that reports keep their order. */
  @Override
  public CompletableFuture<Boolean> publishProgress(String attemptId, AttemptProgress progress) {
    Optional<Attempt> attempt = attempts.findAttempt(attemptId);
    attempt.ifPresent(found -> found.setProgress(progress));
    boolean stopRequested = attempt.filter(Attempt::isStopRequested).isPresent();
    return progress.abort() == null || attempt.isEmpty()
        ? CompletableFuture.completedFuture(stopRequested)
        : runAsync(attempt.get()::saveAbort).thenApply(saved -> stopRequested);
  }

  @Override
  public CompletableFuture<Void> requestStop(long generation, String attemptId) {
    return runAsync(() -> checkGeneration(generation).getAttempt(attemptId).requestStop());
  }

  @Override
  public CompletableFuture<Void> recordFaultStart(String attemptId) {
    return runAsync(() -> attempts.getAttempt(attemptId).recordFaultStart());
  }

  @Override
  public CompletableFuture<Integer> storeSegmentChunk(
      String attemptId, SegmentId id, long offset, byte[] chunk) {
    return callAsync(() -> attempts.getAttempt(attemptId).storeSegmentChunk(id, offset, chunk));
  }

  @Override
  public CompletableFuture<List<SegmentId>> listSegments(String attemptId) {
    return callAsync(() -> getFiles(attemptId).getSegments().getIndex().listIds());
  }

  @Override
  public CompletableFuture<Void> applyFault(
      String attemptId, int controllerGeneration, BoundStep step) {
    return runAsync(
        () ->
            getDeployment(attemptId)
                .admitController(controllerGeneration)
                .getFaults()
                .applyStep(step));
  }

  @Override
  public CompletableFuture<Void> revertFaults(
      String attemptId, int controllerGeneration, String idPrefix) {
    return runAsync(
        () ->
            getDeployment(attemptId)
                .admitController(controllerGeneration)
                .getFaults()
                .revertSteps(idPrefix));
  }

  @Override
  public CompletableFuture<List<BoundStep>> listSteps(String attemptId, String idPrefix) {
    return callAsync(() -> getDeployment(attemptId).getFaults().listSteps(idPrefix));
  }

  @Override
  public CompletableFuture<List<StepEffect>> listFaultEffects(String attemptId, String stepId) {
    return callAsync(() -> getDeployment(attemptId).getFaults().listEffects(stepId));
  }

  @Override
  public CompletableFuture<Void> discardFrom(
      String attemptId, int controllerGeneration, String deadProcess) {
    return runAsync(
        () ->
            getDeployment(attemptId)
                .admitController(controllerGeneration)
                .getLinks()
                .discardFrom(deadProcess));
  }

  @Override
  public CompletableFuture<Void> runHook(
      String attemptId,
      int controllerGeneration,
      String hook,
      Map<String, String> variables,
      Duration timeout) {
    return runAsync(
        () ->
            getDeployment(attemptId)
                .admitController(controllerGeneration)
                .getHooks()
                .runHook(
                    LocalConfiguration.load(options.localConfigurationFile()),
                    hook,
                    variables,
                    timeout));
  }

  @Override
  public CompletableFuture<Void> finishWorkers(String attemptId, int controllerGeneration) {
    return runAsync(
        () -> getDeployment(attemptId).admitController(controllerGeneration).finishWorkers());
  }

  @Override
  public CompletableFuture<Boolean> probeLedgerMajority(
      String attemptId, List<String> excludedNodes) {
    return callAsync(() -> getDeployment(attemptId).probeLedgerMajority(excludedNodes));
  }

  @Override
  public CompletableFuture<List<Event>> readRetractions(String attemptId) {
    return callAsync(() -> getDeployment(attemptId).readRetractions());
  }

  @Override
  public CompletableFuture<PowerClock> readPowerClock(String attemptId) {
    return callAsync(() -> getDeployment(attemptId).getFaults().readPowerClock());
  }

  @Override
  public CompletableFuture<Uptime> readUptime() {
    return callAsync(Uptime::readClock);
  }

  @Override
  public CompletableFuture<Boolean> probeMachine(String attemptId, List<Endpoint> peers) {
    return callAsync(() -> getDeployment(attemptId))
        .thenCompose(deployment -> deployment.probeMachine(peers));
  }

  @Override
  public CompletableFuture<String> exportRows(String attemptId, String node) {
    return callAsync(
        () -> getFiles(attemptId).storeRows(getDeployment(attemptId).getDatabase().scanNode(node)));
  }

  @Override
  public CompletableFuture<Long> getExportProgress(String attemptId) {
    return callAsync(() -> getDeployment(attemptId).getDatabase().deliveryCount().sum());
  }

  @Override
  public CompletableFuture<String> takeCursor(
      String attemptId, String primary, String previousCursor) {
    return callAsync(
        () -> getDeployment(attemptId).getDatabase().takeCursor(primary, previousCursor));
  }

  @Override
  public CompletableFuture<String> exportNewRows(
      String attemptId, String primary, String cursor, String nextCursor) {
    return callAsync(
        () ->
            getFiles(attemptId)
                .storeRows(
                    getDeployment(attemptId)
                        .getDatabase()
                        .scanNewRows(primary, cursor, nextCursor)));
  }

  @Override
  public CompletableFuture<Void> setUpFailoverTool(String attemptId, String process) {
    return runAsync(() -> getDeployment(attemptId).getDatabase().setUpFailoverTool(process));
  }

  @Override
  public CompletableFuture<Void> restoreNode(
      String attemptId,
      int controllerGeneration,
      int round,
      String node,
      String primary,
      String cursor,
      byte[] expectedRows) {
    return runAsync(
        () ->
            getDeployment(attemptId)
                .admitController(controllerGeneration)
                .getDatabase()
                .restoreNode(round, node, primary, cursor, ExpectedRows.decodeRows(expectedRows)));
  }

  @Override
  public CompletableFuture<Void> checkReplica(
      String attemptId,
      int round,
      String node,
      String primary,
      String cursor,
      byte[] expectedRows) {
    return runAsync(
        () -> {
          Deployment deployment = getDeployment(attemptId);
          deployment
              .getDatabase()
              .checkReplica(
                  round,
                  node,
                  primary,
                  cursor,
                  ExpectedRows.decodeRows(expectedRows),
                  () -> deployment.getHooks().hasStartedRestore(round));
        });
  }

  @Override
  public CompletableFuture<List<RestoreObservation>> listRestoreObservations(String attemptId) {
    return callAsync(
        () -> List.copyOf(getDeployment(attemptId).getDatabase().restoreObservations()));
  }

  @Override
  public CompletableFuture<List<String>> listFiles(String attemptId, FileArea area) {
    return callAsync(() -> getFiles(attemptId).listArea(area));
  }

  @Override
  public CompletableFuture<byte[]> readChunk(
      String attemptId, FileArea area, String name, long offset) {
    return callAsync(() -> getFiles(attemptId).readChunk(area, name, offset));
  }

  @Override
  public CompletableFuture<Void> stageChunk(
      String attemptId, String digest, String name, long offset, byte[] chunk) {
    return runAsync(() -> getFiles(attemptId).stageChunk(digest, name, offset, chunk));
  }

  @Override
  public CompletableFuture<Void> commitRecording(String attemptId, String checksums) {
    return runAsync(() -> attempts.getAttempt(attemptId).commitRecording(checksums));
  }

  private AttachedCluster getCluster(String clusterName) throws IOException {
    return Optional.ofNullable(
            LocalConfiguration.load(options.localConfigurationFile()).clusters().get(clusterName))
        .orElseThrow(
            () ->
                new IOException("the local configuration has no cluster \"" + clusterName + "\""));
  }

  private List<AttemptListing> selectListings(Predicate<AttemptListing> condition) {
    return attempts.listAttempts().stream().map(Attempt::getListing).filter(condition).toList();
  }

  /** Their manifests stay, and with them their IDs, seals and findings. */
  private void evictSealedCampaigns() throws IOException {
    List<String> evictedIds =
        campaignManifests.listManifests().stream()
            .filter(manifest -> !manifest.open() && !manifest.collectedAttemptIds().isEmpty())
            .sorted(Comparator.comparingLong(CampaignManifest::generation).reversed())
            .skip(RETAINED_CAMPAIGN_COUNT)
            .flatMap(
                manifest ->
                    manifest.collectedAttemptIds().stream()
                        .filter(
                            attemptId ->
                                attempts
                                    .findAttempt(attemptId)
                                    .filter(
                                        attempt ->
                                            EvictionCheck.mayEvict(
                                                manifest,
                                                attempt.getListing(),
                                                attempt::listRounds))
                                    .isPresent()))
            .toList();
    for (String attemptId : evictedIds) {
      attempts.deleteAttempt(attemptId);
    }
  }

  /**
   * Returns the attempts for a coordinator that is not fenced, and makes a new generation durable
   * first.
   */
  private synchronized AttemptRegistry admitCoordinator(long generation) throws IOException {
    checkGeneration(generation);
    if (generation > highestGeneration) {
      storeGeneration(generation);
    }
    return attempts;
  }

  private synchronized void transferClaim(long generation, String runId) throws IOException {
    RunClaim claim = claims.getClaim();
    if (claim.isLive()) {
      throw new IOException("the agent is in use by the run " + claim.runId());
    }
    if (attempts.listAttempts().stream().anyMatch(Attempt::isActive)) {
      throw new IOException("the agent still runs an attempt");
    }
    storeGeneration(generation);
    claims.renewClaim(runId);
  }

  private void storeGeneration(long generation) throws IOException {
    DurableFiles.replace(generationFile, Json.toBytes(generation));
    highestGeneration = generation;
  }

  /** Returns the attempts for a coordinator that is not fenced. Works on a full disk. */
  private AttemptRegistry checkGeneration(long generation) throws IOException {
    if (generation < highestGeneration) {
      throw new IOException(
          "coordinator generation " + generation + " is fenced by generation " + highestGeneration);
    }
    return attempts;
  }

  private Deployment getDeployment(String attemptId) throws IOException {
    return attempts.getAttempt(attemptId).getDeployment();
  }

  private AttemptFiles getFiles(String attemptId) throws IOException {
    return attempts.getAttempt(attemptId).getFiles();
  }
}

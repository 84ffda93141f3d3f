package org.lossmeter.control;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.adapter.ConfigurationInspection;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Event;
import org.lossmeter.process.Uptime;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.TrialSettings;

/**
 * Everything that an agent does for others. No operation takes a command line or a path outside an
 * attempt's directory. An operation with a {@code generation} is refused once a coordinator has
 * claimed a higher one. One with a {@code controllerGeneration} is refused once this agent knows of
 * a later move of the controller.
 */
public interface AgentApi {
  CompletableFuture<MachineInfo> getMachine();

  /** Durably fences every coordinator of a lower generation. */
  CompletableFuture<Void> claim(long generation);

  /** Records that the coordinator of {@code runId} is alive or, if that is empty, has exited. */
  CompletableFuture<Void> renewClaim(long generation, String runId);

  /**
   * Gives this agent to the campaign {@code runId}, which is already running. The campaign may have
   * started before the agent's last run, so {@code generation} also replaces a higher one. Fails if
   * the agent has a live claim or an active attempt.
   */
  CompletableFuture<Void> joinRun(long generation, String runId);

  CompletableFuture<RunClaim> getClaim();

  /** Returns the nodes of {@code database.cluster} in this agent's local configuration. */
  CompletableFuture<List<Endpoint>> listClusterNodes(TrialSettings settings);

  /** Returns what the servers of {@code settings} do under this agent's local configuration. */
  CompletableFuture<ConfigurationInspection> inspectConfiguration(TrialSettings settings);

  /** Returns {@link org.lossmeter.settings.Application#hashCommand} of {@code load.application}. */
  CompletableFuture<List<String>> hashApplicationCommand(TrialSettings settings);

  /**
   * Returns why this machine cannot apply the disk faults or create the network namespaces of
   * {@code settings}; empty if it can.
   */
  CompletableFuture<String> findDiskFaultRefusal(TrialSettings settings);

  /**
   * Checks that this machine can run {@code settings}, and reserves ports until the attempt stops.
   *
   * @param portNodes for each port, the topology's node that it belongs to
   */
  CompletableFuture<List<Endpoint>> prepareAttempt(
      long generation, String attemptId, TrialSettings settings, List<String> portNodes);

  /**
   * Starts the plan's local processes. Idempotent; a higher controller generation moves the
   * controller.
   */
  CompletableFuture<Void> startAttempt(long generation, AttemptPlan plan);

  /** Fails unless this agent's local configuration has the cluster. */
  CompletableFuture<ClusterOwnership> getClusterOwnership(String clusterName);

  /**
   * Stops the cluster's attempts, runs their {@code cleanup_hook}, and durably stores {@code
   * assignment}. Ends the owner's reservation. Returns false if another process holds the lock that
   * a clean-up needs. Refused for a fenced generation.
   */
  CompletableFuture<Boolean> assignCluster(
      String clusterName, ClusterOwnership.Assignment assignment);

  /**
   * Takes the cluster's lock for the next attempt, which must start within 60 s. Returns false if
   * another process holds it. Refused for a fenced generation.
   */
  CompletableFuture<Boolean> reserveCluster(long generation, String clusterName);

  /**
   * Returns why the cluster's latest {@code cleanup_hook} failed, or the empty string. Only the
   * first generation that asks after the failure gets it.
   */
  CompletableFuture<String> getCleanupFailure(long generation, String clusterName);

  /**
   * Marks the nodes of {@code database.cluster} until the claiming run ends. Returns whether they
   * show an attempt of any run or, before this run's first attempt, a run of another machine.
   */
  CompletableFuture<Boolean> hasRunningAttempt(TrialSettings settings);

  /** Durably records why a coordinator ends the attempt, for a later one that adopts it. */
  CompletableFuture<Void> abortAttempt(long generation, String attemptId, Invalidity invalidity);

  /** Deletes the attempt's tables or keys from an attached cluster, on {@code primary}. */
  CompletableFuture<Void> deleteProbeData(long generation, String attemptId, String primary);

  /** Like {@link #deleteProbeData} after the attempt's stop, on the only primary at that time. */
  CompletableFuture<Void> retryProbeDataDeletion(long generation, String attemptId);

  /** Kills the processes and refuses later commits. The plan, logs and recording stay. */
  CompletableFuture<Void> stopAttempt(long generation, String attemptId, boolean keepData);

  /**
   * Deletes a stopped attempt's data, except that of {@code processes}. Then applies the agent's
   * data limit, and returns the attempts whose data that deleted, which may include this one.
   */
  CompletableFuture<List<String>> retainData(
      long generation, String attemptId, Set<String> processes);

  /**
   * Durably merges {@code manifest} into the agent's copy for its campaign. A sealed one makes the
   * agent delete the collected attempts of all but its latest sealed campaigns.
   */
  CompletableFuture<Void> storeCampaignManifest(long generation, CampaignManifest manifest);

  CompletableFuture<List<CampaignManifest.Version>> listCampaigns();

  /** Returns the manifests of those of {@code campaignIds} that this agent knows. */
  CompletableFuture<List<CampaignManifest>> listCampaignManifests(List<String> campaignIds);

  /** Returns the stopped attempts, newest first. */
  CompletableFuture<List<KeptData>> listKeptData();

  CompletableFuture<Void> deleteAttempt(long generation, String attemptId);

  /** Omits the stopped attempts whose recordings a sealed campaign has, which may be thousands. */
  CompletableFuture<List<AttemptListing>> listAttempts();

  CompletableFuture<List<AttemptListing>> listCampaignAttempts(String campaignId);

  /** Also counts as contact. An attempt without any for 60 s is stopped. */
  CompletableFuture<AttemptStatus> getAttempt(String attemptId);

  /**
   * Waits up to a second for a change of the attempt's phase, activity or processes, and returns
   * the number of changes so far. Returns at once if that is not {@code knownChangeCount}.
   */
  CompletableFuture<Long> awaitChange(String attemptId, long knownChangeCount);

  /** Returns the size of each local process's data directory in bytes. */
  CompletableFuture<Map<String, Long>> getDiskUsage(String attemptId);

  CompletableFuture<Void> confirmExternalStep(String attemptId, String step);

  /** Returns whether {@link #requestStop} was called. An abort is durable once this returns. */
  CompletableFuture<Boolean> publishProgress(String attemptId, AttemptProgress progress);

  /** Asks the local controller to finish the attempt after its current round. Not durable. */
  CompletableFuture<Void> requestStop(long generation, String attemptId);

  /**
   * Durably records that the trial's fault begins. The controller awaits this on its own agent
   * before the first step. A stopped attempt refuses it, so its {@link AttemptStatus#faultBegan} is
   * final.
   */
  CompletableFuture<Void> recordFaultStart(String attemptId);

  /**
   * Stores a part of a segment's archive. The last part is shorter than {@link
   * FileTransfer#CHUNK_BYTES}, and makes the segment durable. Returns the number of consecutive
   * rounds from the first on whose closed segments the agent has.
   */
  CompletableFuture<Integer> storeSegmentChunk(
      String attemptId, SegmentId id, long offset, byte[] chunk);

  /** Returns the segments of {@link FileArea#SEGMENTS} in ascending order. */
  CompletableFuture<List<SegmentId>> listSegments(String attemptId);

  /**
   * Applies the local part of {@code step}, and reverts it after the step's duration, if it has
   * one.
   */
  CompletableFuture<Void> applyFault(String attemptId, int controllerGeneration, BoundStep step);

  /** Ends the link, disk and SIGSTOP effects of the steps whose ID starts with {@code idPrefix}. */
  CompletableFuture<Void> revertFaults(String attemptId, int controllerGeneration, String idPrefix);

  /** Returns the steps that this agent was sent and whose ID starts with {@code idPrefix}. */
  CompletableFuture<List<BoundStep>> listSteps(String attemptId, String idPrefix);

  /** Returns what the step has done so far to this machine's processes and links. */
  CompletableFuture<List<StepEffect>> listFaultEffects(String attemptId, String stepId);

  /** Drops what stalled and delayed links hold from {@code deadProcess}. */
  CompletableFuture<Void> discardFrom(
      String attemptId, int controllerGeneration, String deadProcess);

  /**
   * Runs a hook of the agent's local configuration, with {@code variables} as {@code LOSSMETER_*}
   * in its environment, and kills it after {@code timeout}.
   */
  CompletableFuture<Void> runHook(
      String attemptId,
      int controllerGeneration,
      String hook,
      Map<String, String> variables,
      Duration timeout);

  /**
   * Kills the local workers for good, and waits briefly until their unsent reservations are
   * released.
   */
  CompletableFuture<Void> finishWorkers(String attemptId, int controllerGeneration);

  /**
   * Returns whether a majority of the ledger reports, within 8 s, that it has never been lost. The
   * nodes named in {@code excludedNodes} do not count.
   */
  CompletableFuture<Boolean> probeLedgerMajority(String attemptId, List<String> excludedNodes);

  /**
   * Returns an event for each worker process whose stream in the ledger has retracted an answer of
   * the application. Fails if it finds none, and no majority of the ledger replies within 8 s.
   */
  CompletableFuture<List<Event>> readRetractions(String attemptId);

  /** Reads the clock with which this machine's processes stamp their events. */
  CompletableFuture<Uptime> readUptime();

  /**
   * Returns false if the machine's disk, or its path to one of the agents {@code peers}, has not
   * worked for 2 s. After 90 s of that, or a failed write, the attempt's processes report a fault.
   */
  CompletableFuture<Boolean> probeMachine(String attemptId, List<Endpoint> peers);

  CompletableFuture<PowerClock> readPowerClock(String attemptId);

  /**
   * Reads a database node's state and log into a file of {@link FileArea#ROWS}, and returns its
   * name.
   */
  CompletableFuture<String> exportRows(String attemptId, String node);

  /** Returns a number that grows while any export of the attempt receives rows. */
  CompletableFuture<Long> getExportProgress(String attemptId);

  /** See {@link org.lossmeter.adapter.RowReader#takeCursor}. A cursor has at most 4 MiB. */
  CompletableFuture<String> takeCursor(String attemptId, String primary, String previousCursor);

  /**
   * Like {@link #exportRows}, while the load runs: waits for the primary's backlog, and skips the
   * rows from before {@code cursor} if that is valid on {@code primary}.
   */
  CompletableFuture<String> exportNewRows(
      String attemptId, String primary, String cursor, String nextCursor);

  /**
   * Runs {@link org.lossmeter.adapter.NodeLauncher#restoreNode} for a local node. It may delete the
   * node's data, so it is refused unless {@code primary} accepts writes and {@code node} does not.
   *
   * @param expectedRows see {@link org.lossmeter.adapter.ExpectedRows#encodeRows}
   */
  CompletableFuture<Void> restoreNode(
      String attemptId,
      int controllerGeneration,
      int round,
      String node,
      String primary,
      String cursor,
      byte[] expectedRows);

  /** Runs a {@link org.lossmeter.adapter.DamageCheck} on a node of an attached cluster. */
  CompletableFuture<Void> checkReplica(
      String attemptId, int round, String node, String primary, String cursor, byte[] expectedRows);

  /** Runs {@link org.lossmeter.adapter.LocalTool#setUpProcess} for a local process. */
  CompletableFuture<Void> setUpFailoverTool(String attemptId, String process);

  /** Returns what every restore on this agent has reported so far, also one that failed. */
  CompletableFuture<List<RestoreObservation>> listRestoreObservations(String attemptId);

  CompletableFuture<List<String>> listFiles(String attemptId, FileArea area);

  /** Returns the next chunk of a file; an empty one at its end. */
  CompletableFuture<byte[]> readChunk(String attemptId, FileArea area, String name, long offset);

  /** Durably writes a chunk of a file of the recording with {@code digest}. */
  CompletableFuture<Void> stageChunk(
      String attemptId, String digest, String name, long offset, byte[] chunk);

  /**
   * Verifies a staged recording and adds its {@code SHA256SUMS}. Fails if another one is committed.
   */
  CompletableFuture<Void> commitRecording(String attemptId, String checksums);
}

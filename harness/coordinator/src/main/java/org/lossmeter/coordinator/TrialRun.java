package org.lossmeter.coordinator;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Numbers;
import org.lossmeter.common.UsageException;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.coordinator.attempt.AttemptContext;
import org.lossmeter.coordinator.attempt.AttemptInfo;
import org.lossmeter.coordinator.attempt.AttemptPlans;
import org.lossmeter.coordinator.attempt.AttemptRunner;
import org.lossmeter.coordinator.attempt.DataRetention;
import org.lossmeter.coordinator.attempt.ProgressText;
import org.lossmeter.coordinator.campaign.OutputLock;
import org.lossmeter.coordinator.fleet.ClaimCheck;
import org.lossmeter.coordinator.fleet.CleanupFailedException;
import org.lossmeter.coordinator.fleet.Fleet;
import org.lossmeter.coordinator.fleet.Preflight;
import org.lossmeter.coordinator.fleet.StoredAttempt;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.placement.Placement;
import org.lossmeter.coordinator.placement.Placer;
import org.lossmeter.coordinator.placement.ResourceModel;
import org.lossmeter.report.TrialAnalyzer;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.report.TrialReport;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.trial.InvalidityRules;
import org.lossmeter.settings.DatabaseSettings;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.RoundSchedule;
import org.lossmeter.settings.TrialSettings;

/** Runs one attempt directly in the output directory. Used once. */
public final class TrialRun {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
  private static final Duration CLUSTER_POLL_INTERVAL = Duration.ofSeconds(1);

  private final TrialSettings settings;
  private final RunOptions options;
  private @Nullable AttemptProgress loggedProgress;

  public TrialRun(TrialSettings settings, RunOptions options) {
    this.settings = settings;
    this.options = options;
  }

  /**
   * Blocks until the trial's processes have ended.
   *
   * @param hold whether the processes run on until the run is cancelled
   * @param resultListener called once the result files are written, before any hold
   * @throws UsageException if the trial is refused; no existing file has changed then
   */
  public TrialResult runTrial(boolean hold, Consumer<TrialResult> resultListener)
      throws IOException, InterruptedException {
    Path directory = options.outputDirectory();
    OutputLock.requireEmpty(directory, "choose another --output");
    Preflight.checkSettings(List.of(settings), options.fleet());
    Preflight.checkLocalCapacity(List.of(settings), options.fleet(), directory);
    OutputLock lock = OutputLock.acquire(directory);
    try (lock;
        Fleet fleet =
            options.openFleet(settings.database().type().equals(DatabaseSettings.DEFAULT_TYPE))) {
      List<MachineLoad> machines = fleet.listAvailableMachines();
      Preflight.checkDiskFaults(List.of(settings), fleet);
      Preflight.checkMachines(List.of(settings), machines, options.log());
      StoredAttempt.requireInactive(StoredAttempt.listAttempts(fleet).values().stream());
      Placement placement =
          Placer.requirePlacement(ResourceModel.estimateDemand(settings), machines);
      Optional<Endpoint> owner = fleet.getClusterOwners().requireOwner(settings);
      placement = owner.map(placement::moveController).orElse(placement);
      AttemptInfo info =
          AttemptPlans.createInfo(settings, options.fleet().createAttemptLabels(), placement);
      ClaimCheck.requireUnclaimed(fleet, info.attemptId());
      fleet.claimAgents(info.attemptId());
      awaitCluster(fleet);
      logStart(info, placement);
      fleet.warnOfSharedLedgerMachines(placement);

      AttemptContext context =
          new AttemptContext(
              fleet,
              LocalConfiguration.load(options.fleet().localConfigurationFile()),
              options.cancellation(),
              options.log());
      AttemptRunner runner = new AttemptRunner(context, directory, info, placement);
      TrialResult result;
      try {
        result = runner.runAttempt(this::logProgress);
      } catch (IOException e) {
        if (!fleet.hasLocalAgentExited()) {
          throw e;
        }
        result = writeAgentFailure(info);
        resultListener.accept(result);
        return result;
      }
      resultListener.accept(result);
      if (hold) {
        runner.holdProcesses();
      }
      runner.stopProcesses(
          new DataRetention(options.keepData(), options.dataBudgetBytes()),
          result,
          isLossExpected());
      fleet.getClusterOwners().releaseClusters();
      if (!DataRetention.isKept(directory)) {
        runner.deleteAgentFiles();
      }
      return result;
    }
  }

  /** A cancellation ends the wait, and then interrupts the attempt at its first poll. */
  private void awaitCluster(Fleet fleet) throws IOException, InterruptedException {
    try {
      while (settings.database().cluster() != null
          && fleet.getClusterOwners().tryAcquireCluster(settings).isEmpty()
          && !options.cancellation().await(CLUSTER_POLL_INTERVAL)) {
        fleet.requireControl();
      }
    } catch (CleanupFailedException e) {
      throw new UsageException(String.valueOf(e.getMessage()), e);
    }
  }

  /** Unlike a campaign, a trial cannot be resumed, so the loss of its agent is its result. */
  private TrialResult writeAgentFailure(AttemptInfo info) throws IOException {
    Path directory = options.outputDirectory();
    info.writeInvalidRecording(
        directory,
        InvalidityRules.describeLostAgents("the local agent exited unexpectedly"),
        List.of());
    TrialResult result = TrialAnalyzer.analyze(directory.resolve(TrialFiles.RECORDING));
    TrialReport.write(directory, result);
    options
        .log()
        .accept(
            "The failed agent's files remain in "
                + directory.resolve(RunOptions.DATA_DIRECTORY_NAME)
                + ".");
    return result;
  }

  /** A single trial states no expectation, so only loss by design counts as expected. */
  private boolean isLossExpected() {
    return settings.replication().mode() == ReplicationMode.ASYNC
        || settings.database().calibrationLoss() > 0;
  }

  private void logStart(AttemptInfo info, Placement placement) {
    LoadSettings load = settings.load();
    options
        .log()
        .accept(
            "Starting %s processes on %s: %s at up to %s writes/s for %s, fault %s."
                .formatted(
                    info.placement().size(),
                    Numbers.formatCount(placement.processesByAgent().size(), "machine"),
                    Numbers.formatCount(load.clients(), "client"),
                    Numbers.formatCount(load.getPeakRate()),
                    ProgressText.formatElapsed(new RoundSchedule(settings).estimateLoadDuration()),
                    settings.fault().type()
                        + (settings.fault().count() > 1
                            ? " in " + Numbers.formatCount(settings.fault().count(), "round")
                            : "")));
  }

  private void logProgress(AttemptProgress progress) {
    if (loggedProgress == null
        || progress.phase() != loggedProgress.phase()
        || !progress.activity().equals(loggedProgress.activity())
        || progress.elapsedMillis() - loggedProgress.elapsedMillis()
            >= PROGRESS_INTERVAL.toMillis()) {
      loggedProgress = progress;
      options.log().accept(ProgressText.formatProgress(progress));
    }
  }
}

package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.control.Phase;
import org.lossmeter.coordinator.attempt.AttemptDirectory;
import org.lossmeter.coordinator.attempt.AttemptInfo;
import org.lossmeter.coordinator.attempt.AttemptPlans;
import org.lossmeter.coordinator.attempt.AttemptRunner;
import org.lossmeter.coordinator.attempt.Cancellation;
import org.lossmeter.coordinator.attempt.DataRetention;
import org.lossmeter.coordinator.attempt.ProgressText;
import org.lossmeter.coordinator.fleet.StoredAttempt;
import org.lossmeter.coordinator.placement.Placement;
import org.lossmeter.report.SummaryCache;
import org.lossmeter.report.status.CampaignStatus;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.TrialResult;
import org.lossmeter.settings.TrialSettings;

/**
 * Runs each attempt on a thread of its own, and holds its reservation meanwhile. Confined to the
 * scheduler's thread.
 */
final class RunningAttempts implements AutoCloseable {
  record Completion(
      AttemptKey key, CampaignTrial trial, Placement placement, AttemptSummary summary) {}

  /** What stopping one attempt takes. */
  private record Handle(
      TrialSettings settings, Placement placement, Cancellation cancellation, long startNanos) {}

  private final CampaignContext context;
  private final TrialQueue queue;
  private final Map<AttemptKey, AttemptRunner> runners = new TreeMap<>(AttemptKey.ORDER);
  private final Map<AttemptKey, Handle> handles = new HashMap<>();
  private final Map<String, Cancellation> cancellationsByProfile = new HashMap<>();
  private final IdentityHashMap<Future<Completion>, AttemptKey> keysByFuture =
      new IdentityHashMap<>();

  /** What ended each attempt whose thread failed. Their trials stay pending. */
  private final Map<AttemptKey, Throwable> failures = new LinkedHashMap<>();

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final CompletionService<Completion> completions =
      new ExecutorCompletionService<>(executor);

  RunningAttempts(CampaignContext context, TrialQueue queue) {
    this.context = context;
    this.queue = queue;
  }

  AttemptInfo planAttempt(CampaignTrial trial, Placement placement) {
    int number = queue.getNextAttemptNumber(trial.id());
    return AttemptPlans.createInfo(
        trial.createAttemptSettings(number), context.createLabels(trial, number), placement);
  }

  void startAttempt(AttemptInfo info, Placement placement) {
    submitAttempt(info, placement, null);
  }

  void adoptAttempt(StoredAttempt stored) {
    submitAttempt(
        AttemptInfo.of(stored.plan()), AttemptPlans.recoverPlacement(stored.plan()), stored);
  }

  /** Returns whether the attempt runs, or its thread has failed. */
  boolean hasStarted(AttemptKey key) {
    return runners.containsKey(key) || failures.containsKey(key);
  }

  /** Throws the first exception that has ended an attempt's thread. */
  void requireNoFailure() throws IOException {
    for (Throwable failure : failures.values()) {
      if (failure instanceof IOException cause) {
        throw cause;
      }
      throw new IllegalStateException("an attempt's thread failed", failure);
    }
  }

  int countAttempts() {
    return runners.size();
  }

  /** Returns the placements of the attempts that {@link SetupLimit} counts. */
  List<Placement> listSetups() {
    List<Placement> placements = new ArrayList<>();
    handles.forEach(
        (key, handle) -> {
          AttemptProgress progress = Objects.requireNonNull(runners.get(key)).getProgress();
          if (SetupLimit.isStarting(progress, System.nanoTime() - handle.startNanos)) {
            placements.add(handle.placement);
          }
        });
    return placements;
  }

  List<CampaignStatus.RunningAttempt> describeAttempts() {
    return runners.entrySet().stream()
        .map(entry -> describeAttempt(entry.getKey(), entry.getValue().getProgress()))
        .toList();
  }

  private CampaignStatus.RunningAttempt describeAttempt(
      AttemptKey key, @Nullable AttemptProgress progress) {
    CampaignTrial trial = queue.getTrial(key.trialId());
    return new CampaignStatus.RunningAttempt(
        key.resolveDirectory(Path.of("")).toString(),
        trial.id(),
        trial.profile(),
        trial.settings().fault().type(),
        ProgressText.formatPhase(progress == null ? Phase.SETUP : progress.phase()),
        progress == null ? 0 : progress.round(),
        trial.settings().fault().count(),
        progress == null ? 0 : progress.elapsedMillis(),
        progress == null ? 0 : progress.sent(),
        progress == null ? 0 : progress.acknowledged(),
        ProgressText.formatProgress(progress));
  }

  /**
   * Returns a line for each attempt whose rounds have found something, by its relative directory.
   */
  Map<String, String> describeFindings() {
    Map<String, String> descriptions = new TreeMap<>();
    runners.forEach(
        (key, runner) ->
            ProgressText.formatFindings(runner.listRoundFindings())
                .ifPresent(
                    text -> descriptions.put(key.resolveDirectory(Path.of("")).toString(), text)));
    return descriptions;
  }

  /** Adds what the rounds of the running attempts have found to the known findings. */
  void recordMissingAcks() {
    runners.forEach(
        (key, runner) -> {
          int segmentCount = runner.countSegments();
          queue
              .getFindings()
              .addRunningAttempt(
                  queue.getTrial(key.trialId()),
                  key.attemptId(),
                  runner.listRoundFindings(),
                  segmentCount,
                  /* machineMayFail= */ !context.getFleet().isLocal());
        });
  }

  /** Ends the attempts of {@link TrialQueue#listStoppedProfiles} after their current rounds. */
  void cancelStoppedProfiles() {
    for (String profile : queue.listStoppedProfiles()) {
      Cancellation cancellation = cancellationsByProfile.remove(profile);
      if (cancellation != null) {
        context.logLine(
            "Profile "
                + Phrases.replaceUnprintable(profile)
                + " lost a write, so it runs no further round.");
        cancellation.cancelAfterRound("its profile's first loss");
      }
    }
  }

  /**
   * Ends the attempts that {@code admission} moves to other machines after their current rounds.
   */
  void cancelSlowAttempts(Admission admission) {
    handles.forEach(
        (key, handle) -> {
          if (!handle.cancellation.isCancelled()
              && queue.mayInterruptTrial(key.trialId())
              && admission.shouldMoveAttempt(
                  key.trialId(),
                  handle.settings,
                  handle.placement,
                  Objects.requireNonNull(runners.get(key)).listShortfallRounds(),
                  context.getFleet()::listAvailableMachines)) {
            context.logLine(
                "%s: the load falls short in every recent round on %s, so other machines run the remaining rounds."
                    .formatted(key.trialId(), handle.placement.listDataPathAgents()));
            handle.cancellation.cancelAfterRound("a slow machine");
          }
        });
  }

  /** Ends attempts after their current rounds, before they fill a disk. */
  void cancelExcessAttempts(Admission admission, Duration elapsed) {
    for (String trialId :
        admission.listExcessTrialIds(
            id -> findUncancelled(id).isPresent() && queue.mayInterruptTrial(id), elapsed)) {
      findUncancelled(trialId)
          .ifPresent(
              cancellation -> {
                context.logLine(
                    trialId
                        + ": its disk is nearly full, so a later attempt runs the remaining rounds.");
                cancellation.cancelAfterRound("a lack of disk space");
              });
    }
  }

  private Optional<Cancellation> findUncancelled(String trialId) {
    return handles.entrySet().stream()
        .filter(entry -> entry.getKey().trialId().equals(trialId))
        .map(entry -> entry.getValue().cancellation)
        .filter(cancellation -> !cancellation.isCancelled())
        .findFirst();
  }

  /** Waits up to {@code timeout} for an attempt to end, and records its result in the queue. */
  Optional<Completion> awaitCompletion(Duration timeout) throws IOException, InterruptedException {
    Future<Completion> future = completions.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
    if (future == null) {
      return Optional.empty();
    }
    AttemptKey key = Objects.requireNonNull(keysByFuture.remove(future));
    runners.remove(key);
    handles.remove(key);
    try {
      Completion completion = future.get();
      recordResult(key, completion.summary());
      return Optional.of(completion);
    } catch (ExecutionException e) {
      recordFailure(key, Objects.requireNonNull(e.getCause()));
      return Optional.empty();
    }
  }

  /**
   * An I/O error concerns every attempt, and ends the run. Remote attempts outlive that, whereas
   * local ones need time to finish their rounds.
   */
  private void recordFailure(AttemptKey key, Throwable failure) throws IOException {
    if (failure instanceof IOException cause) {
      if (!context.getFleet().isLocal()) {
        throw cause;
      }
      context.getCancellation().cancelAfterRound("an I/O error");
    }
    failures.put(key, failure);
    context.logLine(
        "%s: attempt %s is pending until --resume, because the coordinator failed to follow it: %s"
            .formatted(key.trialId(), key.number(), failure));
  }

  /** Records the {@code summary} of the recording in the attempt's directory in the queue. */
  void recordResult(AttemptKey key, AttemptSummary summary) throws IOException {
    queue.recordResult(
        key,
        summary,
        new AttemptDirectory(key.resolveDirectory(context.directory())).readRevision(summary));
  }

  /** Leaves unfinished attempts to their agents, from which a resumed campaign adopts them. */
  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void submitAttempt(
      AttemptInfo info, Placement placement, @Nullable StoredAttempt stored) {
    AttemptKey key = AttemptKey.of(info);
    Path directory = key.resolveDirectory(context.directory());
    CampaignTrial trial = queue.getTrial(key.trialId());
    boolean lossExpected = trial.expectation() != Expectation.ZERO_LOSS;
    Cancellation cancellation =
        cancellationsByProfile
            .computeIfAbsent(trial.profile(), profile -> context.getCancellation().createChild())
            .createChild();
    AttemptRunner runner =
        new AttemptRunner(
            context.attempts().withCancellation(cancellation).withLogPrefix(key.trialId() + ": "),
            directory,
            info,
            placement);
    Runnable release = context.getFleet().getReservations().reserveResources(placement);
    runners.put(key, runner);
    handles.put(key, new Handle(info.settings(), placement, cancellation, System.nanoTime()));
    queue.recordStart(key);

    Future<Completion> future =
        completions.submit(
            () -> {
              try {
                TrialResult result =
                    stored == null
                        ? runner.runAttempt(progress -> {})
                        : runner.adoptAttempt(stored);
                AttemptSummary summary =
                    SummaryCache.addResult(context.directory(), directory, result);
                runner.stopProcesses(
                    context.retention(), result, lossExpected && !summary.hasFailedCalibration());
                // Remote copies stay until the campaign ends, in case this machine loses its disk.
                if (context.getFleet().isLocal() && !DataRetention.isKept(directory)) {
                  runner.deleteAgentFiles();
                }
                return new Completion(key, trial, placement, summary);
              } catch (RuntimeException e) {
                runner.abandonAttempt();
                throw e;
              } finally {
                release.run();
              }
            });
    keysByFuture.put(future, key);
  }
}

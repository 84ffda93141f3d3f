package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.lossmeter.common.Endpoint;
import org.lossmeter.coordinator.attempt.AttemptInfo;
import org.lossmeter.coordinator.attempt.Cancellation;
import org.lossmeter.coordinator.campaign.RunningAttempts.Completion;
import org.lossmeter.coordinator.fleet.CleanupFailedException;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.placement.Placement;
import org.lossmeter.report.CampaignResult;

/**
 * Starts queued trials as machines become free, until the queue is empty or the run must stop.
 * Single-threaded.
 */
public final class CampaignScheduler {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(250);
  private static final String DEADLINE_CAUSE = "the campaign's deadline";

  /** How long the campaign waits for lost machines when nothing can run without them. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  private final CampaignContext context;
  private final CampaignLimits limits;
  private final Admission admission;
  private final TrialQueue queue;
  private final RunningAttempts running;
  private final CampaignManifests manifests;
  private final EarlierCampaigns earlier;
  private final CampaignRecovery recovery;
  private final ProgressPublisher publisher;
  private final long startNanos = System.nanoTime();

  public CampaignScheduler(CampaignContext context, CampaignPlan plan, CampaignLimits limits) {
    this.context = context;
    this.limits = limits;
    this.admission =
        new Admission(
            limits, context.getFleet().getReservations(), context.getFleet().getSlowMachines());
    this.queue = new TrialQueue(plan);
    this.running = new RunningAttempts(context, queue);
    this.manifests = new CampaignManifests(context, queue);
    this.earlier = new EarlierCampaigns(context, queue);
    this.recovery = new CampaignRecovery(context, queue, running, manifests);
    this.publisher =
        new ProgressPublisher(context, queue, running, manifests, earlier, plan.answerSettings());
  }

  /** Blocks until the campaign ends and its reports are written. */
  public CampaignResult runTrials() throws IOException, InterruptedException {
    try (running;
        recovery) {
      earlier.loadCampaigns();
      recovery.restoreAttempts();
      context.getFleet().watchInventory();
      do {
        manifests.publishManifest();
        publisher.publishResult();
        drainQueue();
        running.requireNoFailure();
      } while (recovery.adoptLateAttempts());
    }
    context.getFleet().requireControl();
    context.getFleet().getClusterOwners().releaseClusters();
    earlier.updateCampaigns();
    if (isInterrupted()) {
      manifests.publishManifest();
    } else {
      manifests.sealCampaign(recovery::listDeletableAttemptIds);
    }
    CampaignResult result = publisher.publishFinalResult();
    if (context.getFleet().isLocal()) {
      recovery.deleteAgentFiles();
    }
    return result;
  }

  /** The deadline ends a campaign as planned, whereas an interrupted one is meant to continue. */
  private boolean isInterrupted() {
    Cancellation cancellation = context.getCancellation();
    return queue.countQueuedTrials() > 0
        && cancellation.isCancelled()
        && !cancellation.getCause().equals(DEADLINE_CAUSE);
  }

  private void drainQueue() throws IOException, InterruptedException {
    Duration lastBusy = getElapsed();
    while (true) {
      context.getFleet().requireControl();
      limits
          .findGracePeriod(getElapsed())
          .ifPresent(gracePeriod -> context.getCancellation().cancel(DEADLINE_CAUSE, gracePeriod));
      List<CampaignTrial> queued = listQueuedTrials();
      List<CampaignTrial> trials =
          admission.selectTrials(queued, running.countAttempts(), getElapsed());
      startTrials(trials, queued);
      if (running.countAttempts() > 0) {
        lastBusy = getElapsed();
      } else if (trials.isEmpty()) {
        return;
      } else if (getElapsed().minus(lastBusy).compareTo(IDLE_TIMEOUT) > 0) {
        context
            .getCancellation()
            .cancel("a lack of reachable machines with free memory and disk", Duration.ZERO);
      }
      if (recovery.retryPendingAttempts()) {
        manifests.publishFindings();
        publisher.publishResult();
      }
      publisher.publishProgress(getElapsed());
      running.cancelStoppedProfiles();
      running.cancelSlowAttempts(admission);
      running.cancelExcessAttempts(admission, getElapsed());
      Optional<Completion> completion = running.awaitCompletion(TICK_INTERVAL);
      while (completion.isPresent()) {
        recovery.recordCompletion(completion.get().key());
        // A finding is recorded outside the output directory before it is printed.
        manifests.publishFindings();
        publisher.logCompletion(completion.get());
        admission.recordCompletion(
            completion.get().trial(),
            completion.get().placement(),
            completion.get().summary(),
            getElapsed());
        completion = running.awaitCompletion(Duration.ZERO);
      }
    }
  }

  private List<CampaignTrial> listQueuedTrials() {
    if (context.getCancellation().isCancelled() || manifests.isComplete()) {
      return List.of();
    }
    return queue.listQueuedTrials();
  }

  private void startTrials(List<CampaignTrial> trials, List<CampaignTrial> queued)
      throws IOException {
    // A campaign with an attached cluster runs one attempt at a time, so none is running here.
    Optional<Endpoint> owner = Optional.empty();
    if (!trials.isEmpty() && trials.get(0).settings().database().cluster() != null) {
      try {
        owner = context.getFleet().getClusterOwners().tryAcquireCluster(trials.get(0).settings());
      } catch (CleanupFailedException e) {
        // The release of the cluster logs the details.
        context.getCancellation().cancel("a failed cleanup_hook", Duration.ZERO);
      }
      if (owner.isEmpty()) {
        return;
      }
    }
    boolean unsettled = context.getFleet().hasUnsettledMachine();
    List<MachineLoad> machines = context.getFleet().listAvailableMachines();
    SetupLimit setupLimit =
        SetupLimit.create(context.getFleet().getReservations(), machines, running.listSetups());
    Map<AttemptInfo, Placement> attempts = new LinkedHashMap<>();
    for (Admission.Start start : admission.placeTrials(trials, queued, machines, getElapsed())) {
      Placement placement = owner.map(start.placement()::moveController).orElse(start.placement());
      if (unsettled && !placement.hasSeparateLedgerNodes()) {
        // Seconds of waiting cost less than a whole attempt whose ledger nodes share a machine.
        break;
      }
      if (!setupLimit.tryStart(placement)) {
        // The placement has left capacity for this trial, so the later ones cannot starve it.
        continue;
      }
      context.getFleet().warnOfSharedLedgerMachines(placement);
      admission.recordStart(new Admission.Start(start.trial(), placement), getElapsed());
      attempts.put(running.planAttempt(start.trial(), placement), placement);
    }
    if (attempts.isEmpty()) {
      return;
    }
    manifests.publishStart(attempts.keySet());
    attempts.forEach(running::startAttempt);
  }

  private Duration getElapsed() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}

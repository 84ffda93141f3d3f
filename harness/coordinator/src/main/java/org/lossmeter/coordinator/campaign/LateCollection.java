package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AttemptListing;
import org.lossmeter.coordinator.attempt.AttemptAgents;
import org.lossmeter.coordinator.attempt.AttemptDirectory;
import org.lossmeter.coordinator.attempt.AttemptInfo;
import org.lossmeter.coordinator.attempt.CollectionState;
import org.lossmeter.coordinator.attempt.DataRetention;
import org.lossmeter.coordinator.attempt.LateFindings;
import org.lossmeter.coordinator.fleet.Fleet;
import org.lossmeter.coordinator.fleet.StoredAttempt;
import org.lossmeter.report.SummaryCache;
import org.lossmeter.result.AttemptSummary;

/**
 * Collects what the agents hold of attempts that already have an invalid result. While other
 * attempts run, it retries the pending ones on a thread of its own. Confined to the scheduler's
 * thread.
 */
final class LateCollection implements AutoCloseable {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(5);

  /** {@code summary} is null if the attempt's recording has not changed. */
  private record Collected(
      AttemptInfo info, LateFindings.Outcome outcome, @Nullable AttemptSummary summary) {}

  /** {@code committed} lists the attempts for which an agent holds a recording. */
  private record Retry(List<Collected> collected, List<StoredAttempt> committed) {}

  private final CampaignContext context;
  private final RunningAttempts running;
  private final UnobservedAttempts unobserved;
  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private final Set<String> refetchedAttemptIds = new HashSet<>();
  private @Nullable Future<Retry> retry;
  private long nextRetryNanos = System.nanoTime();

  LateCollection(CampaignContext context, RunningAttempts running, UnobservedAttempts unobserved) {
    this.context = context;
    this.running = running;
    this.unobserved = unobserved;
  }

  /**
   * Blocks until the attempt's agents have replied or failed. Returns whether only the failures of
   * agents that are not lost keep it pending.
   *
   * @param stored null if none of {@code listedAgents} has the attempt
   */
  boolean collectAttempt(
      AttemptInfo info, @Nullable StoredAttempt stored, Collection<Endpoint> listedAgents)
      throws IOException {
    Collected collected = fetchFindings(info, stored, listedAgents);
    applyFindings(collected);
    CollectionState state = collected.outcome.state();
    return !state.failures().isEmpty() && state.hasSufficientCopies(info);
  }

  /** Does not block. Returns whether an attempt's result or its mark has changed. */
  boolean retryPendingAttempts() throws IOException, InterruptedException {
    if (retry != null) {
      return retry.isDone() && awaitRetry();
    }
    if (System.nanoTime() - nextRetryNanos >= 0) {
      nextRetryNanos = System.nanoTime() + RETRY_INTERVAL.toNanos();
      List<AttemptInfo> infos = unobserved.listCollectableAttempts();
      if (!infos.isEmpty()) {
        retry = executor.submit(() -> runRetry(infos));
      }
    }
    return false;
  }

  /** Applies the running retry, if any. Returns whether it has changed a result or a mark. */
  boolean awaitRetry() throws IOException, InterruptedException {
    if (retry == null) {
      return false;
    }
    Retry result;
    try {
      result = retry.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException cause) {
        throw cause;
      }
      throw new IllegalStateException("collecting a pending attempt failed", e.getCause());
    }
    retry = null;
    nextRetryNanos = System.nanoTime() + RETRY_INTERVAL.toNanos();
    boolean changed = false;
    for (Collected collected : result.collected) {
      applyFindings(collected);
      changed |= collected.summary != null || collected.outcome.complete();
    }
    for (StoredAttempt attempt : result.committed) {
      if (refetchedAttemptIds.add(attempt.plan().attemptId())) {
        running.adoptAttempt(attempt);
      }
    }
    return changed;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  /** Runs on the executor, and changes only the directories of {@code infos}. */
  private Retry runRetry(List<AttemptInfo> infos) throws IOException {
    Fleet fleet = context.getFleet();
    Map<Endpoint, List<AttemptListing>> listings =
        StoredAttempt.fetchListings(
            fleet,
            infos.stream()
                .flatMap(info -> info.listAgents().stream())
                .map(fleet::resolveAgent)
                .collect(Collectors.toSet()),
            context.identity().campaignId());
    Map<String, StoredAttempt> storedById = StoredAttempt.mergeListings(listings);
    Retry result = new Retry(new ArrayList<>(), new ArrayList<>());
    for (AttemptInfo info : infos) {
      StoredAttempt stored = storedById.get(info.attemptId());
      if (stored != null && stored.committedDigest() != null) {
        result.committed.add(stored);
      } else if (mayGainEvidence(info, listings.keySet())
          && tryStopAttempt(info, stored, listings)) {
        result.collected.add(fetchFindings(info, stored, listings.keySet()));
      }
    }
    return result;
  }

  private boolean mayGainEvidence(AttemptInfo info, Set<Endpoint> listedAgents) throws IOException {
    CollectionState state = new AttemptDirectory(resolveDirectory(info)).readCollectionState();
    return !state.failures().isEmpty()
        || state.listMissingAgents(info.listAgents()).stream()
            .map(context.getFleet()::resolveAgent)
            .anyMatch(listedAgents::contains);
  }

  /** Returns false, and stops nothing, if the attempt may still commit a recording. */
  private boolean tryStopAttempt(
      AttemptInfo info,
      @Nullable StoredAttempt stored,
      Map<Endpoint, List<AttemptListing>> listings)
      throws IOException {
    if (stored != null && stored.active()) {
      AttemptAgents agents =
          new AttemptAgents(context.getFleet(), info.attemptId(), stored.agents());
      if (LateFindings.mayStillCommit(resolveDirectory(info), stored, listings)) {
        return false;
      }
      // An agent that fails to stop it does not count as having delivered.
      agents.stopAttempt(DataRetention.isKept(resolveDirectory(info)));
    }
    return true;
  }

  private Collected fetchFindings(
      AttemptInfo info, @Nullable StoredAttempt stored, Collection<Endpoint> listedAgents)
      throws IOException {
    Path directory = resolveDirectory(info);
    LateFindings.Outcome outcome =
        LateFindings.collectFindings(context.getFleet(), directory, info, stored, listedAgents);
    return new Collected(
        info,
        outcome,
        outcome.amended().isEmpty()
            ? null
            : SummaryCache.addResult(context.directory(), directory, outcome.amended().get()));
  }

  private void applyFindings(Collected collected) throws IOException {
    if (collected.summary != null) {
      running.recordResult(AttemptKey.of(collected.info), collected.summary);
    }
    AttemptDirectory files = new AttemptDirectory(resolveDirectory(collected.info));
    if (collected.outcome.complete()) {
      files.markObserved();
    } else {
      files.markUnobserved(collected.outcome.state());
    }
    unobserved.updateAttempt(collected.info);
  }

  private Path resolveDirectory(AttemptInfo info) {
    return AttemptKey.of(info).resolveDirectory(context.directory());
  }
}

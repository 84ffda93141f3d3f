package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import org.lossmeter.control.AgentApi;
import org.lossmeter.control.AttemptListing;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.coordinator.attempt.AttemptAgents;
import org.lossmeter.coordinator.attempt.AttemptDirectory;
import org.lossmeter.coordinator.attempt.AttemptInfo;
import org.lossmeter.coordinator.attempt.DataRetention;
import org.lossmeter.coordinator.attempt.LateFindings;
import org.lossmeter.coordinator.fleet.Replies;
import org.lossmeter.coordinator.fleet.StoredAttempt;
import org.lossmeter.report.DataFiles;
import org.lossmeter.report.ParallelAnalysis;
import org.lossmeter.report.SummaryCache;
import org.lossmeter.report.TrialAnalyzer;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.report.TrialReport;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.trial.InvalidityRules;

/**
 * Reconciles the queue with the two places that outlive a coordinator: the output directory and the
 * agents. Attempts are matched by ID, so none is counted twice. Confined to the scheduler's thread,
 * and used only while it runs no attempt, except for {@link #recordCompletion} and {@link
 * #retryPendingAttempts}.
 */
final class CampaignRecovery implements AutoCloseable {
  private static final Duration DELETE_TIMEOUT = Duration.ofMinutes(5);

  /** Exceeds the time after which a silent machine is lost. */
  private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration SETTLE_INTERVAL = Duration.ofSeconds(1);

  private final CampaignContext context;
  private final TrialQueue queue;
  private final RunningAttempts running;
  private final CampaignManifests manifests;
  private final UnobservedAttempts unobserved;
  private final LateCollection lateCollection;
  private final Set<String> refetchedAttemptIds = new HashSet<>();
  private final Set<AttemptKey> readoptedKeys = new HashSet<>();

  CampaignRecovery(
      CampaignContext context,
      TrialQueue queue,
      RunningAttempts running,
      CampaignManifests manifests) {
    this.manifests = manifests;
    this.context = context;
    this.queue = queue;
    this.running = running;
    this.unobserved = new UnobservedAttempts(context, queue, running);
    this.lateCollection = new LateCollection(context, running, unobserved);
  }

  /** Replays the attempts on disk, and adopts those that only the agents can finish. */
  void restoreAttempts() throws IOException {
    Map<Endpoint, List<AttemptListing>> listings = fetchListings();
    Map<AttemptKey, StoredAttempt> stored =
        selectOwnAttempts(StoredAttempt.mergeListings(listings));
    List<TrialSummary> published =
        ResumeCheck.requirePublishedAttempts(
            context.directory(),
            stored.values().stream()
                .map(StoredAttempt::committedDigest)
                .filter(Objects::nonNull)
                .collect(Collectors.toSet()));
    published.forEach(
        trial ->
            trial
                .attempts()
                .forEach(
                    attempt ->
                        queue
                            .getFindings()
                            .addAttempt(queue.getTrial(trial.trialId()), attempt, 0)));
    ResumeCheck.requireShownFindings(context.directory(), stored.keySet());
    Map<Path, AttemptInfo> infos =
        ResumeCheck.readAttempts(context.directory(), context.identity());
    infos.forEach(
        (directory, info) -> ResumeCheck.requireAgents(directory, info, context.getFleet()));
    restoreOpenAttempts(manifests.loadManifest(), published, infos);
    unobserved.removeListedAgents(listings.keySet());
    Files.createDirectories(context.directory().resolve(AttemptKey.TRIALS_DIRECTORY_NAME));
    DurableFiles.sync(context.directory());
    for (AttemptInfo info : infos.values()) {
      unobserved.addAttempt(info);
      manifests.addOpenAttempt(info);
    }
    infos
        .entrySet()
        .removeIf(
            entry -> needsAdoption(entry.getKey(), stored.get(AttemptKey.of(entry.getValue()))));
    List<Map.Entry<Path, AttemptInfo>> attempts = List.copyOf(infos.entrySet());
    List<AttemptSummary> summaries =
        ParallelAnalysis.mapInputs(
            attempts, entry -> restoreSummary(entry.getKey(), entry.getValue()));
    for (int index = 0; index < attempts.size(); index++) {
      context.retention().restoreDecision(attempts.get(index).getKey());
      running.recordResult(AttemptKey.of(attempts.get(index).getValue()), summaries.get(index));
    }
    Map<String, CampaignManifest.Finding> unavailable = queue.listOmittedFindings();
    stored.keySet().forEach(key -> unavailable.remove(key.attemptId()));
    ResumeCheck.requireNoneOmitted(unavailable);
    Set<String> recordedIds = new HashSet<>();
    summaries.stream()
        .filter(summary -> summary.counts() != null)
        .forEach(summary -> recordedIds.add(summary.attemptId()));
    stored.forEach(
        (key, attempt) -> {
          if (attempt.committedDigest() != null) {
            recordedIds.add(key.attemptId());
          }
        });
    ResumeCheck.requireSealedRecordings(manifests.listSeals(), recordedIds.size());
    Set<String> availableIds = new HashSet<>();
    summaries.forEach(summary -> availableIds.add(summary.attemptId()));
    stored.values().stream()
        .filter(StoredAttempt::hasSegments)
        .forEach(attempt -> availableIds.add(attempt.plan().attemptId()));
    availableIds.addAll(recordedIds);
    ResumeCheck.requireSealedRounds(manifests.listSeals(), availableIds);
    adoptUncollected(listings);
  }

  /**
   * Adopts attempts from machines that were unreachable earlier. A committed recording replaces the
   * invalid recording that was written in its absence, and a round's finding is added to it.
   * Returns whether any attempt was adopted.
   */
  boolean adoptLateAttempts() throws IOException, InterruptedException {
    lateCollection.awaitRetry();
    if (running.countAttempts() > 0) {
      return true;
    }
    manifests.reloadFindings();
    long endNanos = System.nanoTime() + SETTLE_TIMEOUT.toNanos();
    while (true) {
      Map<Endpoint, List<AttemptListing>> listings = fetchListings();
      boolean unsettled = adoptUncollected(listings);
      if (running.countAttempts() > 0) {
        return true;
      }
      unobserved.removeListedAgents(listings.keySet());
      if (!unsettled || System.nanoTime() - endNanos > 0) {
        unobserved.logPendingAttempts();
        return false;
      }
      Thread.sleep(SETTLE_INTERVAL.toMillis());
    }
  }

  /** Keeps the trial pending exactly if the attempt's runner has left evidence uncollected. */
  void recordCompletion(AttemptKey key) throws IOException {
    unobserved.updateAttempt(
        AttemptInfo.readFrom(key.resolveDirectory(context.directory())).orElseThrow());
  }

  /** See {@link LateCollection#retryPendingAttempts}. */
  boolean retryPendingAttempts() throws IOException, InterruptedException {
    return lateCollection.retryPendingAttempts();
  }

  @Override
  public void close() {
    lateCollection.close();
  }

  List<String> listDeletableAttemptIds() {
    return listStoredAttempts().entrySet().stream()
        .filter(entry -> isDeletable(entry.getKey(), entry.getValue()))
        .map(entry -> entry.getKey().attemptId())
        .toList();
  }

  /** Deletes what the agents hold of collected attempts, except those with kept data. */
  void deleteAgentFiles() {
    Map<Endpoint, List<AttemptKey>> keysByAgent = new HashMap<>();
    listStoredAttempts()
        .forEach(
            (key, attempt) -> {
              if (isDeletable(key, attempt)) {
                for (Endpoint agent : attempt.agents()) {
                  keysByAgent.computeIfAbsent(agent, absent -> new ArrayList<>()).add(key);
                }
              }
            });
    Replies<Void> replies =
        context
            .getFleet()
            .callAgents(
                keysByAgent.keySet(),
                DELETE_TIMEOUT,
                (agent, client) ->
                    releaseAttempts(client.getApi(), keysByAgent.getOrDefault(agent, List.of())));
    if (!replies.failures().isEmpty()) {
      context.logLine(replies.describeFailures("Clean-up"));
    }
  }

  /**
   * Gives each open attempt of {@code manifest} a directory and an entry in {@code infos}. The
   * operator has discarded one that is {@code published} and has no directory.
   */
  private void restoreOpenAttempts(
      CampaignManifest manifest, List<TrialSummary> published, Map<Path, AttemptInfo> infos)
      throws IOException {
    Set<String> publishedIds =
        TrialSummary.listAttempts(published).stream()
            .map(AttemptSummary::attemptId)
            .collect(Collectors.toSet());
    for (CampaignManifest.OpenAttempt attempt : manifest.openAttempts()) {
      CampaignTrial trial = queue.getTrial(attempt.trialId());
      AttemptInfo info =
          new AttemptInfo(
              attempt.attemptId(),
              context.createLabels(trial, attempt.number()),
              trial.createAttemptSettings(attempt.number()),
              attempt.ledgerPlacement());
      Path directory = AttemptKey.of(info).resolveDirectory(context.directory());
      if (!publishedIds.contains(attempt.attemptId())
          && infos.putIfAbsent(directory, info) == null) {
        new AttemptDirectory(directory).markUnobserved();
        info.writeTo(directory);
      }
    }
  }

  private CompletableFuture<Void> releaseAttempts(AgentApi api, List<AttemptKey> keys) {
    CompletableFuture<Void> deletion = CompletableFuture.allOf();
    long generation = context.getFleet().getGeneration();
    for (AttemptKey key : keys) {
      deletion = deletion.thenCompose(previous -> api.deleteAttempt(generation, key.attemptId()));
    }
    return deletion;
  }

  /** Adoption also fetches the logs that a killed coordinator did not. */
  private static boolean needsAdoption(Path directory, @Nullable StoredAttempt stored) {
    return !Files.exists(directory.resolve(TrialFiles.RESULT))
        && stored != null
        && (stored.committedDigest() != null || !TrialFiles.hasOutcome(directory));
  }

  /** Runs on any thread, and changes only {@code directory}. */
  private AttemptSummary restoreSummary(Path directory, AttemptInfo info) throws IOException {
    boolean finished = Files.exists(directory.resolve(TrialFiles.RESULT));
    Optional<SummaryCache.Entry> cached = SummaryCache.findEntry(context.directory(), directory);
    if (finished && cached.isPresent()) {
      if (!DataFiles.describeRetention(directory).isEmpty()) {
        // The coordinator may have died between deciding to keep data and reporting that.
        TrialReport.writeHtml(directory, SummaryCache.loadResult(directory));
      }
      return cached.get().summary();
    }
    Path recordingDirectory = directory.resolve(TrialFiles.RECORDING);
    if (!TrialFiles.hasOutcome(directory)) {
      info.writeInvalidRecording(
          directory,
          new AttemptDirectory(directory).readAbort().orElse(InvalidityRules.COORDINATOR_EXIT),
          List.of());
    }
    TrialResult result = TrialAnalyzer.analyze(recordingDirectory);
    if (result.trial() == null) {
      throw new UsageException(
          "the recording in %s is damaged (%s), and a rerun could hide a loss; restore it, or delete that directory to fetch it again or to rerun a trial that lost nothing"
              .formatted(directory, result.reasonDetails().get(0)));
    }
    if (!finished) {
      TrialReport.write(directory, result);
    }
    return SummaryCache.addResult(context.directory(), directory, result);
  }

  /** Returns whether an attempt is pending only until a failing agent replies or is lost. */
  private boolean adoptUncollected(Map<Endpoint, List<AttemptListing>> listings)
      throws IOException {
    Map<AttemptKey, StoredAttempt> listed =
        selectOwnAttempts(StoredAttempt.mergeListings(listings));
    List<AttemptKey> stale = new ArrayList<>();
    Set<AttemptKey> unfinished = new HashSet<>();
    for (Map.Entry<AttemptKey, StoredAttempt> entry : listed.entrySet()) {
      AttemptKey key = entry.getKey();
      if (entry.getValue().active() && isCollected(key, entry.getValue())) {
        if (LateFindings.mayStillCommit(
            key.resolveDirectory(context.directory()), entry.getValue(), listings)) {
          unfinished.add(key);
        } else {
          stale.add(key);
        }
      }
    }
    stale.forEach(
        key -> createAgents(Objects.requireNonNull(listed.get(key))).stopAttempt(isKept(key)));
    // An attempt may have added a finding or its recording until it was stopped.
    Map<AttemptKey, StoredAttempt> stored = new HashMap<>(listed);
    if (!stale.isEmpty()) {
      // An agent that fails this listing keeps its attempts from the first one.
      listStoredAttempts()
          .forEach((key, attempt) -> stored.merge(key, attempt, StoredAttempt::updateWith));
    }
    Map<AttemptKey, AttemptInfo> invalid = new TreeMap<>(AttemptKey.ORDER);
    for (Map.Entry<AttemptKey, StoredAttempt> entry : stored.entrySet()) {
      AttemptKey key = entry.getKey();
      // An attempt that outlives this adoption too stays pending, so that the run can end.
      if (unfinished.contains(key) && readoptedKeys.add(key)) {
        running.adoptAttempt(entry.getValue());
      } else if (isCollected(key, entry.getValue())) {
        if (mayHoldFindings(key, entry.getValue())) {
          invalid.put(key, AttemptInfo.of(entry.getValue().plan()));
        }
      } else if (queue.findResult(key) == null || refetchedAttemptIds.add(key.attemptId())) {
        AttemptInfo info = AttemptInfo.of(entry.getValue().plan());
        unobserved.addAttempt(info);
        manifests.addOpenAttempt(info);
        running.adoptAttempt(entry.getValue());
      }
    }
    // This takes long, and the agents stop a running attempt that no coordinator polls.
    unobserved.listCollectableAttempts().forEach(info -> invalid.put(AttemptKey.of(info), info));
    boolean unsettled = false;
    for (Map.Entry<AttemptKey, AttemptInfo> entry : invalid.entrySet()) {
      unsettled |=
          lateCollection.collectAttempt(
              entry.getValue(), stored.get(entry.getKey()), listings.keySet());
    }
    return unsettled;
  }

  private boolean mayHoldFindings(AttemptKey key, StoredAttempt attempt) {
    return attempt.committedDigest() == null
        && (attempt.hasSegments() || attempt.abort() != null)
        && Objects.requireNonNull(queue.findResult(key)).counts() == null;
  }

  private AttemptAgents createAgents(StoredAttempt attempt) {
    return new AttemptAgents(context.getFleet(), attempt.plan().attemptId(), attempt.agents());
  }

  private boolean isCollected(AttemptKey key, StoredAttempt attempt) {
    AttemptSummary summary = queue.findResult(key);
    return summary != null && !attempt.hasRecordingBeyond(summary);
  }

  private boolean isDeletable(AttemptKey key, StoredAttempt attempt) {
    return isCollected(key, attempt) && queue.hasObservedResult(key) && !isKept(key);
  }

  private boolean isKept(AttemptKey key) {
    return DataRetention.isKept(key.resolveDirectory(context.directory()));
  }

  private Map<AttemptKey, StoredAttempt> listStoredAttempts() {
    return selectOwnAttempts(StoredAttempt.mergeListings(fetchListings()));
  }

  private Map<Endpoint, List<AttemptListing>> fetchListings() {
    return StoredAttempt.fetchListings(
        context.getFleet(), context.getFleet().listAgents(), context.identity().campaignId());
  }

  private Map<AttemptKey, StoredAttempt> selectOwnAttempts(Map<String, StoredAttempt> attempts) {
    return attempts.values().stream()
        .filter(context.identity()::ownsAttempt)
        .collect(
            Collectors.toMap(
                attempt -> AttemptKey.of(AttemptInfo.of(attempt.plan())), Function.identity()));
  }
}

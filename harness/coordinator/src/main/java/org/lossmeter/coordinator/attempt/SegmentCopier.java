package org.lossmeter.coordinator.attempt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.SegmentStore;
import org.lossmeter.coordinator.fleet.FailedCallException;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.recording.DamagedRecordingException;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.recording.history.SegmentIndex;
import org.lossmeter.recording.history.SegmentSource;
import org.lossmeter.rules.history.RunningFindings;

/**
 * Copies an attempt's history segments from its agents to its directory, and has the checker judge
 * them. Confined to one thread, except for {@link #getFindings}.
 */
final class SegmentCopier {
  /** The checker's result on the segments so far, for other programs. lossmeter never reads it. */
  static final String FINDINGS_DIRECTORY = "round-findings";

  /** A poll must return before the agents stop the attempt for lack of contact. */
  static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);

  /**
   * A resumed campaign has a backlog of every round of every attempt. Judging those at once would
   * leave no processor to the polls, so only a few threads do, for a time each.
   */
  private static final Semaphore BACKLOG_PERMITS =
      new Semaphore(Math.max(1, Runtime.getRuntime().availableProcessors() / 2));

  private static final Duration BACKLOG_TIME_SLICE = Duration.ofSeconds(3);
  private static final int MAX_UNTHROTTLED_ROUNDS = 2;
  private static final int COLLECTION_PASS_COUNT = 2;

  private final Semaphore backlogPermits;
  private final Executor executor;
  private final Path directory;
  private final EvidenceSource agents;
  private final RunningFindings checker = new RunningFindings();
  private final Map<Endpoint, Integer> copiedCounts = new HashMap<>();
  private @Nullable SegmentStore store;
  private boolean copiesDeleted;
  private CompletableFuture<Void> judgment = CompletableFuture.completedFuture(null);
  private volatile Findings findings = new Findings(List.of(), Set.of(), 0);

  /**
   * The findings of each round, without its lost writes, that {@code segmentCount} segments give.
   */
  record Findings(List<RoundFindings> rounds, Set<Integer> shortfallRounds, int segmentCount) {}

  /** The segments that {@code store} had at one time, while polls add further ones. */
  private record Snapshot(SegmentStore store, SegmentIndex index) implements SegmentSource {
    @Override
    public SegmentIndex getIndex() {
      return index;
    }

    @Override
    public Recording loadSegment(SegmentId id) {
      return store.loadSegment(id);
    }
  }

  SegmentCopier(Path attemptDirectory, EvidenceSource agents) {
    this(attemptDirectory, agents, BACKLOG_PERMITS, BlockingTasks.EXECUTOR);
  }

  SegmentCopier(
      Path attemptDirectory, EvidenceSource agents, Semaphore backlogPermits, Executor executor) {
    this.executor = executor;
    this.backlogPermits = backlogPermits;
    this.directory = attemptDirectory;
    this.agents = agents;
  }

  /** Copies what a running attempt has added. The next poll repeats a transfer that fails. */
  void copyNewSegments(Map<Endpoint, AttemptStatus> statuses) throws IOException {
    for (Map.Entry<Endpoint, AttemptStatus> status : statuses.entrySet()) {
      Endpoint agent = status.getKey();
      if (!copiesDeleted
          && copiedCounts.getOrDefault(agent, 0) < status.getValue().segmentCount()) {
        try {
          List<SegmentId> listedIds = agents.listSegments(agent);
          // A proposal counts only after the attempt's end.
          List<SegmentId> ids =
              listedIds.stream().filter(id -> id.kind() != SegmentId.Kind.PROPOSED).toList();
          for (SegmentId id : ids) {
            // A sealed segment can be too large for a poll, so it gets only one try.
            if (id.kind() != SegmentId.Kind.SEALED) {
              copySegment(agent, id, POLL_TIMEOUT);
            }
          }
          copiedCounts.put(agent, listedIds.size());
          for (SegmentId id : ids) {
            copySegment(agent, id, POLL_TIMEOUT);
          }
        } catch (FailedCallException e) {
          // Only collectSegments concludes that nothing is missing.
        }
      }
    }
  }

  /**
   * Has another thread update the findings, because an anomaly makes the checker judge all rounds
   * again. Waits for it only if this call started it, and at most for {@code timeout}.
   *
   * @throws CompletionException if the checker has failed
   */
  void judgeSegments(Duration timeout) throws IOException {
    Snapshot segments = new Snapshot(openStore(), openStore().getIndex());
    if (copiesDeleted || !judgment.isDone()) {
      return;
    }
    judgment.join();
    if (segments.index.countIds() > findings.segmentCount()) {
      judgment = CompletableFuture.runAsync(() -> updateFindings(segments), executor);
      judgment.copy().completeOnTimeout(null, timeout.toNanos(), TimeUnit.NANOSECONDS).join();
    }
  }

  /** Keeps the earlier findings until the checker has caught up. */
  private void updateFindings(Snapshot segments) {
    SegmentIndex index = segments.index;
    if (checker.countPendingRounds(index) <= MAX_UNTHROTTLED_ROUNDS) {
      writeFindings(checker.judgeNewSegments(segments));
    } else if (backlogPermits.tryAcquire()) {
      try {
        long endNanos = System.nanoTime() + BACKLOG_TIME_SLICE.toNanos();
        do {
          writeFindings(checker.judgeNewSegments(segments, 1));
        } while (checker.countPendingRounds(index) > 0 && System.nanoTime() - endNanos < 0);
      } finally {
        backlogPermits.release();
      }
    }
    if (checker.countPendingRounds(index) == 0) {
      findings =
          new Findings(checker.listFindings(), checker.listShortfallRounds(), index.countIds());
    }
  }

  private synchronized void writeFindings(List<RoundFindings> rounds) {
    if (copiesDeleted) {
      return;
    }
    for (RoundFindings round : rounds) {
      AdvisoryFiles.tryReplace(
          directory
              .resolve(FINDINGS_DIRECTORY)
              .resolve(String.format(Locale.ROOT, "round-%06d.json", round.number())),
          Json.toBytes(round));
    }
  }

  /**
   * Copies what is still missing after the attempt's end, and allows time for a large segment.
   * Returns the failure of each agent that may hold a segment which no other one has delivered.
   */
  Map<Endpoint, FailedCallException> collectSegments(Map<Endpoint, AttemptStatus> statuses)
      throws IOException {
    Map<Endpoint, FailedCallException> failures = new HashMap<>();
    List<Endpoint> sources =
        statuses.entrySet().stream()
            .filter(status -> status.getValue().segmentCount() > 0)
            .map(Map.Entry::getKey)
            .toList();
    // The second pass also skips the segments that later agents have delivered in the first.
    for (int pass = 0; pass < COLLECTION_PASS_COUNT; pass++) {
      failures.clear();
      for (Endpoint agent : sources) {
        try {
          for (SegmentId id : agents.listSegments(agent)) {
            copySegment(agent, id, AttemptAgents.TRANSFER_TIMEOUT);
          }
        } catch (FailedCallException e) {
          failures.put(agent, e);
        }
      }
      sources = List.copyOf(failures.keySet());
    }
    return failures;
  }

  Findings getFindings() {
    return findings;
  }

  /** Deletes the copies, which a committed recording supersedes. Later polls copy no more. */
  synchronized void deleteCopies() throws IOException {
    copiesDeleted = true;
    openStore().deleteFiles();
    FileUtils.deleteDirectory(directory.resolve(FINDINGS_DIRECTORY).toFile());
  }

  /** Skips a segment that the store does not need. */
  private void copySegment(Endpoint agent, SegmentId id, Duration timeout)
      throws IOException, FailedCallException {
    if (!openStore().getIndex().isNeeded(id)) {
      return;
    }
    Path download = new AttemptDirectory(directory).createStagingPath();
    try {
      agents.fetchSegment(agent, id, download, timeout);
      openStore().addFile(id, download);
    } catch (DamagedRecordingException e) {
      throw new FailedCallException(
          "Agent %s delivered a damaged %s: %s"
              .formatted(agent, id.formatFileName(), e.getMessage()));
    } finally {
      Files.deleteIfExists(download);
    }
  }

  private SegmentStore openStore() throws IOException {
    if (store == null) {
      store = new SegmentStore(directory);
    }
    return store;
  }
}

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
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.SegmentStore;
import org.lossmeter.recording.DamagedRecordingException;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.rules.history.RunningFindings;

/**
 * Copies an attempt's history segments from its agents to its directory, and has the checker judge
 * them. Confined to one thread, except for {@link #getFindings}.
 */
final class SegmentCopier {
  /** The checker's result on the segments so far, for other programs. lossmeter never reads it. */
  static final String FINDINGS_DIRECTORY = "round-findings";

  /** A poll must return before the agents stop the attempt for lack of contact. */
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);

  private final Path directory;
  private final AttemptAgents agents;
  private final RunningFindings checker = new RunningFindings();
  private final Map<Endpoint, Integer> copiedCounts = new HashMap<>();
  private @Nullable SegmentStore store;
  private volatile Findings findings = new Findings(List.of(), Set.of(), 0);

  /**
   * The findings of each round, without its lost writes, that {@code segmentCount} segments give.
   */
  record Findings(List<RoundFindings> rounds, Set<Integer> shortfallRounds, int segmentCount) {}

  SegmentCopier(Path attemptDirectory, AttemptAgents agents) {
    this.directory = attemptDirectory;
    this.agents = agents;
  }

  /** Copies what a running attempt has added, and updates the findings. */
  void followSegments(Map<Endpoint, AttemptStatus> statuses) throws IOException {
    copyNewSegments(statuses, POLL_TIMEOUT);
    int segmentCount = openStore().getIndex().countIds();
    if (segmentCount > findings.segmentCount()) {
      for (RoundFindings round : checker.judgeNewSegments(openStore())) {
        DurableFiles.replaceWithoutSync(
            Files.createDirectories(directory.resolve(FINDINGS_DIRECTORY))
                .resolve(String.format(Locale.ROOT, "round-%06d.json", round.number())),
            Json.toBytes(round));
      }
      findings = new Findings(checker.listFindings(), checker.listShortfallRounds(), segmentCount);
    }
  }

  /** Copies what is still missing after the attempt's end, and allows time for a large segment. */
  void collectSegments(Map<Endpoint, AttemptStatus> statuses) throws IOException {
    copiedCounts.clear();
    copyNewSegments(statuses, AttemptAgents.TRANSFER_TIMEOUT);
  }

  Findings getFindings() {
    return findings;
  }

  /** Deletes the copies, which a committed recording supersedes. Later polls copy no more. */
  void deleteCopies() throws IOException {
    openStore().deleteFiles();
    FileUtils.deleteDirectory(directory.resolve(FINDINGS_DIRECTORY).toFile());
  }

  private void copyNewSegments(Map<Endpoint, AttemptStatus> statuses, Duration timeout)
      throws IOException {
    for (Map.Entry<Endpoint, AttemptStatus> status : statuses.entrySet()) {
      Endpoint agent = status.getKey();
      if (copiedCounts.getOrDefault(agent, 0) < status.getValue().segmentCount()) {
        copiedCounts.put(agent, copyFromAgent(agent, timeout));
      }
    }
  }

  /** Returns the number of the agent's segments that no later poll needs to fetch. */
  private int copyFromAgent(Endpoint agent, Duration timeout) throws IOException {
    int doneCount = 0;
    for (SegmentId id : agents.listSegments(agent)) {
      if (openStore().getIndex().isNeeded(id)
          && !copySegment(agent, id, timeout)
          // A sealed segment can be too large for a poll.
          && id.kind() != SegmentId.Kind.SEALED) {
        break;
      }
      doneCount++;
    }
    return doneCount;
  }

  /** Returns false if the agent delivered no intact copy in time. */
  private boolean copySegment(Endpoint agent, SegmentId id, Duration timeout) throws IOException {
    Path download = new AttemptDirectory(directory).createStagingPath();
    try {
      if (!agents.fetchSegment(agent, id, download, timeout)) {
        return false;
      }
      openStore().addFile(id, download);
      return true;
    } catch (DamagedRecordingException damaged) {
      return false;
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

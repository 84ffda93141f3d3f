package org.lossmeter.agent.service;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.commons.io.FileUtils;
import org.lossmeter.agent.AgentOptions;
import org.lossmeter.agent.attempt.Attempt;
import org.lossmeter.agent.attempt.AttemptFiles;
import org.lossmeter.agent.attempt.CleanupFailures;
import org.lossmeter.agent.attempt.ClusterReservations;
import org.lossmeter.agent.attempt.OfflineAttempts;
import org.lossmeter.agent.process.ClassArchive;
import org.lossmeter.agent.process.LedgerHosts;
import org.lossmeter.agent.process.OrphanWatchdog;
import org.lossmeter.agent.process.SharedUsage;
import org.lossmeter.control.KeptData;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.settings.AttemptPlan;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The attempts in an agent's data directory. Thread-safe. */
public final class AttemptRegistry {
  private static final Logger LOGGER = LoggerFactory.getLogger(AttemptRegistry.class);

  private final AgentContext context;
  private final Path directory;
  private final Map<String, Attempt> attempts = new ConcurrentHashMap<>();

  /** Loads the attempts of earlier agents and kills the processes that those left behind. */
  public AttemptRegistry(AgentOptions options, EventLoopGroup group) throws IOException {
    OrphanWatchdog watchdog = new OrphanWatchdog(options.dataDirectory().resolve("processes"));
    this.context =
        new AgentContext(
            options,
            group,
            watchdog,
            new LedgerHosts(watchdog),
            SharedUsage.ofCurrentProcess(),
            new ClusterReservations(),
            new CleanupFailures());
    this.directory =
        Files.createDirectories(options.dataDirectory().resolve(OfflineAttempts.DIRECTORY_NAME));
    for (String attemptId : new OfflineAttempts(options.dataDirectory()).listAttemptIds()) {
      recoverAttempt(attemptId);
    }
  }

  synchronized Attempt addAttempt(String attemptId) throws IOException {
    if (!attemptId.matches(OfflineAttempts.ID_PATTERN) || attempts.containsKey(attemptId)) {
      throw new IOException(
          "attemptId \"" + attemptId + "\" is in use or is not 16 hexadecimal digits");
    }
    Attempt attempt =
        new Attempt(attemptId, new AttemptFiles(directory.resolve(attemptId)), context);
    attempts.put(attemptId, attempt);
    return attempt;
  }

  Optional<Attempt> findAttempt(String attemptId) {
    return Optional.ofNullable(attempts.get(attemptId));
  }

  Attempt getAttempt(String attemptId) throws IOException {
    return findAttempt(attemptId)
        .orElseThrow(() -> new IOException("this agent has no attempt " + attemptId));
  }

  void stopAttempt(String attemptId, boolean keepData) throws IOException {
    Attempt attempt = attempts.get(attemptId);
    if (attempt != null) {
      boolean classesLoaded =
          attempt.getStatus().processes().stream().anyMatch(ProcessStatus::ready);
      attempt.stopAttempt(keepData);
      if (classesLoaded) {
        ClassArchive.finishTraining();
      }
    }
  }

  void deleteAttempt(String attemptId) throws IOException {
    stopAttempt(attemptId, false);
    if (findAttempt(attemptId).filter(Attempt::isCleanupPending).isPresent()) {
      throw new IOException("attempt " + attemptId + " has yet to run its cleanup_hook");
    }
    attempts.remove(attemptId);
    // A set-up that failed on a full disk may have left a directory without an entry.
    if (attemptId.matches(OfflineAttempts.ID_PATTERN)) {
      FileUtils.deleteDirectory(directory.resolve(attemptId).toFile());
    }
  }

  ClusterReservations getClusterReservations() {
    return context.clusterReservations();
  }

  CleanupFailures getCleanupFailures() {
    return context.cleanupFailures();
  }

  /** Stops the attempts on the cluster, and returns whether none awaits its clean-up. */
  boolean cleanUpCluster(String clusterName) throws IOException {
    boolean cleanedUp = true;
    for (Attempt attempt : listAttempts()) {
      AttemptPlan plan = attempt.getListing().plan();
      if (plan != null
          && clusterName.equals(plan.settings().database().cluster())
          && (attempt.isActive() || attempt.isCleanupPending())) {
        attempt.stopAttempt(/* keepData= */ true);
        cleanedUp &= !attempt.isCleanupPending();
      }
    }
    return cleanedUp;
  }

  /** Measures the stopped attempts that meet {@code condition}, and returns the newest first. */
  List<KeptData> listKeptData(Predicate<Attempt> condition) {
    return listAttempts().stream()
        .filter(attempt -> !attempt.isActive() && condition.test(attempt))
        .map(Attempt::measureFiles)
        .sorted(Comparator.comparing(KeptData::age))
        .toList();
  }

  /**
   * Keeps the newest data that fits the limit, and returns the attempts whose data it deleted. It
   * deletes no recording or log, which may be the only copy.
   */
  List<String> applyDataLimit() throws IOException {
    List<String> prunedIds = new ArrayList<>();
    long remainingBytes = context.options().dataLimitBytes();
    for (KeptData data : listKeptData(attempt -> !attempt.isAwaitingRetention())) {
      Attempt attempt = attempts.get(data.attemptId());
      if (data.dataBytes() <= remainingBytes) {
        remainingBytes -= data.dataBytes();
      } else if (attempt != null) {
        attempt.retainData(Set.of());
        prunedIds.add(data.attemptId());
        LOGGER.warn(
            "deleted {} bytes of data of attempt {} for --data-limit",
            data.dataBytes(),
            data.attemptId());
      }
    }
    return prunedIds;
  }

  public List<Attempt> listAttempts() {
    return List.copyOf(attempts.values());
  }

  /**
   * Kills all processes. Running attempts keep their data if the next agent resumes them; otherwise
   * they are stopped and it is deleted.
   */
  public void shutDownAttempts() throws IOException {
    try {
      BlockingTasks.runAll(listAttempts().stream().map(attempt -> () -> shutDownAttempt(attempt)));

    } finally {
      ClassArchive.stopDump();
      context.watchdog().close();
      context.clusterReservations().cancelReservations();
    }
  }

  private void shutDownAttempt(Attempt attempt) throws IOException {
    if (attempt.isResumable() || !attempt.isActive()) {
      // For an inactive attempt, this only waits for a stop that is still deleting its data.
      attempt.suspendAttempt();
    } else {
      attempt.stopAttempt(false);
    }
    attempt.cancelCleanupRetry();
  }

  /** One damaged attempt must not keep the agent from serving the recordings of all others. */
  private void recoverAttempt(String attemptId) throws IOException {
    Attempt attempt = addAttempt(attemptId);
    try {
      attempt.recoverFromDisk();
    } catch (IOException | RuntimeException e) {
      LOGGER.warn("attempt {} cannot be resumed; its files are kept", attemptId, e);
      attempt.suspendAttempt();
    }
  }
}

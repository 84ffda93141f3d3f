package org.lossmeter.agent.process;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Counts the exits of a server that its supervisor did not request. Thread-safe. */
final class SupervisedServer {
  /** A supervisor logs its own restart only after it has started the next server. */
  static final Duration RESTART_TIMEOUT = Duration.ofSeconds(5);

  private record Instance(ProcessHandle permanentChild, String serverPid) {}

  private final SupervisorLog log;
  private @Nullable Instance instance;
  private @Nullable Long exitNanos;
  private long exitCount;

  SupervisedServer(SupervisorLog log) {
    this.log = log;
  }

  /**
   * Records a sample of the supervisor's descendants.
   *
   * @param lastSample true if no sample follows, so an exit cannot await {@link #RESTART_TIMEOUT}
   */
  synchronized void recordSample(List<ProcessHandle> handles, long nowNanos, boolean lastSample) {
    boolean running = instance != null && instance.permanentChild().isAlive();
    Instance latest = running ? instance : findInstance(handles).orElse(null);
    log.readNewLines();
    if (instance != null && !running && !log.isExitExpected(instance.serverPid())) {
      if (exitNanos == null) {
        exitNanos = nowNanos;
      }
      boolean childReplaced = latest != null && latest.serverPid().equals(instance.serverPid());
      if (!childReplaced && !lastSample && nowNanos - exitNanos < RESTART_TIMEOUT.toNanos()) {
        return;
      }
      exitCount++;
    }
    instance = latest;
    exitNanos = null;
  }

  /** The log also shows the crash of a server that no sample has seen, so one may count twice. */
  synchronized long countUnplannedExits() {
    return exitCount + log.getCrashCount();
  }

  /** Returns whether the supervisor had stopped its server at the last sample. */
  boolean isStopped() {
    return log.isServerStopped();
  }

  private Optional<Instance> findInstance(List<ProcessHandle> handles) {
    return findByTitle(handles, log.getPatterns().startedChildTitle())
        .flatMap(unused -> findByTitle(handles, log.getPatterns().permanentChildTitle()))
        .flatMap(
            child ->
                child
                    .parent()
                    .flatMap(OsProcesses::findNamespacePid)
                    .map(pid -> new Instance(child, pid)));
  }

  private static Optional<ProcessHandle> findByTitle(List<ProcessHandle> handles, Pattern title) {
    return handles.stream()
        .filter(
            handle ->
                ProcessStat.readFile(ProcessStat.getDirectory(handle).resolve("cmdline"))
                    .filter(title.asPredicate())
                    .isPresent())
        .findFirst();
  }
}

package org.lossmeter.agent.process;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.commons.io.file.PathUtils;
import org.lossmeter.common.Durations;
import org.lossmeter.common.fact.HookReport;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.process.ProcessGroups;
import org.lossmeter.settings.AttachedCluster;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.action.HookedAction;
import org.slf4j.LoggerFactory;

/** Runs one attempt's hooks, whose command lines come from the local configuration. Thread-safe. */
public final class HookRunner {
  private static final Duration CLEANUP_TIMEOUT = Duration.ofMinutes(2);

  /** Other names could change what a hook executes; LOSSMETER_OPTS, for one, holds JVM options. */
  private static final Set<String> VARIABLE_NAMES =
      Set.of(
          "step",
          "targets",
          "addresses",
          "cluster",
          "action",
          "peers",
          "peer_addresses",
          "primary",
          "primary_address",
          "signal",
          "direction",
          "delay_millis",
          "bandwidth",
          "share");

  private static final String LOG_HINT = "; see hooks/output.log";

  private static final Duration OUTPUT_POLL_INTERVAL = Duration.ofMillis(20);

  private final String attemptId;
  private final Path logFile;
  private final OrphanWatchdog watchdog;
  private final Consumer<String> reportListener;
  private final List<ProcessTree> startedHooks = new ArrayList<>();

  /** The latest run of each restore's hook, by its step. */
  private final Map<String, CompletableFuture<Void>> restores = new ConcurrentHashMap<>();

  private boolean stopped;

  /** {@code reportListener} gets the step of each hook that prints {@link HookReport#LINE}. */
  public HookRunner(
      String attemptId, Path logFile, OrphanWatchdog watchdog, Consumer<String> reportListener) {
    this.reportListener = reportListener;
    this.attemptId = attemptId;
    this.logFile = logFile;
    this.watchdog = watchdog;
  }

  /**
   * Waits for a hook or a cluster's action, and throws unless it exits with code 0. After {@code
   * timeout}, kills it with its process group. A restore that is repeated, as after a failure of
   * the harness, shares the earlier run of its hook unless that failed: another run would discard a
   * rebuild.
   */
  public void runHook(
      LocalConfiguration configuration,
      String requestedHook,
      Map<String, String> variables,
      Duration timeout)
      throws IOException {
    String hook = resolveHook(configuration, requestedHook, variables);
    if (!requestedHook.equals(AttachedCluster.ACTION_PREFIX + HookedAction.RESTORE)) {
      runProcess(configuration, hook, variables, timeout);
      return;
    }
    restores
        .compute(
            variables.getOrDefault("step", ""),
            (step, earlier) ->
                earlier == null || earlier.isCompletedExceptionally()
                    ? BlockingTasks.runAsync(
                        () -> runProcess(configuration, hook, variables, timeout))
                    : earlier)
        .join();
  }

  /** Returns whether the {@code restore} hook may have changed a node after {@code round}. */
  public boolean hasStartedRestore(int round) {
    return restores.containsKey(HookedAction.formatRestoreStep(round));
  }

  private void runProcess(
      LocalConfiguration configuration,
      String hook,
      Map<String, String> variables,
      Duration timeout)
      throws IOException {
    List<String> command = configuration.hooks().get(hook);
    if (command == null) {
      throw new IOException("the local configuration has no hook \"" + hook + "\"");
    }
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("LOSSMETER_ATTEMPT", attemptId);
    for (Map.Entry<String, String> variable : variables.entrySet()) {
      if (!VARIABLE_NAMES.contains(variable.getKey())) {
        throw new IOException("\"" + variable.getKey() + "\" is not a hook variable");
      }
      String name = "LOSSMETER_" + variable.getKey().toUpperCase(Locale.ROOT);
      builder.environment().put(name, variable.getValue());
    }
    long outputOffset = Files.exists(logFile) ? Files.size(logFile) : 0;
    ProcessTree tree = startHook(builder);
    Process process = tree.getRoot();
    AtomicBoolean timedOut = new AtomicBoolean();
    BlockingTasks.scheduleTask(
        "the timeout of hook " + hook,
        timeout,
        () -> {
          if (process.isAlive()) {
            timedOut.set(true);
            tree.killMembers();
            ProcessGroups.killGroup(process);
          }
        });
    process.getOutputStream().close();
    if (awaitReport(process, outputOffset)) {
      reportListener.accept(variables.getOrDefault("step", ""));
    }
    int exitCode = process.onExit().join().exitValue();
    if (exitCode != 0) {
      throw new IOException(
          "hook \"%s\" %s%s"
              .formatted(
                  hook,
                  timedOut.get()
                      ? "was killed after " + Durations.format(timeout)
                      : "exited with code " + exitCode,
                  LOG_HINT));
    }
  }

  private static String resolveHook(
      LocalConfiguration configuration, String hook, Map<String, String> variables) {
    AttachedCluster cluster = configuration.clusters().get(variables.getOrDefault("cluster", ""));
    return cluster != null && hook.startsWith(AttachedCluster.ACTION_PREFIX)
        ? cluster
            .actions()
            .getOrDefault(hook.substring(AttachedCluster.ACTION_PREFIX.length()), hook)
        : hook;
  }

  /**
   * Returns whether {@code process} prints {@link HookReport#LINE} before it exits. Its output is a
   * file, because a pipe would end a background job that outlives it.
   */
  private boolean awaitReport(Process process, long outputOffset) throws IOException {
    try (InputStream output = new BufferedInputStream(Files.newInputStream(logFile))) {
      output.skipNBytes(outputOffset);
      StringBuilder line = new StringBuilder();
      for (boolean running = true; running; ) {
        running = !process.waitFor(OUTPUT_POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        for (int next = output.read(); next >= 0; next = output.read()) {
          if (next != '\n') {
            line.append((char) next);
          } else if (isReport(line)) {
            return true;
          } else {
            line.setLength(0);
          }
        }
      }
      return isReport(line);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while a hook was running");
    }
  }

  private static boolean isReport(StringBuilder line) {
    return line.toString().strip().equals(HookReport.LINE);
  }

  /**
   * Runs the attached cluster's {@code cleanup_hook}, if any, also after {@link #stopHooks}.
   * Returns its failure, or the empty string.
   */
  public String runCleanupHook(LocalConfiguration configuration, TrialSettings settings) {
    AttachedCluster cluster = configuration.findCluster(settings).orElse(null);
    if (cluster == null || cluster.cleanupHook() == null) {
      return "";
    }
    HookRunner runner = new HookRunner(attemptId, logFile, watchdog, step -> {});
    try {
      runner.runHook(
          configuration,
          cluster.cleanupHook(),
          Map.of("cluster", String.valueOf(settings.database().cluster())),
          CLEANUP_TIMEOUT);
      return "";
    } catch (IOException e) {
      LoggerFactory.getLogger(HookRunner.class)
          .warn("The cleanup_hook of attempt {} failed: {}", attemptId, e.getMessage());
      return "the cleanup_hook of attempt %s failed: %s"
          .formatted(attemptId, String.valueOf(e.getMessage()).replace(LOG_HINT, ""));
    }
  }

  /** Kills the hooks that are still running, and refuses new ones. */
  public synchronized void stopHooks() {
    stopped = true;
    startedHooks.forEach(ProcessTree::killMembers);
  }

  private synchronized ProcessTree startHook(ProcessBuilder builder) throws IOException {
    if (stopped) {
      throw new IOException("attempt " + attemptId + " has been stopped");
    }
    PathUtils.createParentDirectories(logFile);
    builder.redirectErrorStream(true).redirectOutput(Redirect.appendTo(logFile.toFile()));
    ProcessTree tree = ProcessTree.startGroup(builder, watchdog);
    startedHooks.add(tree);
    return tree;
  }
}

package org.lossmeter.agent.process;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.process.Libc;
import org.lossmeter.process.ProcessGroups;
import org.lossmeter.settings.Signal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A child process and its descendants, including those whose parent has exited. The root does not
 * outlive the agent, and the descendants do not outlive the root. Thread-safe.
 */
final class ProcessTree implements ProcessSet {
  /**
   * The kernel kills a child, even a stopped one, when its parent dies. That parent is the thread
   * that started it, so one permanent thread starts them all.
   */
  private static final ExecutorService PARENT_THREAD =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("process-parent", true));

  static final List<String> KILL_WITH_PARENT = List.of("setpriv", "--pdeathsig", "KILL");

  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(3);
  private static final Logger LOGGER = LoggerFactory.getLogger(ProcessTree.class);

  private final Process root;
  private final boolean hasDescendants;
  private final @Nullable TreeTag tag;
  private final OrphanWatchdog watchdog;
  private final Set<ProcessHandle> members = new LinkedHashSet<>();
  private final CompletableFuture<Void> exit;

  private ProcessTree(
      Process root, boolean hasDescendants, @Nullable TreeTag tag, OrphanWatchdog watchdog) {
    this.root = root;
    this.tag = tag;
    this.hasDescendants = hasDescendants;
    this.watchdog = watchdog;
    addMember(root.toHandle());
    try {
      if (tag != null) {
        watchdog.registerTag(tag);
      }
    } catch (IOException e) {
      LOGGER.warn("cannot register the tag of process {}: {}", root.pid(), e.toString());
    }
    exit = root.onExit().thenRunAsync(this::removeMembers, BlockingTasks.EXECUTOR);
  }

  /**
   * Starts the command of {@code builder}.
   *
   * @param hasDescendants false for a program that never forks, which saves scans of {@code /proc}
   */
  static ProcessTree startTree(
      ProcessBuilder builder, boolean hasDescendants, OrphanWatchdog watchdog) throws IOException {
    TreeTag tag = hasDescendants ? TreeTag.createTag().orElse(null) : null;
    List<String> prefix = new ArrayList<>(tag == null ? List.of() : tag.buildPrefix());
    prefix.addAll(KILL_WITH_PARENT);
    return new ProcessTree(startCommand(prefix, builder), hasDescendants, tag, watchdog);
  }

  /**
   * Like {@link #startTree}, for a hook. Nobody samples its descendants, and a daemon that it
   * starts may outlive it.
   */
  static ProcessTree startGroup(ProcessBuilder builder, OrphanWatchdog watchdog)
      throws IOException {
    return new ProcessTree(
        startCommand(ProcessGroups.KILL_GROUP_WITH_PARENT, builder),
        /* hasDescendants= */ true,
        /* tag= */ null,
        watchdog);
  }

  private static Process startCommand(List<String> prefix, ProcessBuilder builder)
      throws IOException {
    builder.command(Stream.concat(prefix.stream(), builder.command().stream()).toList());
    try {
      return PARENT_THREAD.submit(builder::start).get();
    } catch (ExecutionException | InterruptedException e) {
      throw new IOException("cannot start a process: " + e.getMessage(), e);
    }
  }

  @Override
  public Process getRoot() {
    return root;
  }

  /** Returns the live members, the root first. */
  synchronized List<ProcessHandle> listHandles() {
    if (hasDescendants && root.isAlive()) {
      root.descendants().forEach(this::addMember);
    }
    if (tag != null) {
      for (ProcessHandle orphan : tag.listOrphans()) {
        addMember(orphan);
        addDescendants(orphan);
      }
    }
    return members.stream().filter(ProcessHandle::isAlive).toList();
  }

  /**
   * Like {@link #listHandles}, without a scan of all the machine's processes. It may miss a new
   * member while another one exits, or whose parent has exited, so it suits periodic samples but
   * not signals.
   */
  @Override
  public synchronized List<ProcessHandle> sampleHandles() {
    if (!ProcessStat.HAS_CHILD_LISTS) {
      return listHandles();
    }
    if (hasDescendants) {
      addDescendants(root.toHandle());
    }
    return members.stream().filter(ProcessHandle::isAlive).toList();
  }

  private void addDescendants(ProcessHandle parent) {
    for (ProcessHandle child : ProcessStat.listChildren(parent)) {
      addMember(child);
      addDescendants(child);
    }
  }

  /**
   * Returns the members that get {@code signal}. As in a container, the first process of a PID
   * namespace alone gets SIGTERM, and shuts down the others.
   */
  @Override
  public List<ProcessHandle> listRecipients(Signal signal) {
    List<ProcessHandle> handles = listHandles();
    return handles.stream()
        .filter(handle -> signal == Signal.TERM && OsProcesses.isNamespaceInit(handle))
        .findFirst()
        .map(List::of)
        .orElse(handles);
  }

  /**
   * Returns the member with the most children, and the first of several. That is the root, unless
   * it is a wrapper script that runs the server without exec. A member with several children in the
   * root's process group is preferred, because a failover tool's daemon has a group of its own.
   */
  @Override
  public ProcessHandle findForkingServer() {
    List<ProcessHandle> handles = listHandles();
    List<ProcessHandle> parents =
        handles.stream().flatMap(handle -> handle.parent().stream()).toList();
    ToIntFunction<ProcessHandle> childCount = handle -> Collections.frequency(parents, handle);
    int rootGroup = Libc.getpgid(Math.toIntExact(root.pid()));
    return handles.stream()
        .max(
            Comparator.comparing(
                    (ProcessHandle handle) ->
                        childCount.applyAsInt(handle) > 1
                            && Libc.getpgid(Math.toIntExact(handle.pid())) == rootGroup)
                .thenComparingInt(childCount))
        .orElse(root.toHandle());
  }

  @Override
  public long readCpuNanos() {
    return sampleHandles().stream()
        .flatMap(handle -> ProcessStat.readProcess(handle).stream())
        .mapToLong(stat -> stat.cpuNanos() + stat.childCpuNanos())
        .sum();
  }

  @Override
  public long readPeakResidentBytes() {
    return OsProcesses.readPeakResidentBytes(root.toHandle());
  }

  @Override
  public void killMembers() {
    listHandles().forEach(ProcessHandle::destroyForcibly);
  }

  /** Completes when the root has exited and its descendants have been killed. */
  @Override
  public CompletableFuture<Void> awaitExit() {
    return exit.copy();
  }

  private void addMember(ProcessHandle handle) {
    try {
      if (members.add(handle)) {
        watchdog.registerProcess(handle);
      }
    } catch (IOException e) {
      LOGGER.warn("cannot register process {} with the orphan watchdog: {}", handle, e.toString());
    }
  }

  private synchronized void removeMembers() {
    killMembers();
    try {
      // Members that outlast the timeout stay registered.
      if (OsProcesses.waitForThreads(members, ProcessStat::hasExited, EXIT_TIMEOUT)) {
        for (ProcessHandle member : members) {
          watchdog.unregisterProcess(member);
        }
        members.clear();
        if (tag != null) {
          watchdog.unregisterTag(tag);
        }
      }
    } catch (IOException e) {
      LOGGER.warn("cannot unregister the processes {} from the orphan watchdog", members, e);
    }
  }
}

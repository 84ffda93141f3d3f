package org.lossmeter.agent.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.IOUtils;
import org.lossmeter.common.Json;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.process.LineMultiplexer;
import org.lossmeter.process.RoleHost;
import org.lossmeter.settings.Signal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The agent's side of a {@link RoleHost}, which ends with its last instance. Thread-safe. */
final class HostProcess {
  /** Limits the number of attempts that one crash affects. */
  static final int MAX_INSTANCE_COUNT = 32;

  /** While an instance closes, the host is killed if it takes longer than this to answer a ping. */
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(10);

  private static final int KILLED_EXIT_CODE = 137;
  private static final int FAILED_EXIT_CODE = 1;
  private static final Logger LOGGER = LoggerFactory.getLogger(HostProcess.class);

  private final ProcessTree tree;
  private final LineMultiplexer multiplexer;
  private final Set<Instance> instances = new HashSet<>();
  private final SharedUsage usage;
  private long nextChannelId;
  private boolean killed;
  private boolean exited;

  HostProcess(ProcessTree tree) {
    this.tree = tree;
    usage = new SharedUsage(tree::readCpuNanos, tree::readPeakResidentBytes);
    multiplexer = new LineMultiplexer(tree.getRoot().getOutputStream());
  }

  synchronized boolean hasEnded() {
    return killed || !tree.getRoot().isAlive();
  }

  /** Returns empty if the host is full, has ended, or was stopped by a signal. */
  synchronized Optional<ProcessSet> tryStartInstance(RoleHost.Launch launch) {
    return hasEnded() || isStopped() || instances.size() >= MAX_INSTANCE_COUNT
        ? Optional.empty()
        : Optional.of(startInstance(launch));
  }

  /** If the host has exited, the new instance exits too. */
  synchronized ProcessSet startInstance(RoleHost.Launch launch) {
    Instance instance = new Instance(multiplexer.openChannel(nextChannelId));
    instances.add(instance);
    instance.share.setActive(true);
    new PrintStream(instance.getOutputStream(), false, UTF_8)
        .println(new String(Json.toBytes(launch), UTF_8));
    instance
        .channel
        .awaitPeerClose()
        .thenRunAsync(() -> handleClose(instance), BlockingTasks.EXECUTOR);
    if (nextChannelId++ == 0) {
      new DefaultThreadFactory("host-reader", true).newThread(this::readOutput).start();
    }
    if (exited) {
      handleExit();
    }
    return instance;
  }

  private void readOutput() {
    try {
      multiplexer.dispatchUntilEnd(tree.getRoot().getInputStream(), channel -> {});
    } catch (IOException e) {
      LOGGER.debug("The output of process {} was closed", tree.getRoot().pid(), e);
    }
    killHost();
    tree.awaitExit().thenRun(this::handleExit);
  }

  private synchronized void handleExit() {
    exited = true;
    int exitCode = tree.getRoot().exitValue();
    // An instance's exit handler may start the next one, and must not run under this lock.
    instances.forEach(
        instance -> instance.exit.completeAsync(() -> exitCode, BlockingTasks.EXECUTOR));
    instances.clear();
  }

  /**
   * The last instance ends with the host. Any other that the agent has not ended failed to start.
   */
  private void handleClose(Instance instance) {
    boolean last;
    int exitCode;
    synchronized (this) {
      instance.share.setActive(false);
      instances.remove(instance);
      exitCode = instance.closeRequested ? KILLED_EXIT_CODE : FAILED_EXIT_CODE;
      last = instances.isEmpty();
      if (last) {
        killHost();
      }
    }
    instance.closeChannel();
    (last ? tree.awaitExit() : CompletableFuture.allOf())
        .thenRun(() -> instance.exit.complete(exitCode));
  }

  private synchronized void endInstance(Instance instance) {
    if (!instances.contains(instance) || instance.closeRequested) {
      return;
    }
    instance.closeRequested = true;
    if (isStopped() || instances.stream().allMatch(other -> other.closeRequested)) {
      killHost();
      return;
    }
    instance.closeChannel();
    scheduleCloseCheck(instance, CompletableFuture.allOf());
  }

  /** An instance that waits for a stalled disk must not cost the others their host. */
  private void scheduleCloseCheck(Instance instance, CompletableFuture<Void> lastPing) {
    BlockingTasks.scheduleTask(
        "checking a ledger host",
        PING_TIMEOUT,
        () -> {
          if (!instance.isAlive()) {
            return;
          }
          if (lastPing.isDone()) {
            scheduleCloseCheck(instance, sendPing());
          } else {
            killHost();
          }
        });
  }

  private synchronized CompletableFuture<Void> sendPing() {
    LineMultiplexer.Channel channel = multiplexer.openChannel(nextChannelId++);
    try (PrintStream output = new PrintStream(channel.getOutput(), false, UTF_8)) {
      output.println(RoleHost.PING_LINE);
    }
    return channel.awaitPeerClose();
  }

  private synchronized void killHost() {
    usage.divideCpuTime();
    killed = true;
    tree.killMembers();
  }

  private boolean isStopped() {
    return OsProcesses.isStopped(tree.getRoot().toHandle());
  }

  /** An instance as a process. Its PID and signals are the host's. */
  private final class Instance extends Process implements ProcessSet {
    final LineMultiplexer.Channel channel;
    final CompletableFuture<Integer> exit = new CompletableFuture<>();
    final SharedUsage.Share share = usage.createShare();
    boolean closeRequested;

    Instance(LineMultiplexer.Channel channel) {
      this.channel = channel;
    }

    void closeChannel() {
      IOUtils.closeQuietly(channel.getOutput());
    }

    @Override
    public Process getRoot() {
      return this;
    }

    @Override
    public List<ProcessHandle> sampleHandles() {
      return isAlive() ? tree.sampleHandles() : List.of();
    }

    @Override
    public List<ProcessHandle> listRecipients(Signal signal) {
      return sampleHandles();
    }

    @Override
    public ProcessHandle findForkingServer() {
      return toHandle();
    }

    @Override
    public long readCpuNanos() {
      return share.readCpuNanos();
    }

    @Override
    public long readPeakResidentBytes() {
      return share.readPeakResidentBytes();
    }

    @Override
    public void killMembers() {
      endInstance(this);
    }

    @Override
    public CompletableFuture<Void> awaitExit() {
      return CompletableFuture.allOf(exit);
    }

    @Override
    public OutputStream getOutputStream() {
      return channel.getOutput();
    }

    @Override
    public InputStream getInputStream() {
      return channel.getInput();
    }

    @Override
    public InputStream getErrorStream() {
      return InputStream.nullInputStream();
    }

    @Override
    public ProcessHandle toHandle() {
      return tree.getRoot().toHandle();
    }

    @Override
    public boolean isAlive() {
      return !exit.isDone();
    }

    @Override
    public int waitFor() {
      return exit.join();
    }

    @Override
    public int exitValue() {
      if (isAlive()) {
        throw new IllegalThreadStateException("the instance has not exited");
      }
      return exit.join();
    }

    @Override
    public void destroy() {
      killMembers();
    }
  }
}

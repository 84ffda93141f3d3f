package org.lossmeter.database.server;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.IoFutures;
import org.lossmeter.database.runtime.BackgroundWorker;
import org.lossmeter.database.runtime.IoTask;
import org.lossmeter.database.runtime.Scheduler;
import org.lossmeter.network.EventLoops;

/**
 * The threads of a database process: one event loop that owns the node and its connections,
 * background workers for blocking disk calls, and export loops that start on first use.
 */
public final class ServerLoop implements Scheduler, AutoCloseable {
  private static final int MAX_EXPORT_THREADS = 8;
  private static final long PROBE_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private volatile BooleanSupplier inputCanWait = () -> false;
  private final EventLoopGroup group =
      EventLoops.createPacedGroup("database", () -> inputCanWait.getAsBoolean());
  private final EventLoop eventLoop = group.next();
  private final List<ExecutorService> executors = new CopyOnWriteArrayList<>();
  private final List<ThreadWorker> workers = new CopyOnWriteArrayList<>();
  private final ArrayDeque<ClientConnection> connectionsToResume = new ArrayDeque<>();
  private final ArrayDeque<ClientConnection> writers = new ArrayDeque<>();
  private final boolean groupCommitEnabled;
  private final Set<ClientConnection> probeConnections = new CopyOnWriteArraySet<>();
  private volatile @Nullable EventLoopGroup exportGroup;
  private volatile boolean stopped;
  private long lastProbePollNanos = System.nanoTime();
  private int taskDepth;

  public ServerLoop(boolean groupCommitEnabled) {
    this.groupCommitEnabled = groupCommitEnabled;
  }

  /** Leaves the sockets unread until the next timer while {@code condition} holds. */
  public void deferInputWhile(BooleanSupplier condition) {
    inputCanWait = condition;
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public void scheduleTask(long delayNanos, IoTask task) {
    if (stopped) {
      return;
    }
    if (delayNanos == 0) {
      eventLoop.execute(() -> runTask(task));
    } else {
      eventLoop.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  @Override
  public boolean pollWriters() throws IOException {
    for (int remainingCount = writers.size(); remainingCount > 0; remainingCount--) {
      ClientConnection connection = writers.remove();
      if (connection.pollWrites()) {
        writers.add(connection);
      }
      pollProbesIfDue();
    }
    return !writers.isEmpty();
  }

  @Override
  public void releaseWriters() {
    writers.forEach(ClientConnection::stopPolling);
    writers.clear();
  }

  @Override
  public BackgroundWorker createWorker(String name) {
    ExecutorService executor =
        Executors.newSingleThreadExecutor(new DefaultThreadFactory(name, true));
    executors.add(executor);
    ThreadWorker worker = new ThreadWorker(executor, this);
    workers.add(worker);
    return worker;
  }

  /** Runs {@code call} on the event loop and waits for its result. */
  public <T> T awaitCall(Callable<T> call) throws IOException {
    return IoFutures.awaitResult(eventLoop.submit(call));
  }

  @Override
  public void close() {
    stop();
    group.terminationFuture().awaitUninterruptibly();
  }

  /** Runs {@code task} now and sends the replies that it produced. A failure stops the node. */
  void runTask(IoTask task) {
    if (stopped) {
      return;
    }
    taskDepth++;
    try {
      task.run();
      pollProbesIfDue();
      ClientConnection connection;
      while ((connection = connectionsToResume.poll()) != null) {
        connection.processRequests();
        pollProbesIfDue();
      }
    } catch (IOException | RuntimeException | Error failure) {
      // Netty would log the failure and continue with a node whose files are in an unknown state.
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
      stop();
    } finally {
      taskDepth--;
    }
  }

  /** Has {@code connection} polled before each group commit. Returns false without group commit. */
  boolean addWriter(ClientConnection connection) {
    return groupCommitEnabled && writers.add(connection);
  }

  /** Serves {@code connection} ahead of the others whenever the event loop falls behind. */
  void addProbeConnection(ClientConnection connection) {
    probeConnections.add(connection);
  }

  void removeProbeConnection(ClientConnection connection) {
    probeConnections.remove(connection);
  }

  /** Has {@code connection} send its replies once, after the current task. */
  void resumeAfterTask(ClientConnection connection) {
    connectionsToResume.add(connection);
  }

  EventLoop selectExportLoop() {
    EventLoopGroup exportLoops = exportGroup;
    if (exportLoops == null) {
      exportLoops = EventLoops.createGroup(MAX_EXPORT_THREADS, "export");
      exportGroup = exportLoops;
    }
    return exportLoops.next();
  }

  /**
   * On a saturated core, one pass over hundreds of ready sockets takes seconds, and a probe that
   * waited for its turn would report a working node as unreachable. An fsync whose completion
   * waited would be reported as stalled. A nested task does not poll, because a command must not
   * run in the middle of another.
   */
  private void pollProbesIfDue() throws IOException {
    if (taskDepth == 1 && System.nanoTime() - lastProbePollNanos >= PROBE_POLL_INTERVAL_NANOS) {
      lastProbePollNanos = System.nanoTime();
      for (ThreadWorker worker : workers) {
        worker.completeFinishedJob();
      }
      for (ClientConnection connection : probeConnections) {
        connection.pollSocket();
      }
    }
  }

  private void stop() {
    stopped = true;
    EventLoops.shutDownGroup(group);
    group
        .terminationFuture()
        .addListener(
            terminated -> {
              executors.forEach(ExecutorService::shutdown);
              if (exportGroup != null) {
                EventLoops.shutDownGroup(exportGroup);
              }
            });
  }
}

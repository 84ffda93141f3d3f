package org.lossmeter.ledger.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.lossmeter.ledger.log.LogExecutors;
import org.lossmeter.ledger.log.LogFormat;
import org.lossmeter.ledger.node.LedgerNode;
import org.lossmeter.ledger.node.NodeIdentity;
import org.lossmeter.ledger.protocol.Epoch;
import org.lossmeter.ledger.protocol.Limits;
import org.lossmeter.ledger.protocol.Message;
import org.lossmeter.ledger.protocol.NodeState;
import org.lossmeter.network.EventLoops;
import org.lossmeter.network.Listeners;
import org.lossmeter.process.ProcessContext;
import org.lossmeter.process.RoleHost;
import org.lossmeter.rpc.FrameServer;
import org.lossmeter.rpc.Handshake;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.storage.Storage;
import org.lossmeter.storage.StorageFile;

/** Runs a {@link LedgerNode} on one event loop, with one thread each for disk writes and reads. */
public final class LedgerServer implements RoleHost.Instance {
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 10;
  private static final long STATE_POLL_INTERVAL_MILLIS = 20;

  private final EventLoopGroup group;
  private final EventLoop loop;
  private final ExecutorService writer = createDiskExecutor("ledger-writer");
  private final ExecutorService reader = createDiskExecutor("ledger-reader");
  private final StorageFile file;
  private final SocketNetwork network;
  private final boolean replacement;
  private final LedgerNode node;
  private final FlushScheduler flushes;

  /** Scans the node's file in {@code storage}, and returns once the node listens. */
  public LedgerServer(ProcessContext context, Storage storage) throws IOException {
    AttemptPlan plan = context.getPlan();
    ProcessConfiguration configuration = context.getConfiguration();
    NodeIdentity identity =
        new NodeIdentity(
            plan.attemptId(),
            plan.getProcess(context.getName()).number() - 1,
            Epoch.computeIncarnation(
                plan.countReplacements(context.getName()), configuration.incarnation()));
    replacement = plan.countReplacements(context.getName()) > 0;
    file = storage.openFile(LogFormat.FILE_NAME);
    group = EventLoops.createPacedGroup("ledger", () -> false);
    loop = group.next();
    network = new SocketNetwork(plan, context.getDialer(), loop);
    try {
      node =
          new LedgerNode(
              network.getMembership(),
              identity,
              file,
              new LogExecutors(this::executeOnLoop, writer, reader),
              network);
      flushes =
          new FlushScheduler(
              loop,
              plan.settings().load().workers(),
              plan.settings().ledger().batchInterval(),
              this::flushNode);
      bindListener(context);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
    network.start(node);
  }

  private void bindListener(ProcessContext context) throws IOException {
    Handshake handshake = Handshake.of(context.getPlan());
    Listeners.bind(
        group,
        context.getConfiguration().bindHost(),
        context.getPort(),
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            FrameServer.configure(channel.pipeline(), handshake, Limits.MAX_FRAME_BYTES);
            channel.pipeline().addLast(new RequestChannel(channel));
          }
        });
  }

  /**
   * A replacement is ready only once it has caught up, so that no second one starts before that.
   */
  @Override
  public CompletableFuture<Void> awaitReady() {
    CompletableFuture<Void> ready = new CompletableFuture<>();
    Runnable poll =
        () -> {
          if (!replacement || node.getState() == NodeState.IN_SERVICE) {
            ready.complete(null);
          }
        };
    Future<?> polls =
        loop.scheduleWithFixedDelay(poll, 0, STATE_POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    return ready.thenRun(() -> polls.cancel(false));
  }

  /** Returns the node's state. Blocks, so it must not be called on the event loop. */
  public NodeState getState() {
    return CompletableFuture.supplyAsync(node::getState, loop).join();
  }

  /**
   * Waits for the disk without a timeout, because a stall must not halt the other nodes of a host.
   * The node cannot vote meanwhile. Throws if its event loop may still run.
   */
  @Override
  public void close() throws IOException {
    if (!loop.isShuttingDown()) {
      loop.submit(network::close).awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
    EventLoops.shutDownGroup(group);
    awaitTermination(group, SHUTDOWN_TIMEOUT_SECONDS);
    for (ExecutorService executor : List.of(writer, reader)) {
      executor.shutdown();
      awaitTermination(executor, Long.MAX_VALUE);
    }
    file.close();
  }

  private static void awaitTermination(ExecutorService executor, long timeoutSeconds)
      throws IOException {
    try {
      if (!executor.awaitTermination(timeoutSeconds, TimeUnit.SECONDS)) {
        throw new IOException(
            "a thread of the ledger node did not end within " + timeoutSeconds + " s");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while closing the ledger node");
    }
  }

  private void executeOnLoop(Runnable task) {
    try {
      loop.execute(
          () -> {
            FailFast.runTask(task);
            flushes.runFlush();
          });
    } catch (RejectedExecutionException e) {
      if (!loop.isShuttingDown()) {
        throw e;
      }
    }
  }

  private void flushNode() {
    FailFast.runTask(() -> node.flush(System.nanoTime()));
  }

  private static ExecutorService createDiskExecutor(String name) {
    return Executors.newSingleThreadExecutor(new DefaultThreadFactory(name, /* daemon= */ true));
  }

  private final class RequestChannel extends MessageChannel {
    RequestChannel(Channel channel) {
      super(channel);
    }

    @Override
    void handleMessage(Message message) {
      flushes.recordRequest(message);
      node.handleRequest(this, message, System.nanoTime());
    }

    @Override
    protected void handleReadEnd() {
      flushes.scheduleFlush();
    }
  }
}

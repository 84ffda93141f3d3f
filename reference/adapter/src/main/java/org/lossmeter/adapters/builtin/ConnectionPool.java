package org.lossmeter.adapters.builtin;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.common.Failures;
import org.lossmeter.common.IoFutures;
import org.lossmeter.network.EventLoops;

/** Executes commands on database nodes, reusing idle connections. Thread-safe. */
final class ConnectionPool implements AutoCloseable {
  private final AdapterContext context;

  /** Serves the callers that have no event loop. */
  private final EventLoopGroup ownGroup = EventLoops.createGroup(1, "node-commands");

  private final Map<Key, CommandChannel> idleChannels = new ConcurrentHashMap<>();

  private record Key(String node, EventLoop loop) {}

  ConnectionPool(AdapterContext context) {
    this.context = context;
  }

  /** Calls {@link #sendCommand} and blocks until the reply. */
  byte[] executeCommand(String node, List<String> arguments, Duration timeout) throws IOException {
    return IoFutures.awaitResult(sendCommand(node, arguments, timeout, ownGroup.next()));
  }

  /**
   * Returns the reply's content. If an idle connection turns out to be closed, as after a restart
   * of the node, the command is sent again on a new one, so it must be safe to repeat.
   */
  CompletableFuture<byte[]> sendCommand(
      String node, List<String> arguments, Duration timeout, EventLoop loop) {
    Key key = new Key(node, loop);
    try {
      return CompletableFuture.supplyAsync(() -> sendOnAnyChannel(key, arguments, timeout), loop)
          .thenCompose(Function.identity());
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(new IOException("the event loop is shut down", e));
    }
  }

  @Override
  public void close() {
    idleChannels.values().forEach(CommandChannel::close);
    EventLoops.shutDownGroup(ownGroup);
  }

  private CompletableFuture<byte[]> sendOnAnyChannel(
      Key key, List<String> arguments, Duration timeout) {
    CommandChannel idleChannel = idleChannels.remove(key);
    if (idleChannel == null) {
      return sendOnNewChannel(key, arguments, timeout);
    }
    return sendAndRelease(key, idleChannel, arguments, timeout)
        .exceptionallyCompose(
            failure ->
                Failures.unwrapFailure(failure) instanceof EOFException
                    ? sendOnNewChannel(key, arguments, timeout)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<byte[]> sendOnNewChannel(
      Key key, List<String> arguments, Duration timeout) {
    CommandChannel channel = new CommandChannel(context.dialer(), key.node(), key.loop());
    return channel
        .sendCommand(List.of("AUTH", context.plan().token()), timeout)
        .thenCompose(unused -> sendAndRelease(key, channel, arguments, timeout));
  }

  private CompletableFuture<byte[]> sendAndRelease(
      Key key, CommandChannel channel, List<String> arguments, Duration timeout) {
    return channel
        .sendCommand(arguments, timeout)
        .thenApply(
            reply -> {
              if (idleChannels.putIfAbsent(key, channel) != null) {
                channel.close();
              }
              return reply;
            });
  }
}

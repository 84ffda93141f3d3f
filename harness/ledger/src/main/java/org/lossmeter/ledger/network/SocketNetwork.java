package org.lossmeter.ledger.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollChannelOption;
import java.net.ConnectException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.lossmeter.ledger.protocol.Limits;
import org.lossmeter.ledger.protocol.Membership;
import org.lossmeter.ledger.protocol.Message;
import org.lossmeter.ledger.protocol.Network;
import org.lossmeter.ledger.protocol.Participant;
import org.lossmeter.network.Dialer;
import org.lossmeter.rpc.FrameClient;
import org.lossmeter.rpc.Handshake;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LedgerSettings;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/**
 * Runs a {@link Participant} over real sockets: keeps a connection to each ledger node, and
 * supplies ticks and monotonic time. Confined to one event loop, except for {@link #start}.
 */
public final class SocketNetwork implements Network {
  private static final int RETRANSMISSION_TIMEOUT_MILLIS = 3_000;

  private final AttemptPlan plan;
  private final Dialer dialer;
  private final EventLoop loop;
  private final Map<Integer, Link> links = new TreeMap<>();
  private @Nullable Future<?> ticker;
  private boolean closed;

  public SocketNetwork(AttemptPlan plan, Dialer dialer, EventLoop loop) {
    this.plan = plan;
    this.dialer = dialer;
    this.loop = loop;
  }

  public Membership getMembership() {
    LedgerSettings settings = plan.settings().ledger();
    return new Membership(settings.nodes(), settings.quorumTimeout().toNanos());
  }

  /** Starts to connect. May be called from any thread, once. */
  public void start(Participant participant) {
    loop.execute(() -> FailFast.runTask(() -> openLinks(participant)));
  }

  @Override
  public void send(int nodeIndex, Message message) {
    Link link = links.get(nodeIndex);
    if (link != null) {
      link.sendFrame(MessageChannel.encodeFrame(message));
    }
  }

  @Override
  public void broadcast(Message message) {
    ByteBuf frame = MessageChannel.encodeFrame(message);
    for (Link link : links.values()) {
      link.sendFrame(frame);
    }
  }

  /** Closes the connections. The participant gets no further call. */
  public void close() {
    closed = true;
    if (ticker != null) {
      ticker.cancel(false);
    }
    links.values().forEach(Link::close);
  }

  private void openLinks(Participant participant) {
    if (closed) {
      return;
    }
    for (ProcessPlan node : plan.getProcesses(Role.LEDGER)) {
      if (!node.name().equals(dialer.getSelfName())) {
        links.put(node.number() - 1, new Link(node, participant));
      }
    }
    Runnable tick =
        () -> {
          links.values().forEach(Link::ensureConnected);
          participant.handleTick(System.nanoTime());
        };
    // A fixed rate would deliver all the ticks that a paused process missed at once.
    ticker =
        loop.scheduleWithFixedDelay(
            () -> FailFast.runTask(tick),
            0,
            participant.getTickIntervalNanos(),
            TimeUnit.NANOSECONDS);
  }

  /** The connection to one node, reopened at the next tick after it closes or the node moves. */
  private final class Link extends ChannelInitializer<Channel> {
    private final String nodeName;
    private final int nodeIndex;
    private final Participant participant;
    private int replacementCount;
    private @Nullable ChannelFuture connectResult;
    private @Nullable MessageChannel connection;

    Link(ProcessPlan node, Participant participant) {
      this.nodeName = node.name();
      this.nodeIndex = node.number() - 1;
      this.participant = participant;
    }

    void ensureConnected() {
      int currentCount = dialer.getPlan().countReplacements(nodeName);
      if (currentCount != replacementCount) {
        replacementCount = currentCount;
        close();
        connectResult = null;
      }
      if (connectResult == null || (connectResult.isDone() && !connectResult.channel().isOpen())) {
        connectResult = dialer.connect(nodeName, loop, this);
        // Deferred, so that the handshake is the connection's first frame.
        connectResult.addListener(
            result ->
                loop.execute(() -> FailFast.runTask(() -> reportConnectResult(result.cause()))));
      }
    }

    void sendFrame(ByteBuf frame) {
      if (connection != null && connectResult != null && connectResult.isSuccess()) {
        connection.sendFrame(frame);
      }
    }

    void close() {
      if (connectResult != null) {
        connectResult.channel().close();
      }
    }

    @Override
    protected void initChannel(Channel channel) {
      MessageChannel messages =
          new MessageChannel(channel) {
            @Override
            void handleMessage(Message message) {
              if (!closed) {
                participant.handleReply(nodeIndex, message, System.nanoTime());
              }
            }
          };
      // TCP's retransmission backoff would otherwise prolong a partition after it has healed.
      channel
          .config()
          .setOption(EpollChannelOption.TCP_USER_TIMEOUT, RETRANSMISSION_TIMEOUT_MILLIS);
      FrameClient.configure(channel.pipeline(), Handshake.of(plan), Limits.MAX_FRAME_BYTES);
      channel.pipeline().addLast(messages);
      connection = messages;
    }

    private void reportConnectResult(@Nullable Throwable failure) {
      if (closed) {
        return;
      }
      if (failure == null) {
        participant.handleConnect(nodeIndex, System.nanoTime());
      } else if (failure instanceof ConnectException
          && !(failure instanceof ConnectTimeoutException)) {
        participant.handleRefusal(nodeIndex);
      }
    }
  }
}

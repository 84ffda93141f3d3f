package org.lossmeter.rpc.call;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Failures;
import org.lossmeter.common.Json;
import org.lossmeter.rpc.HandshakeException;
import org.lossmeter.rpc.RpcException;

/**
 * The client's side of one RPC connection, from the connect to the first failure. Sends calls in
 * order and matches responses to them. Confined to the channel's event loop.
 */
public final class RpcConnection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int MAX_PENDING_CALLS = 4_096;

  private static final long MAX_UNSENT_BYTES = 4L * RpcProtocol.MAX_FRAME_BYTES;

  private static final long CLOCK_REQUEST_ID = -1;

  /**
   * One call of {@code method}.
   *
   * @param expiryNanos the {@link System#nanoTime} after which the server must not start the call;
   *     null if it never expires
   */
  public record Call(
      Method method,
      JsonNode arguments,
      @Nullable Long expiryNanos,
      CompletableFuture<@Nullable Object> result) {}

  private final String peer;
  private final EventLoop loop;
  private final int maxResponseFrames;
  private final Map<Long, Call> pendingCalls = new LinkedHashMap<>();
  private final List<byte[]> responseFrames = new ArrayList<>();
  private final Queue<Long> unsentIds = new ArrayDeque<>();
  private final ServerClock serverClock = new ServerClock();
  private boolean clockRequested;
  private @Nullable Channel channel;
  private long nextId;
  private boolean failed;

  public RpcConnection(String peer, EventLoop loop) {
    this(peer, loop, RpcProtocol.MAX_RESPONSE_FRAMES);
  }

  RpcConnection(String peer, EventLoop loop, int maxResponseFrames) {
    this.peer = peer;
    this.loop = loop;
    this.maxResponseFrames = maxResponseFrames;
  }

  public boolean hasFailed() {
    return failed;
  }

  /** Sends {@code call} once connected, unless the caller has completed its result by then. */
  public void startCall(Call call) {
    CompletableFuture<@Nullable Object> result = call.result();
    if (pendingCalls.size() >= MAX_PENDING_CALLS
        || (channel != null
            && channel.isActive()
            && channel.bytesBeforeWritable() > MAX_UNSENT_BYTES)) {
      result.completeExceptionally(
          new IOException("RPC to " + peer + " failed: the queue of unanswered calls is full"));
      return;
    }
    long id = nextId++;
    pendingCalls.put(id, call);
    result.whenCompleteAsync((value, failure) -> pendingCalls.remove(id), loop);
    unsentIds.add(id);
    sendCalls();
  }

  /** Fails every pending call with an IOException that describes {@code cause}. */
  public void failCalls(Throwable cause) {
    failed = true;
    // RpcClient references a failed connection until its next call.
    responseFrames.clear();
    IOException failure =
        cause instanceof HandshakeException refusal
            ? refusal
            : new IOException(
                "RPC to " + peer + " failed: " + Failures.describeFailure(cause), cause);
    pendingCalls.values().forEach(call -> call.result().completeExceptionally(failure));
  }

  /** A call with an expiry needs the server's clock, and later calls wait behind it. */
  private void sendCalls() {
    while (channel != null && !unsentIds.isEmpty()) {
      Call call = pendingCalls.get(unsentIds.peek());
      if (call == null || call.result().isDone()) {
        unsentIds.remove();
      } else if (call.expiryNanos() == null || serverClock.isKnown(System.nanoTime())) {
        sendCall(channel, unsentIds.remove(), call);
      } else {
        requestClock(channel);
        return;
      }
    }
  }

  private void sendCall(Channel activeChannel, long id, Call call) {
    Long expiryNanos =
        call.expiryNanos() == null ? null : serverClock.toServerNanos(call.expiryNanos());
    try {
      sendRequest(
          activeChannel,
          new RpcProtocol.Request(id, call.method().getName(), call.arguments(), expiryNanos));
    } catch (IllegalArgumentException e) {
      call.result().completeExceptionally(e);
    }
  }

  private void requestClock(Channel activeChannel) {
    if (!clockRequested) {
      clockRequested = true;
      sendRequest(
          activeChannel,
          new RpcProtocol.Request(
              CLOCK_REQUEST_ID,
              RpcProtocol.CLOCK_METHOD,
              Json.getMapper().createArrayNode(),
              null));
    }
  }

  private static void sendRequest(Channel activeChannel, RpcProtocol.Request request) {
    activeChannel
        .writeAndFlush(RpcProtocol.encodeMessage(request))
        .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel = context.channel();
    sendCalls();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws IOException {
    responseFrames.add(ByteBufUtil.getBytes(frame));
    if (frame.readableBytes() == RpcProtocol.MAX_FRAME_BYTES) {
      if (responseFrames.size() >= maxResponseFrames) {
        throw new IOException("the response exceeds " + maxResponseFrames + " frames");
      }
      return;
    }
    ByteBuf message = Unpooled.wrappedBuffer(responseFrames.toArray(byte[][]::new));
    responseFrames.clear();
    RpcProtocol.Response response = RpcProtocol.decodeMessage(message, RpcProtocol.Response.class);
    serverClock.recordReading(response.clockNanos(), System.nanoTime());
    clockRequested &= response.id() != CLOCK_REQUEST_ID;
    sendCalls();
    Call call = pendingCalls.get(response.id());
    if (call == null) {
      return;
    }
    if (response.expired()) {
      call.result()
          .completeExceptionally(
              new TimeoutException(
                  call.method().getName() + " expired before " + peer + " read it"));
    } else if (response.error() != null) {
      call.result().completeExceptionally(new RpcException(response.error()));
    } else {
      ParameterizedType futureType = (ParameterizedType) call.method().getGenericReturnType();
      call.result()
          .complete(
              RpcProtocol.decodeValue(response.result(), futureType.getActualTypeArguments()[0]));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    failCalls(new IOException("connection closed"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    failCalls(cause);
    context.close();
  }
}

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
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Failures;
import org.lossmeter.rpc.HandshakeException;
import org.lossmeter.rpc.RpcException;

/**
 * The client's side of one RPC connection, from the connect to the first failure. Sends calls in
 * order and matches responses to them. Confined to the channel's event loop.
 */
public final class RpcConnection extends SimpleChannelInboundHandler<ByteBuf> {
  private static final int MAX_PENDING_CALLS = 4_096;

  private static final long MAX_UNSENT_BYTES = 4L * RpcProtocol.MAX_FRAME_BYTES;

  private record Call(
      Method method, JsonNode arguments, CompletableFuture<@Nullable Object> result) {}

  private final String peer;
  private final EventLoop loop;
  private final int maxResponseFrames;
  private final Map<Long, Call> pendingCalls = new LinkedHashMap<>();
  private final List<byte[]> responseFrames = new ArrayList<>();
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

  /** Sends a call once connected, unless the caller has completed {@code result} by then. */
  public void startCall(
      Method method, JsonNode arguments, CompletableFuture<@Nullable Object> result) {
    if (pendingCalls.size() >= MAX_PENDING_CALLS
        || (channel != null
            && channel.isActive()
            && channel.bytesBeforeWritable() > MAX_UNSENT_BYTES)) {
      result.completeExceptionally(
          new IOException("RPC to " + peer + " failed: the queue of unanswered calls is full"));
      return;
    }
    long id = nextId++;
    Call call = new Call(method, arguments, result);
    pendingCalls.put(id, call);
    result.whenCompleteAsync((value, failure) -> pendingCalls.remove(id), loop);
    sendCall(id, call);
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

  private void sendCall(long id, Call call) {
    if (channel == null || call.result().isDone()) {
      return;
    }
    try {
      channel
          .writeAndFlush(
              RpcProtocol.encodeMessage(
                  new RpcProtocol.Request(id, call.method().getName(), call.arguments())))
          .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
    } catch (IllegalArgumentException e) {
      call.result().completeExceptionally(e);
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel = context.channel();
    pendingCalls.forEach(this::sendCall);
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
    Call call = pendingCalls.get(response.id());
    if (call == null) {
      return;
    }
    if (response.error() != null) {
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

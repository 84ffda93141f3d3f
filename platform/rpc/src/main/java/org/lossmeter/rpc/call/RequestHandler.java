package org.lossmeter.rpc.call;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Failures;
import org.lossmeter.common.Json;
import org.lossmeter.rpc.RpcException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the calls that arrive on one connection. A frame that is not a request closes it. */
public final class RequestHandler extends SimpleChannelInboundHandler<ByteBuf> {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequestHandler.class);

  private final Map<String, Method> methods;
  private final Object implementation;
  private final int maxResponseFrames;
  private final LongSupplier clock;

  public RequestHandler(Map<String, Method> methods, Object implementation) {
    this(methods, implementation, RpcProtocol.MAX_RESPONSE_FRAMES, System::nanoTime);
  }

  RequestHandler(
      Map<String, Method> methods,
      Object implementation,
      int maxResponseFrames,
      LongSupplier clock) {
    this.clock = clock;
    this.maxResponseFrames = maxResponseFrames;
    this.methods = methods;
    this.implementation = implementation;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    RpcProtocol.Request request = RpcProtocol.decodeMessage(frame, RpcProtocol.Request.class);
    handleRequest(request)
        .thenApply(response -> RpcProtocol.encodeResponse(response, maxResponseFrames))
        .exceptionally(failure -> encodeFailure(request, failure))
        // One task writes all frames, so that those of two responses never interleave.
        .thenAcceptAsync(
            frames -> frames.forEach(context::writeAndFlush),
            task -> runOnEventLoop(context, task));
  }

  private static void runOnEventLoop(ChannelHandlerContext context, Runnable task) {
    if (context.executor().inEventLoop()) {
      task.run();
    } else {
      context.executor().execute(task);
    }
  }

  private CompletableFuture<RpcProtocol.Response> handleRequest(RpcProtocol.Request request) {
    Long expiryNanos = request.expiryNanos();
    if (expiryNanos != null && clock.getAsLong() - expiryNanos > 0) {
      LOGGER.warn("Dropping an expired call of {}", request.method());
      return CompletableFuture.completedFuture(
          new RpcProtocol.Response(request.id(), null, null, true, clock.getAsLong()));
    }
    return invokeMethod(request)
        .thenApply(
            result ->
                new RpcProtocol.Response(
                    request.id(),
                    Json.getMapper().valueToTree(result),
                    null,
                    false,
                    clock.getAsLong()));
  }

  private CompletableFuture<?> invokeMethod(RpcProtocol.Request request) {
    if (request.method().equals(RpcProtocol.CLOCK_METHOD)) {
      return CompletableFuture.completedFuture(null);
    }
    Method method = methods.get(request.method());
    int argumentCount = request.arguments().size();
    if (method == null || method.getParameterCount() != argumentCount) {
      return CompletableFuture.failedFuture(
          new RpcException(
              "No method " + request.method() + " with " + argumentCount + " parameters"));
    }
    try {
      @Nullable Object[] arguments = new Object[argumentCount];
      for (int index = 0; index < argumentCount; index++) {
        arguments[index] =
            RpcProtocol.decodeValue(
                request.arguments().get(index), method.getGenericParameterTypes()[index]);
      }
      return (CompletableFuture<?>) method.invoke(implementation, arguments);
    } catch (IOException | ReflectiveOperationException | IllegalArgumentException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private List<ByteBuf> encodeFailure(RpcProtocol.Request request, Throwable failure) {
    LOGGER.debug("Call of {} failed", request.method(), failure);
    return RpcProtocol.encodeResponse(
        new RpcProtocol.Response(
            request.id(), null, Failures.describeFailure(failure), false, clock.getAsLong()),
        maxResponseFrames);
  }

  /** Stops reading requests from a client that does not read its responses. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(context.channel().isWritable());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // An IOException is an ordinary disconnect.
    if (!(cause instanceof IOException)) {
      LOGGER.warn(
          "Closing the RPC connection from {}: {}",
          context.channel().remoteAddress(),
          cause.toString());
    }
    context.close();
  }
}

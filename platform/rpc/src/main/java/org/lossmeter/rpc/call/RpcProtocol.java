package org.lossmeter.rpc.call;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Json;

/** The JSON messages of an RPC connection. A request is one frame, and a response one or more. */
public final class RpcProtocol {
  public static final int MAX_FRAME_BYTES = 16 << 20;

  /** A longer response does not fit into an array. */
  static final int MAX_RESPONSE_FRAMES = Integer.MAX_VALUE / MAX_FRAME_BYTES;

  /** Calls nothing, and only fetches the server's clock. No Java method has this name. */
  static final String CLOCK_METHOD = "";

  /** The server calls nothing once its monotonic clock has passed {@code expiryNanos}. */
  record Request(long id, String method, JsonNode arguments, @Nullable Long expiryNanos) {}

  /** {@code clockNanos} is the server's monotonic time. */
  record Response(
      long id,
      @Nullable JsonNode result,
      @Nullable String error,
      boolean expired,
      long clockNanos) {}

  private RpcProtocol() {}

  /**
   * Returns the abstract methods of {@code api} by name.
   *
   * @throws IllegalArgumentException if one is overloaded or does not return a CompletableFuture
   */
  public static Map<String, Method> indexMethods(Class<?> api) {
    Map<String, Method> methods = new HashMap<>();
    for (Method method : api.getMethods()) {
      if (Modifier.isAbstract(method.getModifiers())
          && (method.getReturnType() != CompletableFuture.class
              || methods.put(method.getName(), method) != null)) {
        throw new IllegalArgumentException(
            method + " must have a unique name and return CompletableFuture");
      }
    }
    return methods;
  }

  static ByteBuf encodeMessage(Object message) {
    byte[] bytes = Json.toBytes(message);
    if (bytes.length > MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "RPC message of " + bytes.length + " bytes exceeds the limit of " + MAX_FRAME_BYTES);
    }
    return Unpooled.wrappedBuffer(bytes);
  }

  /**
   * Every frame except the last has {@link #MAX_FRAME_BYTES}, so the last may be empty.
   *
   * @throws IllegalArgumentException if {@code response} needs more than {@code maxFrameCount}
   */
  static List<ByteBuf> encodeResponse(Response response, int maxFrameCount) {
    byte[] bytes = Json.toBytes(response);
    int maxBytes = maxFrameCount * MAX_FRAME_BYTES - 1;
    if (bytes.length > maxBytes) {
      throw new IllegalArgumentException(
          "RPC response of " + bytes.length + " bytes exceeds the limit of " + maxBytes);
    }
    List<ByteBuf> frames = new ArrayList<>();
    for (int offset = 0; offset <= bytes.length; offset += MAX_FRAME_BYTES) {
      frames.add(
          Unpooled.wrappedBuffer(bytes, offset, Math.min(MAX_FRAME_BYTES, bytes.length - offset)));
    }
    return frames;
  }

  static <T> T decodeMessage(ByteBuf frame, Class<T> type) {
    return Json.fromBytes(ByteBufUtil.getBytes(frame), type);
  }

  static @Nullable Object decodeValue(@Nullable JsonNode value, Type type) throws IOException {
    return value == null || value.isNull()
        ? null
        : Json.getMapper().treeToValue(value, Json.getMapper().constructType(type));
  }
}

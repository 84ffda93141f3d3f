package org.lossmeter.rpc.call;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.lang.reflect.Method;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.lossmeter.common.Json;
import org.lossmeter.rpc.RpcException;

/**
 * Uses a limit of 2 frames, because a response of {@link RpcProtocol#MAX_RESPONSE_FRAMES} needs
 * several GB of heap. Public so that the server can call {@link TextApi} by reflection.
 */
@Timeout(60)
public class ResponseLimitTest {
  private static final int MAX_FRAME_COUNT = 2;
  private static final int MAX_RESPONSE_BYTES = MAX_FRAME_COUNT * RpcProtocol.MAX_FRAME_BYTES - 1;

  /** The text has two parts, because Jackson reads no string of over 20 million characters. */
  private static final int ENVELOPE_BYTES =
      "{\"id\":0,\"result\":[\"\",\"\"],\"expired\":false,\"clock_nanos\":0}".length();

  private static final Map<String, Method> METHODS = RpcProtocol.indexMethods(TextApi.class);

  public interface TextApi {
    CompletableFuture<List<String>> createText(int length);
  }

  private final EmbeddedChannel client = new EmbeddedChannel();
  private final EmbeddedChannel server = new EmbeddedChannel();
  private final RpcConnection connection =
      new RpcConnection("server", client.eventLoop(), MAX_FRAME_COUNT);

  @AfterEach
  void closeChannels() {
    client.finishAndReleaseAll();
    server.finishAndReleaseAll();
  }

  @Test
  void deliversTheLargestResponse() {
    connectChannels(MAX_FRAME_COUNT);

    assertThat(Json.toBytes(requestResponse(MAX_RESPONSE_BYTES).join()).length)
        .isEqualTo(
            MAX_RESPONSE_BYTES
                - "{\"id\":0,\"result\":,\"expired\":false,\"clock_nanos\":0}".length());
  }

  @Test
  void serverFailsOnlyTheCallWhoseResponseIsOversized() {
    connectChannels(MAX_FRAME_COUNT);

    assertThatThrownBy(requestResponse(MAX_RESPONSE_BYTES + 1)::join)
        .cause()
        .isInstanceOf(RpcException.class)
        .hasMessage("RPC response of 33554432 bytes exceeds the limit of 33554431");
    assertThat(requestResponse(ENVELOPE_BYTES + 2)).isCompletedWithValue(List.of("x", "x"));
  }

  @Test
  void clientDisconnectsFromAServerThatExceedsTheLimit() {
    connectChannels(MAX_FRAME_COUNT + 1);

    assertThatThrownBy(requestResponse(MAX_RESPONSE_BYTES + 1)::join)
        .cause()
        .isInstanceOf(IOException.class)
        .hasMessage("RPC to server failed: the response exceeds 2 frames");
    assertThat(client.isOpen()).isFalse();
    assertThat(connection).extracting("responseFrames").matches(Collections.emptyList()::equals);
  }

  private void connectChannels(int serverFrameLimit) {
    TextApi service =
        length ->
            CompletableFuture.completedFuture(
                List.of("x".repeat(length / 2), "x".repeat(length - length / 2)));
    server.pipeline().addLast(new RequestHandler(METHODS, service, serverFrameLimit, () -> 0));
    client.pipeline().addLast(connection).fireChannelActive();
  }

  /** Returns the completed call whose response has {@code responseBytes}. */
  private CompletableFuture<@Nullable Object> requestResponse(int responseBytes) {
    CompletableFuture<@Nullable Object> result = new CompletableFuture<>();
    connection.startCall(
        new RpcConnection.Call(
            METHODS.get("createText"),
            Json.getMapper().valueToTree(List.of(responseBytes - ENVELOPE_BYTES)),
            null,
            result));
    server.writeInbound(client.<Object>readOutbound());
    while (client.isOpen() && !server.outboundMessages().isEmpty()) {
      client.writeInbound(server.<Object>readOutbound());
    }
    assertThat(result.isDone()).isTrue();
    return result;
  }
}

package org.lossmeter.oracle.tap;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.redis.ArrayRedisMessage;
import io.netty.handler.codec.redis.FullBulkStringRedisMessage;
import io.netty.handler.codec.redis.IntegerRedisMessage;
import io.netty.handler.codec.redis.RedisArrayAggregator;
import io.netty.handler.codec.redis.RedisBulkStringAggregator;
import io.netty.handler.codec.redis.RedisDecoder;
import io.netty.handler.codec.redis.RedisMessage;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.lossmeter.oracle.tap.ConnectionRecord.Reply;

/**
 * Decodes RESP. A write is an RPUSH, and an integer reply acknowledges it. On a connection that
 * uses WAIT, the next WAIT must also return the requested number of replicas.
 */
final class RespDecoder implements WireDecoder {
  private final ExchangeListener listener;

  /** For each request without a reply: the replica count of a WAIT, and otherwise empty. */
  private final Deque<OptionalLong> requestedCounts = new ArrayDeque<>();

  private final List<Reply> unconfirmedReplies = new ArrayList<>();
  private boolean usesWait;

  RespDecoder(ExchangeListener listener) {
    this.listener = listener;
  }

  @Override
  public List<ChannelHandler> createRequestHandlers() {
    return createHandlers(this::recordRequest);
  }

  @Override
  public List<ChannelHandler> createReplyHandlers() {
    return createHandlers(this::recordReply);
  }

  private void recordRequest(RedisMessage request) {
    List<RedisMessage> arguments = ((ArrayRedisMessage) request).children();
    String command = getContent(arguments.get(0)).toString(StandardCharsets.UTF_8);
    boolean isWait = command.equalsIgnoreCase("WAIT") || command.equalsIgnoreCase("WAITAOF");
    usesWait |= isWait;
    requestedCounts.add(
        isWait
            ? OptionalLong.of(
                Long.parseLong(
                    getContent(arguments.get(arguments.size() - 2))
                        .toString(StandardCharsets.UTF_8)))
            : OptionalLong.empty());
    if (command.equalsIgnoreCase("RPUSH")) {
      listener.recordWrite(getContent(arguments.get(2)));
    } else {
      listener.recordOtherCommand();
    }
  }

  private void recordReply(RedisMessage message) {
    OptionalLong requestedCount = requestedCounts.removeFirst();
    unconfirmedReplies.add(message instanceof IntegerRedisMessage ? Reply.ACK : Reply.ERROR);
    if (usesWait && requestedCount.isEmpty()) {
      return;
    }
    boolean confirmed = !usesWait || isConfirmed(message, requestedCount.getAsLong());
    unconfirmedReplies.forEach(reply -> listener.recordReply(confirmed ? reply : Reply.ERROR));
    unconfirmedReplies.clear();
  }

  /** WAITAOF replies with the number of primaries, and then of replicas, that have synced. */
  private static boolean isConfirmed(RedisMessage message, long requestedCount) {
    if (message instanceof ArrayRedisMessage counts) {
      return isConfirmed(counts.children().get(0), 1)
          && isConfirmed(counts.children().get(1), requestedCount);
    }
    return message instanceof IntegerRedisMessage count && count.value() >= requestedCount;
  }

  private static ByteBuf getContent(RedisMessage argument) {
    return ((FullBulkStringRedisMessage) argument).content();
  }

  private static List<ChannelHandler> createHandlers(Consumer<RedisMessage> consumer) {
    return List.of(
        new RedisDecoder(),
        new RedisBulkStringAggregator(),
        new RedisArrayAggregator(),
        new MessageHandler<>(RedisMessage.class, consumer));
  }
}

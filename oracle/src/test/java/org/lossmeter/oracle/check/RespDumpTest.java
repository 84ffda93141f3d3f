package org.lossmeter.oracle.check;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.redis.ArrayRedisMessage;
import io.netty.handler.codec.redis.FullBulkStringRedisMessage;
import io.netty.handler.codec.redis.RedisArrayAggregator;
import io.netty.handler.codec.redis.RedisBulkStringAggregator;
import io.netty.handler.codec.redis.RedisDecoder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Dumps a fake server whose state has several chunks of keys and one list of several pages. */
class RespDumpTest {
  private static final String ATTEMPT_ID = "attempt";
  private static final int KEY_COUNT = 6000;
  private static final int INITIAL_ROW_COUNT = 60_000;

  private final Map<String, List<String>> lists = new ConcurrentHashMap<>();
  private final AtomicLong servedRowCount = new AtomicLong();
  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private final RespDump dump =
      new RespDump("token", "", /* usesTls= */ false, /* minBaseRows= */ 1);
  private String address;
  private long lastSequence;

  @BeforeEach
  void startServerAndDumpIt() throws IOException {
    Channel listener =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new RedisDecoder(),
                            new RedisBulkStringAggregator(),
                            new RedisArrayAggregator(),
                            new RequestHandler());
                  }
                })
            .bind("127.0.0.1", 0)
            .syncUninterruptibly()
            .channel();
    address = "127.0.0.1:" + ((InetSocketAddress) listener.localAddress()).getPort();
    for (int index = 0; index < INITIAL_ROW_COUNT; index++) {
      appendRow(index < KEY_COUNT ? "key" + index : "key0");
    }
    assertThat(readIncrementally().countIdentities()).isEqualTo(INITIAL_ROW_COUNT);
  }

  @AfterEach
  void stopServer() {
    eventLoops.shutdownGracefully(0, 10, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @Test
  void readsOnlyTheNewRowsAndTheLastKnownRowOfEachList() throws IOException {
    appendRow("key0");
    appendRow("new");

    assertThat(readIncrementally().countIdentities()).isEqualTo(INITIAL_ROW_COUNT + 2);
    assertThat(servedRowCount).hasValue(KEY_COUNT + 2);
  }

  @Test
  void continuesAnOlderDumpIfAFailoverReplacedASuffix() throws IOException {
    appendRow("key5");
    readIncrementally();
    lists.get("key5").remove(1);
    appendRow("key5");

    assertLacksOnly(readIncrementally(), INITIAL_ROW_COUNT + 1);
    assertThat(servedRowCount).hasValueLessThan(INITIAL_ROW_COUNT);
  }

  @Test
  void findsAnOldRowThatIsMissingFromAListThatHasGrown() throws IOException {
    lists.get("key0").remove(0);
    appendRow("key0");
    appendRow("key0");

    assertLacksOnly(readIncrementally(), 1);
  }

  @Test
  void findsAMissingList() throws IOException {
    lists.remove("key5999");

    assertLacksOnly(readIncrementally(), 6000);
  }

  @Test
  void completeReadFindsAnOldRowThatWasOverwritten() throws IOException {
    lists.get("key0").set(0, "overwritten with other bytes");

    assertLacksOnly(dump.readIdentities(address, new ProbeChecker(ATTEMPT_ID)), 1);
  }

  private void assertLacksOnly(IdentitySet stored, long sequence) {
    assertThat(stored.countIdentities()).isEqualTo(lastSequence - 1);
    assertThat(stored.intersectsRange(1, sequence, sequence)).isFalse();
  }

  private IdentitySet readIncrementally() throws IOException {
    servedRowCount.set(0);
    return dump.readIncrementally(address, new ProbeChecker(ATTEMPT_ID));
  }

  private void appendRow(String key) {
    ByteBuffer value = ByteBuffer.allocate(16).putInt(1).putLong(++lastSequence);
    CRC32C checksum = new CRC32C();
    checksum.update(ATTEMPT_ID.getBytes(UTF_8));
    checksum.update(value.array(), 0, 12);
    checksum.update(key.getBytes(UTF_8));
    value.putInt((int) checksum.getValue());
    lists
        .computeIfAbsent(key, unused -> new ArrayList<>())
        .add(new String(value.array(), ISO_8859_1));
  }

  private String executeCommand(List<String> arguments) {
    return switch (arguments.get(0)) {
      case "SCAN" -> "*2\r\n$1\r\n0\r\n" + formatArray(lists.keySet());
      case "LLEN" -> ":" + lists.get(arguments.get(1)).size() + "\r\n";
      case "LRANGE" -> {
        List<String> values =
            lists
                .get(arguments.get(1))
                .subList(
                    Integer.parseInt(arguments.get(2)), Integer.parseInt(arguments.get(3)) + 1);
        servedRowCount.addAndGet(values.size());
        yield formatArray(values);
      }
      default -> "+OK\r\n";
    };
  }

  private static String formatArray(Collection<String> values) {
    return values.stream()
        .map(value -> "$" + value.length() + "\r\n" + value + "\r\n")
        .collect(Collectors.joining("", "*" + values.size() + "\r\n", ""));
  }

  private final class RequestHandler extends SimpleChannelInboundHandler<ArrayRedisMessage> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ArrayRedisMessage request) {
      List<String> arguments =
          request.children().stream()
              .map(
                  argument ->
                      ((FullBulkStringRedisMessage) argument).content().toString(ISO_8859_1))
              .toList();
      context.write(Unpooled.copiedBuffer(executeCommand(arguments), ISO_8859_1));
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      context.flush();
    }
  }
}

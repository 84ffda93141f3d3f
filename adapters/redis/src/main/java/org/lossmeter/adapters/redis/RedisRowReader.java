package org.lossmeter.adapters.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.LogCoverage;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.sql.ParallelReads;
import org.lossmeter.recording.RowSink;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Response;

/**
 * Reads every list under the attempt's key prefix. The append-only file is not read. It has no
 * cursor, because nothing but reading a list shows that its older values are unchanged.
 */
final class RedisRowReader implements RowReader {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int THREAD_COUNT = 4;
  private static final int PIPELINE_DEPTH = 32;

  /** With the thread count and the pipeline depth, this bounds the rows in memory. */
  private static final int PAGE_BYTES = 64 << 10;

  /** The size of the replies that a server holds at once for a read. */
  static final int MAX_BUFFERED_BYTES = THREAD_COUNT * PIPELINE_DEPTH * PAGE_BYTES;

  private final RedisConnector connector;
  private final int pageRowCount;

  private record Page(String key, long firstIndex) {}

  RedisRowReader(AdapterContext context) {
    connector = new RedisConnector(context);
    pageRowCount = PAGE_BYTES / RedisAdapter.computeMaxValueBytes(context.plan().settings().load());
  }

  @Override
  public boolean isLogReadable() {
    return false;
  }

  @Override
  public void readState(String node, Supplier<RowSink> sinks) throws IOException {
    readLists(node, sinks);
  }

  @Override
  public void awaitBacklog(String node, Duration timeout) {
    // A server executes each command as it reads it.
  }

  private void readLists(String node, Supplier<RowSink> sinks) throws IOException {
    Queue<Page> pages = new ConcurrentLinkedQueue<>();
    connector
        .runQuery(node, TIMEOUT, connector::scanKeys)
        .forEach(key -> pages.add(new Page(key, 0)));
    ParallelReads.readPartitions(
        Stream.generate(sinks).limit(THREAD_COUNT).toList(),
        THREAD_COUNT,
        sink ->
            connector.runQuery(
                node,
                TIMEOUT,
                jedis -> {
                  while (!pages.isEmpty()) {
                    readPages(jedis, pages, sink);
                  }
                  return sink;
                }));
  }

  @Override
  public LogCoverage readLog(String node, Supplier<RowSink> sinks) throws IOException {
    throw new IOException("the append-only file of " + node + " is not readable");
  }

  @Override
  public void close() {
    // Each read closes its own connections.
  }

  /** Reads some of {@code pages} in one round trip, and queues the successor of each full page. */
  private void readPages(Jedis jedis, Queue<Page> pages, RowSink sink) {
    Map<Page, Response<List<byte[]>>> responses = new HashMap<>();
    try (Pipeline pipeline = jedis.pipelined()) {
      for (Page page :
          Stream.generate(pages::poll).limit(PIPELINE_DEPTH).filter(Objects::nonNull).toList()) {
        responses.put(
            page,
            pipeline.lrange(
                page.key().getBytes(UTF_8),
                page.firstIndex(),
                page.firstIndex() + pageRowCount - 1));
      }
    }
    responses.forEach(
        (page, response) -> {
          byte[] key = page.key().substring(connector.getKeyPrefix().length()).getBytes(UTF_8);
          List<byte[]> values = response.get();
          values.forEach(value -> sink.acceptRow(key, 0, key.length, value, 0, value.length));
          if (values.size() == pageRowCount) {
            pages.add(new Page(page.key(), page.firstIndex() + pageRowCount));
          }
        });
  }
}

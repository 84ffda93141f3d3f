package org.lossmeter.adapters.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.LogCoverage;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.sql.ParallelReads;
import org.lossmeter.recording.RowSink;

/**
 * Reads every list under the attempt's key prefix. The append-only file is not read. It has no
 * cursor, because nothing but reading a list shows that its older values are unchanged.
 */
final class RedisRowReader implements RowReader {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int THREAD_COUNT = 4;

  /** The most that the pages of one round trip can hold. */
  private static final int BATCH_BYTES = 2 << 20;

  /** Most lists are short, so a small first page lets one round trip read many of them. */
  private static final int FIRST_PAGE_BYTES = 1 << 10;

  private static final int PAGE_GROWTH_FACTOR = 4;

  /** The size of the replies that a server holds at once for a read. */
  static final int MAX_BUFFERED_BYTES = THREAD_COUNT * BATCH_BYTES;

  private final RedisConnector connector;
  private final int batchRowCount;
  private final int firstPageRowCount;

  private record Page(String key, long firstIndex, int rowCount) {}

  RedisRowReader(AdapterContext context) {
    connector = new RedisConnector(context);
    int valueBytes = RedisAdapter.computeMaxValueBytes(context.plan().settings().load());
    batchRowCount = BATCH_BYTES / valueBytes;
    firstPageRowCount = Math.max(1, FIRST_PAGE_BYTES / valueBytes);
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
    Deque<Page> pages = new ConcurrentLinkedDeque<>();
    connector
        .runQuery(node, TIMEOUT, connector::scanKeys)
        .forEach(key -> pages.add(new Page(key, 0, firstPageRowCount)));
    ParallelReads.readPartitions(
        Stream.generate(sinks).limit(THREAD_COUNT).toList(),
        THREAD_COUNT,
        sink ->
            connector.runOnSocket(
                node,
                TIMEOUT,
                socket -> {
                  ListStream stream = new ListStream(socket);
                  while (!pages.isEmpty()) {
                    readPages(stream, pages, sink);
                  }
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
  private void readPages(ListStream stream, Deque<Page> pages, RowSink sink) throws IOException {
    List<Page> batch = pollBatch(pages);
    batch.forEach(page -> stream.requestRange(page.key(), page.firstIndex(), page.rowCount()));
    stream.flushRequests();
    int prefixLength = connector.getKeyPrefix().length();
    for (Page page : batch) {
      byte[] rowKey = page.key().substring(prefixLength).getBytes(UTF_8);
      if (stream.readRange(rowKey, sink) == page.rowCount()) {
        int rowCount =
            Math.min(page.rowCount() * PAGE_GROWTH_FACTOR, batchRowCount / PAGE_GROWTH_FACTOR);
        // A long list takes many round trips, so it goes first.
        pages.addFirst(new Page(page.key(), page.firstIndex() + page.rowCount(), rowCount));
      }
    }
  }

  private List<Page> pollBatch(Deque<Page> pages) {
    List<Page> batch = new ArrayList<>();
    int freeRowCount = batchRowCount;
    for (Page page = pages.poll(); page != null; page = pages.poll()) {
      if (page.rowCount() > freeRowCount) {
        pages.addFirst(page);
        break;
      }
      freeRowCount -= page.rowCount();
      batch.add(page);
    }
    return batch;
  }
}

package org.lossmeter.adapters.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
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

  /**
   * A server writes at most 64 KiB to a connection in each pass of its event loop, and under load a
   * pass includes an fsync. An existing cluster gets one connection per thread.
   */
  private static final int CONNECTIONS_PER_THREAD = 8;

  /** The most that the outstanding pages of one thread can hold. */
  private static final int THREAD_BYTES = 2 << 20;

  /** Most lists are short, so a small first page lets one round trip read many of them. */
  private static final int FIRST_PAGE_BYTES = 1 << 10;

  /** The size of the replies that a server holds at once for a read. */
  static final int MAX_BUFFERED_BYTES = THREAD_COUNT * THREAD_BYTES;

  private final RedisConnector connector;
  private final int maxConnectionCount;
  private final int loadClientCount;
  private final int batchRowCount;
  private final int firstPageRowCount;

  /** {@code last} is true if no other page of {@code key} has a higher index yet. */
  private record Page(String key, long firstIndex, int rowCount, boolean last) {}

  /** The pages that {@code stream} has requested in one round trip. */
  private record Batch(ListStream stream, List<Page> pages) {}

  RedisRowReader(AdapterContext context) {
    connector = new RedisConnector(context);
    loadClientCount = context.plan().settings().load().countClientSlots();
    maxConnectionCount =
        context.plan().settings().database().cluster() == null ? CONNECTIONS_PER_THREAD : 1;
    int valueBytes = RedisAdapter.computeMaxValueBytes(context.plan().settings().load());
    batchRowCount = Math.max(1, THREAD_BYTES / maxConnectionCount / valueBytes);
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
        .forEach(key -> pages.add(new Page(key, 0, firstPageRowCount, /* last= */ true)));
    int connectionCount = selectConnectionCount(node);
    Deque<IOException> refusals = new ConcurrentLinkedDeque<>();
    ParallelReads.readPartitions(
        Stream.generate(sinks).limit(THREAD_COUNT).toList(),
        THREAD_COUNT,
        sink -> connectAndRead(node, connectionCount, List.of(), pages, sink, refusals));
    // Any thread with a connection reads all remaining pages.
    if (!pages.isEmpty()) {
      throw refusals.getFirst();
    }
  }

  /**
   * Returns the number of connections per thread, which is at least 1. Of the free slots under
   * {@code maxclients}, each load client keeps one for a reconnect. Half of the rest remain for
   * replicas, Sentinels and polls.
   */
  private int selectConnectionCount(String node) throws IOException {
    if (maxConnectionCount == 1) {
      return 1;
    }
    ServerInfo info =
        connector.runQuery(node, TIMEOUT, jedis -> ServerInfo.parseReply(jedis.info("clients")));
    long spareCount =
        info.getNumber("maxclients") - info.getNumber("connected_clients") - loadClientCount;
    return (int) Math.max(1, Math.min(maxConnectionCount, spareCount / 2 / THREAD_COUNT));
  }

  /**
   * Opens connections until there are {@code connectionCount} or the server refuses one, and then
   * reads if there is any.
   */
  private void connectAndRead(
      String node,
      int connectionCount,
      List<ListStream> streams,
      Deque<Page> pages,
      RowSink sink,
      Deque<IOException> refusals)
      throws IOException {
    if (streams.size() < connectionCount && !pages.isEmpty()) {
      List<ListStream> extended = new ArrayList<>(streams);
      try {
        connector.runOnSocket(
            node,
            TIMEOUT,
            socket -> {
              extended.add(new ListStream(socket));
              connectAndRead(node, connectionCount, extended, pages, sink, refusals);
            });
        return;
      } catch (IOException e) {
        // A failure after the login may have dropped pages.
        if (extended.size() > streams.size()) {
          throw e;
        }
        refusals.add(e);
      }
    }
    if (!streams.isEmpty()) {
      readPages(new ArrayDeque<>(streams), pages, sink);
    }
  }

  @Override
  public LogCoverage readLog(String node, Supplier<RowSink> sinks) throws IOException {
    throw new IOException("the append-only file of " + node + " is not readable");
  }

  @Override
  public void close() {
    // Each read closes its own connections.
  }

  /** Returns once {@code pages} is empty, and this thread has read all pages that it took. */
  private void readPages(Deque<ListStream> idleStreams, Deque<Page> pages, RowSink sink)
      throws IOException {
    Deque<Batch> requested = new ArrayDeque<>();
    while (!pages.isEmpty() || !requested.isEmpty()) {
      if (!pages.isEmpty() && !idleStreams.isEmpty()) {
        requested.add(requestBatch(idleStreams.remove(), pages));
      } else if (!requested.isEmpty()) {
        Batch batch = requested.remove();
        readBatch(batch, pages, sink);
        idleStreams.add(batch.stream());
      }
    }
  }

  private Batch requestBatch(ListStream stream, Deque<Page> pages) throws IOException {
    List<Page> batch = pollBatch(pages);
    batch.forEach(page -> stream.requestRange(page.key(), page.firstIndex(), page.rowCount()));
    stream.flushRequests();
    return new Batch(stream, batch);
  }

  private void readBatch(Batch batch, Deque<Page> pages, RowSink sink) throws IOException {
    int prefixLength = connector.getKeyPrefix().length();
    for (Page page : batch.pages()) {
      byte[] rowKey = page.key().substring(prefixLength).getBytes(UTF_8);
      if (batch.stream().readRange(rowKey, sink) == page.rowCount() && page.last()) {
        queueSuccessors(page, pages);
      }
    }
  }

  /**
   * Doubles the requested part of a list, so that all connections share a long one. The last page
   * goes first, because its reply queues the next ones.
   */
  private void queueSuccessors(Page page, Deque<Page> pages) {
    long start = page.firstIndex() + page.rowCount();
    for (long end = 2 * start; end > start; end -= batchRowCount) {
      int rowCount = (int) Math.min(batchRowCount, end - start);
      pages.add(new Page(page.key(), end - rowCount, rowCount, end == 2 * start));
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

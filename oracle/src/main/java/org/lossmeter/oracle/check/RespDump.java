package org.lossmeter.oracle.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Response;
import redis.clients.jedis.SslOptions;
import redis.clients.jedis.SslVerifyMode;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;

/** Reads the RESP servers of one cluster with Jedis. Thread-safe. */
final class RespDump implements NodeDump {
  private static final int PAGE_ROWS = 20_000;

  /** The built-in database reads each page from the list's end, so long lists get longer pages. */
  private static final int MAX_PAGES_PER_LIST = 16;

  /**
   * A round trip to a loaded primary takes about 20 ms. The requests must fit the socket buffers.
   */
  private static final int PIPELINE_DEPTH = 2500;

  /** They overlap round trips. A complete read is faster in key order, on one connection. */
  private static final int CONNECTION_COUNT = 6;

  private static final int BATCH_ROWS = 100_000;

  /** A smaller state is always read completely. */
  private static final long MIN_BASE_ROWS = 1_000_000;

  /** Enough to reach past the dumps of a deposed primary. */
  private static final int MAX_BASE_COUNT = 32;

  /** {@code lastIndex} is inclusive. */
  private record Page(StoredList list, long startIndex, long lastIndex) {}

  private record StoredList(String key, int keyIndex) {}

  /** An earlier dump of any node, which a dump can continue. */
  private record Base(ListPrefixes prefixes, IdentitySet identities) {}

  private final Map<String, Integer> keyIndexes = new HashMap<>();
  private final Deque<Base> recentBases = new ConcurrentLinkedDeque<>();
  private final String token;
  private final String keyPrefix;
  private final @Nullable SslOptions tls;
  private final long minBaseRows;

  /** {@code keyPrefix} precedes each stored key, and is not part of the checksum. */
  RespDump(String token, String keyPrefix, boolean usesTls) {
    this(token, keyPrefix, usesTls, MIN_BASE_ROWS);
  }

  RespDump(String token, String keyPrefix, boolean usesTls, long minBaseRows) {
    tls = usesTls ? SslOptions.builder().sslVerifyMode(SslVerifyMode.INSECURE).build() : null;
    this.keyPrefix = keyPrefix;
    this.token = token;
    this.minBaseRows = minBaseRows;
  }

  @Override
  public IdentitySet readIdentities(String address, ProbeChecker probes) throws IOException {
    return readLists(address, probes, List.of(), /* connectionCount= */ 1);
  }

  @Override
  public IdentitySet readIncrementally(String address, ProbeChecker probes) throws IOException {
    return readLists(address, probes, List.copyOf(recentBases), CONNECTION_COUNT);
  }

  @Override
  public RoleConnection openRoleConnection(String address) {
    Jedis jedis = openConnection(address, ROLE_TIMEOUT_MILLIS);
    return new RoleConnection(() -> jedis.info().lines().anyMatch("role:master"::equals), jedis);
  }

  private Set<String> scanKeys(Jedis jedis) {
    Set<String> keys = new LinkedHashSet<>();
    String cursor = ScanParams.SCAN_POINTER_START;
    do {
      ScanResult<String> page = jedis.scan(cursor, new ScanParams().count(PAGE_ROWS));
      keys.addAll(page.getResult());
      cursor = page.getCursor();
    } while (!cursor.equals(ScanParams.SCAN_POINTER_START));
    keys.removeIf(key -> !key.startsWith(keyPrefix) || key.startsWith(keyPrefix + "lossmeter:"));
    return keys;
  }

  /** Continues the first of {@code bases} that the node still has, or else reads every row. */
  private IdentitySet readLists(
      String address, ProbeChecker probes, List<Base> bases, int connectionCount)
      throws IOException {
    List<StoredList> lists = scanLists(address);
    long[] lengths = new long[lists.stream().mapToInt(StoredList::keyIndex).max().orElse(-1) + 1];
    runChunks(
        address, lists, connectionCount, (jedis, chunk) -> readLengths(jedis, chunk, lengths));
    List<Base> candidates = new ArrayList<>(bases);
    candidates.removeIf(base -> !base.prefixes().fitsInto(lengths));
    candidates.add(new Base(new ListPrefixes(), new IdentitySet()));
    for (Base base : candidates) {
      ListPrefixes prefixes = base.prefixes().copyWithKeyCount(lengths.length);
      IdentityBitmap newRows = new IdentityBitmap();
      AtomicBoolean diverged = new AtomicBoolean();
      runChunks(
          address,
          lists,
          connectionCount,
          (jedis, chunk) -> {
            for (List<Page> batch : planBatches(chunk, lengths, prefixes)) {
              if (!diverged.get() && !tryReadBatch(jedis, batch, prefixes, newRows, probes)) {
                diverged.set(true);
              }
            }
          });
      if (!diverged.get()) {
        IdentitySet identities = base.identities().unionWith(newRows.toIdentitySet());
        saveBase(prefixes, identities);
        return identities;
      }
    }
    throw new IOException("A list of " + address + " lost values during the dump");
  }

  /** Passes each chunk of PIPELINE_DEPTH lists to {@code task}, on one of several connections. */
  private void runChunks(
      String address,
      List<StoredList> lists,
      int connectionCount,
      BiConsumer<Jedis, List<StoredList>> task) {
    AtomicInteger nextIndex = new AtomicInteger();
    Runnable reader =
        () -> {
          try (Jedis jedis = openConnection(address, DUMP_TIMEOUT_MILLIS)) {
            int start;
            while ((start = nextIndex.getAndAdd(PIPELINE_DEPTH)) < lists.size()) {
              task.accept(
                  jedis, lists.subList(start, Math.min(lists.size(), start + PIPELINE_DEPTH)));
            }
          }
        };
    // Not on the common pool, where a stopped node would block other dumps.
    CompletableFuture.allOf(
            Stream.generate(
                    () -> CompletableFuture.runAsync(reader, action -> new Thread(action).start()))
                .limit(Math.min(connectionCount, 1 + lists.size() / PIPELINE_DEPTH))
                .toArray(CompletableFuture<?>[]::new))
        .join();
  }

  private synchronized void saveBase(ListPrefixes prefixes, IdentitySet identities) {
    if (prefixes.countRows() >= minBaseRows) {
      recentBases.addFirst(new Base(prefixes, identities));
      if (recentBases.size() > MAX_BASE_COUNT) {
        recentBases.removeLast();
      }
    }
  }

  private synchronized int assignKeyIndex(String key) {
    keyIndexes.putIfAbsent(key, keyIndexes.size());
    return keyIndexes.get(key);
  }

  /** Returns the lists in the order of the scan, in which the built-in database reads fastest. */
  private List<StoredList> scanLists(String address) {
    try (Jedis jedis = openConnection(address, DUMP_TIMEOUT_MILLIS)) {
      return scanKeys(jedis).stream().map(key -> new StoredList(key, assignKeyIndex(key))).toList();
    }
  }

  private static void readLengths(Jedis jedis, List<StoredList> lists, long[] lengths) {
    List<Response<Long>> responses;
    try (Pipeline pipeline = jedis.pipelined()) {
      responses = lists.stream().map(list -> pipeline.llen(list.key())).toList();
    }
    for (int index = 0; index < lists.size(); index++) {
      lengths[lists.get(index).keyIndex()] = responses.get(index).get();
    }
  }

  /**
   * Splits what follows {@code prefixes} into pages that overlap by one value, and groups the pages
   * into batches of about BATCH_ROWS rows.
   */
  private static List<List<Page>> planBatches(
      List<StoredList> lists, long[] lengths, ListPrefixes prefixes) {
    List<List<Page>> batches = new ArrayList<>();
    List<Page> batch = new ArrayList<>();
    long batchRows = 0;
    for (StoredList list : lists) {
      long length = lengths[list.keyIndex()];
      long startIndex = Math.max(0, prefixes.getLength(list.keyIndex()) - 1);
      long pageRows = Math.max(PAGE_ROWS, (length - startIndex) / MAX_PAGES_PER_LIST);
      boolean isComplete = length == 0;
      while (!isComplete) {
        long lastIndex = Math.min(startIndex + pageRows, length - 1);
        batch.add(new Page(list, startIndex, lastIndex));
        batchRows += lastIndex - startIndex;
        if (batchRows >= BATCH_ROWS) {
          batches.add(batch);
          batch = new ArrayList<>();
          batchRows = 0;
        }
        startIndex = lastIndex;
        isComplete = lastIndex == length - 1;
      }
    }
    batches.add(batch);
    return batches;
  }

  /** Returns false if a page does not continue {@code prefixes}. */
  private boolean tryReadBatch(
      Jedis jedis,
      List<Page> batch,
      ListPrefixes prefixes,
      IdentityBitmap identities,
      ProbeChecker probes) {
    List<Response<List<byte[]>>> responses;
    try (Pipeline pipeline = jedis.pipelined()) {
      responses =
          batch.stream()
              .map(
                  page ->
                      pipeline.lrange(
                          page.list().key().getBytes(UTF_8), page.startIndex(), page.lastIndex()))
              .toList();
    }
    for (int index = 0; index < batch.size(); index++) {
      StoredList list = batch.get(index).list();
      List<byte[]> values = responses.get(index).get();
      if (!prefixes.tryAppend(list.keyIndex(), batch.get(index).startIndex(), values)) {
        return false;
      }
      byte[] key = list.key().substring(keyPrefix.length()).getBytes(UTF_8);
      synchronized (identities) {
        values.forEach(value -> probes.addValidProbe(identities, key, value));
      }
    }
    return true;
  }

  private Jedis openConnection(String address, int timeoutMillis) {
    return new Jedis(
        HostAndPort.from(address),
        DefaultJedisClientConfig.builder()
            .serverDefaultProtocol()
            .password(token)
            .sslOptions(tls)
            .timeoutMillis(timeoutMillis)
            .build());
  }
}

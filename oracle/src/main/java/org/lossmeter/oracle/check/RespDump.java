package org.lossmeter.oracle.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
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

/** Reads a RESP server with Jedis. */
final class RespDump implements NodeDump {
  private static final int PAGE_ROWS = 20_000;
  private static final int PIPELINE_DEPTH = 500;
  private static final int CONNECTION_COUNT = 4;

  /** Smaller dumps stay off the common pool, where a stopped node would block other trials. */
  private static final int PARALLEL_BATCH_COUNT = 50;

  private record Page(String key, long startIndex) {}

  private final String token;
  private final String keyPrefix;
  private final @Nullable SslOptions tls;

  /** {@code keyPrefix} precedes each stored key, and is not part of the checksum. */
  RespDump(String token, String keyPrefix, boolean usesTls) {
    tls = usesTls ? SslOptions.builder().sslVerifyMode(SslVerifyMode.INSECURE).build() : null;
    this.keyPrefix = keyPrefix;
    this.token = token;
  }

  @Override
  public IdentitySet readIdentities(String address, ProbeChecker probes) {
    Queue<List<Page>> batches = planBatches(address);
    return IntStream.range(0, batches.size() < PARALLEL_BATCH_COUNT ? 1 : CONNECTION_COUNT)
        .parallel()
        .mapToObj(unused -> readBatches(address, batches, probes))
        .reduce(IdentitySet::unionWith)
        .orElseThrow();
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

  /** Splits the lists into pages, and groups the pages into batches of about PAGE_ROWS rows. */
  private Queue<List<Page>> planBatches(String address) {
    Queue<List<Page>> batches = new ConcurrentLinkedQueue<>();
    List<Page> batch = new ArrayList<>();
    long batchRows = 0;
    for (Map.Entry<String, Response<Long>> list : readLengths(address).entrySet()) {
      long length = list.getValue().get();
      for (long startIndex = 0; startIndex < length; startIndex += PAGE_ROWS) {
        batch.add(new Page(list.getKey(), startIndex));
        batchRows += Math.min(PAGE_ROWS, length - startIndex);
        if (batchRows >= PAGE_ROWS || batch.size() == PIPELINE_DEPTH) {
          batches.add(batch);
          batch = new ArrayList<>();
          batchRows = 0;
        }
      }
    }
    batches.add(batch);
    return batches;
  }

  private Map<String, Response<Long>> readLengths(String address) {
    Map<String, Response<Long>> lengths = new LinkedHashMap<>();
    try (Jedis jedis = openConnection(address, DUMP_TIMEOUT_MILLIS);
        Pipeline pipeline = jedis.pipelined()) {
      for (String key : scanKeys(jedis)) {
        lengths.put(key, pipeline.llen(key));
        if (lengths.size() % PIPELINE_DEPTH == 0) {
          pipeline.sync();
        }
      }
    }
    return lengths;
  }

  private IdentitySet readBatches(String address, Queue<List<Page>> batches, ProbeChecker probes) {
    IdentitySet identities = new IdentitySet();
    try (Jedis jedis = openConnection(address, DUMP_TIMEOUT_MILLIS);
        Pipeline pipeline = jedis.pipelined()) {
      for (List<Page> batch = batches.poll(); batch != null; batch = batches.poll()) {
        Map<Page, Response<List<byte[]>>> responses = new HashMap<>();
        for (Page page : batch) {
          responses.put(
              page,
              pipeline.lrange(
                  page.key().getBytes(UTF_8),
                  page.startIndex(),
                  page.startIndex() + PAGE_ROWS - 1));
        }
        pipeline.sync();
        responses.forEach(
            (page, response) -> {
              byte[] key = page.key().substring(keyPrefix.length()).getBytes(UTF_8);
              response.get().forEach(value -> probes.addValidProbe(identities, key, value));
            });
      }
    }
    return identities;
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

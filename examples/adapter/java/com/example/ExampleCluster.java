package com.example;

import java.io.IOException;
import java.io.StringReader;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.LogCoverage;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.common.Endpoint;
import org.lossmeter.recording.RowSink;
import org.lossmeter.recording.observation.ServerObservation;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisException;
import redis.clients.jedis.params.ClientKillParams;

/** Reads the servers' roles, settings and rows, on a new connection for each call. */
record ExampleCluster(AdapterContext context) implements ClusterObserver, RowReader {
  private static final int TIMEOUT_MILLIS = 5_000;
  private static final int PAGE_ROW_COUNT = 1_000;

  @Override
  public void initializeCluster() {
    // The configuration files set the first roles, and lists need no schema.
  }

  @Override
  public void confirmReplication(String primary) throws IOException {
    long replicaCount =
        runQuery(primary, jedis -> jedis.info("replication"))
            .lines()
            .filter(line -> line.contains("state=online"))
            .count();
    if (replicaCount != context.plan().settings().database().nodes() - 1) {
      throw new IOException(primary + " has only " + replicaCount + " online replicas");
    }
  }

  @Override
  public ServerObservation describeServer(String node) throws IOException {
    Map<String, String> settings =
        runQuery(node, jedis -> jedis.configGet("appendonly", "appendfsync"));
    return new ServerObservation(
        node, queryInfo(node).getProperty("redis_version"), new TreeMap<>(settings));
  }

  @Override
  public NodeStatus getStatus(String node) throws IOException {
    Properties info = queryInfo(node);
    return NodeStatus.ofRole(
        node,
        info.getProperty("run_id"),
        info.getProperty("role").equals("master") && info.getProperty("loading").equals("0"));
  }

  @Override
  public void prepareFinalRead(String node, Duration timeout) throws IOException {
    runQuery(
        node, jedis -> jedis.clientKill(new ClientKillParams().user(ExampleAdapter.LOAD_USER)));
  }

  @Override
  public void readState(String node, Supplier<RowSink> sinks) throws IOException {
    RowSink sink = sinks.get();
    runQuery(
        node,
        jedis -> {
          for (byte[] key : jedis.keys(new byte[] {'*'})) {
            long rowCount = jedis.llen(key);
            for (long index = 0; index < rowCount; index += PAGE_ROW_COUNT) {
              for (byte[] value : jedis.lrange(key, index, index + PAGE_ROW_COUNT - 1)) {
                sink.acceptRow(key, 0, key.length, value, 0, value.length);
              }
            }
          }
          return sink;
        });
  }

  @Override
  public boolean isLogReadable() {
    return false;
  }

  @Override
  public LogCoverage readLog(String node, Supplier<RowSink> sinks) throws IOException {
    throw new IOException("the log of " + node + " is not readable");
  }

  @Override
  public void close() {
    // No connection outlives its call.
  }

  private <T> T runQuery(String process, Function<Jedis, T> query) throws IOException {
    Endpoint endpoint = context.resolveEndpoint(process);
    try (Jedis jedis =
        new Jedis(
            endpoint.host(),
            endpoint.port(),
            DefaultJedisClientConfig.builder()
                .serverDefaultProtocol()
                .password(context.plan().token())
                .timeoutMillis(TIMEOUT_MILLIS)
                .build())) {
      return query.apply(jedis);
    } catch (JedisException e) {
      throw new IOException(process + ": " + e.getMessage(), e);
    }
  }

  private Properties queryInfo(String node) throws IOException {
    Properties info = new Properties();
    info.load(new StringReader(runQuery(node, Jedis::info)));
    return info;
  }
}

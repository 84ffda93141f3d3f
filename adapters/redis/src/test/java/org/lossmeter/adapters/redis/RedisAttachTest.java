package org.lossmeter.adapters.redis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.assertj.core.util.Throwables;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.adapters.testkit.RecordingListener;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.common.Endpoint;
import org.lossmeter.network.EventLoops;
import org.lossmeter.recording.ProbeCodec;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LoadSettings;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.params.SetParams;

@Tag("extended")
class RedisAttachTest {
  private static final String[] SMALL_LOAD = {
    "load.clients=4", "load.workers=1", "load.rate=10", "load.duration=10s"
  };

  @RegisterExtension final ServerCluster cluster = new ServerCluster();
  @TempDir Path directory;
  private RedisConnector connector;
  private DatabaseLogin login;

  @BeforeEach
  void startCluster() throws IOException {
    cluster.startCluster(directory, "redis", "database.settings.repl-backlog-size=1mb");
    connector = new RedisConnector(cluster.getContext());
    login = new DatabaseLogin("default", cluster.getContext().plan().token());
  }

  @ParameterizedTest
  @ValueSource(strings = {"volatile-lru", "noeviction"})
  void shouldRefuseALoadThatExceedsTheMemoryOfAReplica(String policy) throws IOException {
    connector.runQuery(
        NODE_3,
        TIMEOUT,
        jedis -> jedis.configSet(Map.of("maxmemory", "32mb", "maxmemory-policy", policy)));

    cluster.assertAttachRefused(
        "database-3 has maxmemory=33554432",
        login,
        "load.clients=4",
        "load.rate=3000",
        "load.duration=10s",
        "load.payload_bytes=1000");

    assertThat(listAttachedKeys()).isEmpty();
    cluster.attachCluster(login, SMALL_LOAD);
    assertThat(listAttachedKeys()).hasSize(1);
  }

  @Test
  void shouldRefuseACascade() throws IOException {
    Endpoint upstream = cluster.getContext().plan().getProcess(NODE_2).address();
    connector.runQuery(NODE_3, TIMEOUT, jedis -> jedis.replicaof(upstream.host(), upstream.port()));

    await()
        .atMost(TIMEOUT)
        .until(() -> connector.queryInfo(NODE_2).getNumber("connected_slaves") > 0);

    cluster.awaitAttachRefusal("database-2 has a replica of its own", login, SMALL_LOAD);
  }

  @Test
  void shouldStopALoadThatOutlastsItsPlanBeforeAnEviction() throws Exception {
    connector.runQuery(
        NODE_1,
        TIMEOUT,
        jedis -> jedis.configSet(Map.of("maxmemory", "32mb", "maxmemory-policy", "volatile-lru")));
    connector.runQuery(
        NODE_1, TIMEOUT, jedis -> jedis.set("session", "value", SetParams.setParams().ex(3600)));
    EventLoopGroup loops = EventLoops.createGroup(1, "test-load");
    EventLoop loop = loops.next();
    RecordingListener listener = new RecordingListener();
    byte[] value = new byte[256 << 10];

    try (WriteClient client =
        new RedisWriteClient(cluster.createAttachedContext(login, SMALL_LOAD))) {
      WriteConnection connection =
          loop.submit(() -> client.connect(NODE_1, loop, listener)).get().get();
      int sentCount = 0;
      while (sentCount < 160 && loop.submit(connection::isWritable).get()) {
        loop.submit(
                () -> {
                  connection.send(value, 1, value, value.length);
                  connection.flush();
                })
            .get();
        int expectedCount = ++sentCount;
        await()
            .atMost(TIMEOUT)
            .pollInterval(Duration.ofMillis(1))
            .until(() -> listener.getCalls().size() == expectedCount);
      }

      assertThat(connector.queryInfo(NODE_1).getText("evicted_keys")).isEqualTo("0");
      assertThat(listener.getCalls()).containsOnly("ACKNOWLEDGED").hasSizeGreaterThan(16);
      assertThat(connection.isThrottled()).isTrue();
    } finally {
      EventLoops.shutDownGroup(loops);
    }
  }

  @Test
  void shouldPauseTheLoadWhileAnotherApplicationHasTakenTheMemory() throws Exception {
    connector.runQuery(NODE_1, TIMEOUT, jedis -> jedis.configSet("maxmemory", "32mb"));
    EventLoopGroup loops = EventLoops.createGroup(1, "test-load");
    EventLoop loop = loops.next();
    try (WriteClient client =
        new RedisWriteClient(cluster.createAttachedContext(login, SMALL_LOAD))) {
      WriteConnection connection =
          loop.submit(() -> client.connect(NODE_1, loop, new RecordingListener())).get().get();
      assertThat(connection.isThrottled()).isFalse();

      for (int count = 0;
          connector.queryInfo(NODE_1).getNumber("used_memory") < 31 << 20;
          count++) {
        String key = "cache:" + count;
        connector.runQuery(NODE_1, TIMEOUT, jedis -> jedis.setrange(key, 200_000, "v"));
      }
      await().atMost(TIMEOUT).until(connection::isThrottled);

      connector.runQuery(NODE_1, TIMEOUT, jedis -> jedis.flushAll());
      await().atMost(TIMEOUT).until(() -> loop.submit(connection::isWritable).get());
    } finally {
      EventLoops.shutDownGroup(loops);
    }
  }

  @Test
  void shouldNotPauseAPlannedLoadThatJustFits() throws IOException {
    long limitBytes = connector.queryInfo(NODE_1).getNumber("used_memory") + 126_000_000;
    connector.runQuery(
        NODE_1, TIMEOUT, jedis -> jedis.configSet("maxmemory", Long.toString(limitBytes)));
    AttemptPlan plan =
        cluster
            .createAttachedContext(
                login,
                "load.clients=4",
                "load.workers=1",
                "load.keys=100",
                "load.rate=2000",
                "load.duration=10s",
                "load.payload_bytes=4096")
            .plan();
    LoadSettings load = plan.settings().load();
    MemoryBudget.checkPlannedLoad(NODE_1, connector.queryInfo(NODE_1), load);
    MemoryBudget budget = MemoryBudget.queryWorkerShare(plan, connector);
    int valueLength = ProbeCodec.HEADER_BYTES + 4096;
    String script =
        "redis.set_repl(redis.REPL_NONE) local value = string.rep('v', %d) for i = 1, %d do redis.call('rpush', 'list', value) end return 1"
            .formatted(valueLength, load.computeWriteCount());
    connector.runQuery(NODE_1, TIMEOUT, jedis -> jedis.eval(script));
    LongStream.range(0, load.computeWriteCount())
        .forEach(unused -> budget.recordWrite(valueLength));
    AtomicInteger pollCount = new AtomicInteger();

    budget.monitorNode(NODE_1, connector, load, () -> pollCount.incrementAndGet() == 1);

    await().atMost(TIMEOUT).until(() -> pollCount.get() == 2);
    assertThat(budget.isExhausted()).isFalse();
  }

  @Test
  void shouldCountTheKeysOfWritesBeyondThePlan() throws IOException {
    connector.runQuery(NODE_1, TIMEOUT, jedis -> jedis.configSet("maxmemory", "20mb"));
    String[] load =
        Stream.concat(Stream.of(SMALL_LOAD), Stream.of("load.keys=10000000"))
            .toArray(String[]::new);
    MemoryBudget budget =
        MemoryBudget.queryWorkerShare(cluster.createAttachedContext(login, load).plan(), connector);
    String value = "v".repeat(24);
    List<List<String>> commands = new ArrayList<>();
    while (!budget.isExhausted()) {
      budget.recordWrite(value.length());
      commands.add(List.of("RPUSH", "lossmeter-0123456789abcdef:" + commands.size(), value));
    }

    connector.runQuery(NODE_1, TIMEOUT, jedis -> RedisConnector.runPipeline(jedis, commands));

    assertThat(commands.size()).isGreaterThan(1000);
    assertThat(connector.queryInfo(NODE_1).getNumber("used_memory"))
        .isLessThan((20 << 20) - RedisRowReader.MAX_BUFFERED_BYTES);
  }

  @Test
  void shouldRefuseALoadWhoseKeysDoubleALargeKeyTable() throws IOException {
    fillKeyTable(20_000);
    cluster.attachCluster(login, SMALL_LOAD);

    cluster.assertAttachRefused(
        "database-1 has maxmemory=",
        login,
        "load.clients=4",
        "load.rate=2100",
        "load.duration=10s",
        "load.payload_bytes=0");
  }

  @Test
  void shouldStopWritesBeyondThePlanBeforeTheyDoubleALargeKeyTable() throws IOException {
    fillKeyTable(20_000);
    MemoryBudget budget =
        MemoryBudget.queryWorkerShare(
            cluster.createAttachedContext(login, SMALL_LOAD).plan(), connector);

    int writeCount = 0;
    for (; !budget.isExhausted(); writeCount++) {
      budget.recordWrite(24);
    }

    assertThat(writeCount).isBetween(1000, 20_000);
  }

  /** Leaves 10 MiB beside the read's buffers, of which the next table needs 8 MiB. */
  private void fillKeyTable(int freeSlotCount) throws IOException {
    String script =
        "for i = 1, %d do redis.call('set', i, 1) end".formatted((1 << 19) - freeSlotCount);
    connector.runQuery(
        NODE_1,
        TIMEOUT,
        jedis -> jedis.eval("redis.set_repl(redis.REPL_NONE) " + script + " return 1"));
    long limitBytes = connector.queryInfo(NODE_1).getNumber("used_memory") + (22 << 20);
    connector.runQuery(
        NODE_1, TIMEOUT, jedis -> jedis.configSet("maxmemory", Long.toString(limitBytes)));
  }

  /** The larger values just exceed one of the allocator's size classes. */
  @ParameterizedTest
  @ValueSource(ints = {24, 1024, 4096, 8192})
  void shouldNotUnderestimateTheMemoryOfAList(int valueLength) throws IOException {
    byte[] key = {'k'};
    byte[][] values = new byte[2000][valueLength];

    long usedBytes =
        connector.runQuery(
            NODE_1,
            TIMEOUT,
            jedis -> {
              jedis.rpush(key, values);
              jedis.waitReplicas(2, TIMEOUT.toMillis());
              long totalBytes = connector.queryInfo(NODE_1).getNumber("used_memory");
              jedis.del(key);
              return totalBytes - connector.queryInfo(NODE_1).getNumber("used_memory");
            });

    assertThat(MemoryBudget.estimateStoredBytes(valueLength) * values.length)
        .isGreaterThan((double) usedBytes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lrange", "scan", "client|kill"})
  void shouldRefuseAReplicaThatDeniesACommandOfTheRead(String command) throws IOException {
    connector.runQuery(NODE_2, TIMEOUT, jedis -> jedis.aclSetUser("default", "-" + command));

    assertThatThrownBy(() -> cluster.attachCluster(login, SMALL_LOAD))
        .isInstanceOf(PermanentSetupException.class)
        .hasMessageContainingAll("database-2: NOPERM", command);
    assertThat(listAttachedKeys()).isEmpty();
  }

  @Test
  void shouldNotQuoteThePasswordOfAServerWithoutAuth() throws Exception {
    cluster.killNode(NODE_1);
    cluster.startProcess(NODE_1, "--rename-command", "AUTH", "hidden");
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () -> assertThat(cluster.getLogFile(NODE_1)).content().contains("Ready to accept"));

    for (ThrowingCallable call :
        List.<ThrowingCallable>of(
            () -> cluster.attachCluster(login),
            () -> connector.runQuery(NODE_1, TIMEOUT, Jedis::ping),
            () -> cluster.sendWrite(NODE_1, "value"))) {
      assertThatThrownBy(call)
          .hasMessageContaining("unknown command 'AUTH'")
          .satisfies(
              error ->
                  assertThat(Throwables.getStackTrace(error)).doesNotContain(login.password()));
    }
  }

  private Set<String> listAttachedKeys() throws IOException {
    return connector.runQuery(NODE_1, TIMEOUT, jedis -> jedis.keys("lossmeter-0123456789abcdef:*"));
  }
}

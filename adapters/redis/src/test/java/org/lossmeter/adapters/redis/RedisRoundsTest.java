package org.lossmeter.adapters.redis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.testkit.RoundsCheck;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.common.Endpoint;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.ProbeCodec;
import org.lossmeter.recording.RowCollector;
import org.lossmeter.recording.RowScan;

@Tag("extended")
class RedisRoundsTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @Test
  void restoredRouteOutlastsARestartUnderSentinel(@TempDir Path parentDirectory)
      throws IOException {
    cluster.startCluster(parentDirectory, "redis", "failover.manager=sentinel");
    // A Sentinel's failover stores an address other than the replica's own route in the replica's
    // file.
    Endpoint route = RedisSetup.NO_UPSTREAM;
    new RedisConnector(cluster.getContext())
        .runQuery(
            NODE_2,
            TIMEOUT,
            jedis -> jedis.replicaof(route.host(), route.port()) + jedis.configRewrite());

    cluster.getObserver().restoreReplication(NODE_1);
    cluster.killNode(NODE_2);
    cluster.startNode(NODE_2);

    await()
        .atMost(TIMEOUT)
        .ignoreException(IOException.class)
        .untilAsserted(
            () -> assertThat(cluster.getObserver().getStatus(NODE_2).upstream()).isEqualTo(NODE_1));
  }

  /** The lengths are around the ends of pages, and the last list spans many connections. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 16})
  void readsEachValueOfListsOfAnyLengthOnceWithinMaxclients(int maxClients, @TempDir Path directory)
      throws IOException {
    cluster.startCluster(
        directory, "valkey", "database.settings={maxclients: %d}".formatted(maxClients));
    RedisConnector connector = new RedisConnector(cluster.getContext());
    IdentitySet expected = createLists(connector);
    RowCollector rows = new RowCollector(cluster.getContext().plan().attemptId());

    try (RowReader reader = cluster.createRowReader()) {
      reader.readState(NODE_1, rows::createSink);
    }

    assertThat(rows.finish())
        .isEqualTo(
            new RowScan(expected, new IdentitySet(), List.of(), 0, expected.getCardinality()));
    assertThat(connector.queryInfo(NODE_1).getText("rejected_connections")).isEqualTo("0");
  }

  /** The slots vanish after the reader has counted them, so at least one thread gets none. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void readsOverTheConnectionsThatTheServerStillAccepts(int freeSlotCount, @TempDir Path directory)
      throws IOException {
    cluster.startCluster(directory, "valkey");
    RedisConnector connector = new RedisConnector(cluster.getContext());
    IdentitySet expected = createLists(connector);
    RowCollector rows = new RowCollector(cluster.getContext().plan().attemptId());
    AtomicBoolean limited = new AtomicBoolean();

    try (RowReader reader = cluster.createRowReader()) {
      reader.readState(
          NODE_1,
          () -> {
            if (!limited.getAndSet(true)) {
              Uncheck.run(() -> limitFreeSlots(connector, freeSlotCount));
            }
            return rows.createSink();
          });
    }

    assertThat(rows.finish())
        .isEqualTo(
            new RowScan(expected, new IdentitySet(), List.of(), 0, expected.getCardinality()));
  }

  @Test
  void readWithoutAnyConnectionFails(@TempDir Path directory) throws IOException {
    cluster.startCluster(directory, "valkey");
    createLists(new RedisConnector(cluster.getContext()));
    RowCollector rows = new RowCollector(cluster.getContext().plan().attemptId());
    AtomicBoolean killed = new AtomicBoolean();

    try (RowReader reader = cluster.createRowReader()) {
      assertThatIOException()
          .isThrownBy(
              () ->
                  reader.readState(
                      NODE_1,
                      () -> {
                        if (!killed.getAndSet(true)) {
                          cluster.killNode(NODE_1);
                        }
                        return rows.createSink();
                      }));
    }
  }

  /** The slot of this call's own connection is among the free ones. */
  private static void limitFreeSlots(RedisConnector connector, int freeSlotCount)
      throws IOException {
    connector.runQuery(
        NODE_1,
        TIMEOUT,
        jedis -> {
          long usedCount =
              ServerInfo.parseReply(jedis.info("clients")).getNumber("connected_clients") - 1;
          long replicaCount =
              ServerInfo.parseReply(jedis.info("replication")).getNumber("connected_slaves");
          return jedis.configSet(
              "maxclients", Long.toString(usedCount + replicaCount + freeSlotCount));
        });
  }

  private IdentitySet createLists(RedisConnector connector) throws IOException {
    String attemptId = cluster.getContext().plan().attemptId();
    IdentitySet expected = new IdentitySet();
    for (int length : List.of(1, 41, 42, 43, 84, 85, 513, 21_504, 100_000)) {
      byte[] key = ("a:" + length).getBytes(UTF_8);
      byte[][] values = new byte[length][ProbeCodec.HEADER_BYTES + 8];
      for (int index = 0; index < length; index++) {
        new ProbeCodec(attemptId)
            .encodeHeader(
                length, index + 1, key, 0, key.length, values[index], 0, values[index].length);
      }
      byte[] listKey = (connector.getKeyPrefix() + "a:" + length).getBytes(UTF_8);
      connector.runQuery(NODE_1, TIMEOUT, jedis -> jedis.rpush(listKey, values));
      expected.add(length, 1, length);
    }
    return expected;
  }

  @ParameterizedTest
  @ValueSource(strings = {"redis", "valkey"})
  void readsNewRowsAndRestoresADivergedPrimary(String type, @TempDir Path directory)
      throws IOException {
    RoundsCheck.checkRounds(cluster, directory, type, "appendonlydir/appendonly.aof.manifest");
  }
}

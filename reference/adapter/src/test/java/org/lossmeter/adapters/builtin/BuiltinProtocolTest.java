package org.lossmeter.adapters.builtin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.lossmeter.adapters.builtin.BuiltinCluster.NODE_1;
import static org.lossmeter.adapters.builtin.BuiltinCluster.NODE_2;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.adapters.testkit.OriginCheck;
import org.lossmeter.adapters.testkit.RecordingListener;
import org.lossmeter.common.Endpoint;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.protocol.Snapshot;
import org.lossmeter.database.server.Calibration;
import org.lossmeter.database.state.StateDecoder;
import org.lossmeter.database.state.StateStore;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.EventLoops;
import org.lossmeter.network.LinkRule;
import org.lossmeter.network.LinkTable;
import org.lossmeter.network.Resp;
import org.lossmeter.recording.RowSink;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.storage.StorageFile;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;

/** The database as stock Redis clients and the adapter's readers and writers see it. */
class BuiltinProtocolTest {
  @TempDir Path directory;
  private BuiltinCluster cluster;

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void shouldServeJedis() throws IOException {
    cluster = new BuiltinCluster(directory);
    try (Jedis primary = cluster.connectJedis(NODE_1);
        Jedis replica = cluster.connectJedis(NODE_2)) {
      Pipeline pipeline = primary.pipelined();
      pipeline.rpush("account:1", "a", "b");
      pipeline.llen("account:1");
      pipeline.rpush("account:1", "c");
      pipeline.rpush("other", "");
      pipeline.lrange("account:1", -2, 99);
      pipeline.lrange("absent", 0, -1);

      assertThat(pipeline.syncAndReturnAll())
          .containsExactly(2L, 2L, 3L, 1L, List.of("b", "c"), List.of());
      assertThat(primary.scan("0", new ScanParams().match("acc*")).getResult())
          .containsExactly("account:1");
      assertThat(primary.ping()).isEqualTo("PONG");
      assertThat(primary.dbSize()).isEqualTo(2);
      assertThat(primary.role()).startsWith("master", 4L);
      assertThat(primary.info()).contains("applied_records:4");
      assertThat(replica.role()).startsWith("slave");
      assertThatThrownBy(() -> replica.rpush("account:1", "d")).hasMessageStartingWith("READONLY");
      assertThatThrownBy(() -> primary.get("account:1"))
          .hasMessageContaining("unknown command 'GET'");
      assertThatThrownBy(() -> primary.scan("0", new ScanParams().match("*:1")))
          .hasMessageContaining("PREFIX*");
    }
  }

  @Test
  void shouldServeRedisBenchmarkAndRedisCli() throws Exception {
    cluster = new BuiltinCluster(directory);

    assertThat(runRedisTool("redis-benchmark", "-t", "rpush", "-n", "2000", "-q"))
        .contains("requests per second");
    assertThat(runRedisTool("redis-cli", "llen", "mylist")).isEqualTo("2000");
    assertThat(runRedisTool("redis-cli", "--scan")).isEqualTo("mylist");
  }

  @Test
  void shouldAnswerRequestsBehindASnapshotInOrder() throws IOException {
    cluster = new BuiltinCluster(directory);
    try (Jedis primary = cluster.connectJedis(NODE_1)) {
      Pipeline pipeline = primary.pipelined();
      pipeline.rpush("list", "earlier");
      pipeline.sendCommand(() -> "SNAPSHOT".getBytes(UTF_8), "state");
      pipeline.llen("list");
      pipeline.rpush("list", "later");

      List<Object> replies = pipeline.syncAndReturnAll();

      assertThat(replies).hasSize(4).startsWith(1L).endsWith(1L, 2L);
      Snapshot snapshot = Snapshot.readFrom(new ByteReader((byte[]) replies.get(1)));
      List<String> values = new ArrayList<>();
      StateDecoder decoder = new StateDecoder(snapshot.keys());
      while (snapshot.unflushedFrames().hasRemaining()) {
        decoder.decodeFrame(
            snapshot.unflushedFrames(),
            (key, keyOffset, keyLength, value, valueOffset, valueLength) ->
                values.add(new String(value, valueOffset, valueLength, UTF_8)));
      }
      assertThat(values).containsExactly("earlier");
    }
  }

  @Test
  @Tag("extended")
  void shouldLimitUnreadRepliesAndServeAWaitingReadOnceOneIsTaken() throws IOException {
    cluster = new BuiltinCluster(directory);
    int valueCount = 60;
    for (int index = 0; index < valueCount; index++) {
      cluster.pushValues(NODE_1, "x".repeat(1_000_000));
    }
    byte[] request = Resp.encodeRequest(List.of("LRANGE", "list", "0", "-1"));
    int valueBytes = "$1000000\r\n\r\n".length() + 1_000_000;
    try (Socket first = cluster.sendRequest(NODE_1, request);
        Socket second = cluster.sendRequest(NODE_1, request);
        Socket third = cluster.sendRequest(NODE_1, request);
        Jedis other = cluster.connectJedis(NODE_1)) {
      for (Socket socket : List.of(first, second, third)) {
        assertThat(socket.getInputStream().readNBytes(5)).asString(UTF_8).isEqualTo("*60\r\n");
      }

      assertThatThrownBy(() -> other.lrange("list", 0, 0)).hasMessageStartingWith("BUSY");
      assertThat(other.rpush("other", "a")).isEqualTo(1);

      first.getInputStream().skipNBytes(10L * valueBytes);
      try (Socket waiting = cluster.sendRequest(NODE_1, request)) {
        first.getInputStream().skipNBytes((valueCount - 10L) * valueBytes);
        assertThat(waiting.getInputStream().readNBytes(5)).asString(UTF_8).isEqualTo("*60\r\n");
        waiting.getInputStream().skipNBytes((long) valueCount * valueBytes);
      }
    }
  }

  @Test
  void shouldAcceptAStatusThatArrivesWithinTheDetectionTimeout() throws IOException {
    cluster = new BuiltinCluster(directory, "failover.detection_timeout=5s");
    AttemptPlan plan = cluster.getContext().plan();
    LinkTable links = new LinkTable();
    try (Dialer dialer = new Dialer(plan, "controller", links);
        ClusterObserver admin =
            new BuiltinAdapter()
                .createClusterObserver(
                    new AdapterContext(plan, dialer, LocalConfiguration.load(null)))) {
      admin.getStatus(NODE_1);
      links
          .addRule(
              new LinkRule(
                  "late",
                  Set.of(NODE_1),
                  Set.of("controller"),
                  LinkRule.Kind.DELAY,
                  Duration.ofMillis(2_200)))
          .join();

      assertThat(admin.getStatus(NODE_1).primary()).isTrue();
      assertThat(links.listCounts("late").join()).anyMatch(link -> link.count() > 0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "2ms", "200ms"})
  void shouldKeepServingAWriterThatWasIdleAndAfterAFence(String groupCommitInterval)
      throws Exception {
    cluster =
        new BuiltinCluster(directory, "database.group_commit_interval=" + groupCommitInterval);
    try (Jedis writer = cluster.connectJedis(NODE_1);
        Jedis manager = cluster.connectJedis(NODE_1)) {
      assertThat(writer.rpush("list", "a")).isEqualTo(1);
      Thread.sleep(100);
      assertThat(writer.rpush("list", "b")).isEqualTo(2);

      manager.sendCommand(() -> "FENCE".getBytes(UTF_8), "2");

      assertThatThrownBy(() -> writer.rpush("list", "c")).hasMessageStartingWith("READONLY");
      assertThat(writer.llen("list")).isEqualTo(2);
    }
  }

  @Test
  void shouldRequireTheToken() throws IOException {
    cluster = new BuiltinCluster(directory);
    Endpoint address = cluster.getContext().plan().getProcess(NODE_1).address();
    try (Jedis jedis = new Jedis(address.host(), address.port())) {
      assertThatThrownBy(() -> jedis.auth("wrong")).hasMessageStartingWith("WRONGPASS");
      assertThatThrownBy(() -> jedis.sendCommand(() -> "REPLICATE".getBytes(UTF_8), "wrong"))
          .hasMessageStartingWith("WRONGPASS");
      assertThatThrownBy(() -> jedis.rpush("list", "a")).hasMessageStartingWith("NOAUTH");
    }
    assertThat(cluster.readList(NODE_1)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"garbage", "*3\r\n$5\r\nRPUSH\r\n$1\r\nk\r\n$2147483647\r\n", "*2000000000\r\n"})
  void shouldAcknowledgeEarlierWritesAndCloseOnlyTheConnectionWithABadRequest(String badRequest)
      throws IOException {
    cluster = new BuiltinCluster(directory);
    String write = new String(Resp.encodeRequest(List.of("RPUSH", "list", "a")), UTF_8);
    try (Jedis otherClient = cluster.connectJedis(NODE_1);
        Socket socket = cluster.sendRequest(NODE_1, (write + badRequest).getBytes(UTF_8))) {
      assertThat(socket.getInputStream().readAllBytes())
          .asString(UTF_8)
          .startsWith(":1\r\n-ERR Protocol error");
      assertThat(otherClient.rpush("list", "b")).isEqualTo(2);
    }
  }

  @Test
  void shouldReadTheSameRowsFromTheStateTheLogAndAPlainDump() throws Exception {
    cluster = new BuiltinCluster(directory);
    // 40 MiB of values fill two segments and part of a memtable; one value exceeds every buffer.
    List<String> expectedRows = new ArrayList<>();
    List<String> dumpedRows = new ArrayList<>();
    try (Jedis jedis = cluster.connectJedis(NODE_1)) {
      Pipeline pipeline = jedis.pipelined();
      for (int index = 0; index < 20_000; index++) {
        String key = "key" + (index % 2 == 0 ? 0 : index % 300);
        String value = index + "x".repeat(index == 9 ? 1_500_000 : 2000);
        pipeline.rpush(key, value);
        expectedRows.add(summarizeRow(key, value));
      }
      pipeline.sync();
      ScanResult<String> page = new ScanResult<>(ScanParams.SCAN_POINTER_START, List.of());
      do {
        page = jedis.scan(page.getCursor());
        page.getResult()
            .forEach(
                key ->
                    jedis
                        .lrange(key, 0, -1)
                        .forEach(value -> dumpedRows.add(summarizeRow(key, value))));
      } while (!page.isCompleteIteration());
    }
    Queue<String> stateRows = new ConcurrentLinkedQueue<>();
    Queue<String> logRows = new ConcurrentLinkedQueue<>();

    try (RowReader reader = new BuiltinAdapter().createRowReader(cluster.getContext())) {
      reader.readState(NODE_1, () -> createSink(stateRows));
      reader.readLog(NODE_1, () -> createSink(logRows));

      for (Collection<String> rows : List.of(dumpedRows, stateRows, logRows)) {
        assertThat(rows.stream().sorted().toList())
            .isEqualTo(expectedRows.stream().sorted().toList());
      }
      try (StorageFile stateFile = cluster.getDisk(NODE_1).openFile(StateStore.FILE_NAME)) {
        stateFile.truncate(20 << 20);
      }
      assertThatThrownBy(() -> reader.readState(NODE_1, () -> createSink(stateRows)))
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void shouldListExactlyThePlantedWrites() throws IOException {
    cluster = new BuiltinCluster(directory, "database.calibration_loss=0.05");
    Set<String> missingValues = new HashSet<>();
    try (Jedis jedis = cluster.connectJedis(NODE_1)) {
      Pipeline pipeline = jedis.pipelined();
      for (int index = 0; index < 2000; index++) {
        missingValues.add("value" + index);
        pipeline.rpush("list", "value" + index);
      }
      assertThat(pipeline.syncAndReturnAll()).hasSize(2000).hasOnlyElementsOfType(Long.class);
    }
    cluster.readList(NODE_1).forEach(missingValues::remove);

    List<String> lines =
        Files.readAllLines(cluster.getRuntimeDirectory(NODE_1).resolve(Calibration.FILE_NAME));

    assertThat(lines).startsWith("key,value_hex").hasSizeBetween(40, 200);
    assertThat(lines.subList(1, lines.size()))
        .containsExactlyInAnyOrderElementsOf(
            missingValues.stream()
                .map(value -> "list," + HexFormat.of().formatHex(value.getBytes(UTF_8)))
                .toList());
  }

  @Test
  void shouldConnectLoadOnlyToThePrimaryAndEndItBeforeTheFinalRead() throws Exception {
    cluster = new BuiltinCluster(directory);
    EventLoopGroup group = EventLoops.createGroup(1, "test-client");
    RecordingListener listener = new RecordingListener();
    try (WriteClient client = new BuiltinAdapter().createWriteClient(cluster.getContext())) {
      assertThatThrownBy(client.connect(NODE_2, group.next(), listener)::join)
          .hasMessageContaining("not primary");
      WriteConnection connection = client.connect(NODE_1, group.next(), listener).join();
      group.execute(
          () -> {
            connection.send("list".getBytes(UTF_8), 4, "abc".getBytes(UTF_8), 2);
            connection.flush();
          });
      BuiltinCluster.waitUntil(() -> !listener.getCalls().isEmpty());

      cluster.getAdmin().prepareFinalRead(NODE_1, BuiltinCluster.TIMEOUT);

      BuiltinCluster.waitUntil(() -> listener.getCalls().equals(List.of("ACKNOWLEDGED", "closed")));
      assertThat(cluster.readList(NODE_1)).containsExactly("ab");
    } finally {
      EventLoops.shutDownGroup(group);
    }
  }

  @Test
  void shouldRejectLoadOfAnEarlierTermAfterAReelection() throws Exception {
    cluster = new BuiltinCluster(directory, "replication.mode=async");

    assertThat(OriginCheck.checkReelection(cluster.getContext(), cluster.getAdmin())).isFalse();
  }

  private String runRedisTool(String program, String... arguments) throws Exception {
    AttemptPlan plan = cluster.getContext().plan();
    Endpoint address = plan.getProcess(NODE_1).address();
    List<String> command =
        new ArrayList<>(
            List.of(
                program,
                "-h",
                address.host(),
                "-p",
                Integer.toString(address.port()),
                "-a",
                plan.token()));
    command.addAll(List.of(arguments));
    Process process;
    try {
      process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
    } catch (IOException e) {
      return Assumptions.abort(program + " is not installed: " + e.getMessage());
    }
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).isZero();
    return output.strip();
  }

  private static String summarizeRow(String key, String value) {
    return key + " " + value.substring(0, value.indexOf('x')) + " " + value.hashCode();
  }

  private static RowSink createSink(Queue<String> rows) {
    return (key, keyOffset, keyLength, value, valueOffset, valueLength) ->
        rows.add(
            summarizeRow(
                new String(key, keyOffset, keyLength, UTF_8),
                new String(value, valueOffset, valueLength, UTF_8)));
  }
}

package org.lossmeter.adapters.redis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.testkit.AdmissionProbeCheck;
import org.lossmeter.adapters.testkit.ProbeSession;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.common.Endpoint;
import org.lossmeter.network.Resp;
import org.lossmeter.recording.history.ProbeReply;

@Tag("extended")
class RedisAdmissionProbeTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"redis", "valkey"})
  void shouldAdmitProbesWhileWritesWait(String type) throws IOException {
    cluster.startCluster(directory, type, "replication.mode=semi-sync");
    AdmissionProbeCheck.checkProbes(cluster);
  }

  @ParameterizedTest
  @ValueSource(strings = {"redis", "valkey"})
  void shouldTellARefusalFromAnErrorAndAPause(String type) throws IOException {
    cluster.startCluster(directory, type);

    runCommand(NODE_1, "CONFIG", "SET", "maxmemory", "1");
    assertThat(probePrimary()).isEqualTo(ProbeReply.ERROR);
    runCommand(NODE_1, "CONFIG", "SET", "maxmemory", "0");

    runCommand(NODE_1, "CONFIG", "SET", "min-replicas-to-write", "3");
    assertThat(probePrimary()).as("while every replica is good").isEqualTo(ProbeReply.ERROR);
    cluster.killNode(NODE_3);
    await().atMost(TIMEOUT).until(this::probePrimary, ProbeReply.REFUSED::equals);
    runCommand(NODE_1, "CONFIG", "SET", "min-replicas-to-write", "0");

    runCommand(NODE_1, "ACL", "SETUSER", "default", "-lpushx");
    assertThatThrownBy(this::probePrimary)
        .hasCauseInstanceOf(PermanentSetupException.class)
        .hasMessageContaining("LPUSHX");
    runCommand(NODE_1, "ACL", "SETUSER", "default", "+lpushx");

    runCommand(NODE_1, "CLIENT", "PAUSE", "60000", "WRITE");
    try (ProbeSession session = new ProbeSession(cluster.getContext(), NODE_1)) {
      CompletableFuture<ProbeReply> reply = session.sendProbe();
      await().during(Duration.ofMillis(500)).until(() -> !reply.isDone());
      runCommand(NODE_1, "CLIENT", "UNPAUSE");
      assertThat(reply).succeedsWithin(TIMEOUT).isEqualTo(ProbeReply.ADMITTED);
    }

    // A paused replica never catches up, so the FAILOVER goes on pausing the primary's writes.
    runCommand(NODE_2, "CLIENT", "PAUSE", "60000", "ALL");
    runCommand(NODE_1, "RPUSH", "other", "value");
    runCommand(NODE_1, "FAILOVER");
    assertThat(probePrimary()).isEqualTo(ProbeReply.REFUSED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"redis", "valkey"})
  void shouldNotTakeAnotherClientsBlockingPopForAReplicaWait(String type) throws IOException {
    cluster.startCluster(directory, type);
    String password = cluster.getContext().plan().token();
    AdapterContext attached = cluster.createAttachedContext(new DatabaseLogin("default", password));
    Endpoint address = attached.plan().getProcess(NODE_1).address();
    RedisConnector connector = new RedisConnector(cluster.getContext());
    try (Socket consumer = new Socket(address.host(), address.port());
        ProbeSession session = new ProbeSession(attached, NODE_1)) {
      consumer.getOutputStream().write(Resp.encodeRequest(List.of("AUTH", password)));
      consumer.getOutputStream().write(Resp.encodeRequest(List.of("BLPOP", "queue", "0")));
      await()
          .atMost(TIMEOUT)
          .until(() -> connector.queryInfo(NODE_1).getText("blocked_clients").equals("1"));

      assertThat(session.queryReplicaWait()).isFalse();

      cluster.killNode(NODE_2);
      cluster.killNode(NODE_3);
      cluster.sendWrite(NODE_1, "unconfirmed");
      await().atMost(TIMEOUT).until(session::queryReplicaWait);
    }
  }

  private ProbeReply probePrimary() {
    return ProbeSession.probeOnce(cluster.getContext(), NODE_1);
  }

  private void runCommand(String node, String... command) throws IOException {
    new RedisConnector(cluster.getContext()).queryInOneRoundTrip(node, List.of(List.of(command)));
  }
}

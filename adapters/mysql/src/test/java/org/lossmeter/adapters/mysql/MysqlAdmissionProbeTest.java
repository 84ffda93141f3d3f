package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.testkit.AdmissionProbeCheck;
import org.lossmeter.adapters.testkit.ProbeSession;
import org.lossmeter.adapters.testkit.RecordingListener;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.common.KnownIssue;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.LinkTable;
import org.lossmeter.recording.history.ProbeReply;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;

@Tag("extended")
class MysqlAdmissionProbeTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void probesShowAdmissionButNeitherALimitNorADenial(String type, @TempDir Path directory)
      throws IOException {
    cluster.startCluster(directory, type);

    changeLoadUser("ALTER USER %s WITH MAX_USER_CONNECTIONS 1");
    try (ProbeSession first = new ProbeSession(cluster.getContext(), NODE_1)) {
      assertThat(first.sendProbe().join()).isEqualTo(ProbeReply.ADMITTED);
      assertThat(ProbeSession.probeOnce(cluster.getContext(), NODE_1)).isEqualTo(ProbeReply.ERROR);
    }
    changeLoadUser("ALTER USER %s WITH MAX_USER_CONNECTIONS 0");
    changeLoadUser("CREATE USER %s_other IDENTIFIED BY 'secret'");
    AdapterContext unprivileged =
        cluster.createAttachedContext(new DatabaseLogin(NodeSchema.LOAD_USER + "_other", "secret"));
    assertThatThrownBy(() -> ProbeSession.probeOnce(unprivileged, NODE_1))
        .hasCauseInstanceOf(PermanentSetupException.class)
        .hasMessageContaining("needs INSERT and SELECT");

    AdmissionProbeCheck.checkProbes(cluster);
  }

  /** The waiting commits block the threads of the only group, which gets no further one. */
  @Test
  void probesAndPollsBypassABlockedThreadPool(@TempDir Path directory) throws IOException {
    cluster.startCluster(
        directory,
        "mariadb",
        "database.settings={thread_handling: pool-of-threads, thread_pool_size: 1}");
    List<Runnable> writes = new ArrayList<>();
    for (byte key = 0; key < 16; key++) {
      writes.add(
          cluster.prepareWrite(
              NODE_1, new byte[] {key}, new byte[] {key}, new RecordingListener()));
    }
    try (SqlSessionPool pool = new SqlSessionPool(MysqlConnector.forAdmin(cluster.getContext()))) {
      pool.runUpdate(
          NODE_1,
          TIMEOUT,
          session -> session.executeStatement("SET GLOBAL thread_pool_max_threads = 1"));
    }
    cluster.killNode(NODE_2);
    cluster.killNode(NODE_3);

    writes.forEach(Runnable::run);

    try (ProbeSession session = new ProbeSession(cluster.getContext(), NODE_1)) {
      await().atMost(TIMEOUT).until(session::queryReplicaWait);
      assertThat(session.sendProbe()).succeedsWithin(TIMEOUT).isEqualTo(ProbeReply.ADMITTED);
    }
    await()
        .atMost(TIMEOUT)
        .ignoreException(IOException.class)
        .until(() -> !cluster.getAdmin().getStatus(NODE_1).processIdentity().isEmpty());

    try (ProbeSession session = new ProbeSession(createContextWithoutExtraPort(), NODE_1)) {
      ProbeReply reply =
          session.sendProbe().completeOnTimeout(ProbeReply.SILENT, 2, TimeUnit.SECONDS).join();
      KnownIssue.expectFailure(
          "thread-pool-without-extra-port",
          "the ordinary port",
          () -> assertThat(reply).as("the ordinary port").isEqualTo(ProbeReply.ADMITTED));
    }
  }

  /** An existing cluster's nodes, and a router, have only the ordinary port. */
  private AdapterContext createContextWithoutExtraPort() {
    AdapterContext context = cluster.getContext();
    List<ProcessPlan> processes =
        context.plan().processes().stream()
            .map(
                process ->
                    new ProcessPlan(
                        process.name(),
                        process.role(),
                        process.number(),
                        process.agent(),
                        process.address()))
            .toList();
    AttemptPlan plan = context.plan().withProcesses(processes);
    return new AdapterContext(
        plan, new Dialer(plan, "controller", new LinkTable()), context.localConfiguration());
  }

  private void changeLoadUser(String sql) throws IOException {
    try (SqlSessionPool pool = new SqlSessionPool(MysqlConnector.forAdmin(cluster.getContext()))) {
      pool.runUpdate(
          NODE_1,
          TIMEOUT,
          session -> session.executeStatement(sql.formatted(NodeSchema.LOAD_USER)));
    }
  }
}

package org.lossmeter.adapters.redis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.common.KnownIssue;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.SettingsLoader;

class SentinelAdminTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @Tag("extended")
  @Test
  void downVerdictWithoutACandidateIsAnElectionUnderWay(@TempDir Path directory)
      throws IOException {
    cluster.startCluster(
        directory, "redis", "failover.manager=sentinel", "database.settings.replica-priority=0");
    assertThat(cluster.getManager().isElectionUnderWay()).isFalse();

    cluster.killNode(NODE_1);
    await().atMost(TIMEOUT).until(cluster.getManager()::isElectionUnderWay);

    cluster.startNode(NODE_1);
    await().atMost(TIMEOUT).until(() -> !cluster.getManager().isElectionUnderWay());
  }

  /** A Sentinel has no CONFIG GET. */
  @Tag("extended")
  @Test
  void setupRefusesASentinelThatRunsAnotherValue(@TempDir Path directory) throws IOException {
    Files.writeString(
        directory.resolve("sentinel.conf"),
        "sentinel monitor shop 127.0.0.1 6379 1\ntcp-keepalive 60");
    Path localFile =
        Files.writeString(
            directory.resolve("local.yaml"),
            "configurations: {own: {failover_tool: sentinel.conf}}");
    cluster.startConfiguredCluster(
        directory, localFile, "redis", "failover.manager=sentinel", "database.configuration=own");

    cluster.killNode(Sentinel.PROCESS_NAME);
    cluster.startProcess(Sentinel.PROCESS_NAME, "--tcp-keepalive", "61");
    RedisConnector connector = new RedisConnector(cluster.getContext());
    await()
        .atMost(TIMEOUT)
        .ignoreException(IOException.class)
        .untilAsserted(() -> connector.queryInfo(Sentinel.PROCESS_NAME));

    KnownIssue.expectStatedLimit(
        "unconfirmed-tool-lines",
        "Expecting code to raise a throwable",
        () ->
            assertThatThrownBy(cluster.getManager()::startMonitoring)
                .hasMessageContaining("tcp-keepalive"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "one-way-partition",
        "full-partition",
        "split-brain",
        "replica-lag",
        "double-failure"
      })
  void linkFaultBeforeTheFailoverIsAccepted(String fault) {
    assertThatCode(() -> validateSettings("fault.type=" + fault)).doesNotThrowAnyException();
  }

  @Test
  void linkFaultBetweenNodesAfterAFailoverIsRefused() {
    String steps =
        """
        fault.steps=[{name: fault, action: signal, signal: kill, target: primary},
          {action: wait, until: promotion}, {name: late, action: link-stall, target: replica-1}]
        """;

    assertThatThrownBy(() -> validateSettings(steps))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("step late is not supported");
  }

  private static void validateSettings(String override) {
    Adapters.validateSettings(
        SettingsLoader.load(
            null, List.of("database.type=redis", "failover.manager=sentinel", override), 2));
  }
}

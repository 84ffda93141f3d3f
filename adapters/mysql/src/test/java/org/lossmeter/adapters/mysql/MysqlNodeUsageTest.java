package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapter.NodeUsageSupport;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.testkit.NodeUsageCheck;
import org.lossmeter.adapters.testkit.ServerCluster;

@Tag("extended")
class MysqlNodeUsageTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void detectsLoadAndPolls(String type, @TempDir Path directory) throws IOException {
    cluster.startCluster(directory, type);

    DatabaseLogin login = MysqlStatements.getLogin(cluster);
    NodeUsageCheck.checkNodeUsage(cluster, login);

    AdapterContext context = cluster.createAttachedContext(login);
    DatabaseAdapter adapter = Adapters.find(type);
    NodeUsageSupport usage = (NodeUsageSupport) adapter;
    try (SqlSessionPool otherClient = new SqlSessionPool(MysqlConnector.forReads(context));
        ClusterObserver observer = adapter.createClusterObserver(context)) {
      otherClient.runQuery(NODE_2, TIMEOUT, session -> session.queryText("SELECT 1"));
      // The check's polls have ended, but the server closes their session asynchronously.
      MysqlStatements.waitUntil(
          () -> !usage.hasRecentActivity(context, NODE_2, Duration.ofHours(1)));

      observer.getStatus(NODE_2);
      assertThat(usage.hasRecentActivity(context, NODE_2, TIMEOUT)).isTrue();
    }
  }
}

package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.lossmeter.adapters.mysql.MysqlStatements.waitUntil;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;
import static org.lossmeter.adapters.testkit.ServerCluster.awaitReply;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.ConnectionLimitException;
import org.lossmeter.adapters.sql.SqlDialect;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.testkit.LoadSession;
import org.lossmeter.adapters.testkit.RecordingListener;
import org.lossmeter.adapters.testkit.ServerCluster;

@Tag("extended")
class ConnectionReserveTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @Test
  void smallAccountLimitAdmitsAClientThatObservesTheDemotion(@TempDir Path directory)
      throws Exception {
    cluster.startCluster(directory, "mysql", "load.clients=4");
    cluster.getAdmin().fence(NODE_2, 2);
    cluster.getAdmin().fence(NODE_3, 2);
    try (Connection connection =
            MysqlConnector.forAdmin(cluster.getContext()).openConnection(NODE_1, TIMEOUT);
        LoadSession load = new LoadSession(cluster.getContext())) {
      SqlSession primary = new SqlSession(connection);
      primary.executeStatement("SET GLOBAL max_user_connections = 12");
      for (int index = 0; index < 4; index++) {
        load.sendWrite(NODE_1, "abandoned" + index);
      }
      waitUntil(() -> SemiSyncStatus.queryStatus(primary).waitingSessionCount() > 0);

      RecordingListener reconnected = load.sendWrite(NODE_1, "reconnected");

      primary.executeStatement("SET GLOBAL rpl_semi_sync_source_enabled = OFF");
      assertThat(awaitReply(reconnected)).isEqualTo("ACKNOWLEDGED");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET GLOBAL max_connections = 1",
        "ALTER USER " + NodeSchema.LOAD_USER + " WITH MAX_USER_CONNECTIONS 1"
      })
  void primaryAtItsOwnLimitRulesOutZeroLoss(String limitSql, @TempDir Path directory)
      throws Exception {
    cluster.startCluster(directory, "mysql");
    try (LoadSession load = new LoadSession(cluster.getContext())) {
      load.endSetup();
      awaitReply(load.sendWrite(NODE_1, "first"));

      MysqlStatements.executeStatements(cluster, NODE_1, limitSql);

      awaitLimitRefusal(load);
    }
  }

  /** Each cancel stays in its connection attempt until the end of the test. */
  @Test
  void simultaneousCancelsStayWithinTheReserve(@TempDir Path directory) throws Exception {
    cluster.startCluster(directory, "mariadb");
    MysqlDialect dialect = new MysqlDialect(new MariadbFlavor(), cluster.getContext().plan());
    int reserveCount = 20;
    CountDownLatch reserveExceeded = new CountDownLatch(reserveCount + 1);
    CompletableFuture<Void> testEnded = new CompletableFuture<>();
    SqlDialect.ConnectionSource source =
        () -> {
          reserveExceeded.countDown();
          testEnded.join();
          throw new SQLException("refused");
        };
    ExecutorService clients = Executors.newCachedThreadPool();
    try (Connection connection =
        MysqlConnector.forAdmin(cluster.getContext()).openConnection(NODE_1, TIMEOUT)) {
      List<Future<Throwable>> cancels = new ArrayList<>();
      for (int index = 0; index <= reserveCount; index++) {
        SqlDialect.Canceller canceller =
            dialect.createCanceller(new SqlSession(connection), source);
        cancels.add(clients.submit(() -> catchThrowable(canceller::cancelStatement)));
      }

      boolean exceeded = reserveExceeded.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS);

      assertThat(exceeded).isFalse();
      testEnded.complete(null);
      for (Future<Throwable> cancel : cancels) {
        assertThat(cancel.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).hasMessage("refused");
      }
    } finally {
      testEnded.complete(null);
      clients.shutdown();
    }
  }

  /** The first cancel's connection hangs in its handshake, and a later one closes after it. */
  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void failedConnectionDropsNoOtherCancel(String type, @TempDir Path directory) throws Exception {
    cluster.startCluster(directory, type);
    MysqlConnector connector = MysqlConnector.forAdmin(cluster.getContext());
    MysqlDialect dialect = new MysqlDialect(new MariadbFlavor(), cluster.getContext().plan());
    CountDownLatch handshakeStarted = new CountDownLatch(1);
    CompletableFuture<Void> testEnded = new CompletableFuture<>();
    AtomicBoolean connectionFailed = new AtomicBoolean();
    List<Connection> connections = new ArrayList<>();
    ExecutorService clients = Executors.newCachedThreadPool();
    try (Connection monitor = connector.openConnection(NODE_1, TIMEOUT)) {
      SqlSession primary = new SqlSession(monitor);
      SqlDialect.Canceller hungCanceller =
          dialect.createCanceller(
              primary,
              () -> {
                handshakeStarted.countDown();
                testEnded.join();
                throw new SQLException("refused");
              });
      List<SqlDialect.Canceller> cancellers = new ArrayList<>();
      for (int index = 0; index < 20; index++) {
        SqlSession session =
            new SqlSession(connector.openConnection(NODE_1, TIMEOUT.multipliedBy(10)));
        connections.add(session.connection());
        cancellers.add(
            dialect.createCanceller(
                session,
                () -> {
                  Connection connection = connector.openConnection(NODE_1, TIMEOUT);
                  if (!connectionFailed.getAndSet(true)) {
                    connection.close();
                  }
                  return connection;
                }));
        Future<?> unused = clients.submit(() -> session.queryText("SELECT SLEEP(3600)"));
      }
      String runningQuery =
          "SELECT COUNT(*) FROM information_schema.processlist WHERE state = 'User sleep'";
      waitUntil(() -> "20".equals(primary.queryText(runningQuery)));
      Future<?> unused = clients.submit(() -> catchThrowable(hungCanceller::cancelStatement));
      handshakeStarted.await();

      List<Future<Throwable>> cancels = new ArrayList<>();
      for (SqlDialect.Canceller canceller : cancellers) {
        cancels.add(clients.submit(() -> catchThrowable(canceller::cancelStatement)));
      }

      int failureCount = 0;
      for (Future<Throwable> cancel : cancels) {
        failureCount += cancel.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS) == null ? 0 : 1;
      }
      assertThat(failureCount).isOne();
      waitUntil(() -> "1".equals(primary.queryText(runningQuery)));
    } finally {
      testEnded.complete(null);
      for (Connection connection : connections) {
        connection.abort(clients);
      }
      clients.shutdown();
    }
  }

  /** Fewer commits wait than there are clients, so the throttle admits every session. */
  @Test
  void reconnectIsSequentialWithoutRoomForAllClients(@TempDir Path directory) throws Exception {
    cluster.startCluster(directory, "mariadb", "load.clients=20");
    cluster.getAdmin().fence(NODE_2, 2);
    cluster.getAdmin().fence(NODE_3, 2);
    try (Connection connection =
            MysqlConnector.forAdmin(cluster.getContext()).openConnection(NODE_1, TIMEOUT);
        LoadSession load = new LoadSession(cluster.getContext())) {
      SqlSession primary = new SqlSession(connection);
      load.sendWrite(NODE_1, "abandoned");
      String stalledQuery =
          "SELECT COUNT(*) FROM information_schema.processlist WHERE info LIKE 'INSERT%' AND time > 1";
      waitUntil(() -> "1".equals(primary.queryText(stalledQuery)));
      load.sendWrite(NODE_1, "simultaneous");
      assertThat(load.requiresSequentialReconnect()).isFalse();

      primary.executeStatement("SET GLOBAL max_connections = 35");
      load.sendWrite(NODE_1, "sequential");

      assertThat(load.requiresSequentialReconnect()).isTrue();
    }
  }

  @Test
  void waitingCommitsLeaveFreeConnectionsAndHideNoAck(@TempDir Path directory) throws Exception {
    cluster.startCluster(directory, "mysql", "load.clients=4");
    cluster.getAdmin().fence(NODE_2, 2);
    cluster.getAdmin().fence(NODE_3, 2);
    try (Connection connection =
            MysqlConnector.forAdmin(cluster.getContext()).openConnection(NODE_1, TIMEOUT);
        LoadSession load = new LoadSession(cluster.getContext())) {
      SqlSession primary = new SqlSession(connection);
      primary.executeStatement("SET GLOBAL max_connections = 45");
      for (int index = 0; index < 4; index++) {
        load.sendWrite(NODE_1, "abandoned" + index);
      }
      waitUntil(() -> SemiSyncStatus.queryStatus(primary).waitingSessionCount() > 0);
      RecordingListener throttled = load.sendWrite(NODE_1, "throttled");
      assertThat(load.requiresSequentialReconnect()).isTrue();

      for (int index = 0; index < 45; index++) {
        String value = "reconnected" + index;
        Throwable unused = catchThrowable(() -> load.sendWrite(NODE_1, value));
      }
      waitUntil(() -> ConnectionReserve.countConnections(primary) <= 25);

      primary.executeStatement("SET GLOBAL max_connections = 26");
      awaitLimitRefusal(load);

      primary.executeStatement("SET GLOBAL rpl_semi_sync_source_enabled = OFF");
      assertThat(awaitReply(throttled)).isEqualTo("ACKNOWLEDGED");
      assertThat(awaitReply(load.sendWrite(NODE_1, "async"))).isEqualTo("ACKNOWLEDGED");
      assertThat(load.requiresSequentialReconnect()).isFalse();
    }
  }

  private static void awaitLimitRefusal(LoadSession load) {
    waitUntil(
        () -> {
          Throwable failure = catchThrowable(() -> load.sendWrite(NODE_1, "refused"));
          return failure != null && failure.getCause() instanceof ConnectionLimitException;
        });
  }
}

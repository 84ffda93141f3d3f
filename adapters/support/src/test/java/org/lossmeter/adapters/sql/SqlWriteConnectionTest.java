package org.lossmeter.adapters.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.adapters.NodeResolver;
import org.lossmeter.adapters.testkit.RecordingListener;
import org.lossmeter.common.Endpoint;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.EventLoops;
import org.lossmeter.network.LinkTable;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.UserSql;

/** Uses a driver whose requests are one byte, and whose reply is the row count as one byte. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SqlWriteConnectionTest {
  private static final String NODE = "database-1";
  private static final String ATTEMPT_ID = "0123456789abcdef";
  private static final TrialSettings SETTINGS = SettingsLoader.load(null, List.of(), 2);
  static final int INSERT_REQUEST = 1;
  private static final int CANCEL_REQUEST = 2;

  private final EventLoopGroup group = EventLoops.createGroup(1, "test");
  final RecordingListener listener = new RecordingListener();
  private ServerSocket serverSocket;
  Socket server;
  SqlWriteConnection connection;

  /** The calls of the listener during {@link #prepareConnection}. */
  int earlierCallCount;

  volatile boolean inTransaction;
  private volatile String servingNode = NODE;
  private volatile String servingProcess = "first";
  private volatile String servingTerm = "";
  private volatile boolean transparentRoute;
  private TrialSettings settings = SETTINGS;

  @AfterEach
  void closeResources() {
    connection.close();
    CloseHelper.quietCloseAll(server, serverSocket);
    EventLoops.shutDownGroup(group);
  }

  @Test
  void reportsAReplyThatWasUnreadWhenTheCloseBegan() throws Exception {
    startInsert(this::createDialedSocket);

    group
        .submit(
            () -> {
              server.getOutputStream().write(1);
              Thread.sleep(100);
              connection.close();
              return null;
            })
        .sync();

    assertCalls("ACKNOWLEDGED", "closed");
  }

  @Test
  void leavesAWriteWithoutAReplyUnanswered() throws Exception {
    startInsert(this::createDialedSocket);

    connection.close();

    assertCalls("closed");
  }

  @Test
  void refusesAReplyThatWasInTransitWhenTheCloseBegan() throws Exception {
    startInsert(this::createDialedSocket);

    connection.close();
    assertThat(server.getInputStream().read()).isEqualTo(-1);

    await()
        .untilAsserted(
            () -> assertThatIOException().isThrownBy(() -> server.getOutputStream().write(1)));
    assertCalls("closed");
  }

  @Test
  void reportsOnlyTheRunningInsertAsUncoveredIfTheSocketWasNotDrained() throws Exception {
    startInsert(
        () ->
            new DriverSocket(
                (handler, delivery) ->
                    new Bootstrap()
                        .group(group)
                        .channel(EventLoops.getSocketChannelClass())
                        .handler(handler)
                        .connect(serverSocket.getLocalSocketAddress())));
    sendRow();

    connection.close();

    assertCalls("UNCOVERED", "closed");
  }

  @Test
  void successAfterACancelIsAnAckAndNoStatementFollows() throws Exception {
    startInsert(this::createDialedSocket);
    sendRow();

    assertThat(connection.cancel()).isTrue();
    try (Socket cancel = serverSocket.accept()) {
      assertThat(cancel.getInputStream().read()).isEqualTo(CANCEL_REQUEST);
    }
    server.getOutputStream().write(1);

    assertCalls("ACKNOWLEDGED", "closed");
    assertThat(server.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void successInAnOpenTransactionIsNoAck() throws Exception {
    startInsert(this::createDialedSocket);
    inTransaction = true;

    server.getOutputStream().write(1);

    assertCalls("UNCOVERED", "closed");
  }

  @Test
  void successWithAnotherRowCountIsUncovered() throws Exception {
    startInsert(this::createDialedSocket);

    server.getOutputStream().write(2);

    assertCalls("UNCOVERED", "closed");
  }

  /** On the same node, the pooler has sent it to a restarted process. */
  @ParameterizedTest
  @ValueSource(strings = {"database-2", NODE})
  void creditsAHeldCommitToTheNodeThatThePoolerSentItTo(String node) throws Exception {
    startHeldInsert();

    servingNode = node;
    servingProcess = node.equals(NODE) ? "second" : "first";
    server.getOutputStream().write(1);

    assertCalls(node, "ACKNOWLEDGED", "closed");
  }

  @ParameterizedTest
  @CsvSource({
    ", first, unknown-node",
    "unresolvable, first, unknown-node",
    "database-2, , database-2",
    "database-1, , database-1"
  })
  void failedLookupCreditsOnlyAnIdentifiedNode(String node, String process, String expectedNode)
      throws Exception {
    startHeldInsert();

    servingNode = node;
    servingProcess = process;
    server.getOutputStream().write(1);

    await().until(() -> listener.getCalls().contains("ACKNOWLEDGED"));
    assertThat(listener.getCalls()).startsWith(expectedNode);
    assertCalls(expectedNode, "ACKNOWLEDGED", "closed");
  }

  /** The fault has killed the server after its ack. */
  @Test
  void failedLookupOnATransparentRouteCreditsTheFirstNode() throws Exception {
    transparentRoute = true;
    startHeldInsert();
    servingNode = null;

    server.getOutputStream().write(1);
    await().until(() -> listener.getCalls().contains("ACKNOWLEDGED"));
    connection.close();

    assertCalls("ACKNOWLEDGED", "closed");
  }

  @Test
  void queriesTheCurrentTermUntilThePoolerChangesTheProcess() throws Exception {
    openConnection(this::createDialedSocket);

    for (String term : List.of("2", "3")) {
      servingTerm = term;
      assertThat(connection.queryOriginTerm().get()).isEqualTo(term);
    }
    servingProcess = "second";

    assertThatThrownBy(() -> connection.queryOriginTerm().get())
        .hasCauseInstanceOf(IOException.class);
  }

  private void startHeldInsert() throws Exception {
    settings =
        SettingsLoader.load(
            null,
            List.of(
                "database.type=postgresql",
                "database.cluster=test",
                "database.endpoint=pooler",
                "fault.type=none"),
            2);
    startInsert(this::createDialedSocket);
    Thread.sleep(300);
  }

  /** Throws if {@code identity} is null. */
  private static String queryIdentity(String identity) throws SQLException {
    return Optional.ofNullable(identity).orElseThrow(SQLException::new);
  }

  private static String resolveIdentity(String identity) throws IOException {
    if (!identity.startsWith("database-")) {
      throw new IOException("no node has the identity " + identity);
    }
    return identity;
  }

  void assertCalls(String... expectedCalls) {
    await().until(() -> listener.getCalls().contains("closed"));
    assertThat(listener.getCalls().stream().skip(earlierCallCount)).containsExactly(expectedCalls);
  }

  private void openConnection(Supplier<DriverSocket> socketFactory) throws Exception {
    serverSocket = new ServerSocket(0, 2, InetAddress.getLoopbackAddress());
    connection =
        new SqlWriteConnection(
            createDialect(),
            new SqlWorkload(ATTEMPT_ID, SETTINGS.load(), UserSql.NONE, createDialect()),
            this::connectDriver,
            socketFactory,
            task -> new Thread(task).start(),
            group.next(),
            listener);
    CompletableFuture<WriteConnection> connected = new CompletableFuture<>();
    new Thread(
            () ->
                connection.runSession(
                    NODE,
                    session -> NODE,
                    SqlWriteConnectionTest::resolveIdentity,
                    new AckGapCounter(),
                    new LimitRefusalTracker(error -> false, System::nanoTime),
                    settings,
                    connected))
        .start();
    connected.get();
    server = serverSocket.accept();
  }

  void startInsert(Supplier<DriverSocket> socketFactory) throws Exception {
    openConnection(socketFactory);
    if (!NodeResolver.isNeeded(settings)) {
      prepareConnection();
    }
    sendRow();
    assertThat(server.getInputStream().read()).isEqualTo(INSERT_REQUEST);
  }

  void prepareConnection() throws Exception {}

  @Nullable WireFormat createWireFormat() {
    return null;
  }

  void sendRow() {
    connection.send(new byte[1], 1, new byte[1], 1);
    connection.flush();
  }

  DriverSocket createDialedSocket() {
    Endpoint address = new Endpoint("127.0.0.1", serverSocket.getLocalPort());
    AttemptPlan plan =
        new AttemptPlan(
            ATTEMPT_ID,
            "token",
            Map.of(),
            SETTINGS,
            List.of(new ProcessPlan(NODE, Role.DATABASE, 1, address, address)),
            List.of(),
            0);
    Dialer dialer = new Dialer(plan, "client", new LinkTable());
    return new DriverSocket(
        (handler, delivery) -> dialer.connectClient(NODE, group.next(), handler, delivery));
  }

  private Socket connectSocket() throws SQLException {
    try {
      Socket socket = new ProvidedSocketFactory().createSocket();
      socket.connect(serverSocket.getLocalSocketAddress());
      return socket;
    } catch (IOException e) {
      throw new SQLException(e);
    }
  }

  private static int sendRequest(Socket socket, int request) throws SQLException {
    try {
      socket.getOutputStream().write(request);
      int reply = socket.getInputStream().read();
      if (reply < 0) {
        throw new SQLException("the connection ended");
      }
      return reply;
    } catch (IOException e) {
      throw new SQLException(e);
    }
  }

  private Connection connectDriver() throws SQLException {
    Socket socket = connectSocket();
    Statement statement =
        createProxy(
            Statement.class, Map.of("executeUpdate", () -> sendRequest(socket, INSERT_REQUEST)));
    return createProxy(Connection.class, Map.of("createStatement", () -> statement));
  }

  private SqlDialect createDialect() {
    SqlDialect.Canceller canceller = () -> sendRequest(connectSocket(), CANCEL_REQUEST);
    return createProxy(
        SqlDialect.class,
        Map.ofEntries(
            Map.entry("getBinaryLiteralPrefix", () -> "x'"),
            Map.entry("getWireFormat", this::createWireFormat),
            Map.entry("isPrimary", () -> true),
            Map.entry("prepareLoadSession", () -> false),
            Map.entry("queryServerIdentity", () -> queryIdentity(servingNode)),
            Map.entry("queryProcessIdentity", () -> queryIdentity(servingProcess)),
            Map.entry("queryOriginTerm", () -> servingTerm),
            Map.entry("createCanceller", () -> canceller),
            Map.entry("isRejection", () -> false),
            Map.entry("isServerError", () -> false),
            Map.entry("isInTransaction", () -> inTransaction),
            Map.entry("hasTransparentRoute", () -> transparentRoute)));
  }

  /** Every method that {@code methodsByName} omits returns null. */
  private static <T> T createProxy(Class<T> type, Map<String, Callable<Object>> methodsByName) {
    return type.cast(
        Proxy.newProxyInstance(
            SqlWriteConnectionTest.class.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) ->
                methodsByName.getOrDefault(method.getName(), () -> null).call()));
  }
}

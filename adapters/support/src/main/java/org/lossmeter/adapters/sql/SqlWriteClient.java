package org.lossmeter.adapters.sql;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.stream.Collectors;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.adapter.WriteListener;
import org.lossmeter.common.Endpoint;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.EventLoops;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/** Opens load connections through a blocking JDBC driver, with one thread per connection. */
public final class SqlWriteClient implements WriteClient {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  private final ThreadFactory threadFactory = new DefaultThreadFactory("sql-writer", true);

  /** Starting a thread waits for the scheduler, which would make the worker's event loop late. */
  private final ExecutorService threadStarter = Executors.newSingleThreadExecutor(threadFactory);

  private final EventLoopGroup socketLoops = EventLoops.createGroup(1, "sql-sockets");
  private final Set<SqlWriteConnection> openConnections = ConcurrentHashMap.newKeySet();
  private final Dialer dialer;
  private final SqlConnector connector;
  private final SqlDialect dialect;
  private final ProbeTable table;

  public SqlWriteClient(
      Dialer dialer, SqlConnector connector, SqlDialect dialect, ProbeTable table) {
    this.dialer = dialer;
    this.connector = connector;
    this.dialect = dialect;
    this.table = table;
  }

  @Override
  public CompletableFuture<WriteConnection> connect(
      String node, EventLoop loop, WriteListener listener) {
    SqlWriteConnection connection =
        new SqlWriteConnection(
            dialect,
            table,
            () -> connector.openConnection(node, CONNECT_TIMEOUT),
            () -> createSocket(node),
            this::startThread,
            loop,
            listener);
    CompletableFuture<WriteConnection> connected = new CompletableFuture<>();
    connected.whenComplete(
        (result, failure) -> {
          if (failure != null) {
            connection.close();
          }
        });
    openConnections.add(connection);
    startThread(
        () -> {
          connection.runSession(
              node, indexRoutedNodes(node), dialer.getPlan().settings(), connected);
          openConnections.remove(connection);
        });
    return connected;
  }

  private Map<Endpoint, String> indexRoutedNodes(String endpoint) {
    AttemptPlan plan = dialer.getPlan();
    return plan.getProcess(endpoint).role() == Role.DATABASE
        ? Map.of()
        : plan.getProcesses(Role.DATABASE).stream()
            .collect(Collectors.toMap(ProcessPlan::address, ProcessPlan::name));
  }

  private void startThread(Runnable task) {
    threadStarter.execute(() -> threadFactory.newThread(task).start());
  }

  private DriverSocket createSocket(String node) {
    return new DriverSocket(
        (handler, delivery) -> dialer.connectClient(node, socketLoops.next(), handler, delivery));
  }

  @Override
  public void close() {
    openConnections.forEach(SqlWriteConnection::close);
    threadStarter.shutdown();
    EventLoops.shutDownGroup(socketLoops);
  }
}

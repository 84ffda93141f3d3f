package org.lossmeter.adapters.sql;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ThreadPerTaskExecutor;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.adapter.WriteListener;
import org.lossmeter.transport.Dialer;
import org.lossmeter.transport.EventLoops;

/** Opens load connections through a blocking JDBC driver, with one thread per connection. */
public final class SqlWriteClient implements WriteClient {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  private final Executor driverThreads =
      new ThreadPerTaskExecutor(new DefaultThreadFactory("sql-writer", true));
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
            driverThreads,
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
    driverThreads.execute(
        () -> {
          connection.runSession(node, dialer.getPlan().settings(), connected);
          openConnections.remove(connection);
        });
    return connected;
  }

  private DriverSocket createSocket(String node) {
    return new DriverSocket(
        (handler, delivery) -> dialer.connectClient(node, socketLoops.next(), handler, delivery));
  }

  @Override
  public void close() {
    openConnections.forEach(SqlWriteConnection::close);
    EventLoops.shutDownGroup(socketLoops);
  }
}

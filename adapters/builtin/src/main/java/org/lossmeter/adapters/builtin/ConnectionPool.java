package org.lossmeter.adapters.builtin;

import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.CloseHelper;
import org.lossmeter.adapter.AdapterContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Executes blocking commands on database nodes, reusing idle connections. Thread-safe. */
final class ConnectionPool implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionPool.class);

  private final AdapterContext context;
  private final Map<String, NodeConnection> idleClients = new ConcurrentHashMap<>();

  ConnectionPool(AdapterContext context) {
    this.context = context;
  }

  /**
   * Returns the reply's content. If an idle connection turns out to be closed, as after a restart
   * of the node, the command is sent again on a new one, so it must be safe to repeat.
   */
  byte[] executeCommand(String node, List<String> arguments, Duration timeout) throws IOException {
    NodeConnection idleClient = idleClients.remove(node);
    if (idleClient != null) {
      try {
        return executeAndRelease(node, idleClient, arguments, timeout);
      } catch (EOFException | SocketException e) {
        LOGGER.debug("Reconnecting to {}", node, e);
      }
    }
    NodeConnection client =
        NodeConnection.connect(context.resolveEndpoint(node), context.plan().token(), timeout);
    return executeAndRelease(node, client, arguments, timeout);
  }

  @Override
  public void close() {
    idleClients.values().forEach(CloseHelper::quietClose);
  }

  private byte[] executeAndRelease(
      String node, NodeConnection client, List<String> arguments, Duration timeout)
      throws IOException {
    boolean pooled = false;
    try {
      byte[] reply = client.executeCommand(arguments, timeout);
      pooled = idleClients.putIfAbsent(node, client) == null;
      return reply;
    } finally {
      if (!pooled) {
        client.close();
      }
    }
  }
}

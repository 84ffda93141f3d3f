package org.lossmeter.load.worker;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.ConnectionLimitException;
import org.lossmeter.adapter.ConnectionThrottleException;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.adapter.WriteListener;
import org.lossmeter.load.sample.LoadState;
import org.lossmeter.recording.history.AckOrigin;
import org.lossmeter.recording.history.LoadSample;

/**
 * A worker's connections. A client has one connection at a time, so its writes are resolved in send
 * order. While a connection is missing, each node is probed independently, so a silent node delays
 * nobody. Confined to the worker's event loop.
 */
final class ConnectionPool {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  /** A reconnect after a deliberate stall that takes longer is the database's failure. */
  private static final long MAX_STALL_RECONNECT_MICROS = 1_000_000;

  private static final long RECENT_STALL_MICROS = 250_000;

  /** How long the last waiting write outlasts the latest throttled reconnect. */
  private static final long THROTTLE_EXPIRY_MICROS = 10_000_000;

  private final WriteClient writeClient;
  private final EventLoop loop;
  private final List<String> nodes;
  private final Function<String, ClientConnection> connectionFactory;
  private final IntPredicate cancelsOnTimeout;
  private final @Nullable ClientConnection[] connections;

  /** By connection index, its share of the worker's load. */
  private final double[] loadShares;

  /** By connection index; empty without {@code load.retries}. */
  private final List<RetryQueue> retryQueues;

  /** By connection index, when a deliberate stall stops being the cause of a missing connection. */
  private final long[] stallEndMicros;

  /** By connection index; null until it is established. */
  private final @Nullable Destination[] destinations;

  private final Map<String, Long> openedCountByNode = new HashMap<>();
  private final Map<String, TermChecker> termCheckers = new HashMap<>();
  private final Set<String> probedNodes = new HashSet<>();
  private final Set<String> refusedNodes = new HashSet<>();
  private long maintenanceMicros;
  private long throttleExpiryMicros = Long.MIN_VALUE;
  private long fullStallExpiryMicros = Long.MIN_VALUE;
  private boolean repliesStalled;
  private boolean draining;
  private long limitRefusalCount;
  private @Nullable String setupFailure;

  /** {@code node} answers on a connection that dialed {@code route}. */
  private record Destination(String route, String node) {}

  /** {@code cancelsOnTimeout} selects, by index, the connections that cancel before they close. */
  ConnectionPool(
      WriteClient writeClient,
      EventLoop loop,
      List<String> nodes,
      double[] loadShares,
      List<RetryQueue> retryQueues,
      IntPredicate cancelsOnTimeout,
      Function<String, ClientConnection> connectionFactory) {
    this.writeClient = writeClient;
    this.loop = loop;
    this.nodes = nodes;
    this.retryQueues = retryQueues;
    this.cancelsOnTimeout = cancelsOnTimeout;
    this.connectionFactory = connectionFactory;
    this.loadShares = loadShares;
    this.connections = new ClientConnection[loadShares.length];
    this.destinations = new Destination[loadShares.length];
    this.stallEndMicros = new long[loadShares.length];
  }

  @Nullable ClientConnection findConnection(int clientIndex) {
    return connections[clientIndex % connections.length];
  }

  /** Returns whether {@code conditions} stall the client's connection or caused its reconnect. */
  boolean isStalled(int clientIndex, long nowMicros) {
    ClientConnection connection = findConnection(clientIndex);
    if (connection != null && (connection.isStalled() || connection.isOpen())) {
      return connection.isStalled();
    }
    return nowMicros < stallEndMicros[clientIndex % connections.length];
  }

  /** Returns whether {@code conditions} stalled almost all connections in the last 250 ms. */
  boolean hasRecentFullStall() {
    return repliesStalled;
  }

  /** See {@link LoadState#connectionsByNode}. */
  Map<String, LoadState.Connections> describeConnections() {
    Map<Destination, Long> outstandingCounts = new HashMap<>();
    for (int index = 0; index < connections.length; index++) {
      ClientConnection connection = connections[index];
      Destination destination = destinations[index];
      if (connection != null && destination != null && !connection.isClosed()) {
        long writeCount = connection.isStalled() ? 0 : connection.getInFlightCount();
        outstandingCounts.merge(destination, writeCount, Long::sum);
      }
    }
    Map<String, LoadState.Connections> connectionsByNode = new HashMap<>();
    outstandingCounts.forEach(
        (destination, writeCount) ->
            connectionsByNode.merge(
                destination.node(),
                new LoadState.Connections(
                    destination.route(),
                    writeCount,
                    openedCountByNode.getOrDefault(destination.node(), 0L)),
                BinaryOperator.maxBy(
                    Comparator.comparingLong(LoadState.Connections::outstandingWriteCount))));
    return connectionsByNode;
  }

  private void observeStalls(long nowMicros) {
    double usableShare = 0;
    for (int index = 0;
        index < connections.length && usableShare < LoadSample.NEGLIGIBLE_LOAD_SHARE;
        index++) {
      usableShare += isStalled(index, nowMicros) ? 0 : loadShares[index];
    }
    if (usableShare < LoadSample.NEGLIGIBLE_LOAD_SHARE) {
      fullStallExpiryMicros = nowMicros + RECENT_STALL_MICROS;
    }
    repliesStalled = nowMicros < fullStallExpiryMicros;
  }

  /** Returns the number of writes in flight on the connections that {@code conditions} stall. */
  long countStalledWrites() {
    return Arrays.stream(connections)
        .filter(Objects::nonNull)
        .filter(ClientConnection::isStalled)
        .mapToLong(ClientConnection::getInFlightCount)
        .sum();
  }

  /**
   * Closes the connections that timed out or drained, and looks for a primary if any is missing.
   */
  void maintainConnections(long nowMicros, TimeoutClock timeoutClock) {
    retryQueues.forEach(queue -> queue.expireRetries(nowMicros));
    observeStalls(nowMicros);
    maintenanceMicros = nowMicros;
    boolean throttled = !draining && nowMicros < throttleExpiryMicros;
    boolean missing = false;
    for (int index = 0; index < connections.length; index++) {
      ClientConnection connection = connections[index];
      if (connection == null || connection.isClosed()) {
        if (connection != null && connection.isStalled()) {
          stallEndMicros[index] = nowMicros + MAX_STALL_RECONNECT_MICROS;
        }
        connections[index] = null;
        destinations[index] = null;
        missing = true;
      } else if (!throttled || !isLastWaitingConnection(connection)) {
        connection.closeIfDue(timeoutClock, cancelsOnTimeout.test(index));
      }
    }
    if (missing && !draining) {
      nodes.forEach(this::probeNode);
    }
  }

  /**
   * Replaces the connections that have outlived a re-election of their node, whose acks would
   * otherwise keep the earlier term. A failure to connect withholds no write, so it is not counted.
   *
   * @param gapCount the current {@link AckObserver#getLongGapCount}
   */
  void replaceStaleConnections(long nowMicros, long gapCount) {
    boolean hasMissingConnection = Arrays.asList(destinations).contains(null);
    for (String route : nodes) {
      TermChecker checker = termCheckers.computeIfAbsent(route, this::createTermChecker);
      checker.closeIdleConnection(nowMicros, hasMissingConnection);
      if (!draining && checker.isReady(nowMicros) && needsTermCheck(route, gapCount)) {
        checker.startCheck(nowMicros, current -> checkTerms(route, current, gapCount));
      }
    }
  }

  private TermChecker createTermChecker(String route) {
    return new TermChecker(
        route, loop, timeout -> connectWithTimeout(route, connectionFactory.apply(route), timeout));
  }

  private boolean needsTermCheck(String route, long gapCount) {
    return streamConnections(route).anyMatch(connection -> connection.needsTermCheck(gapCount));
  }

  /** Returns false if a connection remains unchecked, because {@code route} led to another node. */
  private boolean checkTerms(String route, AckOrigin current, long gapCount) {
    streamConnections(route).forEach(connection -> connection.checkTerm(current, gapCount));
    return !needsTermCheck(route, gapCount);
  }

  private Stream<ClientConnection> streamConnections(String route) {
    return IntStream.range(0, connections.length)
        .filter(
            index -> {
              Destination destination = destinations[index];
              return destination != null && destination.route().equals(route);
            })
        .mapToObj(index -> Objects.requireNonNull(connections[index]));
  }

  /** A demotion acknowledges the waiting commits at one instant, which some client must observe. */
  private boolean isLastWaitingConnection(ClientConnection connection) {
    return isWaiting(connection)
        && Arrays.stream(connections).filter(ConnectionPool::isWaiting).limit(2).count() == 1;
  }

  private static boolean isWaiting(@Nullable ClientConnection connection) {
    return connection != null
        && connection.isOpen()
        && !connection.isStalled()
        && connection.getInFlightCount() > 0;
  }

  void startDraining(long nowMicros) {
    retryQueues.forEach(queue -> queue.stopRetrying(nowMicros));
    draining = true;
    termCheckers.values().forEach(TermChecker::close);
    Arrays.stream(connections).filter(Objects::nonNull).forEach(ClientConnection::startDraining);
  }

  void endSetup() {
    writeClient.endSetup();
  }

  /** Returns whether the latest connection to some node failed a check of lossmeter's own. */
  boolean hasRefusedNode() {
    return !refusedNodes.isEmpty();
  }

  @Nullable String findSetupFailure() {
    return setupFailure;
  }

  long getLimitRefusalCount() {
    return limitRefusalCount;
  }

  boolean isConnected() {
    return Arrays.stream(connections)
        .allMatch(connection -> connection != null && connection.isWritable());
  }

  /** Returns, by client index, how many of the newest writes may not have reached the socket. */
  int[] countQueuedWrites(int clientCount) {
    int[] counts = new int[clientCount];
    if (!retryQueues.isEmpty()) {
      retryQueues.forEach(queue -> queue.countWrites(counts));
      return counts;
    }
    Arrays.stream(connections)
        .filter(Objects::nonNull)
        .forEach(connection -> connection.countQueuedWrites(counts));
    return counts;
  }

  private void probeNode(String node) {
    if (probedNodes.add(node)) {
      ClientConnection listener = connectionFactory.apply(node);
      openConnection(
          node,
          listener,
          PROBE_TIMEOUT,
          probe -> {
            probedNodes.remove(node);
            if (probe == null) {
              return;
            }
            if (probe.requiresSequentialReconnect()) {
              assignProbe(node, listener, probe);
            } else {
              probe.close();
              connectMissing(node);
            }
          });
    }
  }

  /** Simultaneous connections would fill the node's reserve before it could throttle them. */
  private void assignProbe(String route, ClientConnection connection, WriteConnection probe) {
    int index = Arrays.asList(connections).indexOf(null);
    if (index < 0 || draining) {
      probe.close();
    } else {
      connections[index] = connection;
      finishConnect(index, route, connection, probe);
    }
  }

  private void connectMissing(String node) {
    for (int index = 0; index < connections.length && !draining; index++) {
      if (connections[index] == null) {
        ClientConnection connection = connectionFactory.apply(node);
        connections[index] = connection;
        int connectionIndex = index;
        openConnection(
            node,
            connection,
            CONNECT_TIMEOUT,
            opened -> finishConnect(connectionIndex, node, connection, opened));
      }
    }
  }

  private void finishConnect(
      int index, String route, ClientConnection connection, @Nullable WriteConnection opened) {
    if (opened != null) {
      String node = opened.findAnsweringNode().orElse(route);
      destinations[index] = new Destination(route, node);
      openedCountByNode.merge(node, 1L, Long::sum);
    }
    connection.handleConnect(opened, findRetryQueue(index));
  }

  private @Nullable RetryQueue findRetryQueue(int connectionIndex) {
    return retryQueues.isEmpty() ? null : retryQueues.get(connectionIndex);
  }

  private CompletableFuture<WriteConnection> connectWithTimeout(
      String node, WriteListener listener, Duration timeout) {
    CompletableFuture<WriteConnection> connected = writeClient.connect(node, loop, listener);
    Future<?> timer =
        loop.schedule(() -> connected.cancel(false), timeout.toNanos(), TimeUnit.NANOSECONDS);
    connected.whenComplete((connection, failure) -> timer.cancel(false));
    return connected;
  }

  private void openConnection(
      String node,
      WriteListener listener,
      Duration timeout,
      Consumer<@Nullable WriteConnection> callback) {
    CompletableFuture<WriteConnection> connected = connectWithTimeout(node, listener, timeout);
    connected.whenComplete(
        (connection, failure) -> {
          if (failure instanceof ConnectionLimitException) {
            limitRefusalCount++;
          } else if (failure instanceof ConnectionThrottleException) {
            throttleExpiryMicros = maintenanceMicros + THROTTLE_EXPIRY_MICROS;
          }
          if (failure instanceof PermanentSetupException) {
            setupFailure = "the load connection to " + node + " failed: " + failure.getMessage();
            refusedNodes.add(node);
          } else {
            refusedNodes.remove(node);
          }
          callback.accept(connection);
        });
  }
}

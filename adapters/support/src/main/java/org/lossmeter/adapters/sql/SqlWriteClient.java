package org.lossmeter.adapters.sql;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.AdmissionProbe;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.adapter.WriteListener;
import org.lossmeter.adapters.NodeResolver;
import org.lossmeter.common.Endpoint;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.EventLoops;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.topology.Link;

/** Opens load connections through a blocking JDBC driver, with one thread per connection. */
public final class SqlWriteClient implements WriteClient {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  private final ThreadFactory threadFactory = new DefaultThreadFactory("sql-writer", true);

  /** Starting a thread waits for the scheduler, which would make the worker's event loop late. */
  private final ExecutorService threadStarter = Executors.newSingleThreadExecutor(threadFactory);

  private final EventLoopGroup socketLoops = EventLoops.createGroup(1, "sql-sockets");
  private final Set<SqlWriteConnection> openConnections = ConcurrentHashMap.newKeySet();
  private final AckGapCounter ackGaps = new AckGapCounter();
  private final Map<String, LimitRefusalTracker> refusalsByNode = new ConcurrentHashMap<>();
  private final Dialer dialer;
  private final SqlConnector connector;
  private final SqlDialect dialect;
  private final SqlWorkload workload;
  private final SqlSessionPool nodeSessions;
  private final NodeResolver resolver;
  private volatile boolean setupEnded;

  /** {@code connectors} creates a connector that logs in as the load's user. */
  public SqlWriteClient(
      AdapterContext context,
      Function<AdapterContext, SqlConnector> connectors,
      SqlDialect dialect) {
    AdapterContext routed = context.routeLoad();
    this.dialer = routed.dialer();
    this.connector = connectors.apply(routed);
    this.dialect = dialect;
    this.workload = SqlWorkload.of(context, dialect);
    this.nodeSessions = new SqlSessionPool(connectors.apply(context));
    this.resolver =
        new NodeResolver(
            context.plan(),
            node -> nodeSessions.runQuery(node, CONNECT_TIMEOUT, dialect::queryServerIdentity));
  }

  @Override
  public CompletableFuture<WriteConnection> connect(
      String node, EventLoop loop, WriteListener listener) {
    LimitRefusalTracker refusals =
        refusalsByNode.computeIfAbsent(node, unused -> createRefusalTracker());
    // A cancel's connection comes from the same source.
    AtomicBoolean awaitsPromotion = new AtomicBoolean(refusals.isReplica() && isStartedNode(node));
    SqlWriteConnection connection =
        new SqlWriteConnection(
            dialect,
            workload,
            () -> {
              Connection opened = connector.openConnection(node, CONNECT_TIMEOUT);
              return awaitsPromotion.getAndSet(false)
                  ? PromotionWait.awaitPromotion(opened, dialect::isPrimary)
                  : opened;
            },
            () -> createSocket(new Link(node)),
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
              node,
              session -> {
                if (!setupEnded) {
                  dialect.checkDurability(session, dialer.getPlan().settings());
                }
                return locateNode(node, session);
              },
              this::resolveIdentity,
              ackGaps,
              refusals,
              dialer.getPlan().settings(),
              connected);
          openConnections.remove(connection);
        });
    return connected;
  }

  @Override
  public AdmissionProbe createProbe(String node, EventLoop loop) {
    return new SqlAdmissionProbe(
        dialer.getPlan(),
        dialect,
        () -> connector.openConnection(node, CONNECT_TIMEOUT),
        () -> createSocket(new Link(node, dialer.getPlan().getProcess(node).selectAdminPort())),
        session -> locateNode(node, session),
        loop);
  }

  @Override
  public void endSetup() {
    setupEnded = true;
  }

  /** A router may send the next connection elsewhere, and an existing cluster has few to spare. */
  private boolean isStartedNode(String peer) {
    AttemptPlan plan = dialer.getPlan();
    return plan.settings().database().cluster() == null
        && plan.getProcess(peer).role() == Role.DATABASE;
  }

  /** Set-up's own sessions may reach a limit, and a reported refusal would end the trial. */
  private LimitRefusalTracker createRefusalTracker() {
    return new LimitRefusalTracker(
        error -> setupEnded && dialect.isConnectionLimit(error), System::nanoTime);
  }

  private String locateNode(String peer, SqlSession session) throws SQLException, IOException {
    AttemptPlan plan = dialer.getPlan();
    if (plan.settings().database().endpoint() != null) {
      return resolveIdentity(dialect.queryServerIdentity(session));
    }
    if (plan.getProcess(peer).role() == Role.DATABASE) {
      return peer;
    }
    if (!NodeResolver.isNeeded(plan.settings())) {
      return locateAddress(peer, dialect.queryServerAddress(session));
    }
    // A pooler may send each statement to another server.
    String identity = dialect.queryServerIdentity(session);
    String node = locateAddress(peer, dialect.queryServerAddress(session));
    if (!identity.equals(dialect.queryServerIdentity(session))) {
      throw new IOException(peer + " moved the connection to another server");
    }
    resolver.recordIdentity(identity, node);
    return node;
  }

  private String locateAddress(String peer, Endpoint address) throws PermanentSetupException {
    return dialer.getPlan().getProcesses(Role.DATABASE).stream()
        .filter(node -> node.address().equals(address))
        .map(ProcessPlan::name)
        .findFirst()
        .orElseThrow(
            () ->
                new PermanentSetupException(
                    peer + " leads to " + address + ", which is no database node"));
  }

  private String resolveIdentity(String identity) throws IOException {
    try {
      return resolver.resolveNode(identity).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    }
  }

  private void startThread(Runnable task) {
    threadStarter.execute(() -> threadFactory.newThread(task).start());
  }

  private DriverSocket createSocket(Link link) {
    return new DriverSocket(
        (handler, delivery) -> dialer.connectClient(link, socketLoops.next(), handler, delivery));
  }

  @Override
  public void close() {
    openConnections.forEach(SqlWriteConnection::close);
    threadStarter.shutdown();
    nodeSessions.close();
    EventLoops.shutDownGroup(socketLoops);
  }
}

package org.lossmeter.adapters.redis;

import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.AdmissionProbe;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.adapter.WriteListener;
import org.lossmeter.adapters.ClientTls;
import org.lossmeter.adapters.NodeResolver;
import org.lossmeter.adapters.resp.RespAdmissionProbe;
import org.lossmeter.adapters.resp.RespDialect;
import org.lossmeter.adapters.resp.RespWriteConnection;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.ReplyDelivery;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/** Opens load connections, with TLS and through {@code database.endpoint} if those are set. */
final class RedisWriteClient implements WriteClient {
  private final Dialer dialer;
  private final RespDialect dialect;
  private final @Nullable ClientTls tls;
  private final @Nullable NodeResolver resolver;
  private final AttemptPlan plan;
  private final RedisConnector connector;
  private @Nullable CompletableFuture<MemoryBudget> budget;
  private volatile boolean closed;

  RedisWriteClient(AdapterContext context) {
    AdapterContext routed = context.routeLoad();
    plan = context.plan();
    connector = new RedisConnector(context);
    dialer = routed.dialer();
    dialect = connector.createLoadDialect();
    tls = ClientTls.of(routed);
    resolver =
        context.plan().settings().database().endpoint() == null
            ? null
            : new NodeResolver(context.plan(), node -> queryIdentity(connector, node));
  }

  /** A replica reports its primary's replication ID, which must not identify it. */
  private static String queryIdentity(RedisConnector connector, String node) throws IOException {
    ServerInfo info = connector.queryInfo(node);
    return info.isPrimary() ? info.getText("master_replid") : node;
  }

  @Override
  public CompletableFuture<WriteConnection> connect(
      String node, EventLoop loop, WriteListener listener) {
    if (plan.settings().database().cluster() == null) {
      return openConnection(node, loop, listener);
    }
    CompletableFuture<WriteConnection> result = new CompletableFuture<>();
    requestBudget()
        .thenComposeAsync(
            share -> {
              CompletableFuture<WriteConnection> opened = openConnection(node, loop, listener);
              result.whenComplete((unused, failure) -> opened.cancel(false));
              return opened.thenAccept(
                  connection -> result.complete(new BudgetedConnection(connection, share)));
            },
            loop)
        .whenCompleteAsync(
            (unused, failure) -> {
              if (failure != null) {
                result.completeExceptionally(
                    failure instanceof CompletionException ? failure.getCause() : failure);
              }
            },
            loop);
    return result;
  }

  /** Queries the nodes once, unless that fails. */
  private synchronized CompletableFuture<MemoryBudget> requestBudget() {
    if (budget == null || budget.isCompletedExceptionally()) {
      budget = BlockingTasks.callAsync(this::startBudget);
    }
    return budget;
  }

  private MemoryBudget startBudget() throws IOException {
    MemoryBudget share = MemoryBudget.queryWorkerShare(plan, connector);
    for (ProcessPlan node : plan.getProcesses(Role.DATABASE)) {
      share.monitorNode(node.name(), connector, plan.settings().load(), () -> !closed);
    }
    return share;
  }

  private CompletableFuture<WriteConnection> openConnection(
      String node, EventLoop loop, WriteListener listener) {
    return RespWriteConnection.connect(createConnector(node, loop), dialect, resolver, listener);
  }

  @Override
  public AdmissionProbe createProbe(String node, EventLoop loop) {
    return new RespAdmissionProbe(
        createConnector(node, loop),
        dialect,
        resolver,
        plan.settings().database().nodes() - 1,
        plan.settings().database().cluster() != null
            || plan.settings().load().application() != null);
  }

  private BiFunction<ChannelHandler, ReplyDelivery, ChannelFuture> createConnector(
      String node, EventLoop loop) {
    return (handler, delivery) ->
        dialer.connectClient(
            node, loop, tls == null ? handler : tls.wrapHandler(node, handler), delivery);
  }

  @Override
  public void close() {
    // The caller owns the connections.
    closed = true;
  }
}

package org.lossmeter.adapters.resp;

import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdmissionProbe;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.ConnectionFailures;
import org.lossmeter.adapters.NodeResolver;
import org.lossmeter.network.DirectHandler;
import org.lossmeter.network.ReplyDelivery;
import org.lossmeter.network.Resp;
import org.lossmeter.network.SendBuffer;
import org.lossmeter.recording.history.ProbeReply;

/**
 * Sends {@code LPUSHX} on an absent key, which is a write command that stores nothing. The {@code
 * INFO} before it identifies the server, and reveals a {@code FAILOVER} that has paused the writes,
 * and blocked clients.
 */
public final class RespAdmissionProbe extends DirectHandler implements AdmissionProbe {
  /** No key of the load has this name. */
  private static final String ABSENT_KEY = "admission-probe";

  private static final String DENIAL_PATTERN = "-(NOPERM|ERR unknown command)\\b.*";
  private static final Pattern WAITING_CLIENT =
      Pattern.compile("id=\\d+ .* flags=\\S*b\\S* .* cmd=wait(aof)?( .*)?");
  private static final int MAX_LINE_BYTES = 4096;

  private final BiFunction<ChannelHandler, ReplyDelivery, ChannelFuture> connector;
  private final RespDialect dialect;
  private final @Nullable NodeResolver resolver;
  private final int replicaCount;
  private final boolean hasOtherClients;
  private final SendBuffer output = new SendBuffer();
  private final StringBuilder line = new StringBuilder();
  private CompletableFuture<Result> result = new CompletableFuture<>();
  private @Nullable ChannelFuture connected;
  private String replicationId = "";
  private boolean replicasGood;
  private boolean clientsBlocked;
  private boolean fsyncPending;
  private boolean clientsListed;

  /**
   * {@code replicaCount} is that of a healthy primary. The other parameters are those of {@link
   * RespWriteConnection#connect}.
   */
  public RespAdmissionProbe(
      BiFunction<ChannelHandler, ReplyDelivery, ChannelFuture> connector,
      RespDialect dialect,
      @Nullable NodeResolver resolver,
      int replicaCount) {
    this(connector, dialect, resolver, replicaCount, /* hasOtherClients= */ false);
  }

  /**
   * With {@code hasOtherClients}, a client may be blocked in {@code BLPOP} or the like, so only one
   * that {@code CLIENT LIST} shows in {@code WAIT} counts.
   */
  public RespAdmissionProbe(
      BiFunction<ChannelHandler, ReplyDelivery, ChannelFuture> connector,
      RespDialect dialect,
      @Nullable NodeResolver resolver,
      int replicaCount,
      boolean hasOtherClients) {
    this.hasOtherClients = hasOtherClients;
    this.replicaCount = replicaCount;
    this.connector = connector;
    this.dialect = dialect;
    this.resolver = resolver;
  }

  @Override
  public CompletableFuture<Result> sendProbe() {
    result = new CompletableFuture<>();
    if (connected == null) {
      connect();
    } else if (connected.channel().isActive()) {
      sendCommands();
    } else {
      result.complete(new Result(ProbeReply.DISCONNECTED));
    }
    return result;
  }

  private void connect() {
    // conditions.timeout_share withholds no reply during a handshake.
    ReplyDelivery delivery = new ReplyDelivery();
    delivery.setInHandshake(true);
    connected = connector.apply(this, delivery);
    connected.addListener(
        attempt -> {
          if (!attempt.isSuccess()) {
            result.complete(new Result(ConnectionFailures.classifyFailure(attempt.cause())));
          }
        });
  }

  private void sendCommands() {
    clientsListed = false;
    sendBeforeWrite(List.of("INFO"));
  }

  private void sendBeforeWrite(List<String> command) {
    output.writeBytes(Resp.encodeRequest(command));
    output.writeBytes(Resp.encodeRequest(List.of("LPUSHX", dialect.keyPrefix() + ABSENT_KEY, "")));
    sendBuffer(output);
  }

  @Override
  public void close() {
    if (connected != null) {
      connected.channel().close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext activeContext) {
    dialect.setupCommands().forEach(command -> output.writeBytes(Resp.encodeRequest(command)));
    sendCommands();
  }

  @Override
  public void channelInactive(ChannelHandlerContext inactiveContext) {
    result.complete(new Result(ProbeReply.DISCONNECTED));
  }

  @Override
  protected void receiveBytes(byte[] bytes, int length) throws IOException {
    for (int index = 0; index < length; index++) {
      char next = (char) Byte.toUnsignedInt(bytes[index]);
      if (next == '\n') {
        acceptLine(line.toString());
        line.setLength(0);
      } else if (next != '\r' && line.length() < MAX_LINE_BYTES) {
        line.append(next);
      }
    }
  }

  /** No line of {@code INFO} or {@code CLIENT LIST} begins like an integer or an error. */
  private void acceptLine(String text) {
    if (text.startsWith("master_replid:")) {
      replicationId = text.substring(text.indexOf(':') + 1);
    } else if (text.matches("min_slaves_good_slaves:[0-9]{1,9}")) {
      replicasGood = Integer.parseInt(text.substring(text.indexOf(':') + 1)) >= replicaCount;
    } else if (text.matches("(blocked_clients|awaits_replica):[0-9]+")) {
      clientsBlocked = !text.endsWith(":0");
    } else if (text.startsWith("aof_pending_bio_fsync:")) {
      fsyncPending = !text.endsWith(":0");
    } else if (clientsListed && WAITING_CLIENT.matcher(text).matches()) {
      clientsBlocked = true;
    } else if (text.startsWith(":")) {
      handleAdmission();
    } else if (isRefusal(text)) {
      reportReply(result, ProbeReply.REFUSED);
    } else if (text.matches(DENIAL_PATTERN)) {
      result.completeExceptionally(
          new PermanentSetupException(
              "the load's user needs the commands INFO, CLIENT and LPUSHX: "
                  + RespErrors.removeArguments(text.substring(1))));
    } else if (text.startsWith("-")) {
      result.complete(new Result(ProbeReply.ERROR));
    }
  }

  /** The list is long on a busy server, so it is requested only if a client is blocked. */
  private void handleAdmission() {
    if (hasOtherClients && clientsBlocked && !clientsListed && !result.isDone()) {
      clientsListed = true;
      clientsBlocked = false;
      sendBeforeWrite(List.of("CLIENT", "LIST"));
    } else {
      reportReply(result, ProbeReply.ADMITTED);
    }
  }

  /**
   * No fault explains {@code NOREPLICAS} while every replica is good. Behind an endpoint, {@code
   * READONLY} may come from any replica.
   */
  private boolean isRefusal(String text) {
    return (text.startsWith("-NOREPLICAS") && !replicasGood)
        || (text.startsWith("-READONLY") && resolver == null)
        || (text.startsWith("master_failover_state:") && !text.endsWith(":no-failover"));
  }

  private void reportReply(CompletableFuture<Result> pending, ProbeReply reply) {
    // WAITAOF also blocks a client for the primary's own fsync.
    boolean replicaWait = clientsBlocked && !fsyncPending;
    if (resolver == null) {
      pending.complete(new Result(reply, null, replicaWait));
      return;
    }
    resolver
        .resolveNode(replicationId)
        .whenCompleteAsync(
            (node, failure) ->
                pending.complete(
                    new Result(failure == null ? reply : ProbeReply.ERROR, node, replicaWait)),
            getContext().executor());
  }
}

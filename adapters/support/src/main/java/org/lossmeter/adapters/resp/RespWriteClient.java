package org.lossmeter.adapters.resp;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.adapter.AdmissionProbe;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.adapter.WriteConnection;
import org.lossmeter.adapter.WriteListener;
import org.lossmeter.network.Dialer;

/** Opens {@link RespWriteConnection}s over a process's emulated links. */
public record RespWriteClient(Dialer dialer, RespDialect dialect, Duration groupCommitInterval)
    implements WriteClient {
  public RespWriteClient(Dialer dialer, RespDialect dialect) {
    this(dialer, dialect, Duration.ZERO);
  }

  @Override
  public Duration getGroupCommitInterval() {
    return groupCommitInterval;
  }

  @Override
  public CompletableFuture<WriteConnection> connect(
      String node, EventLoop loop, WriteListener listener) {
    return RespWriteConnection.connect(
        (handler, delivery) -> dialer.connectClient(node, loop, handler, delivery),
        dialect,
        null,
        listener);
  }

  @Override
  public AdmissionProbe createProbe(String node, EventLoop loop) {
    return new RespAdmissionProbe(
        (handler, delivery) -> dialer.connectClient(node, loop, handler, delivery),
        dialect,
        null,
        dialer.getPlan().settings().database().nodes() - 1);
  }

  @Override
  public void close() {
    // The caller owns the dialer and the connections.
  }
}

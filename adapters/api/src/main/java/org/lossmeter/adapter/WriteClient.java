package org.lossmeter.adapter;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.recording.history.ProbeReply;

/** Opens load connections. All calls and callbacks are on the given event loop. */
public interface WriteClient extends AutoCloseable {
  /**
   * Succeeds only if {@code node} says that it is a primary. Cancelling the future closes the
   * connection. A {@link PermanentSetupException} means that an ack would not mean a commit, or
   * that no retry can succeed for another reason.
   */
  CompletableFuture<WriteConnection> connect(String node, EventLoop loop, WriteListener listener);

  /**
   * Returns an unconnected probe that takes the route of {@link #connect}. With the default, which
   * has no evidence, a round is inconclusive if its commits wait for over 500 ms.
   */
  default AdmissionProbe createProbe(String node, EventLoop loop) {
    return new AdmissionProbe() {
      @Override
      public CompletableFuture<Result> sendProbe() {
        return CompletableFuture.completedFuture(new Result(ProbeReply.ERROR));
      }

      @Override
      public void close() {}
    };
  }

  /**
   * Returns how long the primary collects writes before it commits them, or zero if it starts at
   * once. A worker may batch a shared connection's writes for a fraction of that time.
   */
  default Duration getGroupCommitInterval() {
    return Duration.ZERO;
  }

  /**
   * Called when the load starts. From then on, a node's weaker durability is an effect of the
   * fault, and must not prevent a connection.
   */
  default void endSetup() {}

  @Override
  void close();
}

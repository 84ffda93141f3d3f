package org.lossmeter.adapters.testkit;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.AdmissionProbe;
import org.lossmeter.adapter.WriteClient;
import org.lossmeter.network.EventLoops;
import org.lossmeter.recording.history.ProbeReply;

/** One admission probe's connection, for use from a test's thread. */
public final class ProbeSession implements AutoCloseable {
  private final EventLoopGroup group = EventLoops.createGroup(1, "test-probe");
  private final EventLoop loop = group.next();
  private final WriteClient client;
  private final AdmissionProbe probe;

  public ProbeSession(AdapterContext context, String node) {
    client = Adapters.find(context.plan().settings().database().type()).createWriteClient(context);
    probe = CompletableFuture.supplyAsync(() -> client.createProbe(node, loop), loop).join();
  }

  /** Sends one probe on a new connection, and waits for its reply. */
  public static ProbeReply probeOnce(AdapterContext context, String node) {
    try (ProbeSession session = new ProbeSession(context, node)) {
      return session.sendProbe().join();
    }
  }

  public CompletableFuture<ProbeReply> sendProbe() {
    return requestResult().thenApply(AdmissionProbe.Result::reply);
  }

  /** Sends one probe, and returns whether the node reported a commit that waits for a replica. */
  public boolean queryReplicaWait() {
    return requestResult().join().replicaWait();
  }

  private CompletableFuture<AdmissionProbe.Result> requestResult() {
    return CompletableFuture.supplyAsync(probe::sendProbe, loop).thenCompose(Function.identity());
  }

  @Override
  public void close() {
    CompletableFuture.runAsync(probe::close, loop).join();
    client.close();
    EventLoops.shutDownGroup(group);
  }
}

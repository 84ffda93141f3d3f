package org.lossmeter.simulation.trial;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.lossmeter.adapter.AdmissionProbe;
import org.lossmeter.recording.history.ProbeReply;
import org.lossmeter.simulation.database.NodeScheduler;
import org.lossmeter.simulation.database.SimulatedServer;
import org.lossmeter.simulation.kernel.IoPath;
import org.lossmeter.simulation.kernel.SimulatedProcess;

/** A worker's probe connection to one incarnation of a server. */
final class SimulatedProbe implements AdmissionProbe {
  private final SimulatedProcess process;
  private final SimulatedServer node;
  private final NodeScheduler server;
  private final IoPath outbound;
  private final IoPath inbound;
  private final Executor requests;
  private final Executor replies;

  SimulatedProbe(TrialEnvironment environment, String host, SimulatedProcess process, String name) {
    this.process = process;
    node =
        environment.cluster().getNodes().stream()
            .filter(candidate -> candidate.getName().equals(name))
            .findFirst()
            .orElseThrow();
    server = node.getScheduler();
    outbound = environment.getPath(host, name);
    inbound = environment.getPath(name, host);
    requests = outbound.openChannel();
    replies = inbound.openChannel();
  }

  @Override
  public CompletableFuture<Result> sendProbe() {
    if (outbound.isFailing() || inbound.isFailing()) {
      return CompletableFuture.completedFuture(new Result(ProbeReply.DISCONNECTED));
    }
    CompletableFuture<Result> result = new CompletableFuture<>();
    requests.execute(
        () ->
            node.receivePacket(
                server,
                () ->
                    sendReply(result, node.isPrimary() ? ProbeReply.ADMITTED : ProbeReply.REFUSED),
                () -> sendReply(result, ProbeReply.DISCONNECTED)));
    return result;
  }

  private void sendReply(CompletableFuture<Result> result, ProbeReply reply) {
    boolean replicaWait = reply == ProbeReply.ADMITTED && node.isAwaitingReplica();
    replies.execute(
        () -> process.runTask(() -> result.complete(new Result(reply, null, replicaWait))));
  }

  @Override
  public void close() {
    // The simulated server keeps no state of a connection.
  }
}

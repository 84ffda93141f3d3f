package org.lossmeter.simulation.trial;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.database.replication.WriteSession;
import org.lossmeter.database.runtime.IoTask;
import org.lossmeter.load.sample.LoadState;
import org.lossmeter.load.worker.AckObserver;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.history.AckOrigin;
import org.lossmeter.simulation.database.NodeScheduler;
import org.lossmeter.simulation.database.SimulatedServer;
import org.lossmeter.simulation.kernel.IoPath;
import org.lossmeter.simulation.kernel.SimulatedProcess;
import org.lossmeter.simulation.kernel.Simulator;

/**
 * One client's connection. It uses the first node that reports the primary's role, even a deposed
 * one, until an error or {@code load.timeout}.
 */
final class SimulatedClient {
  private static final long SEARCH_INTERVAL_NANOS = 100 * Simulator.MILLISECOND;

  interface OutcomeListener {
    void recordOutcome(int writeId, Outcome outcome, AckOrigin origin);
  }

  private record PendingWrite(int writeId, long sendNanos) {}

  private final TrialEnvironment environment;
  private final Simulator simulator;
  private final String host;
  private final SimulatedProcess process;
  private final AckObserver acks;
  private final OutcomeListener listener;
  private final Queue<PendingWrite> pendingWrites = new ArrayDeque<>();
  private Connection connection;
  private long nextSearchNanos;
  private long openedCount;

  SimulatedClient(
      TrialEnvironment environment,
      String host,
      SimulatedProcess process,
      AckObserver acks,
      OutcomeListener listener) {
    this.environment = environment;
    this.simulator = environment.getSimulator();
    this.host = host;
    this.process = process;
    this.acks = acks;
    this.listener = listener;
  }

  boolean isConnected() {
    return connection != null;
  }

  boolean isResolvedThrough(int sequence) {
    return pendingWrites.stream()
        .allMatch(write -> Identities.getSequence(write.writeId()) > sequence);
  }

  Map<String, LoadState.Connections> describeConnections() {
    if (connection == null) {
      return Map.of();
    }
    String node = connection.node.getName();
    return Map.of(node, new LoadState.Connections(node, pendingWrites.size(), openedCount));
  }

  int getPendingCount() {
    return pendingWrites.size();
  }

  /** Closes the connection at a timeout, and searches for a primary while there is none. */
  void maintainConnection() {
    long nowNanos = simulator.getNowNanos();
    acks.stopIdleRuns(TimeUnit.NANOSECONDS.toMicros(nowNanos));
    PendingWrite oldest = pendingWrites.peek();
    if (oldest != null
        && nowNanos - oldest.sendNanos()
            >= environment.plan().settings().load().timeout().toNanos()) {
      closeConnection();
    }
    if (connection == null && nowNanos >= nextSearchNanos) {
      nextSearchNanos = nowNanos + SEARCH_INTERVAL_NANOS;
      environment.cluster().getNodes().forEach(node -> new Connection(node).requestRole());
    }
  }

  void sendWrite(int writeId) {
    PendingWrite write = new PendingWrite(writeId, simulator.getNowNanos());
    pendingWrites.add(write);
    Connection sender = connection;
    sender.sendRequest(() -> sender.executeWrite(write));
  }

  private void closeConnection() {
    AckOrigin origin = connection.origin;
    pendingWrites.forEach(
        write -> listener.recordOutcome(write.writeId(), Outcome.UNANSWERED, origin));
    pendingWrites.clear();
    connection = null;
  }

  private final class Connection {
    private final SimulatedServer node;
    private final NodeScheduler server;
    private final IoPath outbound;
    private final IoPath inbound;
    private final Executor requests;
    private final Executor replies;

    private AckOrigin origin;

    Connection(SimulatedServer node) {
      this.node = node;
      server = node.getScheduler();
      outbound = environment.getPath(host, node.getName());
      inbound = environment.getPath(node.getName(), host);
      requests = outbound.openChannel();
      replies = inbound.openChannel();
    }

    void requestRole() {
      sendRequest(
          () -> {
            if (node.isPrimary()) {
              origin = createOrigin();
              replies.execute(() -> process.runTask(this::openUnlessConnected));
            }
          });
    }

    private void openUnlessConnected() {
      if (connection == null) {
        connection = this;
        openedCount++;
      }
    }

    void sendRequest(IoTask request) {
      if (outbound.isFailing() || inbound.isFailing()) {
        runIfCurrent(SimulatedClient.this::closeConnection);
      } else {
        requests.execute(() -> node.receivePacket(server, request, this::sendReset));
      }
    }

    void executeWrite(PendingWrite write) throws IOException {
      if (!node.isPrimary()) {
        sendReply(() -> finishWrite(write, Outcome.REJECTED, origin));
        sendReset();
        return;
      }
      // A resumed process can be promoted and take a write within one event.
      environment.truth().observeNode(node);
      GroundTruth.Ack ack =
          new GroundTruth.Ack(
              write.writeId(), write.sendNanos(), environment.truth().getPromotion(node));
      AckOrigin ackOrigin = createOrigin();
      node.submitWrite(
          write.writeId(),
          new WriteSession() {
            @Override
            public void acknowledgeWrite(long listLength) {
              sendReply(
                  () -> {
                    environment.truth().recordAck(ack);
                    observeAck(write);
                    finishWrite(write, Outcome.ACKNOWLEDGED, ackOrigin);
                  });
            }

            @Override
            public void abortWrites() {
              sendReset();
            }
          });
    }

    private void observeAck(PendingWrite write) {
      long sentMicros = TimeUnit.NANOSECONDS.toMicros(write.sendNanos());
      long nowMicros = TimeUnit.NANOSECONDS.toMicros(simulator.getNowNanos());
      acks.recordAck(node.getName(), sentMicros, nowMicros, /* afterCancel= */ false);
    }

    private AckOrigin createOrigin() {
      NodeStatus status = node.getStatus();
      return new AckOrigin(node.getName(), status.processIdentity(), Long.toString(status.term()));
    }

    private void finishWrite(PendingWrite write, Outcome outcome, AckOrigin replyOrigin) {
      pendingWrites.remove(write);
      listener.recordOutcome(write.writeId(), outcome, replyOrigin);
    }

    private void sendReset() {
      sendReply(SimulatedClient.this::closeConnection);
    }

    private void sendReply(Runnable reply) {
      replies.execute(() -> process.runTask(() -> runIfCurrent(reply)));
    }

    private void runIfCurrent(Runnable task) {
      if (connection == this) {
        task.run();
      }
    }
  }
}

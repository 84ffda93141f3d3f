package org.lossmeter.simulation.ledger;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.lossmeter.ledger.protocol.Message;
import org.lossmeter.ledger.protocol.MessageCodec;
import org.lossmeter.ledger.protocol.Network;
import org.lossmeter.ledger.protocol.Participant;
import org.lossmeter.ledger.protocol.Quorum;
import org.lossmeter.simulation.kernel.IoPath;
import org.lossmeter.simulation.kernel.RandomStream;
import org.lossmeter.simulation.kernel.SimulatedNetwork;
import org.lossmeter.simulation.kernel.SimulatedProcess;
import org.lossmeter.simulation.kernel.Simulator;

/**
 * Carries encoded messages between hosts, with loss, duplication, reordering, and one-way links
 * that drop or hold their traffic. The first machines of the ledger nodes are the hosts below the
 * node count.
 */
final class LedgerNetwork {
  /** The first host of a replacement. The writers and controllers are below it. */
  static final int FIRST_SPARE_HOST = 16;

  private static final int MAX_HOSTS = 32;

  private final Simulator simulator;
  private final RandomStream random;
  private final List<SimulatedNode> nodes;
  private final SimulatedNetwork routes;
  private final long[] refusedUntilNanos = new long[MAX_HOSTS];
  private final List<HostNetwork> participants = new ArrayList<>();
  private long trafficDigest;

  LedgerNetwork(Simulator simulator, List<SimulatedNode> nodes) {
    this.simulator = simulator;
    random = simulator.getRandom("network");
    this.nodes = nodes;
    int maxDelayMillis = random.drawElement(List.of(1, 20, 150));
    routes = new SimulatedNetwork(simulator, route -> route.drawNanos(maxDelayMillis));
    routes.setErrorProbability(random.drawElement(List.of(0.0, 0.02, 0.1)));
  }

  long getTrafficDigest() {
    return trafficDigest;
  }

  /** Drops or holds, at random, what {@code sender} sends to {@code receiver}. */
  void blockLink(int sender, int receiver, long durationNanos) {
    boolean drop = random.drawBoolean(0.5);
    getPath(sender, receiver).failOperations(drop ? durationNanos : 0);
    getPath(sender, receiver).stallOperations(drop ? 0 : durationNanos);
  }

  /** Makes every node appear to refuse the connections of {@code host}, as a firewall can. */
  void refuseConnections(int host, long durationNanos) {
    refusedUntilNanos[host] = simulator.getNowNanos() + durationNanos;
  }

  /**
   * Each running participant dials {@code node} after a delay of its own, as a new plan arrives.
   */
  void announceReplacement(SimulatedNode node, LongSupplier delayNanos) {
    for (HostNetwork participant : participants) {
      participant.process.scheduleTask(
          delayNanos.getAsLong(), () -> participant.dialNode(node.getIndex()));
    }
  }

  void stopMessageLoss() {
    routes.setErrorProbability(0);
  }

  /** Creates a participant in {@code process} on {@code host}, and starts its ticks. */
  <T extends Participant> T attachParticipant(
      int host, SimulatedProcess process, Function<Network, T> factory) {
    return attachParticipant(host, /* ownIndex= */ -1, process, factory);
  }

  <T extends Participant> T attachParticipant(
      int host, int ownIndex, SimulatedProcess process, Function<Network, T> factory) {
    HostNetwork network = new HostNetwork(host, ownIndex, process);
    participants.add(network);
    T participant = factory.apply(network);
    network.participant = participant;
    process.scheduleRepeatedly(
        participant::getTickIntervalNanos, () -> participant.handleTick(process.readClockNanos()));
    network.forEachPeer(
        index ->
            process.scheduleTask(
                0, () -> participant.handleConnect(index, process.readClockNanos())));
    return participant;
  }

  private IoPath getPath(int sender, int receiver) {
    return routes.getPath(Integer.toString(sender), Integer.toString(receiver));
  }

  private void transmitMessage(
      int sender, int receiver, Message message, Consumer<Message> handler) {
    long nowNanos = simulator.getNowNanos();
    IoPath path = getPath(sender, receiver);
    if (path.isFailing() || routes.drawError()) {
      return;
    }
    ByteBuf frame = Unpooled.buffer();
    MessageCodec.encode(message, frame);
    trafficDigest = 31 * trafficDigest + nowNanos + frame.hashCode();
    Message decoded = MessageCodec.decode(frame);
    path.startOperation(() -> handler.accept(decoded));
    if (routes.drawError()) {
      simulator.scheduleTask(
          path.computeFaultDelayNanos() + random.drawNanos(1_000), () -> handler.accept(decoded));
    }
  }

  private final class HostNetwork implements Network {
    private final int host;
    private final int ownIndex;
    private final SimulatedProcess process;
    private final List<SimulatedNode> dialedNodes = new ArrayList<>(nodes);

    private Participant participant;

    HostNetwork(int host, int ownIndex, SimulatedProcess process) {
      this.ownIndex = ownIndex;
      this.host = host;
      this.process = process;
    }

    @Override
    public void send(int nodeIndex, Message message) {
      SimulatedNode node = dialedNodes.get(nodeIndex);
      transmitMessage(host, node.getHost(), message, request -> deliverRequest(node, request));
    }

    @Override
    public void broadcast(Message message) {
      forEachPeer(index -> send(index, message));
    }

    private void forEachPeer(IntConsumer action) {
      IntStream.range(0, nodes.size()).filter(index -> index != ownIndex).forEach(action);
    }

    /** The machine of a replaced node gets no plan, and keeps dialing the former members. */
    private void dialNode(int nodeIndex) {
      if (ownIndex < 0 || (nodeIndex != ownIndex && nodes.get(ownIndex).getHost() == host)) {
        dialedNodes.set(nodeIndex, nodes.get(nodeIndex));
        participant.handleConnect(nodeIndex, process.readClockNanos());
      }
    }

    private void deliverRequest(SimulatedNode node, Message request) {
      if (node.isAlive() && simulator.getNowNanos() >= refusedUntilNanos[host]) {
        node.handleRequest(reply -> sendReply(node, reply), request);
      } else {
        transmitMessage(
            node.getHost(),
            host,
            request,
            unused -> process.runTask(() -> participant.handleRefusal(node.getIndex())));
      }
    }

    private void sendReply(SimulatedNode node, Message message) {
      int nodeIndex = node.getIndex();
      if (message instanceof Quorum.Reply vote) {
        Invariant.REPLACED_NODE_NEVER_VOTES.check(
            vote.epoch().incarnations().get(nodeIndex) <= node.getIncarnation());
      }
      transmitMessage(
          node.getHost(),
          host,
          message,
          reply ->
              process.runTask(
                  () -> participant.handleReply(nodeIndex, reply, process.readClockNanos())));
    }
  }
}

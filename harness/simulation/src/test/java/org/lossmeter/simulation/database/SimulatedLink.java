package org.lossmeter.simulation.database;

import java.io.IOException;
import java.util.concurrent.Executor;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.Frames;
import org.lossmeter.database.format.MalformedDataException;
import org.lossmeter.database.replication.Messages;
import org.lossmeter.database.replication.PrimaryRole;
import org.lossmeter.database.runtime.IoTask;
import org.lossmeter.database.runtime.Link;
import org.lossmeter.simulation.kernel.IoPath;
import org.lossmeter.simulation.kernel.Simulator;

/**
 * One end of an ordered connection. A message can be duplicated. It can be lost, after which later
 * ones may still arrive before the connection resets. It is discarded if its sender has crashed.
 */
final class SimulatedLink implements Link {
  private static final int MAX_MESSAGES_IN_FLIGHT = 16;
  private static final long RESET_DELAY_NANOS = 30 * Simulator.MILLISECOND;

  private final SimulatedCluster<SimulatedNode> cluster;
  private final SimulatedNode owner;
  private final NodeScheduler scheduler;
  private final IoPath path;
  private final Executor channel;
  private SimulatedLink peer;
  private Listener listener;
  private long sentLogOffset;
  private int messagesInFlight;
  private boolean established;
  private boolean open = true;

  private SimulatedLink(
      SimulatedCluster<SimulatedNode> cluster, SimulatedNode owner, SimulatedNode receiver) {
    this.cluster = cluster;
    this.owner = owner;
    scheduler = owner.getScheduler();
    path = cluster.getNetwork().getPath(owner.getName(), receiver.getName());
    channel = path.openChannel();
  }

  static Link connect(
      SimulatedCluster<SimulatedNode> cluster,
      SimulatedNode replica,
      SimulatedNode upstream,
      Listener listener) {
    SimulatedLink client = new SimulatedLink(cluster, replica, upstream);
    SimulatedLink server = new SimulatedLink(cluster, upstream, replica);
    client.peer = server;
    server.peer = client;
    client.listener = listener;
    client.runAtPeer(() -> server.acceptConnection(upstream.getDatabase().getPrimaryRole()));
    return client;
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public boolean isWritable() {
    return open && established && messagesInFlight < MAX_MESSAGES_IN_FLIGHT;
  }

  @Override
  public void sendMessage(ByteReader message) {
    if (cluster.areBatchesSplit()
        && Messages.decodeMessage(message.duplicate()) instanceof Messages.Batches batches) {
      ByteReader frames = batches.frames();
      while (frames.hasRemaining()) {
        transmitMessage(
            new Messages.Batches(frames.readSlice(Frames.peekFrameBytes(frames))).encode());
      }
    } else {
      transmitMessage(message);
    }
  }

  private void transmitMessage(ByteReader message) {
    byte[] bytes = new byte[message.getRemaining()];
    message.asByteBuffer().get(bytes);
    if (cluster.getOptions().bug() == InjectedBug.ACK_ON_SEND) {
      forgeAck(Messages.decodeMessage(message));
    }
    if (cluster.getNetwork().drawError()) {
      scheduler.scheduleTask(RESET_DELAY_NANOS, this::close);
      return;
    }
    for (int copies = cluster.getNetwork().drawError() ? 2 : 1; copies > 0; copies--) {
      messagesInFlight++;
      runAtPeer(
          () -> {
            if (messagesInFlight-- == MAX_MESSAGES_IN_FLIGHT) {
              scheduler.scheduleTask(0, this::notifyWritable);
            }
            peer.deliverMessage(new ByteReader(bytes));
          });
    }
  }

  @Override
  public void close() {
    if (open) {
      open = false;
      runAtPeer(peer::close);
    }
  }

  private void acceptConnection(PrimaryRole primary) {
    if (primary == null) {
      close();
      return;
    }
    established = true;
    listener = primary.acceptReplica(this);
    runAtPeer(
        () -> {
          peer.established = true;
          peer.notifyWritable();
        });
  }

  private void notifyWritable() throws IOException {
    if (isWritable()) {
      listener.onWritable();
    }
  }

  private void deliverMessage(ByteReader message) throws IOException {
    try {
      if (open) {
        owner.recordMessage(Messages.decodeMessage(message));
        listener.onMessage(message);
      }
    } catch (MalformedDataException e) {
      close();
    }
  }

  private void forgeAck(Messages.Message message) {
    if (message instanceof Messages.Accept accept) {
      sentLogOffset = accept.commonEnd().offset();
    } else if (message instanceof Messages.Batches batches) {
      sentLogOffset += batches.frames().getRemaining();
      ByteReader ack = new Messages.Ack(sentLogOffset).encode();
      scheduler.scheduleTask(0, () -> deliverMessage(ack));
    }
  }

  private void runAtPeer(IoTask task) {
    if (path.isFailing()) {
      open = false;
      peer.open = false;
      return;
    }
    channel.execute(
        () ->
            peer.owner.receivePacket(
                peer.scheduler,
                () -> {
                  if (scheduler.getProcess().isAlive()) {
                    task.run();
                  }
                },
                () -> peer.channel.execute(() -> open = false)));
  }
}

package org.lossmeter.database.replication;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.EventKinds;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.MalformedDataException;
import org.lossmeter.database.runtime.Link;
import org.lossmeter.database.state.IncomingSegment;

/** A node's time as a replica of one primary in one term. Confined to the node's thread. */
final class ReplicaRole implements Link.Listener {
  private static final long LINK_CHECK_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  private final String name;
  private final String upstream;
  private final NodeEnvironment environment;
  private final LocalStore store;
  private @Nullable Link link;
  private Messages.@Nullable Accept acceptance;
  private @Nullable IncomingSegment segment;
  private List<String> replicaSet = List.of();
  private boolean subscribed;
  private long acknowledgedOffset;
  private boolean stopped;

  ReplicaRole(String name, String upstream, NodeEnvironment environment, LocalStore store) {
    this.name = name;
    this.upstream = upstream;
    this.environment = environment;
    this.store = store;
  }

  List<String> getReplicaSet() {
    return replicaSet;
  }

  List<String> getConnectedPeers() {
    return acceptance != null && link != null && link.isOpen() ? List.of(upstream) : List.of();
  }

  /**
   * Connects if there is no link, and repeats itself until {@link #stop}. On an open link it
   * repeats the last ack, so that a primary that restarted without closing the connection resets
   * it.
   */
  void maintainLink() throws IOException {
    if (stopped) {
      return;
    }
    acknowledgedOffset = -1;
    if (link == null || !link.isOpen()) {
      subscribed = false;
      acceptance = null;
      endTransfer();
      store.applyConfirmedLog();
      link = environment.connector().connect(upstream, this);
    }
    sendAck();
    environment.scheduler().scheduleTask(LINK_CHECK_INTERVAL_NANOS, this::maintainLink);
  }

  @Override
  public void onWritable() {
    if (!subscribed && link != null) {
      subscribed = true;
      link.sendMessage(
          new Messages.Subscribe(name, store.getTermState().term(), store.getLog().getHistory())
              .encode());
    }
  }

  @Override
  public void onMessage(ByteReader bytes) throws IOException {
    Messages.Message message = Messages.decodeMessage(bytes);
    if (acceptance == null && message instanceof Messages.Accept accept) {
      // An ack refers to the primary's log, so none may be sent until the divergent tail is gone.
      store.truncate(accept.commonEnd(), EventKinds.LOG_TRUNCATED);
      if (!store.getLog().getEnd().equals(accept.commonEnd())) {
        // The next subscription states the shorter log.
        Objects.requireNonNull(link).close();
        return;
      }
      acceptance = accept;
      replicaSet = accept.replicaSet();
    } else if (acceptance != null && message instanceof Messages.Batches batches) {
      endTransfer();
      store.appendBatches(batches.frames());
    } else if (acceptance != null && message instanceof Messages.Committed committed) {
      store.getLog().markCommitted(Math.min(committed.offset(), store.getLog().getEnd().offset()));
    } else if (acceptance != null && message instanceof Messages.LogPurged) {
      Objects.requireNonNull(link)
          .sendMessage(new Messages.RequestState(store.startTransfer()).encode());
    } else if (acceptance != null && message instanceof Messages.Segment next) {
      segment = store.getState().receiveSegment(next.header());
    } else if (segment != null && message instanceof Messages.Chunk next) {
      segment.appendChunk(next.chunk());
      if (segment.isComplete()) {
        store.installSegment(segment);
        segment = null;
      }
    } else {
      throw new MalformedDataException("replica of " + upstream + " did not expect " + message);
    }
    sendAck();
    store.applyConfirmedLog();
  }

  /** Reports the ack point to the primary if it has advanced. */
  void sendAck() throws IOException {
    if (link == null || acceptance == null) {
      return;
    }
    if (!store.isDiskVerified() && store.getSynced().offset() >= acceptance.primaryEndOffset()) {
      store.markCaughtUp();
    }
    if (store.getConfirmedOffset() > acknowledgedOffset && link.isWritable()) {
      acknowledgedOffset = store.getConfirmedOffset();
      link.sendMessage(new Messages.Ack(acknowledgedOffset).encode());
    }
  }

  void stop() {
    stopped = true;
    endTransfer();
    if (link != null) {
      link.close();
    }
  }

  private void endTransfer() {
    segment = null;
    store.endTransfer();
  }
}

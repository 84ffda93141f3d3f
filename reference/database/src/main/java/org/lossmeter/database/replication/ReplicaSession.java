package org.lossmeter.database.replication;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.MalformedDataException;
import org.lossmeter.database.log.LogPosition;
import org.lossmeter.database.log.WriteAheadLog;
import org.lossmeter.database.runtime.Link;

/** The primary's end of one replication link. Its send queue is the log file itself. */
final class ReplicaSession implements Link.Listener {
  private final PrimaryRole primary;
  private final WriteAheadLog log;
  private final TermState termState;
  private final Link link;
  private @Nullable String replica;
  private long sentOffset;

  ReplicaSession(PrimaryRole primary, LocalStore store, Link link) {
    this.primary = primary;
    this.log = store.getLog();
    this.termState = store.getTermState();
    this.link = link;
  }

  Link getLink() {
    return link;
  }

  /** Returns the replica's name, or null before it has subscribed. */
  @Nullable String getReplica() {
    return replica;
  }

  @Override
  public void onMessage(ByteReader bytes) throws IOException {
    Messages.Message message = Messages.decodeMessage(bytes);
    if (replica == null
        && message instanceof Messages.Subscribe subscribe
        && subscribe.term() == termState.term()) {
      primary.closeSessionsOf(subscribe.replica());
      replica = subscribe.replica();
      LogPosition commonEnd = log.getHistory().findCommonEnd(subscribe.history());
      sentOffset = commonEnd.offset();
      link.sendMessage(
          new Messages.Accept(commonEnd, log.getEnd().offset(), termState.replicaSet()).encode());
      sendBatches();
    } else if (replica != null
        && message instanceof Messages.Ack ack
        && ack.offset() <= sentOffset) {
      primary.recordAck(replica, ack.offset());
    } else {
      throw new MalformedDataException(
          "primary of term " + termState.term() + " did not expect " + message);
    }
  }

  @Override
  public void onWritable() throws IOException {
    sendBatches();
  }

  void sendBatches() throws IOException {
    while (replica != null && sentOffset < log.getEnd().offset() && link.isWritable()) {
      ByteReader frames = log.readBatches(sentOffset, log.getEnd().offset());
      sentOffset += frames.getRemaining();
      link.sendMessage(new Messages.Batches(frames).encode());
    }
  }
}

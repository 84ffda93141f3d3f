package org.lossmeter.database.replication;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.MalformedDataException;
import org.lossmeter.database.log.LogPosition;
import org.lossmeter.database.log.WriteAheadLog;
import org.lossmeter.database.runtime.Link;
import org.lossmeter.database.state.OutgoingSegment;
import org.lossmeter.database.state.StateStore;

/** The primary's end of one replication link. Its send queue is the log file itself. */
final class ReplicaSession implements Link.Listener {
  private final PrimaryRole primary;
  private final WriteAheadLog log;
  private final StateStore state;
  private final TermState termState;
  private final Link link;
  private @Nullable String replica;
  private @Nullable OutgoingSegment segment;
  private long sentOffset;

  /** The replica learns the committed offset after each purge of this log. */
  private long announcedLogStart;

  private boolean awaitingStateRequest;

  ReplicaSession(PrimaryRole primary, LocalStore store, Link link) {
    this.primary = primary;
    this.log = store.getLog();
    this.state = store.getState();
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
    } else if (awaitingStateRequest && message instanceof Messages.RequestState request) {
      startSegment(request.start());
      awaitingStateRequest = false;
      sendBatches();
    } else {
      throw new MalformedDataException(
          "primary of term " + termState.term() + " did not expect " + message);
    }
  }

  @Override
  public void onWritable() throws IOException {
    sendBatches();
  }

  /** Sends the log after {@link #sentOffset}, or the state's segments where that is purged. */
  void sendBatches() throws IOException {
    while (replica != null && !awaitingStateRequest && link.isWritable()) {
      if (segment != null) {
        sendChunk(segment);
      } else if (state.isLogPurged(sentOffset)) {
        awaitingStateRequest = true;
        link.sendMessage(new Messages.LogPurged().encode());
      } else if (announcedLogStart < log.getStartOffset()) {
        announcedLogStart = log.getStartOffset();
        link.sendMessage(new Messages.Committed(log.getCommittedOffset()).encode());
      } else if (sentOffset < log.getEnd().offset()) {
        ByteReader frames = log.readBatches(sentOffset, log.getEnd().offset());
        sentOffset += frames.getRemaining();
        link.sendMessage(new Messages.Batches(frames).encode());
      } else {
        return;
      }
    }
  }

  private void startSegment(LogPosition start) {
    segment = new OutgoingSegment(state, start);
    link.sendMessage(new Messages.Segment(segment.getHeader()).encode());
  }

  private void sendChunk(OutgoingSegment current) throws IOException {
    link.sendMessage(new Messages.Chunk(current.readChunk()).encode());
    if (!current.hasRemaining()) {
      LogPosition end = current.getHeader().history().getEnd();
      sentOffset = Math.max(sentOffset, end.offset());
      segment = null;
      if (state.isLogPurged(sentOffset)) {
        startSegment(end);
      }
    }
  }
}

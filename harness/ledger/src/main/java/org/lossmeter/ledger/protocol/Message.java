package org.lossmeter.ledger.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The ledger's messages. Any of them may be lost, delayed, reordered or duplicated. */
public sealed interface Message {
  /**
   * Writer to node. With no entries it is a probe, and {@code firstIndex} is the stream's length.
   */
  record Append(String stream, long firstIndex, List<byte[]> entries) implements Message {}

  /** Node to writer: the first {@code durableCount} entries are fsynced, and there is no fence. */
  record Vote(Epoch epoch, long durableCount) implements Message, Quorum.Reply {}

  /** Node to writer, after a probe: the node lacks the entries from {@code firstIndex} on. */
  record Resend(long firstIndex) implements Message {}

  /** Node to writer: the seal has begun. */
  record Fenced() implements Message {}

  /**
   * Controller or peer to node: heartbeat, Paxos prepare and fence in one message.
   *
   * @param sentNanos the sender's monotonic time; only the sender interprets it
   * @param epoch the sender's epoch, or null from a controller
   * @param controllerId the node must refuse proposals of lower IDs from now on
   * @param fence whether the node must stop voting, on all streams
   */
  record StatusRequest(
      long sentNanos,
      @Nullable Epoch epoch,
      long controllerId,
      boolean fence,
      boolean includeProposals)
      implements Message {}

  /**
   * A node's state after it applied a {@link StatusRequest}.
   *
   * @param streams the durable prefix of each non-empty stream, sorted by name
   * @param proposals the accepted proposals, if requested
   */
  record Status(
      long requestSentNanos,
      Epoch epoch,
      NodeState state,
      long promisedControllerId,
      boolean fenced,
      @Nullable ContactEvidence contact,
      List<StreamPrefix> streams,
      List<Proposal> proposals)
      implements Message, Quorum.Reply {
    public boolean isInService() {
      return state == NodeState.IN_SERVICE;
    }

    /** Returns the bound on gaps in majority contact; {@code Long.MAX_VALUE} without evidence. */
    public long getGapBoundNanos() {
      return contact == null ? Long.MAX_VALUE : contact.getGapBoundNanos();
    }
  }

  /** Controller to node: Paxos accept. */
  record Accept(Proposal proposal) implements Message {}

  /** Node to controller: the proposal for {@code key} is accepted and fsynced. */
  record Accepted(Epoch epoch, String key) implements Message, Quorum.Reply {}

  /** Controller or peer to node: requests durable entries from {@code firstIndex} on. */
  record Fetch(String stream, long firstIndex) implements Message {}

  /** Answers a {@link Fetch} with a bounded number of entries; none if the node cannot serve it. */
  record Entries(String stream, long firstIndex, List<byte[]> entries) implements Message {}
}

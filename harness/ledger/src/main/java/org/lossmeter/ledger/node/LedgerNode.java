package org.lossmeter.ledger.node;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.lossmeter.ledger.log.LedgerLog;
import org.lossmeter.ledger.log.LogExecutors;
import org.lossmeter.ledger.protocol.Connection;
import org.lossmeter.ledger.protocol.ContactEvidence;
import org.lossmeter.ledger.protocol.Epoch;
import org.lossmeter.ledger.protocol.Membership;
import org.lossmeter.ledger.protocol.Message;
import org.lossmeter.ledger.protocol.Message.Accept;
import org.lossmeter.ledger.protocol.Message.Accepted;
import org.lossmeter.ledger.protocol.Message.Append;
import org.lossmeter.ledger.protocol.Message.Entries;
import org.lossmeter.ledger.protocol.Message.Fenced;
import org.lossmeter.ledger.protocol.Message.Fetch;
import org.lossmeter.ledger.protocol.Message.Resend;
import org.lossmeter.ledger.protocol.Message.Status;
import org.lossmeter.ledger.protocol.Message.StatusRequest;
import org.lossmeter.ledger.protocol.Message.Vote;
import org.lossmeter.ledger.protocol.Network;
import org.lossmeter.ledger.protocol.NodeState;
import org.lossmeter.ledger.protocol.Participant;
import org.lossmeter.storage.StorageFile;

/**
 * The state machine of one ledger node.
 *
 * <p>A restarted node reuses only the entries on its disk, which are immutable and checksummed. The
 * disk may be old, so the fence, the promise, the accepted proposals and the contact evidence
 * always come from its peers. So do those of a replacement on another machine, whose predecessor
 * may still run. That one stops for good once it hears of the replacement's epoch, in which its
 * votes would count as the replacement's.
 */
public final class LedgerNode implements Participant {
  private final Membership membership;
  private final NodeIdentity identity;
  private final Network network;
  private final LedgerLog log;
  private final Acceptor acceptor;
  private final ContactTracker contact;
  private final PeerFetcher fetcher;
  private final Recovery recovery;
  private final Map<String, Connection> writers = new HashMap<>();
  private NodeState state;
  private Epoch epoch;
  private boolean fenced;
  private long recordedGapNanos;

  /** Scans {@code file}, which blocks. */
  public LedgerNode(
      Membership membership,
      NodeIdentity identity,
      StorageFile file,
      LogExecutors executors,
      Network network)
      throws IOException {
    this.membership = membership;
    this.identity = identity;
    this.network = network;
    state = identity.incarnation() == 1 ? NodeState.STARTING : NodeState.RECOVERING;
    epoch =
        Epoch.createInitial(membership.nodeCount(), identity.nodeIndex(), identity.incarnation());
    log = new LedgerLog(file, identity.attemptId(), executors, this::sendVote);
    acceptor = new Acceptor(log);
    contact = new ContactTracker(membership);
    fetcher = new PeerFetcher(log, network);
    recovery = new Recovery(membership, log);
    log.appendNote("started as incarnation " + identity.incarnation());
  }

  public NodeState getState() {
    return state;
  }

  /** Handles a request of a writer, peer or controller. {@link #flush} must follow. */
  public void handleRequest(Connection sender, Message request, long nowNanos) {
    if (state == NodeState.REPLACED) {
      return;
    }
    if (request instanceof Append append) {
      handleAppend(sender, append);
    } else if (request instanceof StatusRequest statusRequest) {
      handleStatusRequest(sender, statusRequest, nowNanos);
    } else if (request instanceof Fetch fetch) {
      handleFetch(sender, fetch);
    } else if (request instanceof Accept accept && state == NodeState.IN_SERVICE) {
      Accepted reply = new Accepted(epoch, accept.proposal().getKey());
      acceptor.acceptProposal(accept.proposal(), () -> sendInService(sender, reply));
    }
  }

  /**
   * Starts the disk writes and fetches that are due. Call it after each group of requests, so that
   * they share an fsync, and after each task of the protocol executor.
   */
  public void flush(long nowNanos) {
    if (state != NodeState.REPLACED) {
      fetcher.sendFetches(nowNanos);
    }
    log.flush();
  }

  @Override
  public long getTickIntervalNanos() {
    return membership.getHeartbeatIntervalNanos();
  }

  @Override
  public void handleTick(long nowNanos) {
    if (state == NodeState.REPLACED) {
      return;
    }
    network.broadcast(createHeartbeat(nowNanos));
    fetcher.expireFetches(nowNanos);
    recordGap(nowNanos);
    log.retryFailedWrite();
    flush(nowNanos);
  }

  @Override
  public void handleConnect(int nodeIndex, long nowNanos) {
    if (state != NodeState.REPLACED) {
      network.send(nodeIndex, createHeartbeat(nowNanos));
    }
  }

  @Override
  public void handleReply(int nodeIndex, Message reply, long nowNanos) {
    if (state == NodeState.REPLACED) {
      return;
    }
    if (reply instanceof Status status) {
      handleStatus(nodeIndex, status, nowNanos);
    } else if (reply instanceof Entries entries) {
      fetcher.handleEntries(entries);
    }
    flush(nowNanos);
  }

  private void handleAppend(Connection sender, Append append) {
    if (fenced) {
      sender.send(new Fenced());
      return;
    }
    writers.put(append.stream(), sender);
    if (!append.entries().isEmpty()) {
      log.appendEntries(append.stream(), append.firstIndex(), append.entries());
      return;
    }
    long appendedCount = log.getAppendedCount(append.stream());
    if (appendedCount < append.firstIndex() && log.isWritable()) {
      sender.send(new Resend(appendedCount));
    }
    sendVote(append.stream());
  }

  private void sendInService(Connection receiver, Message reply) {
    if (state == NodeState.IN_SERVICE) {
      receiver.send(reply);
    }
  }

  private void sendVote(String stream) {
    Connection writer = writers.get(stream);
    if (writer != null && state == NodeState.IN_SERVICE && !fenced) {
      writer.send(new Vote(epoch, log.getDurableCount(stream)));
    }
  }

  private void handleFetch(Connection sender, Fetch fetch) {
    Consumer<List<byte[]>> responder =
        entries -> sender.send(new Entries(fetch.stream(), fetch.firstIndex(), entries));
    if (state == NodeState.IN_SERVICE) {
      log.readEntries(fetch.stream(), fetch.firstIndex(), responder);
    } else {
      responder.accept(List.of());
    }
  }

  private void handleStatusRequest(Connection sender, StatusRequest request, long nowNanos) {
    if (request.epoch() != null && !mergeEpoch(request.epoch())) {
      return;
    }
    acceptor.raisePromise(request.controllerId());
    mergeFence(request.fence());
    sender.send(
        new Status(
            request.sentNanos(),
            epoch,
            state,
            acceptor.getPromisedControllerId(),
            fenced,
            contact.getEvidence(nowNanos),
            log.listDurablePrefixes(),
            request.includeProposals() ? acceptor.listProposals() : List.of()));
  }

  private void handleStatus(int peerIndex, Status status, long nowNanos) {
    if (!mergeEpoch(status.epoch())) {
      return;
    }
    mergeFence(status.fenced());
    acceptor.mergeStatus(status);
    contact.mergeEvidence(status, nowNanos);
    if (status.isInService()) {
      fetcher.handleStatus(peerIndex, status);
    }
    if (state == NodeState.RECOVERING) {
      if (recovery.handleStatus(peerIndex, status, nowNanos)) {
        enterService();
      }
      return;
    }
    if (status.state() != NodeState.RECOVERING) {
      contact.recordAnswer(peerIndex, status.requestSentNanos(), nowNanos);
    }
    if (state == NodeState.STARTING && contact.getEvidence(nowNanos) != null) {
      enterService();
    }
  }

  private void enterService() {
    state = NodeState.IN_SERVICE;
    log.appendNote("in service in epoch " + epoch.incarnations());
    writers.keySet().forEach(this::sendVote);
  }

  /** Returns false if {@code other} shows that this node was replaced. */
  private boolean mergeEpoch(Epoch other) {
    if (other.incarnations().get(identity.nodeIndex()) > identity.incarnation()) {
      state = NodeState.REPLACED;
      log.appendNote("replaced in epoch " + other.incarnations());
      return false;
    }
    Epoch merged = epoch.merge(other);
    if (!merged.equals(epoch)) {
      epoch = merged;
      log.appendNote("entered epoch " + epoch.incarnations());
    }
    return true;
  }

  private void mergeFence(boolean fence) {
    if (fence && !fenced) {
      fenced = true;
      log.appendNote("fenced all streams");
    }
  }

  private StatusRequest createHeartbeat(long nowNanos) {
    return new StatusRequest(
        nowNanos, epoch, Long.MIN_VALUE, /* fence= */ false, state == NodeState.RECOVERING);
  }

  /** Persists the bound on contact gaps whenever it moves by more than a heartbeat interval. */
  private void recordGap(long nowNanos) {
    ContactEvidence evidence = contact.getEvidence(nowNanos);
    if (evidence != null
        && Math.abs(evidence.longestGapNanos() - recordedGapNanos) > getTickIntervalNanos()) {
      recordedGapNanos = evidence.longestGapNanos();
      log.appendNote(
          "longest gap in majority contact is at most "
              + TimeUnit.NANOSECONDS.toMillis(recordedGapNanos)
              + " ms");
    }
  }
}

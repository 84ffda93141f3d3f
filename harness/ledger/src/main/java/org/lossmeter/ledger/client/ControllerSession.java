package org.lossmeter.ledger.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.lossmeter.common.Json;
import org.lossmeter.ledger.MajorityLostException;
import org.lossmeter.ledger.SupersededException;
import org.lossmeter.ledger.protocol.Membership;
import org.lossmeter.ledger.protocol.Message;
import org.lossmeter.ledger.protocol.Message.Accepted;
import org.lossmeter.ledger.protocol.Message.Entries;
import org.lossmeter.ledger.protocol.Message.Status;
import org.lossmeter.ledger.protocol.Message.StatusRequest;
import org.lossmeter.ledger.protocol.Network;
import org.lossmeter.ledger.protocol.Participant;
import org.lossmeter.recording.SealEvidence;
import org.lossmeter.recording.SealedStream;

/**
 * The state machine of a controller's use of the ledger. See {@link
 * org.lossmeter.ledger.LedgerSession} for the contract. Operations retry until {@link
 * #awaitFailure} completes, and make no progress afterwards.
 */
public final class ControllerSession implements Participant {
  private static final String SEAL_KEY = "lossmeter:seal";
  private static final long TICK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final long controllerId;
  private final Network network;
  private final Proposer proposer;
  private final Sealer sealer;
  private final StreamReader reader;
  private final MajorityMonitor monitor;
  private final CompletableFuture<RuntimeException> failure = new CompletableFuture<>();
  private final Membership membership;
  private final List<EndedStreams> streamQueries = new ArrayList<>();
  private final List<MajorityConfirmation> confirmations = new ArrayList<>();
  private long confirmationCount;
  private boolean fencing;
  private boolean sealed;

  public ControllerSession(Membership membership, long controllerId, Network network) {
    this.controllerId = controllerId;
    this.network = network;
    this.membership = membership;
    proposer = new Proposer(membership, controllerId, network);
    sealer = new Sealer(membership);
    reader = new StreamReader(membership, network);
    monitor = new MajorityMonitor(membership);
  }

  public CompletableFuture<Void> awaitReady() {
    return proposer.awaitPrepared();
  }

  /** Completes normally, with a {@link MajorityLostException} or {@link SupersededException}. */
  public CompletableFuture<RuntimeException> awaitFailure() {
    return failure;
  }

  public CompletableFuture<byte[]> decide(String key, byte[] proposal) {
    if (key.equals(SEAL_KEY)) {
      throw new IllegalArgumentException("Decision key " + key + " is reserved");
    }
    return sealed
        ? confirmMajority().thenCompose(unused -> proposer.decide(key, proposal))
        : proposer.decide(key, proposal);
  }

  /** A seal's evidence ends at the seal, and the monitor needs time to confirm a gap. */
  public CompletableFuture<Void> confirmMajority() {
    MajorityConfirmation confirmation = new MajorityConfirmation(membership, ++confirmationCount);
    confirmations.add(confirmation);
    network.broadcast(createStatusRequest());
    return confirmation.completion;
  }

  public CompletableFuture<Map<String, byte[]>> recoverDecisions() {
    return proposer
        .awaitAllDecisions()
        .thenApply(
            decisions -> {
              decisions.remove(SEAL_KEY);
              return decisions;
            });
  }

  public CompletableFuture<SealEvidence> seal() {
    return awaitReady()
        .thenCompose(
            unused ->
                proposer.hasDecree(SEAL_KEY) ? proposer.awaitDecision(SEAL_KEY) : proposeSeal())
        .thenApply(
            value -> {
              fencing = true;
              sealed = true;
              return Json.fromBytes(value, SealEvidence.class);
            });
  }

  public CompletableFuture<Void> readStream(SealedStream stream, Consumer<byte[]> consumer) {
    return reader.readStream(stream, consumer);
  }

  public CompletableFuture<Void> readCommitted(
      String stream, long firstIndex, long endIndex, Consumer<byte[]> consumer) {
    return reader.readCommitted(stream, firstIndex, endIndex, consumer);
  }

  public CompletableFuture<Map<String, Long>> measureEndedStreams(Predicate<String> nameFilter) {
    EndedStreams query = new EndedStreams(membership.nodeCount(), nameFilter);
    streamQueries.add(query);
    return query.entryCounts;
  }

  @Override
  public long getTickIntervalNanos() {
    return TICK_INTERVAL_NANOS;
  }

  @Override
  public void handleTick(long nowNanos) {
    if (failure.isDone()) {
      return;
    }
    String majorityLoss = monitor.handleTick();
    if (majorityLoss != null) {
      failure.complete(new MajorityLostException(majorityLoss));
      return;
    }
    network.broadcast(createStatusRequest());
    proposer.resendProposals();
    reader.handleTick();
  }

  @Override
  public void handleConnect(int nodeIndex, long nowNanos) {
    network.send(nodeIndex, createStatusRequest());
  }

  @Override
  public void handleRefusal(int nodeIndex) {
    monitor.handleRefusal(nodeIndex);
  }

  @Override
  public void handleReply(int nodeIndex, Message reply, long nowNanos) {
    if (failure.isDone()) {
      return;
    }
    if (reply instanceof Status status) {
      handleStatus(nodeIndex, status);
    } else if (reply instanceof Accepted accepted) {
      proposer.handleAccepted(nodeIndex, accepted);
    } else if (reply instanceof Entries entries) {
      reader.handleEntries(nodeIndex, entries);
    }
  }

  private void handleStatus(int nodeIndex, Status status) {
    if (status.promisedControllerId() > controllerId) {
      failure.complete(new SupersededException(controllerId, status.promisedControllerId()));
      return;
    }
    monitor.handleStatus(nodeIndex, status);
    reader.handleStatus(nodeIndex, status);
    proposer.handleStatus(nodeIndex, status);
    List.copyOf(streamQueries).forEach(query -> query.handleStatus(nodeIndex, status));
    streamQueries.removeIf(query -> query.entryCounts.isDone());
    if (fencing) {
      sealer.handleStatus(nodeIndex, status);
    }
    List.copyOf(confirmations)
        .forEach(confirmation -> confirmation.handleStatus(nodeIndex, status));
    confirmations.removeIf(confirmation -> confirmation.completion.isDone());
  }

  private CompletableFuture<byte[]> proposeSeal() {
    fencing = true;
    network.broadcast(createStatusRequest());
    return sealer
        .awaitCandidate()
        .thenCompose(candidate -> proposer.decide(SEAL_KEY, Json.toBytes(candidate)));
  }

  private StatusRequest createStatusRequest() {
    return new StatusRequest(
        /* sentNanos= */ confirmationCount,
        /* epoch= */ null,
        controllerId,
        fencing,
        !awaitReady().isDone());
  }
}

package org.lossmeter.ledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.ledger.protocol.Limits;
import org.lossmeter.ledger.protocol.Membership;
import org.lossmeter.ledger.protocol.Message.Accept;
import org.lossmeter.ledger.protocol.Message.Accepted;
import org.lossmeter.ledger.protocol.Message.Status;
import org.lossmeter.ledger.protocol.Network;
import org.lossmeter.ledger.protocol.Proposal;
import org.lossmeter.ledger.protocol.Quorum;

/**
 * The Paxos proposer of one controller. Its ballot is the controller ID, and one prepare phase
 * covers every key.
 */
final class Proposer {
  private final int nodeCount;
  private final long controllerId;
  private final Network network;
  private final Quorum<Status> promises;
  private final CompletableFuture<Void> prepared = new CompletableFuture<>();
  private final Map<String, Decree> decrees = new TreeMap<>();

  /** The decrees that had no majority at the last resend, and the later ones. */
  private final Map<String, Decree> pendingDecrees = new TreeMap<>();

  private long totalValueBytes;

  private record Decree(
      Proposal proposal, Quorum<Accepted> acceptances, CompletableFuture<byte[]> result) {}

  Proposer(Membership membership, long controllerId, Network network) {
    this.nodeCount = membership.nodeCount();
    this.controllerId = controllerId;
    this.network = network;
    promises = new Quorum<>(nodeCount);
  }

  /** Until this completes, every status request must ask for the accepted proposals. */
  CompletableFuture<Void> awaitPrepared() {
    return prepared;
  }

  /** Returns whether a value for {@code key} was proposed or adopted. */
  boolean hasDecree(String key) {
    return decrees.containsKey(key);
  }

  CompletableFuture<byte[]> awaitDecision(String key) {
    return Objects.requireNonNull(decrees.get(key), key).result();
  }

  CompletableFuture<byte[]> decide(String key, byte[] value) {
    Limits.checkSize("the decision key", key.getBytes(UTF_8).length, Limits.MAX_NAME_BYTES);
    Limits.checkSize("the proposal for " + key, value.length, Limits.MAX_VALUE_BYTES);
    return prepared.thenCompose(
        unused -> {
          if (!hasDecree(key)) {
            Limits.checkSize(
                "all decisions", totalValueBytes + value.length, Limits.MAX_TOTAL_DECISION_BYTES);
            proposeValue(key, value);
          }
          return awaitDecision(key);
        });
  }

  /** Completes when every adopted or proposed value is decided. */
  CompletableFuture<Map<String, byte[]>> awaitAllDecisions() {
    return prepared.thenCompose(
        unused -> {
          Map<String, byte[]> values = new TreeMap<>();
          CompletableFuture<?>[] results =
              decrees.keySet().stream()
                  .map(key -> awaitDecision(key).thenAccept(value -> values.put(key, value)))
                  .toArray(CompletableFuture<?>[]::new);
          return CompletableFuture.allOf(results).thenApply(done -> values);
        });
  }

  void handleStatus(int nodeIndex, Status status) {
    if (prepared.isDone()) {
      return;
    }
    promises.putReply(nodeIndex, status);
    List<Status> majority = promises.findMajority(status.epoch(), Status::isInService);
    if (majority.isEmpty()) {
      return;
    }
    Map<String, Proposal> adopted = new TreeMap<>();
    for (Status promise : majority) {
      for (Proposal proposal : promise.proposals()) {
        adopted.merge(proposal.getKey(), proposal, Proposal::selectLatest);
      }
    }
    adopted.forEach((key, proposal) -> proposeValue(key, proposal.getValue()));
    prepared.complete(null);
  }

  void handleAccepted(int nodeIndex, Accepted accepted) {
    Decree decree = decrees.get(accepted.key());
    if (decree != null) {
      decree.acceptances().putReply(nodeIndex, accepted);
      if (!decree.acceptances().findMajority(accepted.epoch(), reply -> true).isEmpty()) {
        decree.result().complete(decree.proposal().getValue());
      }
    }
  }

  void resendProposals() {
    pendingDecrees.values().removeIf(decree -> decree.result().isDone());
    pendingDecrees.values().forEach(decree -> network.broadcast(new Accept(decree.proposal())));
  }

  private void proposeValue(String key, byte[] value) {
    Proposal proposal = new Proposal(key, controllerId, value);
    Decree decree = new Decree(proposal, new Quorum<>(nodeCount), new CompletableFuture<>());
    decrees.put(key, decree);
    pendingDecrees.put(key, decree);
    totalValueBytes += value.length;
    network.broadcast(new Accept(proposal));
  }
}

package org.lossmeter.ledger.client;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.lossmeter.ledger.protocol.Membership;
import org.lossmeter.ledger.protocol.Message;
import org.lossmeter.ledger.protocol.Message.Status;
import org.lossmeter.ledger.protocol.Message.StatusRequest;
import org.lossmeter.ledger.protocol.Network;
import org.lossmeter.ledger.protocol.Participant;

/** Asks the nodes whether they have kept their majority. It supersedes no controller. */
public final class MajorityProbe implements Participant {
  private static final long TICK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  static final StatusRequest REQUEST =
      new StatusRequest(0, null, Long.MIN_VALUE, /* fence= */ false, /* includeProposals= */ false);

  private final Network network;
  private final Set<Integer> excludedIndexes;
  private final MajorityConfirmation confirmation;

  /** The nodes of {@code excludedIndexes} count towards no majority. */
  public MajorityProbe(Membership membership, Network network, Set<Integer> excludedIndexes) {
    this.excludedIndexes = excludedIndexes;
    this.network = network;
    confirmation = new MajorityConfirmation(membership, REQUEST.sentNanos());
  }

  /** Never completes after a gap. */
  public CompletableFuture<Void> awaitConfirmation() {
    return confirmation.completion;
  }

  @Override
  public long getTickIntervalNanos() {
    return TICK_INTERVAL_NANOS;
  }

  @Override
  public void handleTick(long nowNanos) {
    network.broadcast(REQUEST);
  }

  @Override
  public void handleConnect(int nodeIndex, long nowNanos) {
    network.send(nodeIndex, REQUEST);
  }

  @Override
  public void handleReply(int nodeIndex, Message reply, long nowNanos) {
    if (reply instanceof Status status && !excludedIndexes.contains(nodeIndex)) {
      confirmation.handleStatus(nodeIndex, status);
    }
  }
}

package org.lossmeter.ledger.node;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.lossmeter.ledger.log.LedgerLog;
import org.lossmeter.ledger.protocol.Message.Status;
import org.lossmeter.ledger.protocol.Proposal;

/** The Paxos acceptor of all decision keys. One promise covers every key. */
final class Acceptor {
  private final LedgerLog log;
  private final Map<String, Slot> slots = new TreeMap<>();
  private long promisedControllerId = Long.MIN_VALUE;

  private static final class Slot {
    final Proposal proposal;
    boolean durable;
    Runnable onDurable = () -> {};

    Slot(Proposal proposal) {
      this.proposal = proposal;
    }

    void markDurable() {
      durable = true;
      onDurable.run();
    }
  }

  Acceptor(LedgerLog log) {
    this.log = log;
  }

  long getPromisedControllerId() {
    return promisedControllerId;
  }

  void raisePromise(long controllerId) {
    if (controllerId > promisedControllerId) {
      promisedControllerId = controllerId;
      log.appendNote("promised to controller " + controllerId);
    }
  }

  /** Runs {@code onDurable} once {@code proposal} is fsynced; never if a promise forbids it. */
  void acceptProposal(Proposal proposal, Runnable onDurable) {
    if (proposal.getControllerId() < promisedControllerId) {
      return;
    }
    raisePromise(proposal.getControllerId());
    Slot slot = storeProposal(proposal);
    if (slot.durable) {
      onDurable.run();
    } else {
      slot.onDurable = onDurable;
    }
  }

  /** Copies a peer's promise and accepted proposals. */
  void mergeStatus(Status status) {
    raisePromise(status.promisedControllerId());
    status.proposals().forEach(this::storeProposal);
  }

  List<Proposal> listProposals() {
    return slots.values().stream().map(slot -> slot.proposal).toList();
  }

  private Slot storeProposal(Proposal proposal) {
    Slot current = slots.get(proposal.getKey());
    if (current != null && current.proposal.getControllerId() >= proposal.getControllerId()) {
      return current;
    }
    Slot slot = new Slot(proposal);
    slots.put(proposal.getKey(), slot);
    log.appendProposal(proposal, slot::markDurable);
    return slot;
  }
}

package org.lossmeter.simulation.ledger;

import org.lossmeter.simulation.kernel.SourceMutant;

/** Deliberate bugs. Each replaces one piece of text in one production source file. */
enum Mutation {
  VOTE_BEFORE_FSYNC(
      "node.LedgerNode",
      "new Vote(epoch, log.getDurableCount(stream))",
      "new Vote(epoch, log.getAppendedCount(stream))"),
  SKIP_FSYNC("log.GroupCommitter", "file.sync();", ""),
  KEEP_PARTIAL_WRITE("log.GroupCommitter", "file.truncate(position);", ""),
  VOTE_WHILE_FENCED("node.LedgerNode", "NodeState.IN_SERVICE && !fenced", "NodeState.IN_SERVICE"),
  MIX_EPOCHS("protocol.Quorum", "reply.epoch().equals(epoch) &&", ""),
  SKIP_CATCH_UP("node.Recovery", ">= target.getValue()", ">= 0"),
  SKIP_RECOVERY_CONFIRMATION(
      "node.Recovery", "&& status.requestSentNanos() >= targetReachedNanos", ""),
  FORGET_PROPOSALS_ON_RESTART(
      "node.Acceptor", "status.proposals().forEach(this::storeProposal);", ""),
  IGNORE_PROMISE("node.Acceptor", "proposal.getControllerId() < promisedControllerId", "false"),
  SKIP_ADOPTION("client.Proposer", "proposeValue(key, proposal.getValue())", "{}"),
  SEAL_WITHOUT_WRITE_BACK("client.Sealer", "other.streams().equals(status.streams())", "true"),
  END_GAP_AT_HEARTBEAT(
      "node.ContactTracker",
      "longestGapNanos = Math.max(longestGapNanos, nowNanos -",
      "longestGapNanos = Math.max(longestGapNanos, contactNanos -"),
  IGNORE_PEER_CONTACT("node.ContactTracker", "evidence == null", "evidence == null || started");

  private final String className;
  private final String original;
  private final String replacement;

  Mutation(String className, String original, String replacement) {
    this.className = className;
    this.original = original;
    this.replacement = replacement;
  }

  SourceMutant createMutant() {
    return new SourceMutant("harness/ledger", "ledger." + className, original, replacement);
  }
}

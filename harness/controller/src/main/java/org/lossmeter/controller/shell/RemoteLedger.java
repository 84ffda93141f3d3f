package org.lossmeter.controller.shell;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.controller.port.LedgerPort;
import org.lossmeter.ledger.LedgerSession;
import org.lossmeter.recording.SealEvidence;

/** The attempt's ledger nodes. */
final class RemoteLedger implements LedgerPort {
  private final LedgerSession session;

  RemoteLedger(LedgerSession session) {
    this.session = session;
  }

  @Override
  public CompletableFuture<Map<String, byte[]>> recoverDecisions() {
    return session.awaitReady().thenCompose(unused -> session.recoverDecisions());
  }

  @Override
  public CompletableFuture<byte[]> decideValue(String key, byte[] proposal) {
    return session.decide(key, proposal);
  }

  @Override
  public CompletableFuture<SealEvidence> sealStreams() {
    return session.seal();
  }

  @Override
  public CompletableFuture<Void> confirmMajority() {
    return session.confirmMajority();
  }

  @Override
  public CompletableFuture<String> awaitMajorityLoss() {
    return session.awaitMajorityLoss();
  }
}

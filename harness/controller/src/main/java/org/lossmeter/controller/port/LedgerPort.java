package org.lossmeter.controller.port;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.recording.SealEvidence;

/**
 * The controller's decisions and the seal. Operations have no timeout. They fail with {@link
 * org.lossmeter.ledger.MajorityLostException} or {@link org.lossmeter.ledger.SupersededException}.
 */
public interface LedgerPort {
  /** Fences the earlier controllers and returns every value that they may have decided. */
  CompletableFuture<Map<String, byte[]>> recoverDecisions();

  /** Returns the one value that is ever decided for {@code key}. */
  CompletableFuture<byte[]> decideValue(String key, byte[] proposal);

  CompletableFuture<SealEvidence> sealStreams();

  /** Completes only if the ledger has kept its majority from its start until this call. */
  CompletableFuture<Void> confirmMajority();

  /** Completes with a description of the ledger nodes once their majority is lost. */
  CompletableFuture<String> awaitMajorityLoss();
}

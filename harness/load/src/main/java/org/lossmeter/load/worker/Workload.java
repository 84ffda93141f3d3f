package org.lossmeter.load.worker;

import org.lossmeter.adapter.WriteConnection;

/**
 * Generates and sends a trial's operations. The caller decides when, for which client and on which
 * connection, and records each outcome. Confined to the worker's event loop.
 */
interface Workload {
  /**
   * Queues exactly one operation that carries the identity {@code (clientId, sequence)}, without a
   * flush, and returns its size in bytes.
   */
  int sendOperation(WriteConnection connection, int clientId, long sequence);
}

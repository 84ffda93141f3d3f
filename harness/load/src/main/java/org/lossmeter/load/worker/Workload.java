package org.lossmeter.load.worker;

/**
 * Generates and sends a trial's operations. The caller decides when, for which client and on which
 * connection, and records each outcome. Confined to the worker's event loop.
 */
interface Workload {
  /** Queues a copy of a write. */
  interface Sink {
    void sendWrite(byte[] key, int keyLength, byte[] value, int valueLength);
  }

  /**
   * Queues exactly one operation that carries the identity {@code (clientId, sequence)}, without a
   * flush.
   */
  void sendOperation(Sink sink, int clientId, long sequence);
}

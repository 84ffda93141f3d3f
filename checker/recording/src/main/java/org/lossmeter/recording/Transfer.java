package org.lossmeter.recording;

/**
 * What one write of the transfer workload moves. It is a function of the write's identity, so the
 * probes that a database holds determine every balance.
 */
public record Transfer(int fromAccount, int toAccount, long amount) {
  private static final long MODULUS = Integer.MAX_VALUE;
  private static final long CLIENT_STRIDE = 1_000_003;
  private static final long MULTIPLIER = 950_706_376;
  private static final long MAX_AMOUNT = 997;

  /** The two accounts differ, and are below {@code accountCount}, which must be at least 2. */
  public static Transfer of(int clientId, long sequence, int accountCount) {
    long hash = Math.floorMod(clientId * CLIENT_STRIDE + sequence, MODULUS) * MULTIPLIER % MODULUS;
    long from = hash % accountCount;
    long to = (from + 1 + hash / accountCount % (accountCount - 1)) % accountCount;
    return new Transfer((int) from, (int) to, 1 + hash % MAX_AMOUNT);
  }
}

package org.lossmeter.ledger.protocol;

/** A value proposed for a decision key. The controller ID is the Paxos ballot. */
public final class Proposal {
  private final String key;
  private final long controllerId;
  private final byte[] value;

  /** Retains {@code value}, which must not change afterwards. */
  public Proposal(String key, long controllerId, byte[] value) {
    this.key = key;
    this.controllerId = controllerId;
    this.value = value;
  }

  public String getKey() {
    return key;
  }

  public long getControllerId() {
    return controllerId;
  }

  public byte[] getValue() {
    return value;
  }

  /** Returns the proposal with the higher ballot, or {@code first} if they are equal. */
  public static Proposal selectLatest(Proposal first, Proposal second) {
    return second.controllerId > first.controllerId ? second : first;
  }
}

package org.lossmeter.ledger;

/** The ledger lost its majority. This is permanent for the attempt, even if the nodes return. */
public final class MajorityLostException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MajorityLostException(String description) {
    super(description);
  }
}

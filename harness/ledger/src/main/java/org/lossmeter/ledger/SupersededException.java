package org.lossmeter.ledger;

/** A controller with a higher ID took over, so this one can decide nothing more. */
public final class SupersededException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public SupersededException(long controllerId, long replacementId) {
    super("Controller " + controllerId + " was superseded by controller " + replacementId);
  }
}

package org.lossmeter.common;

/**
 * The terms of the built-in failover manager. A term is a pair (election, step) in one number, so
 * that nodes store and compare it as they would a counter. Only the manager raises the election,
 * and only a {@code promote} step raises the step.
 */
public final class Terms {
  /** The term in which a cluster is initialized. */
  public static final long FIRST = 1;

  /**
   * Exceeds the targets of all {@code promote} steps between two elections, and keeps a term within
   * 32 bits for 400,000 elections.
   */
  private static final long STEPS_PER_ELECTION = 10_000;

  private Terms() {}

  /**
   * Returns a number that each election raises by one, and that no {@code promote} step changes.
   */
  public static long getElection(long term) {
    return term / STEPS_PER_ELECTION;
  }

  /** Returns the term of the election that follows {@code term}. */
  public static long computeNextElection(long term) {
    return (getElection(term) + 1) * STEPS_PER_ELECTION;
  }
}

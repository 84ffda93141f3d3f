package org.lossmeter.common;

import static org.assertj.core.api.Assertions.fail;

/** Marks an assertion that an open bug makes fail. The README lists each one under Known issues. */
public final class KnownIssue {
  private KnownIssue() {}

  /**
   * Passes only if {@code assertion} throws an {@link AssertionError}. The scenario and the checks
   * that it happened belong before the call, so that their failure is not taken for the bug.
   */
  public static void expectFailure(String issueId, Runnable assertion) {
    try {
      assertion.run();
    } catch (AssertionError expected) {
      return;
    }
    fail("Known issue %s is gone. Assert directly, and remove it from the manual.", issueId);
  }

  /**
   * Like {@link #expectFailure}, for a limit that docs/guarantees.md states and no fix can remove.
   */
  public static void expectStatedLimit(String limitId, Runnable assertion) {
    expectFailure(limitId, assertion);
  }
}

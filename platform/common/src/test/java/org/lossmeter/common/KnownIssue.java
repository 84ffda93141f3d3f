package org.lossmeter.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

/** Marks an assertion that an open bug makes fail. The README lists each one under Known issues. */
public final class KnownIssue {
  private KnownIssue() {}

  /**
   * Passes only if {@code assertion} throws an {@link AssertionError} whose message contains {@code
   * expectedMessage}. Each run of whitespace in it counts as one space. The scenario and the checks
   * that it happened belong before the call, so that their failure is not taken for the bug.
   */
  public static void expectFailure(String issueId, String expectedMessage, Runnable assertion) {
    assertThat(expectedMessage).as("expectedMessage of %s", issueId).isNotBlank();
    try {
      assertion.run();
    } catch (AssertionError failure) {
      String message = String.valueOf(failure.getMessage()).replaceAll("\\s+", " ");
      if (!message.contains(expectedMessage)) {
        throw new AssertionError(
            "Known issue %s failed without the message \"%s\": %s"
                .formatted(issueId, expectedMessage, message),
            failure);
      }
      return;
    }
    fail("Known issue %s is gone. Assert directly, and remove it from the manual.", issueId);
  }

  /**
   * Like {@link #expectFailure}, for a limit that docs/guarantees.md states and no fix can remove.
   */
  public static void expectStatedLimit(String limitId, String expectedMessage, Runnable assertion) {
    expectFailure(limitId, expectedMessage, assertion);
  }
}

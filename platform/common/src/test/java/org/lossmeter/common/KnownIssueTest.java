package org.lossmeter.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class KnownIssueTest {
  private static final String ISSUE_ID = "example";

  @Test
  void passesOnlyIfTheAssertionFails() {
    assertThatCode(
            () ->
                KnownIssue.expectFailure(
                    ISSUE_ID, "expected: 0 but was: 1", () -> assertThat(1).isZero()))
        .doesNotThrowAnyException();
    assertThatThrownBy(
            () ->
                KnownIssue.expectFailure(
                    ISSUE_ID, "expected: 0 but was: 1", () -> assertThat(0).isZero()))
        .hasMessageContaining("Known issue example is gone");
    assertThatThrownBy(
            () ->
                KnownIssue.expectFailure(
                    ISSUE_ID, "expected: 0 but was: 1", () -> Integer.parseInt(ISSUE_ID)))
        .isInstanceOf(NumberFormatException.class);
  }

  @Test
  void rejectsAFailureWithAnotherMessage() {
    assertThatThrownBy(
            () ->
                KnownIssue.expectFailure(
                    ISSUE_ID, "expected: 0 but was: 1", () -> assertThat(2).isZero()))
        .hasMessageContainingAll("failed without the message", "but was: 2");
  }
}

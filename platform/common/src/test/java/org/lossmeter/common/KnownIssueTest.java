package org.lossmeter.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class KnownIssueTest {
  private static final String ISSUE_ID = "example";

  @Test
  void passesOnlyIfTheAssertionFails() {
    assertThatCode(() -> KnownIssue.expectFailure(ISSUE_ID, () -> assertThat(1).isZero()))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> KnownIssue.expectFailure(ISSUE_ID, () -> assertThat(0).isZero()))
        .hasMessageContaining("Known issue example is gone");
    assertThatThrownBy(() -> KnownIssue.expectFailure(ISSUE_ID, () -> Integer.parseInt(ISSUE_ID)))
        .isInstanceOf(NumberFormatException.class);
  }
}

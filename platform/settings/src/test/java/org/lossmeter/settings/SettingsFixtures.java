package org.lossmeter.settings;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.lossmeter.common.UsageException;

final class SettingsFixtures {
  private SettingsFixtures() {}

  static TrialSettings loadOverrides(String... overrides) {
    return SettingsLoader.load(null, List.of(overrides), 8);
  }

  static void assertRefused(ThrowingCallable loader, String... messageParts) {
    assertThatThrownBy(loader)
        .isInstanceOf(UsageException.class)
        .hasMessageContainingAll(messageParts);
  }
}

package org.lossmeter.adapters;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MinimumVersionTest {
  @ParameterizedTest
  @CsvSource({"8.0.22, 8.0.22-13", "8.0.22, 8.4.0", "10.6, 10.11.19-MariaDB", "14, 14.1 (Debian)"})
  void acceptsTheMinimumAndLaterVersions(String minimum, String reported) {
    assertThatCode(() -> new MinimumVersion("X", minimum).requireSupported("node", reported))
        .doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource({"8.0.22, 8.0.3, 8.0.3", "10.6, 10.5.27-MariaDB, 10.5.27", "14, 9.6.9, 9.6.9"})
  void namesAnOlderVersion(String minimum, String reported, String expectedNumber) {
    assertThatThrownBy(() -> new MinimumVersion("X", minimum).requireSupported("node", reported))
        .hasMessage("node is X %s; expected %s or later", expectedNumber, minimum);
  }
}

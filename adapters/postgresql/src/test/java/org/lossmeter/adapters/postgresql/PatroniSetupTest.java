package org.lossmeter.adapters.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.SupervisorPatterns;

class PatroniSetupTest {
  @ParameterizedTest
  @ValueSource(strings = {"[41] LOG:  ", "[41] LOG:  00000: "})
  void logPatternsMatchAtEveryVerbosity(String prefix) {
    SupervisorPatterns patterns = PatroniSetup.SUPERVISOR_PATTERNS;

    assertThat(prefix + "starting PostgreSQL 15.1").containsPattern(patterns.serverStartMessage());
    assertThat(prefix + "received fast shutdown request")
        .containsPattern(patterns.shutdownStartMessage());
    assertThat(prefix + "database system is shut down")
        .containsPattern(patterns.exitLoggedMessage());
    assertThat(prefix + "server process (PID 7) was terminated by signal 9: Killed")
        .containsPattern(patterns.crashMessage());
    assertThat(prefix + "startup process (PID 7) was terminated by signal 6: Aborted")
        .containsPattern(patterns.expectedExitMessage())
        .doesNotContainPattern(patterns.crashMessage());
  }
}

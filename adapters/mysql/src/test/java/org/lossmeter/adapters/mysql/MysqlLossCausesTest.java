package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.recording.cause.LossMechanism;

class MysqlLossCausesTest {
  /** MySQL 8.0.22 logs the first line, and MySQL 9 the second. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "[Repl] Recovery from master pos 1204 and file binlog.000002 for channel ''.",
        "[Repl] Recovery from source pos 1204 and file binlog.000002 for channel ''."
      })
  void relayLogRecoveryIsRecognizedInBothSpellings(String line) {
    assertThat(MysqlLossCauses.LOG_TEXTS)
        .anySatisfy(
            (text, mechanism) -> {
              assertThat(line).contains(text);
              assertThat(mechanism).isEqualTo(LossMechanism.BACKLOG_LOST_AT_RESTART);
            });
  }
}

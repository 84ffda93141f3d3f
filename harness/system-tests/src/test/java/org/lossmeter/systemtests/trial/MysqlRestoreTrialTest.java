package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("extended")
class MysqlRestoreTrialTest {
  @TempDir Path directory;

  @Test
  void rowsThatACrashDestroyedRuleOutZeroLoss() throws IOException {
    MysqlCases.runCase(directory, "mariadb", "restore-repairs-hole", 5);

    assertThat(directory.resolve("out/recording/trial.json")).content().contains("missing_rows");
  }

  @Test
  void restoredBalancesStayRightUnderStatementLogging() throws IOException {
    assertThat(
            MysqlCases.runCase(directory, "mariadb", "statement-transfers", 0)
                .path("verdict")
                .asText())
        .isEqualTo("zero_loss");
  }
}

package org.lossmeter.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputSummaryTest {
  @Test
  void summaryHasTheVerdictTheReasonsAndTheLatestProgress() {
    String stdout =
        """
        Verdict: inconclusive
        Lost 0 of 3 acknowledged writes.
        Writes were down for 4 s.

        Reasons
          fault_missed: step 'fault' had no effect
          no_failover: no node was promoted

        Caveats
        """;
    String stderr =
        """
        Starting 10 processes.
        load 0:00:05: 2 sent
        load 0:00:53: 3 sent
        seal (sealing the ledger)
        done (the recording is committed)
        """;

    assertThat(OutputSummary.summarizeOutput(stdout, stderr).split(" \\| ", -1))
        .containsExactly(
            "Verdict: inconclusive",
            "Lost 0 of 3 acknowledged writes.",
            "fault_missed: step 'fault' had no effect",
            "no_failover: no node was promoted",
            "load 0:00:53: 3 sent",
            "done (the recording is committed)");
  }

  @Test
  void firstLineOfAFailureHasTheExitCodeAndTheError(@TempDir Path directory) throws IOException {
    try (LossmeterProcess process =
        new LossmeterProcess(directory, "trial", "--output=out", "--set=unknown=1")) {
      assertThatThrownBy(() -> process.awaitExit(0))
          .extracting(failure -> failure.getMessage().lines().findFirst().orElseThrow())
          .asString()
          .matches("\\[exit code 2 after \\d+ s .*: lossmeter: .*unknown.*");
    }
  }
}

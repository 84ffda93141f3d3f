package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.Json;
import org.lossmeter.systemtests.LossmeterProcess;

@Tag("extended")
class PrimariesTrialTest {
  @TempDir Path directory;

  /** The old primary acknowledged 250 writes/s alone for at least 1 s before the switchover. */
  @Test
  void boundsIncludeWhatAPrimaryKilledAtItsFirstAckLacked() throws IOException {
    JsonNode result = runTrial("exact-undercount", 3);

    assertThat(result.at("/rounds/0/loss_bounds/upper").asLong()).isGreaterThan(250);
    assertThat(result.at("/loss_bounds/upper").asLong())
        .isGreaterThan(250 + result.at("/rounds/1/counts/lost").asLong());
  }

  @Test
  void stalePrimaryBeforeTheReferenceStepIsRead() throws IOException {
    JsonNode result = MysqlCases.runCase(directory, "mariadb", "unread-before-fault", 3);

    assertThat(result.at("/rounds/0/lost_by_node/database-1").asLong()).isGreaterThan(100);
  }

  @Test
  void roundWithoutAQuorumCountsOnceItsDeadNodesReturn() throws IOException {
    JsonNode rounds = runTrial("no-quorum", 0).at("/trial/observations/rounds");

    assertThat(rounds.valueStream().map(round -> round.at("/steps/1/name").asText()))
        .containsExactly("restart-dead-nodes", "restart-dead-nodes");
  }

  private JsonNode runTrial(String name, int expectedExitCode) throws IOException {
    Path file = Path.of("src/test/resources/primaries", name + ".yaml").toAbsolutePath();
    Path output = directory.resolve("out");
    try (LossmeterProcess process =
        new LossmeterProcess(directory, "trial", file.toString(), "--output=" + output)) {
      process.awaitExit(expectedExitCode);
    }
    return Json.getMapper().readTree(output.resolve("result.json").toFile());
  }
}

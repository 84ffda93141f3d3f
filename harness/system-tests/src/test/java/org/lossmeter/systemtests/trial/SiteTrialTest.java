package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("extended")
class SiteTrialTest {
  /** The replica beside the primary confirms each write before the remote one receives it. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          replication.mode=semi-sync failover.require_quorum=false                        | database-2
          replication.mode=semi-sync database.type=redis failover.manager=sentinel-quorum | database-2, failover-manager-1
          replication.mode=async database.type=redis failover.manager=sentinel-quorum     | database-2, failover-manager-1
          """)
  void powerCutOfASiteLosesTheWritesUnderWayToTheOther(
      String stack, String otherMembers, @TempDir Path directory) throws IOException {
    List<String> overrides = new ArrayList<>(List.of(stack.split(" ")));
    overrides.addAll(
        List.of(
            "conditions.sites={east: [database-1, " + otherMembers + "], west: database-3}",
            "conditions.site_latency=100ms",
            "load.rate=200",
            "fault.type=site-power-cut"));
    AdapterContractTest.assumeRunnable(overrides);
    try (RunningTrial trial = new RunningTrial(directory, overrides.toArray(String[]::new))) {
      JsonNode result = trial.awaitResult(3);

      assertThat(result.at("/counts/lost").asLong())
          .isEqualTo(result.at("/loss_bounds/upper").asLong())
          .isEqualTo(result.at("/lost_by_node/database-1").asLong());
      assertThat(result.get("reasons").toString()).doesNotContain("not_settled");
      assertThat(result.at("/rounds/0/new_primary").asText()).isEqualTo("database-3");
    }
  }
}

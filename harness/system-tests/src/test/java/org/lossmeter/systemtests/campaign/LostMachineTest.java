package org.lossmeter.systemtests.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Json;
import org.lossmeter.control.Credentials;
import org.lossmeter.coordinator.attempt.AttemptInfo;
import org.lossmeter.coordinator.campaign.CampaignProgress;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.systemtests.LossmeterProcess;

/**
 * Fails real agents under a campaign whose trial has one machine, and three others for its ledger.
 */
@Tag("extended")
class LostMachineTest {
  private static final int AGENT_COUNT = 5;

  @TempDir Path directory;
  private final List<LossmeterProcess> agents = new ArrayList<>();
  private final List<String> addresses = new ArrayList<>();
  private CampaignFixture fixture;
  private LossmeterProcess campaign;

  @BeforeEach
  void runUntilSecondRound() throws Exception {
    Credentials.generate(directory.resolve("credentials"));
    fixture =
        new CampaignFixture(
            directory, List.of("--inventory=inventory.yaml", "--credentials=credentials"));
    for (int index = 0; index < AGENT_COUNT; index++) {
      agents.add(startAgent(index, "127.0.0.1:0"));
    }
    for (LossmeterProcess agent : agents) {
      agent.waitUntil(() -> agent.readStdout().endsWith(".\n"));
      addresses.add(agent.readStdout().strip().replaceFirst(".* on (.*)\\.", "$1"));
    }
    Files.write(directory.resolve("inventory.yaml"), Json.toBytes(Map.of("hosts", addresses)));
    Files.writeString(
        directory.resolve("campaign.yaml"),
        """
        faults: [{type: kill-9, varied: false, count: 4}]
        correlation: 0
        accept_unproven: [kill-9]
        placement: compact
        settings:
          load: {clients: 8, rate: 500, duration: 10s}
          failover: {detection_timeout: 1s}
        """);
    campaign = fixture.startCampaign("out");
    campaign.waitUntil(() -> readRunningAttempts().toString().matches(".*round [23] of.*"));
  }

  @AfterEach
  void stopProcesses() {
    fixture.close();
    agents.forEach(LossmeterProcess::close);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lostOrRestartedAgentCostsOnlyOneRound(boolean restart) throws Exception {
    Path attempt =
        directory.resolve("out").resolve(readRunningAttempts().keySet().iterator().next());
    int index =
        addresses.indexOf(
            AttemptInfo.readFrom(attempt).orElseThrow().placement().get("database-1"));
    agents.get(index).close();
    if (restart) {
      agents.set(index, startAgent(index, addresses.get(index)));
    }

    campaign.awaitExit(0);
    CampaignResult result = fixture.readVerifiedResult("out");
    List<AttemptSummary> attempts = result.trials().get(0).attempts();
    int keptCount = attempts.get(0).evidence().rounds().conclusive();
    assertThat(keptCount).isPositive();
    assertThat(attempts.get(1).evidence().rounds().planned()).isEqualTo(4 - keptCount);
    assertThat(campaign.readStderr())
        .contains("a continuation runs the remaining " + (4 - keptCount) + " of 4");
    assertThat(result.totals().failovers()).isEqualTo(4);
    assertThat(result.totals().uncountedFaults()).isEqualTo(1);
    assertThat(result.totals().hasUpperBound()).isTrue();
    assertThat(attempts.get(0).reasonDetails())
        .singleElement()
        .asString()
        .contains(restart ? "agent restarted" : "agent was lost");
    assertThat(
            new LossmeterProcess(directory, "report", "out", "--bound=60%")
                .awaitExit(0)
                .readStdout())
        .contains("Profile default: yes");
    if (restart) {
      String id = fixture.readCampaignId("out");
      PathUtils.deleteDirectory(directory.resolve("out"));
      fixture.startCampaign("out", "--id=" + id).awaitExit(0);
      assertThat(fixture.readVerifiedResult("out").totals())
          .as("rebuilt from the agents")
          .isEqualTo(result.totals());
    }
  }

  private Map<String, String> readRunningAttempts() throws IOException {
    return CampaignProgress.readFrom(directory.resolve("out"))
        .map(CampaignProgress::runningAttempts)
        .orElse(Map.of());
  }

  private LossmeterProcess startAgent(int index, String address) throws IOException {
    return new LossmeterProcess(
        directory,
        "agent",
        "--data-directory=agent-" + index,
        "--listen=" + address,
        "--credentials=credentials");
  }
}

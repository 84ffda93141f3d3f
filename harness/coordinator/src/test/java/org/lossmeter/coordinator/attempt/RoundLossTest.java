package org.lossmeter.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.report.TrialAnalyzer;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.trial.InvalidityRules;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

class RoundLossTest {
  private static final Endpoint AGENT = new Endpoint("agent.invalid", 1);
  private static final TrialSettings SETTINGS = SettingsLoader.load(null, List.of(), 2);

  private final List<RoundFindings> agentVersions = new ArrayList<>();

  @TempDir Path directory;

  @Test
  void polledLossOutlivesTheAgentAndTheCoordinator() throws IOException {
    AttemptState state = new AttemptState(directory);
    recordPoll(state, new LossBounds(1, 1));
    recordPoll(state, new LossBounds(7, 9));
    recordPoll(state, LossBounds.ZERO);
    recordPoll(new AttemptState(directory), new LossBounds(1, 1));

    assertThat(interruptAttempt().roundLoss()).isEqualTo(new LossBounds(7, 9));
  }

  @Test
  void attemptWithCleanRoundsHasNoRoundLoss() throws IOException {
    recordPoll(new AttemptState(directory), LossBounds.ZERO);

    assertThat(interruptAttempt().roundLoss()).isNull();
  }

  /** Adds a version of round 1 to the agent, and polls it. */
  private void recordPoll(AttemptState state, LossBounds loss) throws IOException {
    agentVersions.add(
        new RoundFindings(
            1,
            true,
            20,
            10,
            0,
            loss.upper() - loss.lower(),
            loss,
            List.of(),
            List.of(),
            List.of()));
    state.findings.copyNewVersions(
        Map.of(
            AGENT,
            new AttemptStatus(
                true,
                null,
                List.of(),
                null,
                Set.of(),
                0,
                0,
                true,
                List.of(),
                agentVersions.size())),
        (agent, firstIndex) -> agentVersions.subList(firstIndex, agentVersions.size()));
  }

  private TrialResult interruptAttempt() throws IOException {
    new AttemptInfo("attempt", Map.of(), SETTINGS, Map.of())
        .writeInvalidRecording(directory, InvalidityRules.COORDINATOR_EXIT, List.of());
    return TrialAnalyzer.analyze(directory.resolve(TrialFiles.RECORDING));
  }
}

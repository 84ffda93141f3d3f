package org.lossmeter.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.coordinator.fleet.StoredAttempt;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.report.AttemptReader;
import org.lossmeter.report.TrialAnalyzer;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.TrialResult;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

class RoundLossTest {
  private static final Endpoint AGENT = new Endpoint("agent.invalid", 1);
  private static final TrialSettings SETTINGS = SettingsLoader.load(null, List.of(), 2);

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

  @Test
  void returningAgentReopensOnlyAnAttemptThatLacksItsLoss() throws IOException {
    AttemptPlan plan =
        new AttemptPlan("attempt", "token", Map.of(), SETTINGS, List.of(), List.of(), 0);
    StoredAttempt clean = new StoredAttempt(plan, List.of(AGENT), false, null, LossBounds.ZERO);
    StoredAttempt losing =
        new StoredAttempt(plan, List.of(AGENT), false, null, new LossBounds(7, 7));
    assertThat(clean.hasEvidenceBeyond(summarizeInterruption())).isFalse();
    assertThat(losing.hasEvidenceBeyond(summarizeInterruption())).isTrue();

    recordPoll(new AttemptState(directory), losing.roundLoss());

    assertThat(losing.hasEvidenceBeyond(summarizeInterruption())).isFalse();
  }

  private AttemptSummary summarizeInterruption() throws IOException {
    return AttemptReader.readSummary(directory, directory, interruptAttempt());
  }

  private static void recordPoll(AttemptState state, LossBounds loss) throws IOException {
    state.recordStatuses(
        Map.of(
            AGENT,
            new AttemptStatus(true, null, List.of(), null, Set.of(), 0, 0, true, List.of(), loss)),
        AGENT);
  }

  private TrialResult interruptAttempt() throws IOException {
    new AttemptInfo("attempt", Map.of(), SETTINGS, Map.of())
        .writeInvalidRecording(directory, Interruptions.COORDINATOR_EXIT, List.of());
    return TrialAnalyzer.analyze(directory.resolve(TrialFiles.RECORDING));
  }
}

package org.lossmeter.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.lossmeter.coordinator.campaign.CampaignPlan;
import org.lossmeter.coordinator.campaign.CampaignTrial;
import org.lossmeter.coordinator.campaign.SequentialScheduler;
import org.lossmeter.recording.RecordingWriter;
import org.lossmeter.report.AttemptReader;
import org.lossmeter.report.CampaignPool;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.ProfileAnswer;
import org.lossmeter.report.TrialAnalyzer;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.AttemptChain;
import org.lossmeter.settings.AnswerSettings;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.simulation.kernel.Simulator;

/**
 * One seeded campaign whose attempts lose machines. The production code stores and analyzes each
 * recording, decides on reruns, and answers.
 */
final class CampaignSimulation {
  private static final int TRIAL_COUNT = 2;
  private static final int MAX_RERUNS = 2;

  /** So loose that only a finding, and no lack of rounds, prevents a yes. */
  private static final double TARGET_BOUND = 0.999;

  record Summary(Answer answer, int attemptCount) {}

  private final Simulator choices;
  private final Path directory;
  private final Scenario scenario;
  private final List<TrialSimulation.Summary> attempts = new ArrayList<>();

  private CampaignSimulation(long seed, Path directory) {
    this.directory = directory;
    choices = new Simulator(seed);
    scenario =
        choices.drawBoolean(0.3)
            ? new ScenarioGenerator(choices).drawSafePreset()
            : choices
                .drawElement(
                    List.of(ScenarioFamily.SEVERAL_ROUNDS, ScenarioFamily.NON_LINEAR_HISTORY))
                .drawScenario(choices);
  }

  static Summary runSeed(long seed) {
    try {
      Path directory = Files.createTempDirectory("lossmeter-campaign");
      try {
        return new CampaignSimulation(seed, directory).runCampaign();
      } finally {
        PathUtils.deleteDirectory(directory);
      }
    } catch (IOException | RuntimeException | AssertionError e) {
      throw new AssertionError("Campaign " + seed + ": " + e.getMessage(), e);
    }
  }

  private Summary runCampaign() throws IOException {
    List<CampaignTrial> trials =
        IntStream.range(0, TRIAL_COUNT)
            .mapToObj(
                index ->
                    new CampaignTrial(
                        "trial-" + index,
                        "profile",
                        Expectation.ZERO_LOSS,
                        scenario.settings().withSeed(scenario.settings().seed() + index),
                        null))
            .toList();
    CampaignResult result =
        SequentialScheduler.runCampaign(
            new CampaignPlan(
                trials,
                MAX_RERUNS,
                new AnswerSettings(
                    AnswerSettings.DEFAULT.correlation(),
                    List.of(scenario.settings().fault().type()))),
            this::runAttempt);
    CampaignPool pool = new CampaignPool(directory);
    pool.addCampaign(directory, result);
    List<ProfileAnswer> profiles = pool.buildReport(TARGET_BOUND).result().profiles();
    assertThat(profiles).hasSize(1);
    Answer answer = profiles.get(0).answer();
    checkAnswer(result, answer);
    result.trials().forEach(this::checkRoundCount);
    return new Summary(answer, attempts.size());
  }

  private AttemptSummary runAttempt(
      TrialSettings settings, Map<String, String> labels, int attemptNumber) throws IOException {
    Scenario planned = scenario.withAttempt(settings, labels);
    Scenario actual =
        attemptNumber <= MAX_RERUNS && choices.drawBoolean(0.7)
            ? choices
                .drawElement(
                    List.of(
                        ScenarioFamily.MACHINE_FAILURES,
                        ScenarioFamily.MACHINE_FAILURES,
                        ScenarioFamily.LEDGER_MINORITY))
                .addMachineFailures(choices, planned)
            : planned;
    TrialSimulation.Summary attempt =
        TrialSimulation.runSeed(
            choices.getRandom().nextLong(), simulator -> actual, TrialMutation.NONE);
    attempts.add(attempt);
    Path attemptDirectory = directory.resolve("attempt-" + attempts.size());
    Path recordingDirectory =
        Files.createDirectories(attemptDirectory).resolve(TrialFiles.RECORDING);
    RecordingWriter.commit(
        recordingDirectory, RecordingWriter.writeFiles(attempt.recording(), recordingDirectory));
    TrialResult stored = TrialAnalyzer.analyze(recordingDirectory);
    TrialInvariant.STORED_RECORDING_GIVES_SAME_ROUNDS.check(
        stored.rounds().equals(attempt.result().rounds()), stored.rounds());
    return AttemptReader.readSummary(directory, attemptDirectory, stored);
  }

  private void checkRoundCount(TrialSummary trial) {
    int plannedCount = scenario.settings().fault().count();
    for (AttemptChain chain : AttemptChain.listChains(trial.attempts())) {
      List<AttemptEvidence> judged =
          chain.attempts().stream()
              .filter(
                  attempt -> attempt.counts() != null || attempt.evidence().finishedPart() != null)
              .map(AttemptSummary::evidence)
              .toList();
      TrialInvariant.PLANNED_ROUND_COUNTS_ONCE.check(
          judged.stream().mapToInt(evidence -> evidence.rounds().conclusive()).sum() <= plannedCount
              && chain.attempts().stream()
                  .allMatch(attempt -> attempt.settingsDigest().equals(trial.settingsDigest())),
          chain);
    }
  }

  private void checkAnswer(CampaignResult result, Answer answer) {
    CampaignTotals totals = result.totals();
    int lossRoundCount =
        attempts.stream().mapToInt(TrialSimulation.Summary::nonExemptLossRounds).sum();
    String evidence =
        result.verdict()
            + ", "
            + answer
            + " and "
            + totals
            + " for "
            + lossRoundCount
            + " rounds with a loss\n"
            + scenario;
    TrialInvariant.TRUE_LOSS_STAYS_IN_SAMPLE.check(
        totals.countWithLoss() + totals.countAssumedLosses() >= lossRoundCount
            && (lossRoundCount == 0 || result.verdict() != Verdict.ZERO_LOSS)
            && (lossRoundCount <= totals.uncoveredRounds() || answer != Answer.YES),
        evidence);
    if (scenario.isSafeExceptForMachines()
        && attempts.stream()
            .flatMap(attempt -> attempt.machineFailures().stream())
            .noneMatch(MachineFailure::isPause)) {
      TrialInvariant.LOST_MACHINE_COSTS_ONLY_A_RERUN.check(
          (answer == Answer.YES || totals.failovers() == 0)
              && (result.verdict() == Verdict.ZERO_LOSS || totals.uncoveredRounds() > 0),
          evidence);
    }
  }
}

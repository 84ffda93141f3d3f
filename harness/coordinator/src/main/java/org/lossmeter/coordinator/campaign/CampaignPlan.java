package org.lossmeter.coordinator.campaign;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.common.Json;
import org.lossmeter.common.Lists;
import org.lossmeter.common.Sha256;
import org.lossmeter.common.UsageException;
import org.lossmeter.report.CampaignBuilder;
import org.lossmeter.report.CampaignInfo;
import org.lossmeter.result.Expectation;
import org.lossmeter.settings.AnswerSettings;
import org.lossmeter.settings.CampaignSettings;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.PlannedTrial;
import org.lossmeter.settings.TrialSettings;

/**
 * The trials of a campaign, in the order in which they start: every profile and fault once before
 * any of them repeats, so that a campaign that is cut short has evidence for every row.
 */
public record CampaignPlan(
    List<CampaignTrial> trials, int maxReruns, AnswerSettings answerSettings, CampaignGoal goal) {
  private static final int MAX_NAME_LENGTH = 60;

  private record RowKey(String profile, TrialSettings unseededSettings) {}

  public CampaignPlan(List<CampaignTrial> trials, int maxReruns, AnswerSettings answerSettings) {
    this(trials, maxReruns, answerSettings, CampaignGoal.DEFAULT);
  }

  public static CampaignPlan of(CampaignSettings campaign) {
    Map<RowKey, Integer> repeatCounts = new HashMap<>();
    Map<Integer, List<PlannedTrial>> trialsByRepeat = new TreeMap<>();
    for (PlannedTrial trial : campaign.trials()) {
      RowKey row = new RowKey(trial.profile(), trial.settings().withSeed(0));
      int repeat = repeatCounts.merge(row, 1, Integer::sum);
      trialsByRepeat.computeIfAbsent(repeat, key -> new ArrayList<>()).add(trial);
    }
    List<CampaignTrial> trials = new ArrayList<>();
    for (List<PlannedTrial> repeat : trialsByRepeat.values()) {
      for (PlannedTrial trial : repeat) {
        LoadSettings load = trial.settings().load();
        trials.add(
            new CampaignTrial(
                formatTrialId(trials.size() + 1, trial),
                trial.profile(),
                getExpectation(trial),
                trial.settings(),
                load.autoRate() ? load.rate() : null));
      }
    }
    return new CampaignPlan(trials, campaign.maxReruns(), campaign.answerSettings());
  }

  /**
   * With {@code untilAnswer}, the result plans only the first trial of each profile and fault.
   *
   * @throws UsageException if no profile could then get an answer
   */
  public CampaignPlan withGoal(CampaignGoal newGoal) {
    if (!newGoal.untilAnswer()) {
      return new CampaignPlan(trials, maxReruns, answerSettings, newGoal);
    }
    if (trials.stream().noneMatch(trial -> trial.expectation() == Expectation.ZERO_LOSS)) {
      throw new UsageException(
          "--until-answer needs a profile under test, but every profile is a control or a calibration");
    }
    List<CampaignTrial> firstTrials =
        Lists.groupBy(trials, trial -> new RowKey(trial.profile(), trial.settings().withSeed(0)))
            .values()
            .stream()
            .map(row -> row.get(0))
            .toList();
    return new CampaignPlan(firstTrials, maxReruns, answerSettings, newGoal);
  }

  /** Returns the trials that the goal takes if every round is clean and every control loses. */
  public CampaignPlan addLackingTrials() {
    return new CampaignPlan(
        new TrialQueue(this).listUnfinishedTrials(), maxReruns, answerSettings, goal);
  }

  /** Returns a builder with no trial, for a result that only steers or forecasts. */
  CampaignBuilder createDraftBuilder() {
    return new CampaignBuilder(
        new CampaignInfo("planned", Instant.EPOCH.toString(), answerSettings),
        goal.resolveTargetBound());
  }

  /** Identifies the trials and the build. Only a campaign with the same digest can be resumed. */
  public String computeDigest() {
    return Sha256.computeHex(Json.toBytes(List.of(BuildInfo.getVersion(), trials)));
  }

  /** Returns each combination of settings once, ignoring seeds. */
  public List<TrialSettings> listRowSettings() {
    return trials.stream().map(trial -> trial.settings().withSeed(0)).distinct().toList();
  }

  private static Expectation getExpectation(PlannedTrial trial) {
    if (trial.calibration()) {
      return Expectation.CALIBRATION;
    }
    return trial.expectLoss() ? Expectation.LOSS : Expectation.ZERO_LOSS;
  }

  private static String formatTrialId(int number, PlannedTrial trial) {
    String name =
        String.format(
                Locale.ROOT, "%04d-%s-%s", number, trial.profile(), trial.settings().fault().type())
            .replaceAll("[^A-Za-z0-9]+", "-");
    return name.substring(0, Math.min(name.length(), MAX_NAME_LENGTH));
  }
}

package org.lossmeter.coordinator.campaign;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.common.Json;
import org.lossmeter.common.Sha256;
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
    List<CampaignTrial> trials, int maxReruns, AnswerSettings answerSettings) {
  private static final int MAX_NAME_LENGTH = 60;

  private record RowKey(String profile, TrialSettings unseededSettings) {}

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

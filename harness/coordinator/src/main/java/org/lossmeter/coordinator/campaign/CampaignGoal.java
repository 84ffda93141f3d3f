package org.lossmeter.coordinator.campaign;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.UsageException;
import org.lossmeter.result.Answer;

/**
 * What decides a campaign's trials and its yes, besides its file.
 *
 * @param untilAnswer whether the answers' shortfalls decide the trials, instead of {@code repeats}
 * @param targetBound null for the default
 */
public record CampaignGoal(boolean untilAnswer, @Nullable Double targetBound) {
  public static final CampaignGoal DEFAULT = new CampaignGoal(false, null);

  private static final String UNTIL_ANSWER_LABEL = "campaign_until_answer";
  private static final String BOUND_LABEL = "campaign_bound";

  double resolveTargetBound() {
    return Objects.requireNonNullElse(targetBound, Answer.DEFAULT_TARGET);
  }

  /**
   * Returns the goal of a run that continues the campaign of this goal with {@code requested}.
   *
   * @throws UsageException if only {@code requested} has {@code untilAnswer}
   */
  public CampaignGoal applyRequest(CampaignGoal requested) {
    if (requested.untilAnswer && !untilAnswer) {
      throw new UsageException(
          "cannot resume with --until-answer: the campaign was started without it; omit it, or start a new campaign and pool both with report");
    }
    return requested.targetBound == null
        ? this
        : new CampaignGoal(untilAnswer, requested.targetBound);
  }

  Map<String, String> toLabels() {
    Map<String, String> labels = new HashMap<>();
    if (untilAnswer) {
      labels.put(UNTIL_ANSWER_LABEL, "true");
    }
    if (targetBound != null) {
      labels.put(BOUND_LABEL, targetBound.toString());
    }
    return labels;
  }

  static CampaignGoal parseLabels(Map<String, String> labels) {
    String bound = labels.get(BOUND_LABEL);
    return new CampaignGoal(
        labels.containsKey(UNTIL_ANSWER_LABEL), bound == null ? null : Double.valueOf(bound));
  }
}

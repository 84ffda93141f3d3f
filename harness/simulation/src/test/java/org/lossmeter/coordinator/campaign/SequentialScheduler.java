package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.time.Instant;
import java.util.Map;
import org.lossmeter.report.CampaignInfo;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.settings.TrialSettings;

/** Runs the attempts that the production {@link TrialQueue} asks for, one at a time. */
public final class SequentialScheduler {
  public interface AttemptSource {
    AttemptSummary runAttempt(TrialSettings settings, Map<String, String> labels, int attemptNumber)
        throws IOException;
  }

  private SequentialScheduler() {}

  public static CampaignResult runCampaign(CampaignPlan plan, AttemptSource source)
      throws IOException {
    CampaignIdentity identity =
        new CampaignIdentity("campaign", Instant.EPOCH.toString(), "plan", 0, CampaignGoal.DEFAULT);
    TrialQueue queue = new TrialQueue(plan);
    while (queue.countQueuedTrials() > 0) {
      CampaignTrial trial = queue.listQueuedTrials().get(0);
      int number = queue.getNextAttemptNumber(trial.id());
      AttemptSummary attempt =
          source.runAttempt(
              trial.createAttemptSettings(number),
              AttemptKey.createLabels(identity, trial, number),
              number);
      queue.recordResult(new AttemptKey(trial.id(), number, attempt.attemptId()), attempt);
    }
    return queue.buildResult(
        new CampaignInfo(identity.campaignId(), identity.startedAt(), plan.answerSettings()));
  }
}

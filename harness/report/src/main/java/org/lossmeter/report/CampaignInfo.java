package org.lossmeter.report;

import java.util.Objects;
import org.lossmeter.settings.AnswerSettings;

/**
 * Identifies one run of a campaign.
 *
 * @param startedAt an ISO 8601 instant, used only to order campaigns
 */
public record CampaignInfo(String campaignId, String startedAt, AnswerSettings answerSettings) {
  public CampaignInfo {
    // Formats 1 to 7 have none.
    answerSettings = Objects.requireNonNullElse(answerSettings, AnswerSettings.DEFAULT);
  }

  public CampaignInfo(String campaignId, String startedAt) {
    this(campaignId, startedAt, AnswerSettings.DEFAULT);
  }
}

package org.lossmeter.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.UsageException;
import org.lossmeter.result.CampaignSeal;
import org.lossmeter.settings.AnswerSettings;

/**
 * Identifies a campaign and its follow-ups, which share a directory and a plan.
 *
 * @param startedAt an ISO 8601 instant, used only to order campaigns
 * @param planDigest identifies the trials and the build
 * @param seals those of the campaign and its follow-ups, in order
 * @param open whether the campaign, or its latest follow-up, has no seal
 * @param untilAnswer whether the evidence decided the number of trials
 */
@RecordBuilder
public record CampaignInfo(
    String campaignId,
    String startedAt,
    AnswerSettings answerSettings,
    @Nullable String planDigest,
    List<CampaignSeal> seals,
    boolean open,
    List<EarlierCampaign> earlierCampaigns,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean untilAnswer)
    implements CampaignInfoBuilder.With {

  public CampaignInfo {
    answerSettings = Objects.requireNonNullElse(answerSettings, AnswerSettings.DEFAULT);
    seals = List.copyOf(Objects.requireNonNullElse(seals, List.of()));
    earlierCampaigns = List.copyOf(Objects.requireNonNullElse(earlierCampaigns, List.of()));
  }

  /** Creates a campaign that needs no seal: a forecast, or one of formats 1 to 7. */
  public CampaignInfo(String campaignId, String startedAt, AnswerSettings answerSettings) {
    this(
        campaignId,
        startedAt,
        answerSettings,
        null,
        List.of(),
        /* open= */ false,
        List.of(),
        /* untilAnswer= */ false);
  }

  public CampaignInfo(String campaignId, String startedAt) {
    this(campaignId, startedAt, AnswerSettings.DEFAULT);
  }

  /**
   * Returns the copy that got further, with the earlier campaigns of both.
   *
   * @throws UsageException if the two are different campaigns with the same ID
   */
  CampaignInfo mergeWith(CampaignInfo other) {
    if (!Objects.equals(planDigest, other.planDigest)) {
      throw new UsageException(
          "two campaigns with different settings or builds have the ID %s; report on them separately"
              .formatted(campaignId));
    }
    Comparator<CampaignInfo> byProgress =
        Comparator.comparingInt((CampaignInfo copy) -> copy.seals.size())
            .thenComparing(CampaignInfo::open)
            .thenComparing(CampaignInfo::startedAt);
    return Collections.max(List.of(this, other), byProgress)
        .withEarlierCampaigns(
            Stream.concat(earlierCampaigns.stream(), other.earlierCampaigns.stream())
                .distinct()
                .toList());
  }
}

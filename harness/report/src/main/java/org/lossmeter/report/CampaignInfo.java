package org.lossmeter.report;

/**
 * Identifies one run of a campaign.
 *
 * @param startedAt an ISO 8601 instant, used only to order campaigns
 */
public record CampaignInfo(String campaignId, String startedAt) {}

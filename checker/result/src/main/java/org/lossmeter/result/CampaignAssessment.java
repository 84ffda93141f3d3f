package org.lossmeter.result;

import java.util.List;

/**
 * The checker's conclusions about a campaign or a pool of campaigns.
 *
 * @param profiles all profiles, including controls and calibrations
 */
public record CampaignAssessment(
    Verdict verdict, CampaignTotals totals, List<ProfileAssessment> profiles) {}

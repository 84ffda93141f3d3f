package org.lossmeter.settings;

import java.util.List;

/**
 * A campaign's trials, and how often each may be rerun after an invalid or inconclusive attempt.
 */
public record CampaignSettings(List<PlannedTrial> trials, int maxReruns) {}

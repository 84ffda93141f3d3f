package org.lossmeter.report;

/**
 * One difference between the latest two campaigns of a pool.
 *
 * @param description a sentence that does not name {@code profile}
 */
public record CampaignChange(String profile, String description) {}

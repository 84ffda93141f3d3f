package org.lossmeter.report;

import org.jspecify.annotations.Nullable;

/**
 * One difference between the latest two campaigns of a pool.
 *
 * @param variant the variant that changed, if the pool has several of {@code profile}
 * @param description a sentence that does not name {@code profile}
 */
public record CampaignChange(String profile, @Nullable Integer variant, String description) {}

package org.lossmeter.coordinator.campaign;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.UsageException;
import org.lossmeter.result.CampaignSeal;

/**
 * Which campaign a run means. Nothing else selects one.
 *
 * @param campaignId creates, continues or rebuilds that campaign
 * @param resume whether the output directory may hold a campaign, whatever its ID
 * @param excludedIds the other campaigns whose absence does not withhold a yes
 * @param sizingCores see {@link CampaignIdentity}
 */
public record CampaignRequest(
    @Nullable String campaignId,
    boolean resume,
    List<String> excludedIds,
    @Nullable Integer sizingCores) {
  /** An ID is also a file name. */
  private static final Pattern ID_PATTERN =
      Pattern.compile("[\\p{L}\\p{N}][\\p{L}\\p{N}_.:+-]{0,59}(@[0-9a-f]{8})?");

  public CampaignRequest {
    campaignId = campaignId == null ? null : CampaignSeal.parseFirstId(campaignId);
    if (campaignId != null && !ID_PATTERN.matcher(campaignId).matches()) {
      throw new UsageException(
          "--id is '%s'; expected up to 60 letters, digits and the characters _ . : + -, beginning with a letter or digit"
              .formatted(campaignId));
    }
  }

  public CampaignRequest withSizingCores(int cores) {
    return new CampaignRequest(campaignId, resume, excludedIds, cores);
  }

  public boolean mayContinue() {
    return resume || campaignId != null;
  }
}

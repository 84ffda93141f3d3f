package org.lossmeter.report;

import java.nio.file.Path;
import java.util.List;

/**
 * The input of every campaign format.
 *
 * @param baseDirectory the directory that the attempts' directories are relative to
 * @param changes what changed between the last two campaigns; empty for a single campaign
 */
public record CampaignReport(CampaignResult result, Path baseDirectory, List<String> changes) {
  /** Returns the report of one campaign. */
  public static CampaignReport of(CampaignResult result, Path campaignDirectory) {
    return new CampaignReport(result, campaignDirectory, List.of());
  }
}

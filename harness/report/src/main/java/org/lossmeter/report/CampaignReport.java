package org.lossmeter.report;

import java.nio.file.Path;

/**
 * The input of every campaign format.
 *
 * @param baseDirectory the directory that the attempts' directories are relative to
 */
public record CampaignReport(CampaignResult result, Path baseDirectory) {
  public static CampaignReport of(CampaignResult result, Path baseDirectory) {
    return new CampaignReport(result, baseDirectory);
  }
}

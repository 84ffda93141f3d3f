package org.lossmeter.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Json;
import org.lossmeter.common.UsageException;
import org.lossmeter.rules.legacy.LegacyImporter;

/** Reads and writes the result files of a campaign directory. Every write is atomic. */
public final class CampaignFiles {
  public static final String CAMPAIGN_JSON = "campaign.json";

  private static final Set<ReportFormat> REPORT_FORMATS =
      EnumSet.complementOf(EnumSet.of(ReportFormat.JSON));

  private CampaignFiles() {}

  public static void writeJson(Path campaignDirectory, CampaignResult result) throws IOException {
    DurableFiles.replace(campaignDirectory.resolve(CAMPAIGN_JSON), Json.toIndentedBytes(result));
  }

  /** Writes every format except JSON, which {@link #writeJson} writes. */
  public static void writeReports(Path campaignDirectory, CampaignResult result)
      throws IOException {
    CampaignReport report = CampaignReport.of(result, campaignDirectory);
    for (ReportFormat format : REPORT_FORMATS) {
      format.writeFile(report);
    }
  }

  /** Deletes the files of {@link #writeReports}. */
  public static void deleteReports(Path campaignDirectory) throws IOException {
    for (ReportFormat format : REPORT_FORMATS) {
      Files.deleteIfExists(campaignDirectory.resolve(format.getFileName()));
    }
  }

  /**
   * Reads {@code campaign.json} without verifying it. An earlier format is imported, which reads
   * its recordings.
   *
   * @throws UsageException if the file is missing, malformed or of another format version
   */
  public static CampaignResult read(Path campaignDirectory) throws IOException {
    Path file = campaignDirectory.resolve(CAMPAIGN_JSON);
    if (!Files.isRegularFile(file)) {
      throw createMissingFileException(campaignDirectory);
    }
    byte[] content = Files.readAllBytes(file);
    try {
      JsonNode document = Json.fromBytes(content, JsonNode.class);
      int formatVersion = document.path("format_version").asInt();
      if (LegacyImporter.isLegacyFormat(formatVersion)) {
        return new LegacyCampaign(campaignDirectory, document).importCampaign();
      }
      if (formatVersion != CampaignResult.FORMAT_VERSION) {
        throw new UsageException(
            file
                + " has format_version "
                + formatVersion
                + "; this build reads versions 1 to "
                + CampaignResult.FORMAT_VERSION);
      }
      return Json.fromBytes(content, CampaignResult.class);
    } catch (UncheckedIOException | IllegalArgumentException e) {
      throw new UsageException(file + " is malformed: " + e.getMessage(), e);
    }
  }

  public static UsageException createMissingFileException(Path campaignDirectory) {
    return new UsageException(
        campaignDirectory
            + " has no "
            + CAMPAIGN_JSON
            + "; expected the --output directory of a campaign");
  }

  /** Returns the {@code campaign.json} that {@link #read} accepted, if it has an earlier format. */
  static Optional<LegacyCampaign> findLegacyCampaign(Path campaignDirectory) throws IOException {
    JsonNode document =
        Json.fromBytes(
            Files.readAllBytes(campaignDirectory.resolve(CAMPAIGN_JSON)), JsonNode.class);
    return LegacyImporter.isLegacyFormat(document.path("format_version").asInt())
        ? Optional.of(new LegacyCampaign(campaignDirectory, document))
        : Optional.empty();
  }
}

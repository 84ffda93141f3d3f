package org.lossmeter.report;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import org.lossmeter.common.BuildInfo;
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
    ReportChecksums.deleteChecksums(campaignDirectory);
    for (ReportFormat format : REPORT_FORMATS) {
      format.writeFile(report);
    }
    ReportChecksums.writeChecksums(
        campaignDirectory, REPORT_FORMATS.stream().map(ReportFormat::getFileName).toList());
  }

  /** Deletes the files of {@link #writeReports}. */
  public static void deleteReports(Path campaignDirectory) throws IOException {
    ReportChecksums.deleteChecksums(campaignDirectory);
    for (ReportFormat format : REPORT_FORMATS) {
      Files.deleteIfExists(campaignDirectory.resolve(format.getFileName()));
    }
  }

  /**
   * Reads {@code campaign.json} without verifying it. That of another build is judged again, which
   * reads its recordings.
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
      int formatVersion = parseFormatVersion(content);
      if (LegacyImporter.isLegacyFormat(formatVersion)) {
        return new LegacyCampaign(campaignDirectory, Json.fromBytes(content, JsonNode.class))
            .importCampaign();
      }
      if (formatVersion != CampaignResult.FORMAT_VERSION) {
        throw new UsageException(
            file
                + " has format_version "
                + formatVersion
                + "; this build reads versions 1 to "
                + CampaignResult.FORMAT_VERSION);
      }
      CampaignResult stored = Json.fromBytes(content, CampaignResult.class);
      return stored.reportBuildVersion().equals(BuildInfo.getVersion())
          ? stored
          : new OtherBuildCampaign(campaignDirectory, stored).judgeCampaign();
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
    byte[] content = Files.readAllBytes(campaignDirectory.resolve(CAMPAIGN_JSON));
    return LegacyImporter.isLegacyFormat(parseFormatVersion(content))
        ? Optional.of(
            new LegacyCampaign(campaignDirectory, Json.fromBytes(content, JsonNode.class)))
        : Optional.empty();
  }

  /** Like {@link #findLegacyCampaign}, if it has the current format and another build wrote it. */
  static Optional<OtherBuildCampaign> findOtherBuildCampaign(Path campaignDirectory)
      throws IOException {
    byte[] content = Files.readAllBytes(campaignDirectory.resolve(CAMPAIGN_JSON));
    return Optional.of(content)
        .filter(document -> parseFormatVersion(document) == CampaignResult.FORMAT_VERSION)
        .map(document -> Json.fromBytes(document, CampaignResult.class))
        .filter(stored -> !stored.reportBuildVersion().equals(BuildInfo.getVersion()))
        .map(stored -> new OtherBuildCampaign(campaignDirectory, stored));
  }

  /** Reads no further than the property, which is the first of megabytes. Returns 0 without it. */
  private static int parseFormatVersion(byte[] content) {
    try (JsonParser parser = Json.getMapper().createParser(content)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new IllegalArgumentException("expected a JSON object");
      }
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        if (name.equals("format_version")) {
          return parser.getValueAsInt();
        }
        parser.skipChildren();
      }
      return 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }
}

package org.lossmeter.control;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Json;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One durable file for each {@link CampaignManifest}. Thread-safe. */
public final class CampaignManifestStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(CampaignManifestStore.class);
  private static final String SUFFIX = ".json";

  private final Path directory;

  public CampaignManifestStore(Path dataDirectory) {
    directory = dataDirectory.resolve("campaigns");
  }

  /** Refuses a manifest whose ID belongs to a campaign with another plan. */
  public synchronized void mergeManifest(CampaignManifest manifest) throws IOException {
    Path file = resolveFile(manifest.campaignId());
    CampaignManifest stored = readManifest(file).orElse(manifest);
    if (!stored.planDigest().equals(manifest.planDigest())) {
      throw new IOException("campaign " + manifest.campaignId() + " exists with other settings");
    }
    DurableFiles.syncParent(Files.createDirectories(directory));
    DurableFiles.replace(file, Json.toBytes(manifest.mergeWith(stored)));
  }

  public synchronized Optional<CampaignManifest> findManifest(String campaignId)
      throws IOException {
    return readManifest(resolveFile(campaignId));
  }

  public synchronized List<CampaignManifest> listManifests() throws IOException {
    List<CampaignManifest> manifests = new ArrayList<>();
    for (String name : FileTransfer.listNames(directory)) {
      if (name.endsWith(SUFFIX)) {
        readManifest(directory.resolve(name)).ifPresent(manifests::add);
      }
    }
    return manifests;
  }

  /** One damaged manifest must not hide those of all other campaigns. */
  private static Optional<CampaignManifest> readManifest(Path file) throws IOException {
    try {
      return Files.exists(file)
          ? Optional.of(Json.fromBytes(Files.readAllBytes(file), CampaignManifest.class))
          : Optional.empty();
    } catch (UncheckedIOException e) {
      LOGGER.warn("{} is malformed and is ignored", file, e);
      return Optional.empty();
    }
  }

  private Path resolveFile(String campaignId) throws IOException {
    return FileTransfer.resolveInside(directory, campaignId + SUFFIX);
  }
}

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

/** One durable file for each {@link CampaignMarker}. Thread-safe. */
public final class CampaignMarkerStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(CampaignMarkerStore.class);
  private static final String SUFFIX = ".json";

  private final Path directory;

  public CampaignMarkerStore(Path dataDirectory) {
    directory = dataDirectory.resolve("campaigns");
  }

  public synchronized void mergeMarker(CampaignMarker marker) throws IOException {
    Path file = resolveFile(marker.campaignId());
    DurableFiles.syncParent(Files.createDirectories(directory));
    DurableFiles.replace(
        file, Json.toBytes(readMarker(file).map(marker::mergeWith).orElse(marker)));
  }

  public synchronized Optional<CampaignMarker> findMarker(String campaignId) throws IOException {
    return readMarker(resolveFile(campaignId));
  }

  public List<CampaignMarker> listMarkers(String planDigest) throws IOException {
    return listAllMarkers().stream()
        .filter(marker -> marker.planDigest().equals(planDigest))
        .toList();
  }

  public synchronized List<CampaignMarker> listAllMarkers() throws IOException {
    List<CampaignMarker> markers = new ArrayList<>();
    for (String name : FileTransfer.listNames(directory)) {
      if (name.endsWith(SUFFIX)) {
        readMarker(directory.resolve(name)).ifPresent(markers::add);
      }
    }
    return markers;
  }

  /** One damaged marker must not hide those of all other campaigns. */
  private static Optional<CampaignMarker> readMarker(Path file) throws IOException {
    try {
      return Files.exists(file)
          ? Optional.of(Json.fromBytes(Files.readAllBytes(file), CampaignMarker.class))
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

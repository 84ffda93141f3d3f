package org.lossmeter.control;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Json;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One durable file for each {@link CampaignManifest}. Thread-safe. */
public final class CampaignManifestStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(CampaignManifestStore.class);
  private static final String SUFFIX = ".json";

  private final Path dataDirectory;
  private final Path directory;

  public CampaignManifestStore(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
    directory = dataDirectory.resolve("campaigns");
  }

  /**
   * Refuses a manifest whose ID belongs to a campaign with another plan, and one that may lack the
   * findings of the damaged file that it would replace.
   */
  public synchronized void mergeManifest(CampaignManifest manifest) throws IOException {
    Path file = resolveFile(manifest.campaignId());
    Optional<CampaignManifest> intact = readManifest(file);
    if (intact.isEmpty() && manifest.historyMissing() && Files.exists(file)) {
      throw new IOException(file + " is damaged, and may list findings that its replacement lacks");
    }
    CampaignManifest stored = intact.orElse(manifest);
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

  /** Omits the manifests of {@link #listDamagedIds}. */
  public synchronized List<CampaignManifest> listManifests() throws IOException {
    return readAll().values().stream().flatMap(Optional::stream).toList();
  }

  /** Returns the IDs of the campaigns whose files are unreadable or malformed. */
  public synchronized List<String> listDamagedIds() throws IOException {
    return readAll().entrySet().stream()
        .filter(entry -> entry.getValue().isEmpty())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Includes the damaged manifests, each of which may have listed a loss. */
  public synchronized List<CampaignManifest.Version> listVersions() throws IOException {
    return readAll().entrySet().stream()
        .map(
            entry ->
                entry
                    .getValue()
                    .map(CampaignManifest::toVersion)
                    .orElseGet(() -> CampaignManifest.Version.createDamaged(entry.getKey())))
        .toList();
  }

  /** Returns each file's manifest by the ID in its name, or empty if it is damaged. */
  private Map<String, Optional<CampaignManifest>> readAll() throws IOException {
    Map<String, Optional<CampaignManifest>> manifests = new TreeMap<>();
    if (!Files.isDirectory(dataDirectory)) {
      return manifests;
    }
    // Unlike a walk, this tolerates the temporary files of a concurrent writer.
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
      for (Path file : files) {
        String name = file.getFileName().toString();
        Optional<CampaignManifest> manifest = readManifest(file);
        if (manifest.isPresent() || Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
          manifests.put(name.substring(0, name.length() - SUFFIX.length()), manifest);
        }
      }
    } catch (NoSuchFileException | NotDirectoryException absent) {
      // Any other failure may hide manifests.
      return Map.of();
    }
    return manifests;
  }

  /** One damaged manifest must not hide those of all other campaigns. */
  private static Optional<CampaignManifest> readManifest(Path file) {
    try {
      return Files.exists(file)
          ? Optional.ofNullable(Json.fromBytes(Files.readAllBytes(file), CampaignManifest.class))
              .filter(CampaignManifestStore::isComplete)
          : Optional.empty();
    } catch (IOException | UncheckedIOException e) {
      LOGGER.debug("{} is unreadable or malformed", file, e);
      return Optional.empty();
    }
  }

  private static boolean isComplete(CampaignManifest manifest) {
    return manifest.campaignId() != null
        && manifest.planDigest() != null
        && manifest.labels() != null
        && manifest.findings().values().stream()
            .allMatch(
                finding ->
                    finding.severity() != null
                        && (finding.fingerprintDigest() == null
                            || manifest.fingerprints().containsKey(finding.fingerprintDigest())));
  }

  private Path resolveFile(String campaignId) throws IOException {
    return FileTransfer.resolveInside(directory, campaignId + SUFFIX);
  }
}

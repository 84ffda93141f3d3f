package org.lossmeter.coordinator.campaign;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.HomeDirectory;
import org.lossmeter.common.UsageException;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.control.CampaignManifestStore;
import org.lossmeter.coordinator.attempt.JsonFiles;

/** This account's copies of its campaigns' manifests, which outlast their output directories. */
public final class StateDirectory {
  private static final String PATH_DIRECTORY_NAME = "output-directories";

  private static volatile @Nullable Path temporaryPath;

  private StateDirectory() {}

  /** Gives this process an empty state directory, which closing the result deletes. */
  public static Closeable useTemporaryDirectory() throws IOException {
    Path path = Files.createTempDirectory("lossmeter-state");
    temporaryPath = path;
    return () -> {
      temporaryPath = null;
      FileUtils.deleteQuietly(path.toFile());
    };
  }

  static Path findPath() {
    Path temporary = temporaryPath;
    if (temporary != null) {
      return temporary;
    }
    Path configured = Path.of(System.getenv().getOrDefault("XDG_STATE_HOME", ""));
    return (configured.isAbsolute() ? configured : HomeDirectory.findPath().resolve(".local/state"))
        .resolve("lossmeter");
  }

  static Optional<CampaignManifest> findManifest(String campaignId) {
    try {
      return new CampaignManifestStore(findPath()).findManifest(campaignId);
    } catch (IOException invalidId) {
      return Optional.empty();
    }
  }

  /** An account without the directory has no manifests. */
  static List<CampaignManifest> listManifests() throws IOException {
    return new CampaignManifestStore(findPath())
        .listManifests().stream()
            .map(StateDirectory::upgradeManifest)
            .map(StateDirectory::addUnstoredFindings)
            .toList();
  }

  /**
   * Records where the campaign keeps its own manifest, which has its findings even if this
   * directory's volume fills up meanwhile. Returns false if the directory is not writable.
   */
  static boolean tryRecordOutputDirectory(String campaignId, Path outputDirectory) {
    Path file = resolvePathFile(campaignId);
    try {
      DurableFiles.syncParent(Files.createDirectories(findPath().resolve(PATH_DIRECTORY_NAME)));
      DurableFiles.replace(file, outputDirectory.toAbsolutePath().toString().getBytes(UTF_8));
      return true;
    } catch (IOException unwritable) {
      return false;
    }
  }

  /** The refusal of a campaign that has no agents to keep its findings either. */
  static UsageException createUnwritableException() {
    return new UsageException(
        "cannot write to %s, so later campaigns would not know this one's findings; free space there, or set XDG_STATE_HOME to a writable directory"
            .formatted(findPath()));
  }

  /** {@code stored} keeps its version, because the output directory may hold a backup by now. */
  private static CampaignManifest addUnstoredFindings(CampaignManifest stored) {
    CampaignManifest merged;
    try {
      Path outputDirectory = Path.of(Files.readString(resolvePathFile(stored.campaignId())));
      merged =
          JsonFiles.readIfExists(
                  outputDirectory.resolve(CampaignManifests.FILE_NAME), CampaignManifest.class)
              .filter(own -> own.campaignId().equals(stored.campaignId()))
              .filter(
                  own -> own.planDigest().equals(stored.planDigest()) && own.isNewerThan(stored))
              .map(stored::mergeWith)
              .orElse(stored);
    } catch (IOException | InvalidPathException | UsageException unreadable) {
      return stored;
    }
    return merged.findings().equals(stored.findings())
        ? stored
        : storeManifest(
            stored.withFindings(merged.findings()).withFingerprints(merged.fingerprints()));
  }

  private static Path resolvePathFile(String campaignId) {
    return findPath().resolve(PATH_DIRECTORY_NAME).resolve(campaignId + ".path");
  }

  /** The fingerprints must outlast the output directory that they come from. */
  private static CampaignManifest upgradeManifest(CampaignManifest stored) {
    CampaignManifest upgraded = LegacyManifests.addFingerprints(stored);
    return upgraded.equals(stored) ? stored : storeManifest(upgraded);
  }

  static List<String> listDamagedIds() throws IOException {
    return new CampaignManifestStore(findPath()).listDamagedIds();
  }

  /**
   * Stores the manifest that {@code chooseManifest} returns, under a lock that keeps other
   * coordinators from storing a new campaign in between. Stores nothing if the directory is not
   * writable.
   */
  static CampaignManifest registerCampaign(Supplier<CampaignManifest> chooseManifest) {
    try (FileChannel channel =
        FileChannel.open(
            Files.createDirectories(findPath()).resolve("campaigns.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      channel.lock();
      return storeManifest(chooseManifest.get());
    } catch (IOException lockUnavailable) {
      return storeManifest(chooseManifest.get());
    }
  }

  /**
   * Stores the agents' copy of a campaign that no coordinator of this account ran. It gets the
   * lowest version, so that it never counts as the campaign's latest manifest.
   */
  static void storeForeignManifest(CampaignManifest manifest) {
    CampaignManifest copy = manifest.withGeneration(0).withSequenceNumber(0);
    if (findManifest(copy.campaignId())
        .map(stored -> stored.generation() == 0 && !copy.mergeWith(stored).equals(stored))
        .orElse(true)) {
      tryMergeManifest(copy);
    }
  }

  private static CampaignManifest storeManifest(CampaignManifest manifest) {
    tryMergeManifest(manifest);
    return manifest;
  }

  /** Returns false if the directory is not writable. */
  static boolean tryMergeManifest(CampaignManifest manifest) {
    try {
      new CampaignManifestStore(findPath()).mergeManifest(manifest);
      return true;
    } catch (IOException unwritable) {
      return false;
    }
  }
}

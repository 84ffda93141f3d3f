package org.lossmeter.coordinator.campaign;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.HomeDirectory;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.control.CampaignManifestStore;

/** This account's copies of its campaigns' manifests, which outlast their output directories. */
public final class StateDirectory {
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
        .listManifests().stream().map(StateDirectory::upgradeManifest).toList();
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

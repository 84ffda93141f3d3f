package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.lossmeter.common.HomeDirectory;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.control.CampaignManifestStore;

/** This account's copies of its campaigns' manifests, which outlast their output directories. */
final class StateDirectory {
  private StateDirectory() {}

  static Path findPath() {
    Path configured = Path.of(System.getenv().getOrDefault("XDG_STATE_HOME", ""));
    return (configured.isAbsolute() ? configured : HomeDirectory.findPath().resolve(".local/state"))
        .resolve("lossmeter");
  }

  static Optional<CampaignManifest> findManifest(String campaignId) {
    try {
      return new CampaignManifestStore(findPath()).findManifest(campaignId);
    } catch (IOException unreadable) {
      return Optional.empty();
    }
  }

  /** An account that cannot read the directory has no manifests. */
  static List<CampaignManifest> listManifests() {
    try {
      return new CampaignManifestStore(findPath()).listManifests();
    } catch (IOException unreadable) {
      return List.of();
    }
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

package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.lossmeter.common.HomeDirectory;
import org.lossmeter.control.CampaignMarker;
import org.lossmeter.control.CampaignMarkerStore;

/** This account's copies of its campaigns' markers, which outlast their output directories. */
final class StateDirectory {
  private StateDirectory() {}

  static Path findPath() {
    Path configured = Path.of(System.getenv().getOrDefault("XDG_STATE_HOME", ""));
    return (configured.isAbsolute() ? configured : HomeDirectory.findPath().resolve(".local/state"))
        .resolve("lossmeter");
  }

  static Optional<CampaignMarker> findMarker(String campaignId) {
    try {
      return new CampaignMarkerStore(findPath()).findMarker(campaignId);
    } catch (IOException unreadable) {
      return Optional.empty();
    }
  }

  /** An account that cannot read the directory has no markers. */
  static List<CampaignMarker> listAllMarkers() {
    try {
      return new CampaignMarkerStore(findPath()).listAllMarkers();
    } catch (IOException unreadable) {
      return List.of();
    }
  }
}

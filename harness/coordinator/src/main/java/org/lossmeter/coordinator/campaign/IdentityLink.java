package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;

/**
 * A hard link to an unfinished campaign's {@code identity.json}, beside its output directory. Once
 * that directory is gone, it distinguishes a move from a deletion, and both from a lost disk.
 */
record IdentityLink(Path outputDirectory, CampaignIdentity identity) {
  /** Returns false if the parent directory or its file system allows no link. */
  boolean createLink() {
    deleteLink();
    try {
      Files.createLink(resolveLink(), outputDirectory.resolve(CampaignIdentity.FILE_NAME));
      return true;
    } catch (IOException unsupported) {
      return false;
    }
  }

  void deleteLink() {
    if (Files.isRegularFile(resolveLink())) {
      FileUtils.deleteQuietly(resolveLink().toFile());
    }
  }

  /** Returns 0 without the link, and 1 if its file system no longer holds the campaign. */
  int countLinks() throws IOException {
    return Files.exists(resolveLink()) ? (int) Files.getAttribute(resolveLink(), "unix:nlink") : 0;
  }

  private Path resolveLink() {
    return outputDirectory.resolveSibling(".lossmeter-" + identity.campaignId());
  }
}

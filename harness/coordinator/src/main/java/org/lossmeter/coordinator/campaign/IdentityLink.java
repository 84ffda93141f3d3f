package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.lossmeter.common.DurableFiles;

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
      DurableFiles.replace(
          resolveChangeTimeFile(), readChangeTime().getBytes(StandardCharsets.UTF_8));
      return true;
    } catch (IOException unsupported) {
      return false;
    }
  }

  void deleteLink() {
    for (Path file : List.of(resolveChangeTimeFile(), resolveLink())) {
      if (Files.isRegularFile(file)) {
        FileUtils.deleteQuietly(file.toFile());
      }
    }
  }

  boolean hasLink() {
    return Files.exists(resolveLink());
  }

  /**
   * Returns whether the original {@code identity.json} provably still exists. The link count also
   * includes backups, but adding or deleting a link changes the inode's ctime, unlike moving its
   * directory.
   */
  boolean hasOriginalFile() throws IOException {
    return (int) Files.getAttribute(resolveLink(), "unix:nlink") > 1
        && Files.exists(resolveChangeTimeFile())
        && Files.readString(resolveChangeTimeFile()).equals(readChangeTime());
  }

  private String readChangeTime() throws IOException {
    return Files.getAttribute(resolveLink(), "unix:ctime").toString();
  }

  private Path resolveChangeTimeFile() {
    return Path.of(resolveLink() + ".ctime");
  }

  private Path resolveLink() {
    return outputDirectory.resolveSibling(".lossmeter-" + identity.campaignId());
  }
}

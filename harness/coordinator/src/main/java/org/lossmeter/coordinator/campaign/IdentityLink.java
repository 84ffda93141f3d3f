package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.lossmeter.common.DurableFiles;

/**
 * Hard links to an unfinished campaign's {@code identity.json}, beside its output directory and in
 * the {@link StateDirectory}. Once the output directory is gone, they distinguish a move from a
 * deletion, and both from a lost disk.
 */
record IdentityLink(Path outputDirectory, CampaignIdentity identity) {
  /** Omits each file that its directory or file system does not allow. */
  void createLink() throws IOException {
    deleteLink();
    Path original = outputDirectory.resolve(CampaignIdentity.FILE_NAME);
    listLinks().forEach(link -> tryCreateLink(link, original));
    String changeTime = readChangeTime(original);
    listLinks().forEach(link -> tryStoreChangeTime(link, changeTime));
  }

  void deleteLink() {
    for (Path link : listLinks()) {
      for (Path file : List.of(resolveChangeTimeFile(link), link)) {
        if (Files.isRegularFile(file)) {
          FileUtils.deleteQuietly(file.toFile());
        }
      }
    }
  }

  /** The file with the ctime also exists on a file system without hard links. */
  boolean hasIntactDisk() {
    return Files.exists(resolveChangeTimeFile(resolveSiblingLink()));
  }

  /**
   * Returns whether the original {@code identity.json} provably still exists. The link count also
   * includes backups, but adding or deleting a link changes the inode's ctime, unlike moving its
   * directory.
   */
  boolean hasOriginalFile() throws IOException {
    for (Path link : listLinks()) {
      if (Files.exists(link)
          && (int) Files.getAttribute(link, "unix:nlink") > 1
          && Files.exists(resolveChangeTimeFile(link))
          && Files.readString(resolveChangeTimeFile(link)).equals(readChangeTime(link))) {
        return true;
      }
    }
    return false;
  }

  private static boolean tryCreateLink(Path link, Path original) {
    try {
      Files.createDirectories(link.getParent());
      Files.createLink(link, original);
      return true;
    } catch (IOException unsupported) {
      return false;
    }
  }

  /** A file on another device is no evidence about the output directory's disk. */
  private boolean tryStoreChangeTime(Path link, String changeTime) {
    try {
      boolean sameDevice =
          Files.getAttribute(link.getParent(), "unix:dev")
              .equals(Files.getAttribute(outputDirectory, "unix:dev"));
      if (sameDevice) {
        DurableFiles.replace(
            resolveChangeTimeFile(link), changeTime.getBytes(StandardCharsets.UTF_8));
      }
      return sameDevice;
    } catch (IOException unwritable) {
      return false;
    }
  }

  private static String readChangeTime(Path file) throws IOException {
    return Files.getAttribute(file, "unix:ctime").toString();
  }

  private static Path resolveChangeTimeFile(Path link) {
    return Path.of(link + ".ctime");
  }

  private List<Path> listLinks() {
    return List.of(
        resolveSiblingLink(),
        StateDirectory.findPath().resolve(resolveSiblingLink().getFileName()));
  }

  private Path resolveSiblingLink() {
    return outputDirectory.resolveSibling(".lossmeter-" + identity.campaignId());
  }
}

package org.lossmeter.adapters.server;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.storage.DiscardedWrites;
import org.lossmeter.volume.Volume;

/**
 * The directory that holds all files of one server. It has mode 0700 and belongs to the server's
 * user. The server may see it at another path than the agent does: it can be on a FUSE volume, and
 * if one of its ancestors is closed to the server's user, it is mounted over that ancestor in the
 * server's own namespace. Thread-safe.
 */
public final class ServerDirectory {
  public static final String CERTIFICATE_FILE = "server.crt";
  public static final String KEY_FILE = "server.key";

  private static final String DAMAGE_MARKER = "damaged";

  /** Mounts a volume over {@code backingDirectory}, where servers will see it. */
  interface VolumeFactory {
    Volume mountVolume(Path backingDirectory, Path mountPoint) throws IOException;
  }

  private final Path hostPath;
  private final Path serverPath;
  private final @Nullable VolumeFactory volumeFactory;
  private @Nullable PrivateMount mount;
  private volatile @Nullable Volume volume;

  ServerDirectory(Path hostPath, @Nullable VolumeFactory volumeFactory) throws IOException {
    this.hostPath = Files.createDirectories(hostPath).toRealPath();
    this.serverPath = ServerUser.findPrivateAncestor(this.hostPath).orElse(this.hostPath);
    this.volumeFactory = volumeFactory;
  }

  /** Returns the path of {@code name} for the server's arguments and configuration files. */
  public String resolveServerPath(String name) {
    return serverPath.resolve(name).toString();
  }

  /** Returns the path of {@code name} for this process. It is valid until the next power cut. */
  public Path resolveLocalPath(String name) throws IOException {
    Volume current = volume;
    return current == null ? resolveMountedPath(name) : current.getLocalPath().resolve(name);
  }

  private synchronized Path resolveMountedPath(String name) throws IOException {
    return (mount == null ? hostPath : mount.getLocalPath()).resolve(name);
  }

  /** Durably replaces the file {@code name}. No other user can reach it, so it may hold secrets. */
  public void writeFile(String name, String content) throws IOException {
    Path file = resolveLocalPath(name);
    DurableFiles.replace(file, content.getBytes(StandardCharsets.UTF_8));
    restrictAccess(file, "rw-------");
  }

  /** Like {@link #writeFile}, for an executable file. It creates the missing directories. */
  void writeProgram(String name, byte[] content) throws IOException {
    Path relativePath = Path.of(name);
    for (int count = 1; count < relativePath.getNameCount(); count++) {
      Path parent = resolveLocalPath(relativePath.subpath(0, count).toString());
      if (!Files.exists(parent)) {
        restrictAccess(Files.createDirectory(parent), "rwx------");
      }
    }
    Path file = resolveLocalPath(name);
    DurableFiles.replace(file, content);
    restrictAccess(file, "rwx------");
  }

  /** Deletes the file or directory {@code name}, if it exists. */
  public void deleteRecursively(String name) throws IOException {
    IoUtil.delete(resolveLocalPath(name).toFile(), false);
  }

  /**
   * Returns the entries of the subdirectory {@code name} that match the regular expression, in
   * descending order.
   */
  public List<Path> listFiles(String name, String regex) throws IOException {
    try (Stream<Path> files = Files.list(resolveLocalPath(name))) {
      return files
          .filter(file -> file.toFile().getName().matches(regex))
          .sorted(Comparator.reverseOrder())
          .toList();
    }
  }

  /** Returns whether a wipe step has changed the files since the node's last restore. */
  public boolean isDamaged() throws IOException {
    return Files.exists(resolveLocalPath(DAMAGE_MARKER));
  }

  void setDamaged(boolean damaged) throws IOException {
    if (damaged) {
      writeFile(DAMAGE_MARKER, "");
    } else {
      deleteRecursively(DAMAGE_MARKER);
    }
  }

  void deleteContent() throws IOException {
    listFiles("", ".*").forEach(file -> IoUtil.delete(file.toFile(), false));
  }

  /** Runs a set-up program like the server itself: as its user and in this directory. */
  public String runProgram(List<String> command) throws IOException {
    return ServerPrograms.runProgram(wrapCommand(command));
  }

  synchronized List<String> wrapCommand(List<String> command) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("env"));
    ServerPrograms.listClientVariables().forEach(name -> arguments.add("--unset=" + name));
    arguments.addAll(
        List.of("sh", "-c", "cd \"$0\" && HOME=$0 exec \"$@\"", serverPath.toString()));
    arguments.addAll(command);
    List<String> unprivilegedCommand = ServerUser.wrapCommand(arguments);
    Volume current = volume;
    if (current != null) {
      return current.wrapCommand(unprivilegedCommand);
    }
    return mount == null ? unprivilegedCommand : mount.wrapCommand(unprivilegedCommand);
  }

  /** Makes the directory available to the server. Idempotent. */
  void attachDirectory() throws IOException {
    mountIfNeeded();
    restrictAccess(resolveLocalPath(""), "rwx------");
  }

  private synchronized void mountIfNeeded() throws IOException {
    if (volumeFactory != null) {
      if (volume == null) {
        volume = volumeFactory.mountVolume(hostPath, serverPath);
      }
    } else if (mount == null && !serverPath.equals(hostPath)) {
      try {
        mount = PrivateMount.mountDirectory(hostPath, serverPath);
      } catch (IOException e) {
        throw new IOException(
            "servers run as the user nobody, who cannot enter "
                + serverPath
                + "; choose a directory outside it ("
                + e.getMessage()
                + ")",
            e);
      }
    }
  }

  /** Makes every file durable against a power cut step. */
  public void syncVolume() throws IOException {
    Volume current = volume;
    if (current != null) {
      current.syncFiles();
    }
  }

  /** See {@link Volume#discardUnsyncedWrites}. */
  DiscardedWrites discardUnsyncedWrites(OptionalLong tearingSeed) throws IOException {
    Volume current = volume;
    if (current == null) {
      throw new IOException(hostPath + " is not on a FUSE volume");
    }
    return current.discardUnsyncedWrites(tearingSeed);
  }

  boolean hasVolumeFailed() {
    Volume current = volume;
    return current != null && current.hasFailed();
  }

  /** Releases the mount, if there is one. The files stay in the directory. */
  synchronized void detachDirectory() throws IOException {
    Volume current = volume;
    if (current != null) {
      current.close();
      volume = null;
    }
    if (mount != null) {
      mount.releaseMount();
      mount = null;
    }
  }

  private static void restrictAccess(Path path, String permissions) throws IOException {
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(permissions));
    ServerUser.assignOwnership(path);
    DurableFiles.sync(path);
  }
}

package org.lossmeter.adapters.server;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.DurableFiles;

/**
 * The directory that holds all files of one server. It has mode 0700 and belongs to the server's
 * user. The server may see it at another path than the agent does: it can be on a disk image, and
 * if one of its ancestors is closed to the server's user, it is mounted over that ancestor in the
 * server's own namespace. Thread-safe.
 */
public final class ServerDirectory {
  public static final String CERTIFICATE_FILE = "server.crt";
  public static final String KEY_FILE = "server.key";

  private static final String DAMAGE_MARKER = "damaged";
  private static final List<String> IPC_NAMESPACE_PREFIX =
      List.of(
          "sh",
          "-c",
          "unshare --ipc true 2>/dev/null && exec unshare --ipc \"$@\"; exec \"$@\"",
          "sh");

  private final Path hostPath;
  private final Path serverPath;
  private final @Nullable DiskImage image;
  private @Nullable PrivateMount mount;
  private boolean frozen;

  /** With an {@code image}, {@code hostPath} stays empty. */
  ServerDirectory(Path hostPath, @Nullable DiskImage image) throws IOException {
    this.hostPath = Files.createDirectories(hostPath).toRealPath();
    this.serverPath = ServerUser.findPrivateAncestor(this.hostPath).orElse(this.hostPath);
    this.image = image;
  }

  /** Returns the path of {@code name} for the server's arguments and configuration files. */
  public String resolveServerPath(String name) {
    return serverPath.resolve(name).toString();
  }

  /** Returns the path of {@code name} for this process. It is valid until the next power cut. */
  public synchronized Path resolveLocalPath(String name) throws IOException {
    return (mount == null ? hostPath : mount.getLocalPath()).resolve(name);
  }

  /** Durably replaces the file {@code name}. No other user can reach it, so it may hold secrets. */
  public void writeFile(String name, String content) throws IOException {
    Path file = resolveLocalPath(name);
    DurableFiles.replace(file, content.getBytes(StandardCharsets.UTF_8));
    restrictAccess(file, "rw-------");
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

  /**
   * Runs a set-up program like the server itself: as its user and in this directory. If the agent
   * may create an IPC namespace, the program's System V segments end with it, also after SIGKILL.
   */
  public String runProgram(List<String> command) throws IOException {
    return ServerPrograms.runProgram(
        Stream.concat(IPC_NAMESPACE_PREFIX.stream(), wrapCommand(command).stream()).toList());
  }

  synchronized List<String> wrapCommand(List<String> command) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("env"));
    ServerPrograms.listClientVariables().forEach(name -> arguments.add("--unset=" + name));
    arguments.addAll(
        List.of("sh", "-c", "cd \"$0\" && HOME=$0 exec \"$@\"", serverPath.toString()));
    arguments.addAll(command);
    List<String> unprivilegedCommand = ServerUser.wrapCommand(arguments);
    return mount == null ? unprivilegedCommand : mount.wrapCommand(unprivilegedCommand);
  }

  /** Makes the directory available to the server. Idempotent. */
  synchronized void attachDirectory() throws IOException {
    if (mount == null && image != null) {
      image.awaitDeviceRelease();
      mount = PrivateMount.mountImage(image, serverPath);
      image.verifyDevice(mount.getImagePath());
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
    restrictAccess(resolveLocalPath(""), "rwx------");
  }

  /** Makes every file on the image durable. Does nothing without an image. */
  public void syncImage() throws IOException {
    if (image != null) {
      ServerPrograms.runProgram(List.of("sync", "--file-system", resolveLocalPath("").toString()));
    }
  }

  /**
   * Discards what was not synced, and detaches the directory. The server must have been killed. Its
   * stalled syncs fail, which lets it exit.
   */
  synchronized void cutPower() throws IOException {
    DiskImage requiredImage = requireImage();
    if (mount != null) {
      requiredImage.shutDownFilesystem(mount.getImagePath());
      detachDirectory();
    }
  }

  synchronized void setStalled(boolean stalled) throws IOException {
    if (stalled != frozen) {
      DiskImage requiredImage = requireImage();
      if (mount != null) {
        requiredImage.setFrozen(mount.getImagePath(), stalled);
        frozen = stalled;
      }
    }
  }

  synchronized boolean isStalled() {
    return frozen;
  }

  /** Thaws and releases the mount, if there is one. */
  synchronized void detachDirectory() throws IOException {
    if (mount != null) {
      mount.releaseMount();
      mount = null;
      frozen = false;
    }
  }

  private DiskImage requireImage() throws IOException {
    if (image == null) {
      throw new IOException(hostPath + " is not on a disk image");
    }
    return image;
  }

  private static void restrictAccess(Path path, String permissions) throws IOException {
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString(permissions));
    ServerUser.assignOwnership(path);
    DurableFiles.sync(path);
  }
}

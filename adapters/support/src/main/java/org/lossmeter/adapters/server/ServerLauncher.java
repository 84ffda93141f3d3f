package org.lossmeter.adapters.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.adapter.LaunchCommand;
import org.lossmeter.adapter.NodeLauncher;
import org.lossmeter.adapter.RestoreRequest;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.ServerCertificate;
import org.lossmeter.settings.TrialSettings;

/**
 * Starts database servers as an unprivileged user. If the trial has a disk fault, every node's
 * files are on a disk image, so that the nodes are equally fast. Thread-safe.
 */
public final class ServerLauncher implements NodeLauncher {
  /** An image is sparse, so spare capacity costs nothing. */
  private static final long SPARE_IMAGE_BYTES = 8L << 30;

  private final DatabaseAdapter adapter;
  private final ServerSetup setup;
  private final Map<String, ServerDirectory> directories = new ConcurrentHashMap<>();

  /** The disk estimate of {@code adapter} determines the size of an image. */
  public ServerLauncher(DatabaseAdapter adapter, ServerSetup setup) {
    this.adapter = adapter;
    this.setup = setup;
  }

  @Override
  public LaunchCommand prepareLaunch(ProcessConfiguration node) throws IOException {
    ServerDirectory directory = attachDirectory(node);
    ServerCertificate certificate = node.plan().certificate();
    if (certificate != null) {
      directory.writeFile(ServerDirectory.CERTIFICATE_FILE, certificate.certificate());
      directory.writeFile(ServerDirectory.KEY_FILE, certificate.privateKey());
    }
    List<String> command = setup.prepareServer(node, directory);
    if (node.incarnation() == 1) {
      // A power cut must not take the installation with it.
      directory.syncImage();
    }
    return new LaunchCommand.Native(
        directory.wrapCommand(command),
        Map.of(),
        setup.findSupervisorPatterns(node),
        setup.shutsDownOnInterrupt(node));
  }

  @Override
  public long cutPower(ProcessConfiguration node) throws IOException {
    ServerDirectory directory = getDirectory(node);
    // Reading a file could block on the stalled device.
    if (!directory.isStalled()) {
      setup.releaseResources(directory);
    }
    directory.cutPower();
    return 0;
  }

  /** Also marks the node as damaged, which the caller is about to do. */
  @Override
  public Path findLogFile(ProcessConfiguration node) throws IOException {
    ServerDirectory directory = attachDirectory(node);
    directory.setDamaged(true);
    return setup.findLogFile(directory);
  }

  @Override
  public long findLogStart(Path logFile) throws IOException {
    return setup.findLogStart(logFile);
  }

  @Override
  public long findLogEnd(Path logFile) throws IOException {
    return setup.findLogEnd(logFile);
  }

  @Override
  public void takeSnapshot(ProcessConfiguration node, Path snapshot) throws IOException {
    IoUtil.delete(snapshot.toFile(), false);
    copyDirectory(attachDirectory(node).resolveLocalPath(""), snapshot);
  }

  @Override
  public boolean replaceData(ProcessConfiguration node, @Nullable Path snapshot)
      throws IOException {
    if (snapshot != null && !Files.exists(snapshot)) {
      throw new IOException(node.name() + " has no snapshot");
    }
    ServerDirectory directory = attachDirectory(node);
    boolean hadFiles = !directory.listFiles("", ".*").isEmpty();
    setup.releaseResources(directory);
    if (snapshot == null) {
      setup.eraseData(node, directory);
    } else {
      directory.deleteContent();
      copyDirectory(snapshot, directory.resolveLocalPath(""));
    }
    directory.setDamaged(true);
    directory.syncImage();
    return hadFiles;
  }

  @Override
  public void setDiskStalled(ProcessConfiguration node, boolean stalled) throws IOException {
    getDirectory(node).setStalled(stalled);
  }

  @Override
  public void restoreNode(RestoreRequest request) throws IOException {
    ServerDirectory directory = attachDirectory(request.node());
    setup.restoreServer(request, directory);
    directory.setDamaged(false);
  }

  @Override
  public void cleanUp(ProcessConfiguration node) throws IOException {
    ServerDirectory directory = directories.remove(node.dataDirectory());
    if (directory != null) {
      try {
        setup.releaseResources(directory);
      } finally {
        directory.detachDirectory();
      }
    } else {
      getImage(node, Path.of(node.dataDirectory())).thawIfAttached();
    }
  }

  private ServerDirectory attachDirectory(ProcessConfiguration node) throws IOException {
    if (!directories.containsKey(node.dataDirectory())) {
      directories.put(node.dataDirectory(), createDirectory(node));
    }
    ServerDirectory directory = getDirectory(node);
    directory.attachDirectory();
    return directory;
  }

  private ServerDirectory createDirectory(ProcessConfiguration node) throws IOException {
    TrialSettings settings = node.plan().settings();
    Path dataDirectory = Files.createDirectories(Path.of(node.dataDirectory())).toRealPath();
    DiskImage image = null;
    if (!ServerFaults.listImageActions(settings).isEmpty()) {
      image = getImage(node, dataDirectory);
      image.thawIfAttached();
      image.createIfMissing(
          SPARE_IMAGE_BYTES
              + settings.database().resolveSizes().preallocatedBytes()
              + 2 * adapter.estimateNodeResources(settings).diskBytes());
    }
    return new ServerDirectory(dataDirectory.resolve("server"), image);
  }

  private static DiskImage getImage(ProcessConfiguration node, Path dataDirectory) {
    return new DiskImage(
        dataDirectory.resolve("server.ext4"),
        ServerFaults.listDatabaseActions(node.plan().settings()).contains(Action.POWER_CUT));
  }

  private ServerDirectory getDirectory(ProcessConfiguration node) throws IOException {
    ServerDirectory directory = directories.get(node.dataDirectory());
    if (directory == null) {
      throw new IOException(node.name() + " was not started by this agent");
    }
    return directory;
  }

  /** Keeps owners and modes, so that no other user can read the copy. */
  private static void copyDirectory(Path source, Path target) throws IOException {
    ServerPrograms.runProgram(
        List.of(
            "cp",
            "--archive",
            "--no-target-directory",
            "--",
            source.toString(),
            target.toString()));
  }
}

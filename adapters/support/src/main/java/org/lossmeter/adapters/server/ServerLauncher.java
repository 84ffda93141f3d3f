package org.lossmeter.adapters.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.agrona.IoUtil;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.adapter.DiskSupport;
import org.lossmeter.adapter.LaunchCommand;
import org.lossmeter.adapter.LogDamageSupport;
import org.lossmeter.adapter.NodeLauncher;
import org.lossmeter.adapter.RestoreRequest;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.ServerCertificate;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.storage.DiscardedWrites;
import org.lossmeter.volume.Volume;
import org.lossmeter.volume.VolumeProbe;

/**
 * Starts database servers as an unprivileged user. If the trial has a disk fault, every node's
 * files are on a FUSE volume, so that the nodes are equally fast. Thread-safe.
 */
public final class ServerLauncher implements NodeLauncher, DiskSupport, LogDamageSupport {
  private final ServerSetup setup;
  private final Map<String, ServerDirectory> directories = new ConcurrentHashMap<>();
  private final Map<String, UnaryOperator<List<String>>> networkWrappers =
      new ConcurrentHashMap<>();
  private @Nullable ToolSupervisor tool;

  /** The first parameter is unused, and remains for adapters that were written for 0.3.0. */
  public ServerLauncher(DatabaseAdapter adapter, ServerSetup setup) {
    this.setup = setup;
  }

  @Override
  public void setNetworkWrapper(String node, UnaryOperator<List<String>> wrapper) {
    networkWrappers.put(node, wrapper);
  }

  @Override
  public LaunchCommand prepareLaunch(ProcessConfiguration node) throws IOException {
    ServerDirectory directory = attachDirectory(node);
    ServerCertificate certificate = node.plan().certificate();
    if (certificate != null) {
      directory.writeFile(ServerDirectory.CERTIFICATE_FILE, certificate.certificate());
      directory.writeFile(ServerDirectory.KEY_FILE, certificate.privateKey());
    }
    boolean runsTool = node.plan().settings().failover().hasCommandManager();
    boolean runsServer = !runsTool || node.plan().getProcess(node.name()).role() == Role.DATABASE;
    List<String> command = runsServer ? setup.prepareServer(node, directory) : List.of();
    if (runsTool) {
      command = getTool(node).prepareCommand(node, directory, command);
    }
    if (node.incarnation() == 1) {
      // A power cut must not take the installation with it.
      directory.syncVolume();
    }
    return new LaunchCommand.Native(
        directory.wrapCommand(command),
        Map.of(),
        runsTool ? ToolSupervisor.PATTERNS : setup.findSupervisorPatterns(node),
        runsServer && setup.shutsDownOnInterrupt(node));
  }

  /** See {@link CommandTool#setUpProcess}. */
  void setUpTool(ProcessConfiguration process) throws IOException {
    getTool(process).setUpProcess(process, getDirectory(process), getNetworkWrapper(process));
  }

  @Override
  public DiscardedWrites cutPower(ProcessConfiguration node, OptionalLong tearingSeed)
      throws IOException {
    return getDirectory(node).discardUnsyncedWrites(tearingSeed);
  }

  @Override
  public void checkDiskFaults(TrialSettings settings) {
    ServerFaults.checkMachine(settings);
  }

  @Override
  public void checkDataDirectory(Path directory) {
    Path existing = directory.toAbsolutePath();
    while (!Files.exists(existing)) {
      existing = Objects.requireNonNull(existing.getParent());
    }
    try {
      needsVolumeOn(existing);
    } catch (IOException e) {
      throw new UsageException(String.valueOf(e.getMessage()), e);
    }
  }

  @Override
  public boolean hasVolumeFailed(ProcessConfiguration node) {
    ServerDirectory directory = directories.get(node.dataDirectory());
    return directory != null && directory.hasVolumeFailed();
  }

  /** Also marks the node as damaged, which the caller is about to do. */
  @Override
  public List<Path> listLogFiles(ProcessConfiguration node) throws IOException {
    ServerDirectory directory = attachDirectory(node);
    directory.setDamaged(true);
    return List.of(setup.findLogFile(directory));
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
      directory.deleteRecursively(CommandTool.DIRECTORY);
      Erasure.eraseData(setup, node, directory);
    } else {
      directory.deleteContent();
      copyDirectory(snapshot, directory.resolveLocalPath(""));
    }
    directory.setDamaged(true);
    directory.syncVolume();
    return hadFiles;
  }

  @Override
  public void restoreNode(RestoreRequest request) throws IOException {
    ServerDirectory directory = attachDirectory(request.node());
    IORunnable restore =
        () -> {
          setup.restoreServer(request, directory);
          directory.setDamaged(false);
        };
    if (request.node().plan().settings().failover().hasCommandManager()) {
      getTool(request.node()).restoreNode(request, directory, restore);
    } else {
      restore.run();
    }
  }

  @Override
  public void cleanUp(ProcessConfiguration node) throws IOException {
    ServerDirectory directory = directories.remove(node.dataDirectory());
    if (directory != null) {
      // The files stay readable, also if the volume has failed.
      directory.detachDirectory();
      setup.releaseResources(directory);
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
    Path dataDirectory = Files.createDirectories(Path.of(node.dataDirectory())).toRealPath();
    ProcessPlan process = node.plan().getProcess(node.name());
    if (process.role() != Role.DATABASE || !needsVolume(node, dataDirectory)) {
      return new ServerDirectory(dataDirectory.resolve("server"), null);
    }
    Volume.Controls controls =
        new Volume.Controls(
            Path.of(node.runtimeDirectory()),
            Objects.requireNonNull(Path.of(node.dataDirectory()).getParent()),
            process.number(),
            ServerFaults.selectWriteMode(node.plan().settings()),
            setup.getControlFilePattern(node));
    UnaryOperator<List<String>> wrapper = getNetworkWrapper(node);
    return new ServerDirectory(
        dataDirectory.resolve("server"),
        (backingDirectory, mountPoint) ->
            Volume.mountDirectory(backingDirectory, mountPoint, controls, wrapper));
  }

  private boolean needsVolume(ProcessConfiguration node, Path dataDirectory) throws IOException {
    return ServerFaults.needsVolume(node.plan().settings()) || needsVolumeOn(dataDirectory);
  }

  /** Throws if the filesystem of {@code dataDirectory} needs a volume, and none can be mounted. */
  private boolean needsVolumeOn(Path dataDirectory) throws IOException {
    if (!setup.changesDurabilityOn(dataDirectory)) {
      return false;
    }
    try {
      VolumeProbe.checkMachine(/* delaysSyncs= */ false);
    } catch (IOException e) {
      throw new IOException(
          "the filesystem of %s changes the server's durability; use a directory on a disk, or provide %s"
              .formatted(dataDirectory, e.getMessage()),
          e);
    }
    return true;
  }

  private UnaryOperator<List<String>> getNetworkWrapper(ProcessConfiguration node) {
    return networkWrappers.getOrDefault(node.name(), UnaryOperator.identity());
  }

  private synchronized ToolSupervisor getTool(ProcessConfiguration process) throws IOException {
    if (tool == null) {
      tool = new ToolSupervisor(process);
    }
    return tool;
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

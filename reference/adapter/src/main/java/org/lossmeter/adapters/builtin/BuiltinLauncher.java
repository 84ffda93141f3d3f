package org.lossmeter.adapters.builtin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.lossmeter.adapter.LaunchCommand;
import org.lossmeter.adapter.LogDamageSupport;
import org.lossmeter.adapter.NodeLauncher;
import org.lossmeter.adapter.RestoreRequest;
import org.lossmeter.common.Failures;
import org.lossmeter.database.DatabaseNodeMain;
import org.lossmeter.database.log.LogPosition;
import org.lossmeter.database.log.WriteAheadLog;
import org.lossmeter.database.protocol.RowCounts;
import org.lossmeter.database.replication.DatabaseNode;
import org.lossmeter.recording.observation.RestoreObservation;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.storage.FileStorage;
import org.lossmeter.storage.MultipartFile;
import org.lossmeter.storage.Storage;

/** Starts built-in database nodes. */
final class BuiltinLauncher implements NodeLauncher, LogDamageSupport {
  private static final int HEAP_MIB = 512;
  private static final int DIRECT_MIB = 256;

  @Override
  public LaunchCommand prepareLaunch(ProcessConfiguration node) {
    return new LaunchCommand.JavaMain(DatabaseNodeMain.class.getName(), HEAP_MIB, DIRECT_MIB);
  }

  @Override
  public List<Path> listLogFiles(ProcessConfiguration node) throws IOException {
    Path directory = Path.of(node.dataDirectory());
    Storage disk = FileStorage.open(directory, Path.of(node.runtimeDirectory()));
    return MultipartFile.findParts(disk, WriteAheadLog.FILE_NAME).descendingMap().values().stream()
        .map(directory::resolve)
        .toList();
  }

  /** A node rewinds itself when it is repointed. One that cannot start gets an empty disk. */
  @Override
  public void restoreNode(RestoreRequest request) throws IOException {
    if (!request.process().isRunning() || !request.process().startProcess()) {
      restartNode(request);
    }
    RowCounts counts =
        new BuiltinRowReader(request.context().plan())
            .requestRowCounts(request.node().name(), LogPosition.START.formatText());
    if (counts.stored() < counts.applied()) {
      request.reportObservation(
          RestoreObservation.Kind.MISSING_ROWS,
          counts.applied() - counts.stored(),
          "its lists are shorter than its applied log");
    }
  }

  private static void restartNode(RestoreRequest request) throws IOException {
    request.process().killProcess();
    Path runtimeDirectory = Path.of(request.node().runtimeDirectory());
    Storage disk = FileStorage.open(Path.of(request.node().dataDirectory()), runtimeDirectory);
    try {
      if (request.node().plan().settings().failover().restartAsPrimary()) {
        DatabaseNode.clearRole(FileStorage.open(runtimeDirectory, runtimeDirectory));
        DatabaseNode.clearRole(disk);
      }
      request.process().startOrThrow();
    } catch (IOException damage) {
      // A slow start is no evidence of damage.
      if (!request.process().isRunning()) {
        request.reportObservation(
            RestoreObservation.Kind.UNREADABLE, 0, Failures.describeFailure(damage));
      }
      request.stopForRebuild(damage);
      for (String name : disk.listFiles()) {
        disk.deleteFile(name);
      }
      request.process().startOrThrow();
    }
  }
}

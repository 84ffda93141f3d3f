package org.lossmeter.agent.fault;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.apache.commons.io.FileUtils;
import org.lossmeter.adapter.DiskSupport;
import org.lossmeter.adapter.LogDamageSupport;
import org.lossmeter.adapter.NodeLauncher;
import org.lossmeter.agent.process.ManagedProcess;
import org.lossmeter.agent.process.ProcessFiles;
import org.lossmeter.settings.WipeMode;
import org.lossmeter.settings.action.DiskActions;
import org.lossmeter.storage.StorageControl;

/**
 * Gives a process an old, empty or corrupt disk. Each method returns whether it changed anything.
 */
final class DiskContents {
  private DiskContents() {}

  static boolean takeSnapshot(ManagedProcess process) throws IOException {
    LiveDirectory.copyFiles(
        process.getFiles().dataDirectory(), process.getFiles().getSnapshotDirectory());
    return true;
  }

  static boolean wipeDisk(
      ManagedProcess process, DiskActions.Wipe step, NodeLauncher launcher, RandomGenerator random)
      throws IOException {
    if (process.findRunning().isPresent()) {
      throw new IOException(
          "the disk of "
              + process.getName()
              + " cannot be wiped while it runs; kill it with auto_restart: false first");
    }
    return process.modifyFiles(
        directories -> {
          process.recordWipe();
          if (step.wipe().damagesLogTail()) {
            LogDamageSupport log = LogDamageSupport.of(launcher);
            return damageTail(directories, log, log.listLogFiles(process.getConfiguration()), step);
          }
          if (process.isNative() && step.wipe() != WipeMode.CORRUPT) {
            return DiskSupport.of(launcher)
                .replaceData(
                    process.getConfiguration(),
                    step.wipe() == WipeMode.SNAPSHOT ? directories.getSnapshotDirectory() : null);
          }
          return replaceContent(directories, step.wipe(), random);
        });
  }

  private static boolean damageTail(
      ProcessFiles directories, LogDamageSupport log, List<Path> logFiles, DiskActions.Wipe step)
      throws IOException {
    long remainingBytes = Objects.requireNonNull(step.bytes());
    File oldestFile = null;
    long position = 0;
    for (Path file : logFiles) {
      long startOffset = log.findLogStart(file);
      long endOffset = log.findLogEnd(file);
      if (endOffset > startOffset && remainingBytes > 0) {
        oldestFile = file.toFile();
        position = Math.max(startOffset, endOffset - remainingBytes);
        remainingBytes -= endOffset - position;
        new StorageControl(directories.runtimeDirectory()).clearSyncedLengths();
        if (step.wipe() == WipeMode.TORN_TAIL) {
          removeTail(oldestFile, position, endOffset);
        }
      }
    }
    if (oldestFile != null && step.wipe() == WipeMode.CORRUPT_TAIL) {
      invertByte(oldestFile, position);
    }
    return oldestFile != null;
  }

  private static void removeTail(File log, long position, long endOffset) throws IOException {
    try (RandomAccessFile content = new RandomAccessFile(log, "rw")) {
      long length = content.length();
      content.setLength(position);
      // A preallocated file keeps its length.
      if (endOffset < length) {
        content.setLength(length);
      }
      // A later power cut must not undo the damage.
      content.getFD().sync();
    }
  }

  private static boolean replaceContent(
      ProcessFiles directories, WipeMode mode, RandomGenerator random) throws IOException {
    File snapshot = directories.getSnapshotDirectory().toFile();
    if (mode == WipeMode.SNAPSHOT && !snapshot.exists()) {
      throw new IOException("wipe: snapshot needs an earlier snapshot step with the same target");
    }
    File data = directories.dataDirectory().toFile();
    List<File> files =
        FileUtils.listFiles(data, null, true).stream()
            .filter(file -> file.length() > 0)
            .sorted()
            .toList();
    new StorageControl(directories.runtimeDirectory()).clearSyncedLengths();
    switch (mode) {
      case EMPTY -> FileUtils.cleanDirectory(data);
      case SNAPSHOT -> {
        FileUtils.cleanDirectory(data);
        FileUtils.copyDirectory(snapshot, data);
      }
      case TORN_TAIL, CORRUPT_TAIL ->
          throw new IllegalArgumentException("mode " + mode + " applies to one file");
      case CORRUPT -> {
        for (File file : files) {
          invertByte(file, random.nextLong(file.length()));
        }
      }
    }
    return !files.isEmpty();
  }

  private static void invertByte(File file, long position) throws IOException {
    try (RandomAccessFile content = new RandomAccessFile(file, "rw")) {
      content.seek(position);
      int value = content.read();
      content.seek(position);
      content.write(~value);
      content.getFD().sync();
    }
  }
}

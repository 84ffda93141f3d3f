package org.lossmeter.agent;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.process.ProcessContext;
import org.lossmeter.process.RoleProcess;
import org.lossmeter.storage.FileStorage;
import org.lossmeter.storage.StorageFile;

/**
 * Appends records on one thread and syncs on another. After each sync it sets the length of an
 * acknowledgement file, outside the reach of faults, to the synced length.
 */
public final class AppenderMain {
  static final String LOG_FILE = "log";
  static final String ACKNOWLEDGEMENT_FILE = "acknowledged";
  private static final int RECORD_BYTES = 64;

  private AppenderMain() {}

  public static void main(String[] args) {
    RoleProcess.run(args, AppenderMain::startThreads);
  }

  private static void startThreads(ProcessContext context) throws IOException {
    Path dataDirectory = Path.of(context.getConfiguration().dataDirectory());
    Path runtimeDirectory = Path.of(context.getConfiguration().runtimeDirectory());
    StorageFile log = FileStorage.open(dataDirectory, runtimeDirectory).openFile(LOG_FILE);
    RandomAccessFile acknowledged =
        new RandomAccessFile(runtimeDirectory.resolve(ACKNOWLEDGEMENT_FILE).toFile(), "rw");
    repeatTask(() -> log.append(ByteBuffer.allocate(RECORD_BYTES)));
    repeatTask(
        () -> {
          long length = log.getLength();
          log.sync();
          acknowledged.setLength(length);
        });
  }

  private static void repeatTask(BlockingTasks.Task task) {
    BlockingTasks.runAsync(
        () -> {
          while (true) {
            task.run();
            Thread.sleep(1);
          }
        });
  }
}

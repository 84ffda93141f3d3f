package org.lossmeter.agent.attempt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.lossmeter.process.BlockingTasks;

/**
 * Deletes a directory with its large files in parallel. An unlink evicts the file's cached pages
 * and may wait for the disk's discard, both on the calling thread; see journal/teardown.md.
 */
final class DirectoryDeletion {
  static final long LARGE_FILE_BYTES = 8 << 20;
  private static final int MAX_THREADS = 16;

  private DirectoryDeletion() {}

  /** Returns once {@code directory} is gone. It may be absent. Follows no symbolic link. */
  static void deleteDirectory(Path directory) throws IOException {
    if (!Files.exists(directory)) {
      return;
    }
    Queue<Path> largeFiles;
    try (Stream<Path> paths =
        Files.find(
            directory,
            Integer.MAX_VALUE,
            (path, attributes) ->
                attributes.isRegularFile() && attributes.size() >= LARGE_FILE_BYTES)) {
      largeFiles = paths.collect(Collectors.toCollection(ConcurrentLinkedQueue::new));
    }
    BlockingTasks.runAll(
        IntStream.range(0, Math.min(MAX_THREADS, largeFiles.size()))
            .mapToObj(index -> () -> deleteFiles(largeFiles)));
    FileUtils.deleteDirectory(directory.toFile());
  }

  private static void deleteFiles(Queue<Path> files) throws IOException {
    for (Path file = files.poll(); file != null; file = files.poll()) {
      Files.deleteIfExists(file);
    }
  }
}

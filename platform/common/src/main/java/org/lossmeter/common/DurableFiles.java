package org.lossmeter.common;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** File writes that survive a power cut. */
public final class DurableFiles {
  private DurableFiles() {}

  /**
   * Creates or replaces {@code file} atomically, and fsyncs it and its directory. One writer per
   * file.
   */
  public static void replace(Path file, byte[] content) throws IOException {
    replace(file, output -> output.write(content));
  }

  /** Like {@link #replace(Path, byte[])}, without holding the content in memory. */
  public static void replace(Path file, StreamedContent content) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try (OutputStream output = Files.newOutputStream(temporaryFile)) {
      content.writeTo(output);
    }
    sync(temporaryFile);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    syncParent(file);
  }

  /** Fsyncs a file or a directory. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Makes the directory entry of {@code path} durable. */
  public static void syncParent(Path path) throws IOException {
    sync(Objects.requireNonNull(path.toAbsolutePath().getParent()));
  }
}

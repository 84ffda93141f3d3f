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
  /** Ends the name under which a file is written. A failed write may leave that file. */
  public static final String TEMPORARY_SUFFIX = ".tmp";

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
    writeAndRename(file, content, /* durable= */ true);
    syncParent(file);
  }

  /** Like {@link #replace}, but without an fsync, so a power cut may leave any content. */
  public static void replaceWithoutSync(Path file, byte[] content) throws IOException {
    writeAndRename(file, output -> output.write(content), /* durable= */ false);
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

  private static void writeAndRename(Path file, StreamedContent content, boolean durable)
      throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + TEMPORARY_SUFFIX);
    try (OutputStream output = Files.newOutputStream(temporaryFile)) {
      content.writeTo(output);
    }
    if (durable) {
      sync(temporaryFile);
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }
}

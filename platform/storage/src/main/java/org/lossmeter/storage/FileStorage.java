package org.lossmeter.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.DurableFiles;

/**
 * Storage in a directory, subject to the faults that the agent sets through {@link StorageControl}.
 */
public final class FileStorage implements Storage {
  private final Path directory;
  private final StorageControl control;

  private FileStorage(Path directory, StorageControl control) {
    this.directory = directory;
    this.control = control;
  }

  public static FileStorage open(Path dataDirectory, Path runtimeDirectory) throws IOException {
    DurableFiles.syncParent(Files.createDirectories(dataDirectory));
    return new FileStorage(dataDirectory, new StorageControl(runtimeDirectory));
  }

  @Override
  public StorageFile openFile(String name) throws IOException {
    return new ChannelFile(directory.resolve(name), name, control);
  }

  @Override
  public List<String> listFiles() throws IOException {
    return listNames(directory);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    control.deleteSyncedLength(name);
    Files.deleteIfExists(directory.resolve(name));
    DurableFiles.sync(directory);
  }

  @Override
  public void replaceFile(String name, byte[] content) throws IOException {
    control.checkSpace();
    control.awaitDisk();
    control.deleteSyncedLength(name);
    DurableFiles.replace(directory.resolve(name), content);
  }

  @Override
  public byte @Nullable [] readFile(String name) throws IOException {
    Path file = directory.resolve(name);
    return Files.exists(file) ? Files.readAllBytes(file) : null;
  }

  static List<String> listNames(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.map(file -> file.getFileName().toString()).sorted().toList();
    }
  }
}

package org.lossmeter.storage;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A directory of append-only files whose unsynced bytes a power cut removes. */
public interface Storage {
  StorageFile openFile(String name) throws IOException;

  List<String> listFiles() throws IOException;

  void deleteFile(String name) throws IOException;

  /** Replaces the file atomically and durably. */
  void replaceFile(String name, byte[] content) throws IOException;

  /** Returns null if the file does not exist. */
  byte @Nullable [] readFile(String name) throws IOException;
}

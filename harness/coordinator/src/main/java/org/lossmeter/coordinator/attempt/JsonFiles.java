package org.lossmeter.coordinator.attempt;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Json;
import org.lossmeter.common.UsageException;

/** Reads and writes the coordinator's own JSON files. */
public final class JsonFiles {
  private JsonFiles() {}

  public static <T> Optional<T> readIfExists(Path file, Class<T> type) throws IOException {
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    try {
      return Optional.of(Json.fromBytes(Files.readAllBytes(file), type));
    } catch (UncheckedIOException e) {
      throw new UsageException(file + " is malformed: " + e.getMessage(), e);
    }
  }

  public static void writeDurably(Path file, Object value) throws IOException {
    DurableFiles.replace(file, Json.toIndentedBytes(value));
  }
}

package org.lossmeter.failover;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.core.Json;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the last node statuses to the next manager process. The file is not fsynced, because a
 * manager without it only trusts fewer nodes.
 */
final class StatusFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(StatusFile.class);

  private final Path file;

  StatusFile(Path dataDirectory) {
    this.file = dataDirectory.resolve("statuses.json");
  }

  /** Returns no status if the file is missing or damaged. */
  List<NodeStatus> readStatuses() {
    try {
      return List.of(Json.getMapper().readValue(Files.readAllBytes(file), NodeStatus[].class));
    } catch (IOException e) {
      LOGGER.info("Starting without earlier node statuses: {}", e.toString());
      return List.of();
    }
  }

  void writeStatuses(List<NodeStatus> statuses) {
    Path temporaryFile = file.resolveSibling("statuses.json.tmp");
    try {
      Files.write(temporaryFile, Json.toBytes(statuses));
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      LOGGER.warn("Cannot save the node statuses: {}", e.toString());
    }
  }
}

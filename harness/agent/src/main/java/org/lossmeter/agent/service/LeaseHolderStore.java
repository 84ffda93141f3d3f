package org.lossmeter.agent.service;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;

/** The durable list of lease holders. On a full disk, a change applies in memory. Thread-safe. */
final class LeaseHolderStore {
  private final Path file;
  private final Set<Endpoint> holders = new LinkedHashSet<>();

  LeaseHolderStore(Path file) throws IOException {
    this.file = file;
    if (Files.exists(file)) {
      holders.addAll(List.of(Json.fromBytes(Files.readAllBytes(file), Endpoint[].class)));
    }
  }

  synchronized void addHolders(List<Endpoint> agents) throws IOException {
    holders.addAll(agents);
    DurableFiles.replace(file, Json.toBytes(holders));
  }

  synchronized void removeHolders(List<Endpoint> agents) throws IOException {
    if (holders.removeIf(agents::contains)) {
      DurableFiles.replace(file, Json.toBytes(holders));
    }
  }

  synchronized List<Endpoint> listHolders() {
    return List.copyOf(holders);
  }
}

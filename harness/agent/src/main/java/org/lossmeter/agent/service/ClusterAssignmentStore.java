package org.lossmeter.agent.service;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Json;
import org.lossmeter.control.ClusterOwnership.Assignment;

/** The latest owner assignment of each attached cluster, by the cluster's name. Thread-safe. */
final class ClusterAssignmentStore {
  private record Content(Map<String, Assignment> clusters) {}

  private final Path file;

  ClusterAssignmentStore(Path dataDirectory) {
    file = dataDirectory.resolve("cluster-owners.json");
  }

  synchronized Assignment getAssignment(String clusterName) throws IOException {
    return readAssignments().getOrDefault(clusterName, Assignment.NONE);
  }

  /** Durably stores {@code assignment}, unless a later one has overtaken it. */
  synchronized void mergeAssignment(String clusterName, Assignment assignment) throws IOException {
    Map<String, Assignment> assignments = new HashMap<>(readAssignments());
    if (Assignment.ORDER.compare(assignment, getAssignment(clusterName)) > 0) {
      assignments.put(clusterName, assignment);
      DurableFiles.replace(file, Json.toBytes(new Content(assignments)));
    }
  }

  private Map<String, Assignment> readAssignments() throws IOException {
    return Files.exists(file)
        ? Json.fromBytes(Files.readAllBytes(file), Content.class).clusters()
        : Map.of();
  }
}

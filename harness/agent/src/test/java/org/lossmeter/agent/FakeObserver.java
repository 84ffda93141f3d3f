package org.lossmeter.agent;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.ProbeDataCleaner;

/** An attached cluster whose roles and deletions are files in {@code directory}. */
record FakeObserver(Path directory) implements ClusterObserver, ProbeDataCleaner {
  static final String PRIMARIES_FILE = "primaries";

  /** Names the node on which the probe data was deleted. */
  static final String DELETION_FILE = "deletion";

  @Override
  public NodeStatus getStatus(String node) throws IOException {
    return NodeStatus.ofRole(
        node, "process", Files.readAllLines(directory.resolve(PRIMARIES_FILE)).contains(node), 0);
  }

  @Override
  public void deleteProbeData(String primary) throws IOException {
    Files.writeString(directory.resolve(DELETION_FILE), primary);
  }

  @Override
  public String formatDeleteCommand() {
    return "DROP";
  }

  @Override
  public void initializeCluster() {}

  @Override
  public void confirmReplication(String primary) {}

  @Override
  public void prepareFinalRead(String node, Duration timeout) {}

  @Override
  public void close() {}
}

package org.lossmeter.failover;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;
import org.lossmeter.recording.observation.LinearLog;

/** A database node reduced to its role, term and positions. */
final class FakeNode {
  final String name;
  int incarnation = 1;
  boolean reachable = true;
  boolean diskStalled;
  boolean diskUnverified;
  boolean diskIncomplete;
  @Nullable LinearLog linearLog;
  boolean primary;
  long term;
  @Nullable String upstream;
  List<String> replicaSet = List.of();
  Position received = new Position(1, 100);
  Position synced = received;
  Position applied = received;

  FakeNode(String name) {
    this.name = name;
  }

  void restartProcess() {
    incarnation++;
    reachable = true;
    primary = false;
  }

  @Nullable NodeStatus executeCommand(NodeCommand command) throws IOException {
    if (!reachable) {
      throw new IOException(name + " is unreachable");
    }
    if (command instanceof NodeCommand.Promote promote) {
      adoptTerm(promote.term());
      primary = true;
      replicaSet = promote.replicas();
      received = promote.applyBacklog() ? received : applied;
      synced = received;
      applied = received;
      return null;
    }
    if (command instanceof NodeCommand.Repoint repoint) {
      adoptTerm(repoint.term());
      upstream = repoint.primary();
      return null;
    }
    if (command instanceof NodeCommand.Fence fence) {
      adoptTerm(fence.term());
    }
    return new NodeStatus(
        name,
        Integer.toString(incarnation),
        primary,
        term,
        upstream,
        replicaSet,
        received,
        synced,
        applied,
        diskUnverified,
        diskIncomplete,
        linearLog);
  }

  void adoptTerm(long newTerm) throws IOException {
    if (newTerm < term) {
      throw new IOException("term " + newTerm + " is below " + term);
    }
    term = newTerm;
    primary = false;
    upstream = null;
    replicaSet = List.of();
  }
}

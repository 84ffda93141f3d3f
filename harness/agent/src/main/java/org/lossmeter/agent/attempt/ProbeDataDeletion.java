package org.lossmeter.agent.attempt;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.ProbeDataCleaner;
import org.lossmeter.common.Polling;
import org.lossmeter.network.Dialer;
import org.lossmeter.network.LinkTable;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/**
 * Deletes an attempt's probe data from an attached cluster. A failure's message has the command
 * that deletes it.
 */
public record ProbeDataDeletion(DatabaseAdapter adapter, AdapterContext context) {
  /** A {@code cleanup_hook} may return before the node that it has started accepts connections. */
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(5);

  private interface Deletion {
    void deleteData(ClusterObserver observer, ProbeDataCleaner cleaner) throws IOException;
  }

  public void deleteOnPrimary(String primary) throws IOException {
    runDeletion(
        (observer, cleaner) -> {
          // A write to a node that is no longer the primary would make it diverge.
          if (!observer.getStatus(primary).primary()) {
            throw new IOException(primary + " is no longer the primary");
          }
          cleaner.deleteProbeData(primary);
        });
  }

  /** The {@code cleanup_hook} may have changed the primary, or left two. */
  public void deleteAfterCleanup() throws IOException {
    // The attempt's dialer was closed at its stop.
    Dialer dialer = new Dialer(context.plan(), context.dialer().getSelfName(), new LinkTable());
    try {
      new ProbeDataDeletion(
              adapter, new AdapterContext(context.plan(), dialer, context.localConfiguration()))
          .deleteOnOnlyPrimary();
    } finally {
      dialer.close();
    }
  }

  private void deleteOnOnlyPrimary() throws IOException {
    runDeletion(
        (observer, cleaner) -> {
          if (context
                  .localConfiguration()
                  .findCluster(context.plan().settings())
                  .orElseThrow()
                  .cleanupHook()
              != null) {
            Polling.waitUntil(
                RECOVERY_TIMEOUT, () -> !listStatuses(observer).contains(Optional.empty()));
          }
          List<String> primaries =
              listStatuses(observer).stream()
                  .flatMap(Optional::stream)
                  .filter(NodeStatus::primary)
                  .map(NodeStatus::node)
                  .toList();
          if (primaries.size() != 1) {
            throw new IOException("expected one primary after the clean-up, found " + primaries);
          }
          cleaner.deleteProbeData(primaries.get(0));
        });
  }

  private List<Optional<NodeStatus>> listStatuses(ClusterObserver observer) {
    List<Optional<NodeStatus>> statuses = new ArrayList<>();
    for (ProcessPlan node : context.plan().getProcesses(Role.DATABASE)) {
      try {
        statuses.add(Optional.of(observer.getStatus(node.name())));
      } catch (IOException unreachable) {
        statuses.add(Optional.empty());
      }
    }
    return statuses;
  }

  private void runDeletion(Deletion deletion) throws IOException {
    try (ClusterObserver observer = adapter.createClusterObserver(context)) {
      if (context.plan().settings().database().cluster() == null
          || !(observer instanceof ProbeDataCleaner cleaner)) {
        return;
      }
      try {
        deletion.deleteData(observer, cleaner);
      } catch (IOException e) {
        throw new IOException(
            e.getMessage() + ". To delete it, run on the primary: " + cleaner.formatDeleteCommand(),
            e);
      }
    }
  }
}

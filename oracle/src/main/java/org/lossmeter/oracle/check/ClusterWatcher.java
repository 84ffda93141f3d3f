package org.lossmeter.oracle.check;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.lossmeter.oracle.OracleJson;

/** Watches the database nodes of a running trial, during its fault and after its verdict. */
public final class ClusterWatcher implements AutoCloseable {
  /** Time for an election, on top of the time to detect a failure. */
  private static final long ELECTION_MILLIS = 3000;

  private static final long SETTLE_TIMEOUT_MILLIS = 60_000;
  private static final long POLL_INTERVAL_MILLIS = 50;

  private interface BlockingTask {
    void run() throws InterruptedException;
  }

  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final TrialFiles files;
  private final List<NodeWatcher> watchers = new ArrayList<>();
  private volatile boolean severalRounds;

  public ClusterWatcher(TrialFiles files) {
    this.files = files;
  }

  /**
   * Makes the first primary get dumps before a failover, because a round's read may precede one.
   */
  public void expectSeveralRounds() {
    severalRounds = true;
  }

  /** Call it once, after the trial's set-up. */
  public void startWatching(String databaseType) throws IOException {
    for (DatabaseNode node : DatabaseNode.listNodes(files, databaseType)) {
      watchers.add(new NodeWatcher(node));
    }
    for (NodeWatcher watcher : watchers) {
      repeatTask(watcher::pollRole);
      repeatTask(() -> watcher.dumpIfWritable(severalRounds || listWritablePeriods().size() > 1));
    }
  }

  /**
   * Waits until no role has changed for longer than {@code failover.detection_timeout}, counted
   * from the verdict, and dumps the primary that remains.
   */
  public ClusterObservation awaitSettledCluster() throws IOException, InterruptedException {
    long quietMillis =
        ELECTION_MILLIS
            + Durations.parseMillis(
                files
                    .readJson("recording/trial.json")
                    .requiredAt("/settings/failover/detection_timeout"));
    while (!watchers.stream().allMatch(NodeWatcher::hasRole)) {
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    Set<String> primariesAtVerdict = collectNames(listPrimaries());
    long deadlineMillis = System.currentTimeMillis() + quietMillis + SETTLE_TIMEOUT_MILLIS;
    while (true) {
      int changeCount = listChanges().size();
      Thread.sleep(quietMillis);
      List<DatabaseNode> primaries = listPrimaries();
      IdentitySet stored =
          primaries.size() == 1 && listChanges().size() == changeCount
              ? primaries.get(0).readIdentities()
              : null;
      // The dump can delay the primary's role polls beyond their timeout. A restart fails the dump.
      boolean settled =
          listChanges().stream()
              .skip(changeCount)
              .allMatch(
                  change ->
                      stored != null
                          && change.node().equals(primaries.get(0).name())
                          && change.role() != NodeWatcher.Role.READ_ONLY);
      if (settled || System.currentTimeMillis() > deadlineMillis) {
        return new ClusterObservation(
            settled, primariesAtVerdict, collectNames(primaries), stored, listWritablePeriods());
      }
    }
  }

  public List<WritablePeriod> listWritablePeriods() {
    return watchers.stream().flatMap(watcher -> watcher.listPeriods().stream()).toList();
  }

  /** Writes every observed role change as JSON. */
  public void writeRoleChanges(Path file) throws IOException {
    OracleJson.MAPPER.writeValue(file.toFile(), listChanges());
  }

  private List<NodeWatcher.RoleChange> listChanges() {
    return watchers.stream()
        .flatMap(watcher -> watcher.listChanges().stream())
        .sorted(Comparator.comparingLong(NodeWatcher.RoleChange::timeMillis))
        .toList();
  }

  private List<DatabaseNode> listPrimaries() {
    return watchers.stream().filter(NodeWatcher::isWritable).map(NodeWatcher::getNode).toList();
  }

  private static Set<String> collectNames(List<DatabaseNode> nodes) {
    return nodes.stream().map(DatabaseNode::name).collect(Collectors.toCollection(TreeSet::new));
  }

  private void repeatTask(BlockingTask task) {
    executor.execute(
        () -> {
          try {
            while (!executor.isShutdown()) {
              task.run();
            }
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}

package org.lossmeter.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.process.EventLog;
import org.lossmeter.process.Uptime;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.SettingsLoader;

class FailoverManagerTest {
  @TempDir Path directory;

  @Test
  void failsOverWhileCallToPrimaryHangsAndThenSwitchesOver() throws Exception {
    AttemptPlan plan =
        LoopbackPlans.createPlan(
            SettingsLoader.load(null, List.of("failover.detection_timeout=1s"), 2));
    HangingPrimaryAdmin admin = new HangingPrimaryAdmin();

    try (FailoverManager manager =
        new FailoverManager(plan, admin, new EventLog("failover-manager", directory))) {
      await().until(() -> "database-2".equals(admin.getStatus("database-3").upstream()));
      manager.requestSwitchover().get(20, TimeUnit.SECONDS);
    }

    assertThat(
            EventLog.parseEvents(
                Files.readString(directory.resolve(EventLog.FILE_NAME)), Uptime.readClock()))
        .filteredOn(event -> event.kind().equals(EventKinds.PROMOTION))
        .map(Event::node)
        .containsExactly("database-2", "database-3");
  }

  @Test
  void recordsTheErrorOfAFailedPromotion() throws Exception {
    AttemptPlan plan =
        LoopbackPlans.createPlan(
            SettingsLoader.load(null, List.of("failover.detection_timeout=1s"), 2));
    ClusterAdmin admin =
        new HangingPrimaryAdmin() {
          @Override
          public void promote(String node, long term, List<String> replicas, boolean applyBacklog)
              throws IOException {
            throw new IOException("the applier did not exit");
          }
        };
    FailoverManager manager =
        new FailoverManager(plan, admin, new EventLog("failover-manager", directory));
    try (manager) {
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () ->
                  assertThat(directory.resolve(EventLog.FILE_NAME))
                      .content()
                      .contains(EventKinds.COMMAND_FAILED, "the applier did not exit"));
    }
  }

  /** Calls to database-1 block until their thread is interrupted. */
  private static class HangingPrimaryAdmin implements ClusterAdmin {
    private final FakeCluster cluster = new FakeCluster();

    private NodeStatus executeCommand(NodeCommand command) throws IOException {
      if (command.node().equals(cluster.oldPrimary.name)) {
        try {
          new CountDownLatch(1).await();
        } catch (InterruptedException e) {
          throw new IOException(e);
        }
      }
      synchronized (cluster) {
        return cluster.getNode(command.node()).executeCommand(command);
      }
    }

    @Override
    public NodeStatus getStatus(String node) throws IOException {
      return executeCommand(new NodeCommand.Probe(node));
    }

    @Override
    public NodeStatus fence(String node, long term) throws IOException {
      return executeCommand(new NodeCommand.Fence(node, term));
    }

    @Override
    public void promote(String node, long term, List<String> replicas, boolean applyBacklog)
        throws IOException {
      executeCommand(new NodeCommand.Promote(node, term, replicas, applyBacklog));
    }

    @Override
    public void repoint(String node, long term, String primary) throws IOException {
      executeCommand(new NodeCommand.Repoint(node, term, primary));
    }

    @Override
    public void initializeCluster() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void confirmReplication(String primary) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void setApplyStalled(String node, boolean stalled) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void prepareFinalRead(String node, Duration timeout) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
  }
}

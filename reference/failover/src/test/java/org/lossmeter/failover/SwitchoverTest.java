package org.lossmeter.failover;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.lossmeter.common.Terms;

class SwitchoverTest {
  @Test
  void fencesReplicasOnlyAfterThePrimaryHasStopped() {
    FakeCluster cluster = new FakeCluster();

    cluster.manager.requestSwitchover();

    assertThat(cluster.commands)
        .containsExactly(
            new NodeCommand.Fence("database-1", Terms.computeNextElection(Terms.FIRST)));
    cluster.advanceSeconds(1);
    assertThat(cluster.firstReplica.primary).isTrue();
  }

  @Test
  void continuesWithoutAnUnreachablePrimary() {
    FakeCluster cluster = new FakeCluster();
    cluster.oldPrimary.reachable = false;

    cluster.manager.requestSwitchover();
    cluster.advanceSeconds(1);

    assertThat(cluster.firstReplica.primary).isTrue();
  }
}

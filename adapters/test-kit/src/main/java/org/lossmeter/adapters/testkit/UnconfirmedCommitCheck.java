package org.lossmeter.adapters.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;

import java.io.IOException;
import java.util.OptionalLong;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.Position;

/** Checks {@link org.lossmeter.adapter.ClusterObserver#findUnconfirmedCommit} and the heartbeat. */
public final class UnconfirmedCommitCheck {
  private UnconfirmedCommitCheck() {}

  /** {@code observer} observes {@code cluster}, which must be newly started. */
  public static void checkHeartbeat(ServerCluster cluster, ClusterObserver observer)
      throws IOException {
    Position start = observer.getStatus(NODE_1).received();

    observer.sendHeartbeat(NODE_1);

    await()
        .atMost(ServerCluster.TIMEOUT)
        .until(() -> observer.getStatus(NODE_2).received().compareTo(start) > 0);
    cluster.killNode(NODE_2);
    cluster.killNode(NODE_3);
    Position partitioned = observer.getStatus(NODE_1).received();

    observer.sendHeartbeat(NODE_1);
    observer.sendHeartbeat(NODE_1);

    await()
        .atMost(ServerCluster.TIMEOUT)
        .until(() -> observer.getStatus(NODE_1).received().compareTo(partitioned) > 0);
    assertThat(observer.findUnconfirmedCommit(NODE_1)).isEmpty();
  }

  /** {@code cluster} must be newly started, with commits that wait for a replica. */
  public static void checkUnconfirmedCommit(ServerCluster cluster) throws IOException {
    ClusterAdmin admin = cluster.getAdmin();
    assertThat(ServerCluster.awaitReply(cluster.sendWrite(NODE_1, "confirmed")))
        .isEqualTo("ACKNOWLEDGED");
    assertThat(admin.findUnconfirmedCommit(NODE_1)).isEmpty();
    admin.fence(NODE_2, 2);
    admin.fence(NODE_3, 2);
    assertThat(admin.findUnconfirmedCommit(NODE_1)).as("an idle primary").isEmpty();

    cluster.sendWrite(NODE_1, "unconfirmed");

    OptionalLong commit =
        await()
            .atMost(ServerCluster.TIMEOUT)
            .until(() -> admin.findUnconfirmedCommit(NODE_1), OptionalLong::isPresent);
    cluster.sendWrite(NODE_1, "later");
    assertThat(admin.findUnconfirmedCommit(NODE_1)).isEqualTo(commit);
  }
}

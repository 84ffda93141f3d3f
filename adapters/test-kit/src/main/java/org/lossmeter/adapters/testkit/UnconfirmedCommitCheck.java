package org.lossmeter.adapters.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;

import java.io.IOException;
import java.util.OptionalLong;
import org.lossmeter.adapter.ClusterAdmin;

/** Checks {@link org.lossmeter.adapter.ClusterObserver#findUnconfirmedCommit}. */
public final class UnconfirmedCommitCheck {
  private UnconfirmedCommitCheck() {}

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

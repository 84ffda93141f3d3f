package org.lossmeter.adapters.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_3;

import java.io.IOException;
import java.time.Duration;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.Position;
import org.lossmeter.recording.history.ProbeReply;

/** Checks an adapter's {@link org.lossmeter.adapter.AdmissionProbe}. */
public final class AdmissionProbeCheck {
  private static final int PROBE_COUNT = 20;

  private AdmissionProbeCheck() {}

  /** {@code cluster} must be newly started, with commits that wait for a replica. */
  public static void checkProbes(ServerCluster cluster) throws IOException {
    ClusterAdmin admin = cluster.getAdmin();
    assertThat(ServerCluster.awaitReply(cluster.sendWrite(NODE_1, "confirmed")))
        .isEqualTo("ACKNOWLEDGED");
    assertThat(ProbeSession.probeOnce(cluster.getContext(), NODE_2)).isEqualTo(ProbeReply.REFUSED);
    try (ProbeSession session = new ProbeSession(cluster.getContext(), NODE_1)) {
      // A server may log something of its own meanwhile, but not in every attempt.
      await("an unchanged log position")
          .atMost(ServerCluster.TIMEOUT)
          .until(
              () -> {
                Position before = admin.getStatus(NODE_1).received();
                assertAdmitted(session);
                return admin.getStatus(NODE_1).received().equals(before);
              });

      assertThat(session.queryReplicaWait()).as("the replica wait of an idle primary").isFalse();
      cluster.killNode(NODE_2);
      cluster.killNode(NODE_3);
      RecordingListener waiting = cluster.sendWrite(NODE_1, "unconfirmed");
      await()
          .during(Duration.ofMillis(500))
          .atMost(ServerCluster.TIMEOUT)
          .untilAsserted(() -> assertAdmitted(session));
      await("a reported replica wait")
          .atMost(ServerCluster.TIMEOUT)
          .until(session::queryReplicaWait);
      assertThat(waiting.getCalls()).as("the replies to the waiting commit").isEmpty();

      cluster.killNode(NODE_1);
      await()
          .atMost(ServerCluster.TIMEOUT)
          .until(() -> session.sendProbe().join(), ProbeReply.DISCONNECTED::equals);
    }
    assertThat(ProbeSession.probeOnce(cluster.getContext(), NODE_1))
        .isEqualTo(ProbeReply.DISCONNECTED);
  }

  private static void assertAdmitted(ProbeSession session) {
    for (int count = 0; count < PROBE_COUNT; count++) {
      assertThat(session.sendProbe())
          .succeedsWithin(ServerCluster.TIMEOUT)
          .isEqualTo(ProbeReply.ADMITTED);
    }
  }
}

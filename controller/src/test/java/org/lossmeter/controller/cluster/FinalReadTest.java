package org.lossmeter.controller.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lossmeter.agent.FinalRows;
import org.lossmeter.controller.remote.InvalidTrialException;
import org.lossmeter.core.Reason;
import org.lossmeter.core.RowScan;
import org.lossmeter.settings.ManagerKind;

class FinalReadTest {
  private static final FinalRows ROWS =
      new FinalRows(RowScan.empty(), RowScan.empty(), true, false);

  private final FakeCluster cluster = new FakeCluster();
  private final ClusterObserver observer =
      new ClusterObserver(cluster, List.of("a", "b", "c"), ManagerKind.BUILTIN);

  @Test
  void readsTheHighestTermPrimaryAfterItsBarrier() throws Exception {
    cluster.setNode("a", true, 1, "1");
    cluster.setNode("b", true, 2, "1");

    assertThat(readPrimary(() -> {}).primary()).isEqualTo(new Primary("b", 2));
    assertThat(cluster.calls).containsExactly("barrier b", "read b");
  }

  @Test
  void neverReadsADeposedPrimaryWhileItsSuccessorIsUnreachable() {
    cluster.setNode("a", true, 1, "1");
    observer.requireTerm(2);

    assertThat(captureReason(() -> {})).isEqualTo(Reason.NO_PRIMARY);
    assertThat(cluster.calls).isEmpty();
  }

  @Test
  void refusesTwoPrimariesOfOneTerm() {
    cluster.setNode("a", true, 2, "1");
    cluster.setNode("c", true, 2, "1");

    assertThat(captureReason(() -> {})).isEqualTo(Reason.MULTIPLE_PRIMARIES);
  }

  @Test
  void repeatsAReadThatAPromotionOverlapped() throws Exception {
    cluster.setNode("a", true, 1, "1");

    assertThat(readPrimary(() -> cluster.setNode("c", true, 2, "1")).primary().node())
        .isEqualTo("c");
    assertThat(cluster.calls).containsExactly("barrier a", "read a", "barrier c", "read c");
  }

  @Test
  void failsIfThePrimaryRestartsDuringEveryRead() {
    cluster.setNode("a", true, 1, "0");

    assertThat(
            captureReason(() -> cluster.setNode("a", true, 1, "process " + cluster.calls.size())))
        .isEqualTo(Reason.FINAL_READ_FAILED);
  }

  private Reason captureReason(Runnable duringRead) {
    return catchThrowableOfType(InvalidTrialException.class, () -> readPrimary(duringRead))
        .getInvalidity()
        .reason();
  }

  private FinalRead.Result readPrimary(Runnable duringRead) throws Exception {
    return new FinalRead(
            cluster,
            observer,
            node -> {
              cluster.calls.add("read " + node);
              duringRead.run();
              return ROWS;
            })
        .readPrimary(Duration.ofMillis(500));
  }
}

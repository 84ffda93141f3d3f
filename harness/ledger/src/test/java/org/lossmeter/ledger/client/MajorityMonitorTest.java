package org.lossmeter.ledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.lossmeter.ledger.protocol.ContactEvidence;
import org.lossmeter.ledger.protocol.Epoch;
import org.lossmeter.ledger.protocol.Membership;
import org.lossmeter.ledger.protocol.Message.Status;
import org.lossmeter.ledger.protocol.NodeState;

class MajorityMonitorTest {
  private static final long TIMEOUT_NANOS = 1_000;

  private final MajorityMonitor monitor = new MajorityMonitor(new Membership(3, TIMEOUT_NANOS));

  @Test
  void ignoresSilenceBecauseTheControllerMayBeCutOff() {
    reportGap(0, 0);

    assertThat(runTicks(1_000, () -> {})).isNull();
  }

  @Test
  void ignoresRefusedConnectionsBeforeTheLedgerHasStarted() {
    assertThat(runTicks(1_000, this::refuseAllConnections)).isNull();
  }

  @Test
  void waitsLongerWhenEveryConnectionIsRefused() {
    reportGap(0, 0);

    assertThat(runTicks(50, this::refuseAllConnections)).isNull();
    assertThat(runTicks(50, this::refuseAllConnections)).contains("ledger-3 refuses connections");
  }

  @Test
  void ignoresOneNodesGapWhileAnotherIsInContact() {
    Runnable observations =
        () -> {
          reportGap(0, 2 * TIMEOUT_NANOS);
          reportGap(1, 0);
        };

    assertThat(runTicks(1_000, observations)).isNull();
  }

  @Test
  void waitsLongerWhenOnlyAMinorityReportsAGap() {
    assertThat(runTicks(50, () -> reportGap(0, 2 * TIMEOUT_NANOS))).isNull();
    assertThat(runTicks(50, () -> reportGap(0, 2 * TIMEOUT_NANOS)))
        .contains("ledger-2 does not answer");
  }

  private void refuseAllConnections() {
    IntStream.range(0, 3).forEach(monitor::handleRefusal);
  }

  private void reportGap(int nodeIndex, long gapNanos) {
    monitor.handleStatus(
        nodeIndex,
        new Status(
            0,
            Epoch.createInitial(3, 0, 1),
            NodeState.IN_SERVICE,
            0,
            false,
            new ContactEvidence(0, gapNanos),
            List.of(),
            List.of()));
  }

  private String runTicks(int tickCount, Runnable observations) {
    String description = null;
    for (int tick = 0; tick < tickCount && description == null; tick++) {
      observations.run();
      description = monitor.handleTick();
    }
    return description;
  }
}

package org.lossmeter.ledger.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.lossmeter.ledger.protocol.ContactEvidence;
import org.lossmeter.ledger.protocol.Epoch;
import org.lossmeter.ledger.protocol.Membership;
import org.lossmeter.ledger.protocol.Message;
import org.lossmeter.ledger.protocol.Message.Status;
import org.lossmeter.ledger.protocol.Message.StatusRequest;
import org.lossmeter.ledger.protocol.Network;
import org.lossmeter.ledger.protocol.NodeState;

class ControllerSessionTest {
  private static final long TIMEOUT_NANOS = 1_000;

  private long latestRequestNumber;

  private final ControllerSession session =
      new ControllerSession(
          new Membership(3, TIMEOUT_NANOS),
          /* controllerId= */ 0,
          new Network() {
            @Override
            public void send(int nodeIndex, Message message) {}

            @Override
            public void broadcast(Message message) {
              if (message instanceof StatusRequest request) {
                latestRequestNumber = request.sentNanos();
              }
            }
          });

  @Test
  void confirmsAnUnsealedMajorityBesideOneNodeWithAGap() {
    CompletableFuture<Void> confirmation = session.confirmMajority();
    reportStatus(0, latestRequestNumber, NodeState.IN_SERVICE, TIMEOUT_NANOS + 1);
    reportStatus(1, latestRequestNumber, NodeState.IN_SERVICE, TIMEOUT_NANOS);
    assertThat(confirmation).isNotDone();

    reportStatus(2, latestRequestNumber, NodeState.IN_SERVICE, 0);

    assertThat(confirmation).isCompleted();
  }

  @Test
  void doesNotConfirmNodesThatReturnedFromAGap() {
    CompletableFuture<Void> confirmation = session.confirmMajority();
    for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
      reportStatus(nodeIndex, latestRequestNumber, NodeState.IN_SERVICE, TIMEOUT_NANOS + 1);
    }

    assertThat(confirmation).isNotDone();
  }

  @Test
  void countsNeitherAnEarlierReplyNorARecoveringNode() {
    long earlierRequestNumber = latestRequestNumber;
    CompletableFuture<Void> confirmation = session.confirmMajority();
    reportStatus(0, latestRequestNumber, NodeState.IN_SERVICE, 0);
    reportStatus(1, earlierRequestNumber, NodeState.IN_SERVICE, 0);
    reportStatus(2, latestRequestNumber, NodeState.RECOVERING, 0);

    assertThat(confirmation).isNotDone();
  }

  private void reportStatus(
      int nodeIndex, long requestNumber, NodeState state, long longestGapNanos) {
    session.handleReply(
        nodeIndex,
        new Status(
            requestNumber,
            Epoch.createInitial(3, 0, 1),
            state,
            /* promisedControllerId= */ 0,
            /* fenced= */ false,
            new ContactEvidence(longestGapNanos, 0),
            List.of(),
            List.of()),
        /* nowNanos= */ 0);
  }
}

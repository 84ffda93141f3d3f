package org.lossmeter.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.lossmeter.simulation.database.SimulatedServer;
import org.lossmeter.simulation.kernel.Simulator;

/** The only primary lacks one ack at the round's read. */
class GroundTruthTest {
  private static final int MISSING_WRITE_ID = Integer.MAX_VALUE;

  private final Simulator simulator = new Simulator(0);
  private final GroundTruth truth;
  private final SimulatedServer primary;

  GroundTruthTest() {
    Scenario scenario = DirectedScenario.SECOND_FAILOVER.drawScenario(simulator);
    SimulatedDeployment deployment =
        new SimulatedDeployment(simulator, scenario, TrialMutation.NONE, "attempt");
    TrialEnvironment environment = deployment.getEnvironment();
    deployment.startProcesses();
    while (environment.cluster().listPrimaries().isEmpty()) {
      simulator.runNextEvent();
    }
    truth = environment.truth();
    primary = environment.cluster().listPrimaries().get(0);
    truth.observeNode(primary);
    truth.recordRoundStart();
    recordAck(MISSING_WRITE_ID);
    truth.recordRead("read", primary, List.of(primary));
  }

  @Test
  void roundEndsAtItsRead() {
    recordAck(MISSING_WRITE_ID - 1);

    truth.recordRestore();

    assertThat(getRoundEnd().primaries()).containsExactly(truth.getPromotion(primary));
    assertThat(getRoundEnd().missingWriteIds()).containsExactly(MISSING_WRITE_ID);
  }

  @Test
  void successorLacksTheAcksOfALaterRestartInAnOlderTerm() {
    GroundTruth.Promotion successor = truth.getPromotion(primary);
    GroundTruth.Promotion restart =
        new GroundTruth.Promotion(
            "database-2", successor.term() - 1, successor.startNanos() + 1, Set.of());
    GroundTruth.Ack ack = new GroundTruth.Ack(MISSING_WRITE_ID - 1, restart.startNanos(), restart);
    truth.recordAck(ack);

    assertThat(RoundLoss.listLackedAcks(truth, successor, truth.getAcks().size()))
        .containsExactly(ack);
  }

  private void recordAck(int writeId) {
    truth.recordAck(
        new GroundTruth.Ack(writeId, simulator.getNowNanos(), truth.getPromotion(primary)));
  }

  private GroundTruth.RoundEnd getRoundEnd() {
    return truth.listRoundEnds(false).get(0);
  }
}

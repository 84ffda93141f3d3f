package org.lossmeter.rules.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.rules.trial.StepFixture.PRIMARY;
import static org.lossmeter.rules.trial.StepFixture.REPLICA;
import static org.lossmeter.rules.trial.StepFixture.TOPOLOGY;
import static org.lossmeter.rules.trial.StepFixture.createLinkStep;
import static org.lossmeter.rules.trial.StepFixture.createStep;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.recording.observation.StepObservation;

class ClientAccessTest {
  private final ClientAccess access = new ClientAccess(TOPOLOGY, PRIMARY);

  @ParameterizedTest
  @CsvSource({"PAUSE, true", "EXIT, true", "UNKNOWN, true", "DISRUPTION, false", "SLOWDOWN, false"})
  void stepThatMayStopThePrimaryAffectsAllWorkers(Impact impact, boolean expected) {
    assertThat(access.affectsAllWorkers(List.of(createStep(impact, PRIMARY, 0, 0))))
        .isEqualTo(expected);
    assertThat(access.affectsAnyWorker(createStep(impact, REPLICA, 0, 0))).isFalse();
  }

  @Test
  void stepsOnDifferentPathsAddUp() {
    StepObservation direct = createLinkStep(PRIMARY, List.of("worker-1"));

    assertThat(access.affectsAllWorkers(List.of(direct))).isFalse();
    assertThat(
            List.of(
                createLinkStep("worker-2", List.of("proxy")),
                createLinkStep("proxy", List.of(PRIMARY)),
                createStep(Impact.PAUSE, "proxy", 0, 0)))
        .allMatch(routed -> access.affectsAllWorkers(List.of(direct, routed)))
        .noneMatch(routed -> access.affectsAllWorkers(List.of(routed)));
  }

  @ParameterizedTest
  @CsvSource({"LINK_OUTAGE, 6, true", "PAUSE, 6, true", "PAUSE, 5, false", "SLOWDOWN, 6, false"})
  void onlyALastingOutageBlocks(Impact impact, long endMillis, boolean expected) {
    assertThat(ClientAccess.blocksAt(createStep(impact, PRIMARY, 0, endMillis), 5))
        .isEqualTo(expected);
  }
}

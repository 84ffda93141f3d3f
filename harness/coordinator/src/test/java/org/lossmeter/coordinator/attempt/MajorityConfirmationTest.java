package org.lossmeter.coordinator.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.Phase;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.rules.trial.InvalidityRules;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;

class MajorityConfirmationTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runningNodesConfirmNoMajorityAfterAGap(boolean hadGap) {
    AttemptPlan plan = AttemptPollTest.createPlan();
    Map<Endpoint, AttemptStatus> statuses = new HashMap<>();
    for (ProcessPlan process : plan.processes()) {
      ProcessStatus ready =
          new ProcessStatus(
              process.name(),
              process.role(),
              1,
              process.address(),
              "",
              1,
              true,
              true,
              Map.of(),
              0,
              0,
              0);
      statuses.put(
          process.agent(),
          new AttemptStatus(true, null, List.of(ready), null, Set.of(), 0, 0, true, List.of(), 0));
    }

    Invalidity end =
        new AttemptPoll(plan, Phase.LOAD, statuses, Set.of())
            .confirmMajority(InvalidityRules.describeLostAgents("lost"), () -> !hadGap);

    assertThat(end.majorityConfirmed()).isEqualTo(!hadGap);
  }
}

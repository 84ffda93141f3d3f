package org.lossmeter.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.Json;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.SettingsLoader;

class LoopbackPlansTest {
  private final AttemptPlan plan =
      LoopbackPlans.createPlan(SettingsLoader.load(null, List.of("load.workers=400"), 8));

  @Test
  void assignsDistinctLoopbackPorts() {
    assertThat(plan.processes())
        .extracting(ProcessPlan::address)
        .hasSize(408)
        .doesNotHaveDuplicates();
  }

  @Test
  void roundTripsThroughJson() {
    assertThat(Json.fromBytes(Json.toBytes(plan), AttemptPlan.class)).isEqualTo(plan);
  }

  @Test
  void omitsTokenFromToString() {
    assertThat(plan.toString()).contains(plan.attemptId()).doesNotContain(plan.token());
  }
}

package org.lossmeter.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.settings.SettingsFixtures.loadOverrides;

import org.junit.jupiter.api.Test;
import org.lossmeter.common.Json;

class AttemptPlanTest {
  private final AttemptPlan plan = AttemptPlan.createLoopback(loadOverrides("load.workers=400"));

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

package org.lossmeter.coordinator.reproduction;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lossmeter.settings.CampaignLoader;
import org.lossmeter.settings.LoadSettings;

class ReproductionRequestTest {
  @Test
  void fixMayReplaceTheApplicationButNotReduceItsLoad() {
    LoadSettings load =
        CampaignLoader.loadText("test", "{faults: [pause]}", 2)
            .trials()
            .get(0)
            .settings()
            .load()
            .withApplication("shop")
            .withApplicationClients(8)
            .withApplicationRate(100);

    assertThatCode(() -> ReproductionRequest.requireSameLoad(load, load.withApplication("fixed")))
        .doesNotThrowAnyException();
    for (LoadSettings reduced :
        List.of(load.withApplicationRate(1), load.withApplicationClients(1), load.withClients(1))) {
      assertThatThrownBy(() -> ReproductionRequest.requireSameLoad(load, reduced))
          .hasMessageContaining("under the same load");
    }
  }
}

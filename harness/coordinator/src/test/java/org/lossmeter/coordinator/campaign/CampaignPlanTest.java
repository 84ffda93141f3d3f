package org.lossmeter.coordinator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.lossmeter.settings.CampaignLoader;

class CampaignPlanTest {
  static CampaignPlan loadPlan(String yaml) {
    return CampaignPlan.of(CampaignLoader.loadText("test", yaml, 2));
  }

  @Test
  void runsEveryRowOnceBeforeAnyRepeat() {
    assertThat(loadPlan("{repeats: 2, faults: [kill-9, pause], profiles: {a: {}}}").trials())
        .extracting(CampaignTrial::id)
        .containsExactly("0001-a-kill-9", "0002-a-pause", "0003-a-kill-9", "0004-a-pause");
  }

  @Test
  void faultsOfOneTypeAreSeparateRows() {
    CampaignPlan plan =
        loadPlan(
            "{seed: 1, repeats: 2, faults: [{type: pause, count: 1}, {type: pause, count: 2}, kill-9]}");

    assertThat(plan.trials())
        .extracting(trial -> trial.settings().fault().type() + trial.settings().fault().count())
        .containsExactly("pause1", "pause2", "kill-91", "pause1", "pause2", "kill-91");
  }

  @Test
  void derivesSafeFileNamesFromProfileNames() {
    CampaignPlan plan =
        loadPlan(
            "{faults: [pause], profiles: {'../..': {}, '<script>': {}, %s: {}}}"
                .formatted("x".repeat(80)));

    assertThat(plan.trials()).hasSize(3).allMatch(trial -> trial.id().matches("[a-z0-9-]{1,60}"));
  }

  @Test
  void changesDigestWithTrialsButNotWithRerunLimit() {
    assertThat(loadPlan("{seed: 1, max_reruns: 1}").computeDigest())
        .isEqualTo(loadPlan("{max_reruns: 3, seed: 1}").computeDigest())
        .isNotEqualTo(loadPlan("{seed: 2, max_reruns: 1}").computeDigest());
  }
}

package org.lossmeter.coordinator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.lossmeter.coordinator.placement.Resources;

/** The trials of the profile {@code long} take about twice as long as those of {@code short}. */
class StartOrderTest {
  private final TrialShapes shapes = new TrialShapes();

  @Test
  void longestRepeatsFollowTheFirstTrialOfEachRow() {
    assertThat(startTrials(3, "20m", 4, Integer.MAX_VALUE))
        .containsExactly("long", "short", "long", "long", "short", "short");
  }

  @Test
  void rowsAlternateUntilTheLastTwoWaves() {
    List<String> profiles = startTrials(20, "20m", 100, 2);

    assertThat(String.join(" ", profiles))
        .isEqualTo("short long ".repeat(17) + "short long long long short short");
  }

  @Test
  void trialsThatRunOneAtATimeKeepTheirOrder() {
    assertThat(startTrials(2, "20m", 4, 1)).containsExactly("short", "long", "short", "long");
  }

  @Test
  void trialsOfSimilarDurationKeepTheirOrder() {
    assertThat(startTrials(2, "610s", 4, Integer.MAX_VALUE))
        .containsExactly("short", "long", "short", "long");
  }

  /** Starts one trial after each sort, on machines that hold {@code fittingCount} long ones. */
  private List<String> startTrials(
      int repeatCount, String longDuration, int fittingCount, int maxParallel) {
    String yaml =
        "{faults: [pause], repeats: %d, profiles: {short: {settings: {load.duration: 10m}}, long: {settings: {load.duration: %s}}}}";
    List<CampaignTrial> queued =
        new ArrayList<>(
            CampaignPlanTest.loadPlan(yaml.formatted(repeatCount, longDuration)).trials());
    Resources capacity = shapes.estimateShape(queued.get(1)).sumResources().times(fittingCount);
    StartOrder order = new StartOrder(shapes, maxParallel);
    List<String> profiles = new ArrayList<>();
    while (!queued.isEmpty()) {
      CampaignTrial next = order.sortTrials(queued, capacity).get(0);
      order.recordStart(next);
      queued.remove(next);
      profiles.add(next.profile());
    }
    return profiles;
  }
}

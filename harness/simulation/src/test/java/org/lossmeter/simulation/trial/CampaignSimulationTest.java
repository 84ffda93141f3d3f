package org.lossmeter.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.lossmeter.result.Answer;
import org.lossmeter.simulation.kernel.Seeds;

/** Runs {@code -Dcampaign.seeds} seeds from {@code -Dcampaign.firstSeed} on. */
@Tag("extended")
class CampaignSimulationTest {
  @Test
  void satisfiesEveryInvariant() {
    Seeds seeds = Seeds.readProperties("campaign", 0, 150);
    List<CampaignSimulation.Summary> campaigns = seeds.runAll(CampaignSimulation::runSeed);

    Map<Answer, Long> answerCounts =
        Seeds.countValues(campaigns.stream().map(CampaignSimulation.Summary::answer));
    System.out.printf(
        "%d campaigns with %d attempts: %s%n",
        seeds.count(),
        campaigns.stream().mapToInt(CampaignSimulation.Summary::attemptCount).sum(),
        answerCounts);
    for (Answer answer : Answer.values()) {
      assertThat(answerCounts.getOrDefault(answer, 0L))
          .as("campaigns with answer %s", answer)
          .isGreaterThanOrEqualTo(seeds.count() / 20);
    }
  }
}

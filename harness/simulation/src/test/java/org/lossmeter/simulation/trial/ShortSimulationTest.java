package org.lossmeter.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.lossmeter.common.Json;
import org.lossmeter.result.Answer;
import org.lossmeter.result.Verdict;
import org.lossmeter.simulation.kernel.Seeds;
import org.lossmeter.simulation.ledger.Simulation;

/** The first seeds of the extended ledger, trial and campaign simulations. */
class ShortSimulationTest {
  @Test
  void ledgersSatisfyEveryInvariant() {
    assertThat(new Seeds(0, 50).runAll(Simulation::runSeed)).anyMatch(Simulation.Result::sealed);
  }

  @Test
  void trialsSatisfyEveryInvariant() {
    assertThat(new Seeds(0, 50).runAll(seed -> TrialSimulation.runSeed(seed).result().verdict()))
        .contains(Verdict.values());
  }

  @Test
  void campaignsSatisfyEveryInvariant() {
    assertThat(new Seeds(0, 5).runAll(CampaignSimulation::runSeed))
        .extracting(CampaignSimulation.Summary::answer)
        .contains(Answer.YES);
  }

  @Test
  void repeatsTheSameTrialForTheSameSeed() {
    for (long seed = 0; seed < 5; seed++) {
      TrialSimulation.Summary expected = TrialSimulation.runSeed(seed);
      TrialSimulation.Summary actual = TrialSimulation.runSeed(seed);

      assertThat(actual.eventCount()).isEqualTo(expected.eventCount());
      assertThat(Json.toBytes(actual.result())).isEqualTo(Json.toBytes(expected.result()));
    }
  }
}

package org.lossmeter.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.Json;
import org.lossmeter.recording.Reason;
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

  /** Each of these seeds once failed. A change of timing can give a seed another trial. */
  @ParameterizedTest
  @ValueSource(
      longs = {
        4_711, 4_716, 56_685, 68_983, 69_373, 86_482, 91_118, 7_308_720, 124_540, 128_490, 132_805,
        135_663, 153_341, 894_762, 1_032_673, 7_314_048, 2_300_833, 2_206_647, 3_002_314, 3_022_993,
        3_060_386, 3_158_498, 3_194_743, 3_355_248, 3_386_723, 3_399_263, 3_416_958, 3_480_638,
        5_354_128, 5_394_683, 5_400_126, 5_523_053, 5_532_326, 8_356_388
      })
  void formerCounterexampleSatisfiesEveryInvariant(long seed) {
    assertThatNoException().isThrownBy(() -> TrialSimulation.runSeed(seed));
  }

  @Test
  void formerCampaignCounterexampleSatisfiesEveryInvariant() {
    assertThatNoException().isThrownBy(() -> CampaignSimulation.runSeed(103_783));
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

  @Test
  void failedStallIsNotChargedWithTheEndOfAnEarlierOne() {
    assertThat(TrialSimulation.runSeed(5_021_966).result().reasons()).contains(Reason.FAULT_MISSED);
  }

  @Test
  void boundsCoverOldRowsThatAReturningPrimaryLacked() {
    assertThatNoException().isThrownBy(() -> TrialSimulation.runSeed(5_026_094));
  }

  @Test
  void finalFindingOfAReplacedControllerHasTheReasonsOfTheResult() {
    assertThatNoException().isThrownBy(() -> TrialSimulation.runSeed(8_429_778));
  }

  @Test
  void lateAckOfASilentPrimaryLeavesTheCountExactWithoutAQuorum() {
    assertThatNoException().isThrownBy(() -> TrialSimulation.runSeed(6_080_336));
    assertThatNoException().isThrownBy(() -> CampaignSimulation.runSeed(130_089));
  }

  @Test
  void delayOfEveryLinkBeforeARestartLeavesTheCountExact() {
    assertThatNoException().isThrownBy(() -> TrialSimulation.runSeed(8_512_307));
  }

  @Test
  void roundThatEndsOnADeposedPrimaryListsOnlyTrueLoss() {
    assertThatNoException().isThrownBy(() -> TrialSimulation.runSeed(8_070_021));
  }

  @Test
  void lostWorkerEventsKeepTheBoundsOfAnEarlierUnreadRound() {
    assertThatNoException().isThrownBy(() -> CampaignSimulation.runSeed(130_488));
  }
}

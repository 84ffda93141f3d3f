package org.lossmeter.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.RoundClass;
import org.lossmeter.rules.campaign.SampleRules;

/**
 * Runs each preset's varied rounds back to back under the night's settings, for {@code
 * -Dnight.seeds} seeds and {@code -Dnight.nodes} database nodes. Odd seeds lose a ledger machine.
 */
@Tag("extended")
class NightSimulationTest {
  private static final long SEED_COUNT = Long.getLong("night.seeds", 2);
  private static final int DATABASE_COUNT = Integer.getInteger("night.nodes", 3);
  private static final int ROUND_COUNT = 20;
  private static final double MIN_CONCLUSIVE_SHARE = 0.999;
  private static final MachineFailure LEDGER_LOSS =
      new MachineFailure(MachineFailure.Kind.LOST, "ledger-2", 3, Stage.STEP, 0, 0);

  @ParameterizedTest
  @MethodSource("listPresets")
  void safeRoundsAreConclusiveAndNeverUnresolved(String preset) {
    List<TrialSimulation.Summary> trials =
        LongStream.range(0, SEED_COUNT)
            .parallel()
            .mapToObj(
                seed ->
                    runTrial(
                        preset,
                        seed,
                        ROUND_COUNT,
                        seed % 2 == 0 ? List.of() : List.of(LEDGER_LOSS)))
            .toList();
    List<Verdict> verdicts =
        trials.stream().flatMap(trial -> trial.roundVerdicts().stream()).toList();
    System.out.printf(
        "%s: %d of %d rounds conclusive, %.1f s per round, reasons %s%n",
        preset,
        Collections.frequency(verdicts, Verdict.ZERO_LOSS),
        verdicts.size(),
        trials.stream()
                .mapToLong(trial -> trial.result().trial().observations().totalLoad().millis())
                .sum()
            / 1e3
            / verdicts.size(),
        trials.stream().flatMap(trial -> trial.result().reasons().stream()).distinct().toList());

    assertThat(verdicts).hasSize((int) SEED_COUNT * ROUND_COUNT);
    for (TrialSimulation.Summary trial : trials) {
      assertThat(trial.result().rounds())
          .allSatisfy(
              round ->
                  assertThat(SampleRules.classifyRound(round))
                      .isIn(RoundClass.CLEAN, RoundClass.EXCLUDED));
    }
    assertThat((double) Collections.frequency(verdicts, Verdict.ZERO_LOSS))
        .as(
            "conclusive rounds, with %s",
            trials.stream().flatMap(trial -> trial.result().reasonDetails().stream()).toList())
        .isGreaterThanOrEqualTo(MIN_CONCLUSIVE_SHARE * verdicts.size());
  }

  @ParameterizedTest
  @MethodSource("listPresets")
  void roundsWithTwoNodesAreConclusive(String preset) {
    assertThat(
            runTrial(
                    preset,
                    0,
                    ROUND_COUNT,
                    List.of(),
                    "database.nodes=2",
                    "failover.require_quorum=false")
                .roundVerdicts())
        .hasSize(ROUND_COUNT)
        .doesNotContain(Verdict.INCONCLUSIVE);
  }

  /** A primary that is killed at its first ack cannot be read, and that ack is then lost. */
  @ParameterizedTest
  @MethodSource("listPresets")
  void asyncPrimaryIsUnverifiedOnlyInARoundWithLoss(String preset) {
    List<TrialResult.Round> rounds =
        LongStream.range(0, SEED_COUNT)
            .parallel()
            .mapToObj(
                seed -> runTrial(preset, seed, ROUND_COUNT, List.of(), "replication.mode=async"))
            .flatMap(trial -> trial.result().rounds().stream())
            .toList();
    List<LossBounds> unverified =
        rounds.stream()
            .filter(round -> round.reasons().contains(Reason.UNREAD_PRIMARY))
            .map(TrialResult.Round::lossBounds)
            .toList();
    System.out.printf(
        "%s, async: %d of %d rounds unverified, %s%n",
        preset, unverified.size(), rounds.size(), unverified);

    assertThat(rounds).hasSize((int) SEED_COUNT * ROUND_COUNT);
    assertThat(unverified)
        .allMatch(bounds -> bounds.lower() > 0 && bounds.upper() > bounds.lower());
  }

  static List<String> listPresets() {
    return ScenarioGenerator.PRESETS;
  }

  static TrialSimulation.Summary runTrial(
      String preset, long seed, int roundCount, List<MachineFailure> failures, String... settings) {
    Stream<String> night =
        Stream.of(
            "seed=" + seed,
            "database.nodes=" + DATABASE_COUNT,
            "replication.mode=semi-sync",
            "load.workers=2",
            "load.clients=2",
            "load.rate=100",
            "load.duration=" + 5 * roundCount + "s",
            "fault.type=" + preset,
            "fault.count=" + roundCount);
    List<String> overrides = Stream.concat(night, Stream.of(settings)).toList();
    Scenario scenario =
        new Scenario(overrides, Scenario.loadSettings(overrides), List.of(), false)
            .withMachines(Layout.COMPACT, failures);
    return TrialSimulation.runSeed(seed, simulator -> scenario, TrialMutation.NONE);
  }
}

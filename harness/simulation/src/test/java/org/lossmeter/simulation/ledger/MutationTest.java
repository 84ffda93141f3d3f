package org.lossmeter.simulation.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.lossmeter.simulation.kernel.SourceMutant;

/** Shows that the simulation can fail: it must detect each {@link Mutation}. */
@Tag("extended")
class MutationTest {
  private static final int MAX_SEED_COUNT = 5_000;

  /** Few seeds expose these mutations, so their search starts at one that is known to. */
  private static final Map<Mutation, Long> FIRST_SEEDS =
      Map.of(
          Mutation.VOTE_WHILE_FENCED,
          701L,
          Mutation.MIX_EPOCHS,
          436L,
          Mutation.SKIP_RECOVERY_CONFIRMATION,
          1_209L);

  /** Gives {@link SourceMutant} the runs with replacements. */
  static final class ReplacementRuns {
    private ReplacementRuns() {}

    static void runSeed(long seed) {
      Simulation.runSeedWithReplacements(seed);
    }
  }

  @Test
  void detectsAReplacedNodeThatKeepsVoting(@TempDir Path mutantDirectory) throws Exception {
    assertThat(
            new SourceMutant(
                    "harness/ledger",
                    "ledger.node.LedgerNode",
                    "get(identity.nodeIndex()) > identity.incarnation()",
                    "isEmpty()")
                .findViolation(
                    ReplacementRuns.class,
                    LongStream.range(0, MAX_SEED_COUNT),
                    error -> error.getCause() instanceof AssertionError,
                    mutantDirectory))
        .hasValueSatisfying(
            violation ->
                assertThat(violation.message())
                    .contains(Invariant.REPLACED_NODE_NEVER_VOTES.name()));
  }

  @ParameterizedTest
  @EnumSource
  void detectsMutation(Mutation mutation, @TempDir Path mutantDirectory) throws Exception {
    long firstSeed = FIRST_SEEDS.getOrDefault(mutation, 0L);
    // Only an invariant counts as detection, not an exception of the production code.
    String failure =
        mutation
            .createMutant()
            .findViolation(
                Simulation.class,
                LongStream.range(firstSeed, firstSeed + MAX_SEED_COUNT),
                error -> error.getCause() instanceof AssertionError,
                mutantDirectory)
            .map(SourceMutant.Violation::message)
            .orElse("No failure in " + MAX_SEED_COUNT + " seeds");

    System.out.println(mutation + ": " + failure);
    assertThat(failure)
        .containsAnyOf(
            Arrays.stream(Invariant.values()).map(Invariant::name).toArray(String[]::new));
  }
}

package org.lossmeter.simulation.database;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

/** Runs 500 seeds; {@code -Ddatabase.seeds=100000} runs more. */
@Tag("extended")
class DatabaseSimulationTest {
  private static final int SEED_COUNT = Integer.getInteger("database.seeds", 500);
  private static final int MAX_SEEDS_PER_BUG = 500;
  private static final List<TrialSettings> SAFE_SETTINGS =
      List.of(loadSettings("replication.mode=semi-sync"), loadSettings("replication.mode=sync"));

  @Test
  void shouldKeepEveryAckAndRecoverUnderSafeSettings() {
    List<DatabaseSimulation.Summary> summaries =
        IntStream.range(0, SEED_COUNT)
            .parallel()
            .mapToObj(seed -> runSeed(SAFE_SETTINGS.get(seed % 2), seed, InjectedBug.NONE))
            .toList();

    long failoverCount =
        summaries.stream().mapToLong(summary -> summary.promotionCount() - 1).sum();
    System.out.printf(
        "%d seeds: %d events, %d acks, %d failovers%n",
        SEED_COUNT,
        summaries.stream().mapToLong(DatabaseSimulation.Summary::eventCount).sum(),
        summaries.stream().mapToLong(DatabaseSimulation.Summary::ackCount).sum(),
        failoverCount);
    assertThat(failoverCount).isGreaterThan(SEED_COUNT);
  }

  @Test
  void shouldKeepEveryAckWhenOneNodeRestartsWithAnOldDisk() {
    int rollbackCount =
        IntStream.range(0, SEED_COUNT)
            .parallel()
            .map(
                seed ->
                    runSimulation(
                            new DatabaseSimulation(
                                    SAFE_SETTINGS.get(seed % 2), 3, seed, InjectedBug.NONE)
                                .enableDiskRollbacks(seed % 3),
                            seed)
                        .rollbackCount())
            .sum();

    System.out.printf("%d seeds: %d disk rollbacks%n", SEED_COUNT, rollbackCount);
    assertThat(rollbackCount).isGreaterThan(SEED_COUNT);
  }

  @Test
  void shouldKeepAnAckWhoseLastCopyIsOnANodeThatIsCatchingUp() {
    IntStream.range(0, SEED_COUNT)
        .parallel()
        .forEach(
            seed -> {
              DatabaseSimulation simulation =
                  new DatabaseSimulation(SAFE_SETTINGS.get(seed % 2), 3, seed, InjectedBug.NONE)
                      .enableTwoDiskRollbacks(0);
              assertThat(runSimulation(simulation, seed).ackCount()).isPositive();
            });
  }

  @Test
  void shouldKeepEveryAckWhenOneNodeRestartsWithACorruptFile() {
    IntStream.range(0, SEED_COUNT)
        .parallel()
        .forEach(
            seed -> {
              DatabaseSimulation simulation =
                  new DatabaseSimulation(SAFE_SETTINGS.get(seed % 2), 3, seed, InjectedBug.NONE)
                      .enableSmallParts()
                      .enableCorruption(seed % 3);
              assertThat(runSimulation(simulation, seed).ackCount()).isPositive();
            });
  }

  /** Most faults outlast this retention, so that the node then needs a state transfer. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1_000})
  void shouldKeepEveryAckWhileNodesPurgeTheirLogs(long retentionBytes) {
    int transferredSegmentCount =
        IntStream.range(0, SEED_COUNT)
            .parallel()
            .map(
                seed -> {
                  DatabaseSimulation simulation =
                      new DatabaseSimulation(SAFE_SETTINGS.get(seed % 2), 3, seed, InjectedBug.NONE)
                          .enablePurging(retentionBytes);
                  switch (seed / 2 % 4) {
                    case 0 -> simulation.enableCorruption(seed % 3);
                    case 1 -> simulation.enableDiskRollbacks(seed % 3);
                    case 2 -> simulation.enableTwoDiskRollbacks(0);
                    default -> {}
                  }
                  return runSimulation(simulation, seed).transferredSegmentCount();
                })
            .sum();

    System.out.printf("%d seeds: %d transferred segments%n", SEED_COUNT, transferredSegmentCount);
    assertThat(transferredSegmentCount).isGreaterThan(SEED_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 5, 6, 7})
  void shouldKeepEveryAckWithOtherNodeCounts(int nodeCount) {
    IntStream.range(0, SEED_COUNT / 5)
        .parallel()
        .forEach(
            seed -> {
              DatabaseSimulation simulation =
                  new DatabaseSimulation(
                      SAFE_SETTINGS.get(seed % 2), nodeCount, seed, InjectedBug.NONE);
              if (seed % 4 >= 2) {
                simulation.enableDiskRollbacks(seed / 4 % nodeCount);
              }
              assertThat(runSimulation(simulation, seed).ackCount()).isPositive();
            });
  }

  @Test
  void shouldRepeatTheSameRunForTheSameSeed() {
    DatabaseSimulation.Summary summary = runSeed(SAFE_SETTINGS.get(0), 7, InjectedBug.NONE);

    assertThat(runSeed(SAFE_SETTINGS.get(0), 7, InjectedBug.NONE)).isEqualTo(summary);
    assertThat(runSeed(SAFE_SETTINGS.get(0), 8, InjectedBug.NONE)).isNotEqualTo(summary);
  }

  @ParameterizedTest
  @CsvSource({
    "READ_BEFORE_APPLY, ack missing from the state",
    "ACK_BEFORE_FSYNC, ack missing from a later primary",
    "REPORT_WITHOUT_FENCE, ack missing from a later primary",
    "REPORT_APPLIED_AS_RECEIVED, ack missing from a later primary",
    "TERM_NOT_DURABLE, term decreased",
    "ACK_ON_SEND, ack missing from a later primary"
  })
  void shouldDetectInjectedBug(InjectedBug bug, String expectedViolation) {
    assertSomeSeedViolates(SAFE_SETTINGS.get(0), bug, expectedViolation);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "replication.mode=async",
        "replication.fallback_timeout=30ms",
        "replication.ack_point=receive",
        "failover.promotion=most-applied",
        "failover.promotion=first-reachable",
        "failover.apply_backlog=false",
        "failover.require_quorum=false"
      })
  void shouldLoseAnAckUnderUnsafeSetting(String override) {
    assertSomeSeedViolates(
        loadSettings(override), InjectedBug.NONE, "ack missing from a later primary");
  }

  /** A defect can break several invariants, and a run reports only the first. */
  private static void assertSomeSeedViolates(
      TrialSettings settings, InjectedBug bug, String expectedViolation) {
    String violation = "";
    for (int seed = 0; seed < MAX_SEEDS_PER_BUG && !violation.contains(expectedViolation); seed++) {
      Throwable failure = catchThrowable(new DatabaseSimulation(settings, 3, seed, bug)::run);
      violation = Objects.toString(failure, violation);
    }
    assertThat(violation).contains(expectedViolation);
  }

  private static DatabaseSimulation.Summary runSeed(
      TrialSettings settings, long seed, InjectedBug bug) {
    return runSimulation(new DatabaseSimulation(settings, 3, seed, bug), seed);
  }

  private static DatabaseSimulation.Summary runSimulation(
      DatabaseSimulation simulation, long seed) {
    try {
      return simulation.run();
    } catch (IOException | RuntimeException | AssertionError failure) {
      throw new AssertionError("seed " + seed + ": " + failure.getMessage(), failure);
    }
  }

  private static TrialSettings loadSettings(String override) {
    return SettingsLoader.load(
        null,
        List.of(
            "fault.type=none",
            "database.group_commit_interval=2ms",
            "failover.detection_timeout=200ms",
            "replication.fsync_interval=50ms",
            override),
        2);
  }
}

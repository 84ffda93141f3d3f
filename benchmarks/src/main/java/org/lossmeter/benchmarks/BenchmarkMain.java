package org.lossmeter.benchmarks;

import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs lossmeter and its references alternately. Each ratio is computed within one round. */
@Command(
    name = "benchmarks/run",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Measures lossmeter beside its references. redis-server, redis-benchmark, redis-cli and etcd must be on PATH.")
public final class BenchmarkMain implements Callable<Integer> {
  enum Suite {
    TRIAL,
    CPU,
    LEDGER,
    VERDICT,
    ROUNDS,
    NIGHT
  }

  @Parameters(
      paramLabel = "SUITE",
      description = "trial (lossmeter alone), cpu, ledger, verdict, rounds or night.")
  private List<Suite> suites = List.of(Suite.CPU, Suite.LEDGER, Suite.VERDICT);

  @Option(names = "--rounds", description = "Runs of each measurement.")
  private int roundCount = 3;

  @Mixin private BenchmarkOptions options = new BenchmarkOptions();

  public static void main(String[] args) {
    System.exit(
        new CommandLine(new BenchmarkMain())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(args));
  }

  @Override
  public Integer call() throws Exception {
    Figures figures = new Figures();
    for (int round = 0; round < roundCount; round++) {
      for (Suite suite : suites) {
        switch (suite) {
          case TRIAL -> CpuSuite.measureDefaultTrial(options, figures);
          case CPU -> CpuSuite.runRound(options, figures);
          case LEDGER -> LedgerSuite.runRound(options, figures);
          case NIGHT -> NightSuite.runRound(options, figures);
          case ROUNDS -> RoundsSuite.runRound(options, figures);
          case VERDICT -> VerdictSuite.runRound(options, figures);
        }
      }
    }
    System.out.print(figures.formatTable());
    return 0;
  }
}

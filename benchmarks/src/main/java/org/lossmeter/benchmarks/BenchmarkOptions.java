package org.lossmeter.benchmarks;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that all suites share. */
final class BenchmarkOptions {
  @Option(
      names = "--lossmeter",
      description = "The launcher to measure, for example that of another checkout.")
  Path launcher = Path.of("./lossmeter");

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "A further setting for every trial.")
  List<String> overrides = new ArrayList<>();

  @Option(names = "--clients", description = "Clients, and connections of the references.")
  int clients = 400;

  @Option(names = "--rate", description = "Writes per second in the trial and cpu suites.")
  long rate = 60_000;

  @Option(
      names = "--trial-seconds",
      description = "Length of a trial in the trial and cpu suites, JIT warm-up included.")
  int trialSeconds = 180;

  @Option(names = "--rows", description = "Rows in the verdict suite.")
  long rows = 200_000_000;

  @Option(
      names = "--trial",
      description = "The directory of a finished trial, which the night suite copies.")
  Path trialDirectory = Path.of("out/trial");

  @Option(names = "--nights", description = "Nights that the night suite pools in one report.")
  int nightCount = 1;

  @Option(
      names = "--work-directory",
      description = "Where temporary data goes. It must be on a real disk.")
  Path workDirectory = Path.of("target/benchmark");

  Workspace createWorkspace() throws IOException {
    return new Workspace(workDirectory);
  }
}

package org.lossmeter.benchmarks;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.lossmeter.common.Json;

/** One real trial through the command line: safe semi-sync with a killed primary. */
record TrialRun(JsonNode metrics) {
  /** Runs the trial and checks its counts. {@code overrides} are {@code KEY=VALUE} settings. */
  static TrialRun runTrial(BenchmarkOptions options, String... overrides)
      throws IOException, InterruptedException {
    try (Workspace workspace = options.createWorkspace()) {
      Path outputDirectory = workspace.resolvePath("output");
      List<Object> command =
          new ArrayList<>(List.of(options.launcher, "trial", "--output", outputDirectory));
      Stream.concat(Stream.of(overrides), options.overrides.stream())
          .forEach(override -> command.addAll(List.of("--set", override)));
      workspace.startProcess("trial", command);
      // Exit code 0 is the verdict zero_loss.
      workspace.awaitSuccess("trial");
      JsonNode counts =
          Json.getMapper()
              .readTree(outputDirectory.resolve("result.json").toFile())
              .required("counts");
      JsonNode metrics =
          Json.getMapper().readTree(outputDirectory.resolve("metrics.json").toFile());
      long acknowledged =
          metrics
              .required("workers")
              .valueStream()
              .mapToLong(worker -> worker.required("acknowledged").asLong())
              .sum();
      Workspace.checkCount(
          "acknowledged_present", acknowledged, counts.required("acknowledged_present").asLong());
      return new TrialRun(metrics);
    }
  }

  void addOverheadFigures(String name, Figures figures) {
    figures.addValue(
        name + ": set-up plus teardown (s)",
        (getFigure("/setup_millis") + getFigure("/teardown_millis")) / 1e3);
    figures.addValue(
        name + ": sum of peak memory (GB)", getFigure("/total/peak_resident_bytes") / 1e9);
  }

  double getWorkerMaximum(String jsonPointer) {
    return metrics
        .required("workers")
        .valueStream()
        .mapToDouble(worker -> worker.requiredAt(jsonPointer).asDouble())
        .max()
        .orElseThrow();
  }

  double getFigure(String jsonPointer) {
    return metrics.requiredAt(jsonPointer).asDouble();
  }
}

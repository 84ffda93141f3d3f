package org.lossmeter.oracle.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lossmeter.oracle.OracleJson;
import org.lossmeter.oracle.check.CheckReport;
import org.lossmeter.oracle.check.ExistingCluster;
import org.lossmeter.oracle.check.Promise;

/** One trial's settings and expectations, built up from a seed. Not thread-safe. */
public final class Scenario {
  /** The inclusive range in which a figure of the check must lie. */
  record FigureRange(Promise promise, long minimum, long maximum) {}

  final Map<String, Object> settings = new TreeMap<>();
  final Map<String, String> overrides = new TreeMap<>();
  final List<OutsideFault> outsideFaults = new ArrayList<>();
  final Map<String, FigureRange> expectedFigures = new TreeMap<>();
  final List<String> extraArguments = new ArrayList<>();
  final SplittableRandom random;
  boolean losesMajority;
  boolean restoresDisk;

  /** If set, the trial runs on an {@link Inventory}. */
  @Nullable MachineFault machineFault;

  private final List<Map<String, Object>> harnessFaults = new ArrayList<>();

  Scenario(long seed) {
    random = new SplittableRandom(seed);
    settings.putAll(
        Map.of(
            "seed",
            seed,
            "load.clients",
            40,
            "load.workers",
            2,
            "load.rate",
            3000,
            "load.duration",
            "8s",
            "load.keys",
            2000,
            "load.timeout",
            "2s",
            "harness_faults",
            harnessFaults));
    expectFigure(Promise.TIMEOUTS, "uncovered", 0, 0);
  }

  /** Returns a scenario with a small load, and {@code overrides} applied to it. */
  public static Scenario fromSettings(Map<String, String> overrides) {
    return new Scenario(1).applyOverrides(overrides);
  }

  /** Adds settings that are passed with {@code --set}, and returns this scenario. */
  public Scenario applyOverrides(Map<String, String> values) {
    overrides.putAll(values);
    if (values.containsKey("harness_faults")) {
      expectedFigures.clear();
    }
    return this;
  }

  /** Returns the scenario of a settings file, with {@code overrides} applied to it. */
  public static Scenario fromYaml(InputStream yaml, Map<String, String> overrides)
      throws IOException {
    Scenario scenario = fromSettings(overrides);
    scenario.settings.clear();
    new YAMLMapper().readTree(yaml).forEachEntry(scenario.settings::put);
    if (scenario.settings.containsKey("harness_faults")) {
      scenario.expectedFigures.clear();
    }
    return scenario;
  }

  /** Passes {@code file} as {@code --local-config}, and returns this scenario. */
  /** Returns the cluster that {@code database.cluster} names, or null without that setting. */
  @Nullable ExistingCluster findExistingCluster() throws IOException {
    String name = findSetting("database.cluster", "");
    int optionIndex = extraArguments.indexOf("--local-config");
    return name.isEmpty() || optionIndex < 0
        ? null
        : ExistingCluster.readCluster(Path.of(extraArguments.get(optionIndex + 1)), name);
  }

  public Scenario useLocalConfiguration(Path file) {
    extraArguments.addAll(List.of("--local-config", file.toAbsolutePath().toString()));
    return this;
  }

  public String describeDatabase() {
    return getDatabaseType()
        + (findSetting("failover.manager", "builtin").equals("sentinel") ? "+sentinel" : "");
  }

  String getDatabaseType() {
    return findSetting("database.type", "builtin");
  }

  boolean usesTls() {
    return Boolean.parseBoolean(findSetting("database.tls", "false"));
  }

  int getRoundCount() {
    return Integer.parseInt(findSetting("fault.count", "1"));
  }

  /** Returns a dotted or nested setting. */
  private String findSetting(String name, String defaultValue) {
    JsonNode tree = OracleJson.MAPPER.valueToTree(settings);
    return overrides.getOrDefault(
        name, tree.path(name).asText(tree.at("/" + name.replace('.', '/')).asText(defaultValue)));
  }

  void setFault(String start, List<Map<String, Object>> steps) {
    settings.putAll(Map.of("fault.at", start, "fault.steps", steps));
  }

  /** {@code start} is an offset into the load, or {@code fault}. */
  void addHarnessFault(String start, List<Map<String, Object>> steps) {
    harnessFaults.add(Map.of("at", start, "steps", steps));
  }

  void expectFigure(Promise promise, String figure, long minimum, long maximum) {
    expectedFigures.put(figure, new FigureRange(promise, minimum, maximum));
  }

  /** Permits uncovered writes, but only from {@code workerCount} worker processes. */
  void allowUncoveredWorkers(int workerCount) {
    expectedFigures.remove("uncovered");
    expectFigure(Promise.TIMEOUTS, "uncovered_workers", 0, workerCount);
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  String drawDuration(int minimumMillis, int maximumMillis) {
    return random.nextInt(minimumMillis, maximumMillis) + "ms";
  }

  void checkExpectations(CheckReport report) {
    report.figures().put("harness_faults", (long) harnessFaults.size() + outsideFaults.size());
    if (losesMajority) {
      report.figures().put("majority_losses", 1L);
      report.expectTrue(
          Promise.LEDGER_MAJORITY,
          report.verdict().equals("invalid") && report.reasons().contains("ledger_majority_lost"),
          "majority loss not reported");
    }
    report.expectTrue(
        Promise.COMPLETION,
        Collections.disjoint(
            report.reasons(), List.of("harness_failed", "final_read_failed", "recording_damaged")),
        "no count because of " + report.reasons());
    report.expectTrue(
        Promise.LEDGER_MACHINE,
        machineFault == null || report.hasCounts(),
        "no count because of " + report.reasons());
    if (!report.hasCounts()) {
      return;
    }
    if (machineFault != null) {
      report.figures().put("machine_faults", 1L);
    }
    if (restoresDisk) {
      report.figures().put("restored_disks", 1L);
    }
    expectedFigures.forEach(
        (figure, range) -> {
          Long actual = report.figures().get(figure);
          report.expectTrue(
              range.promise(),
              actual != null && range.minimum() <= actual && actual <= range.maximum(),
              figure + " is " + actual + ", expected " + range.minimum() + ".." + range.maximum());
        });
  }
}

package org.lossmeter.oracle;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.lossmeter.oracle.check.CheckReport;

/** The totals of a batch of checked trials. */
record CampaignSummary(
    int trials,
    long trialsWithCounts,
    Map<String, Map<String, Long>> byDatabase,
    Map<String, Long> byVerdict,
    Map<String, Long> byReason,
    Map<String, Long> figures,
    Map<String, List<String>> violations) {
  static CampaignSummary summarizeResults(List<CheckBatch.JobResult> results) {
    CampaignSummary summary =
        new CampaignSummary(
            results.size(),
            results.stream().filter(result -> result.report().hasCounts()).count(),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>());
    results.forEach(summary::addResult);
    return summary;
  }

  /** Writes summary.json, and returns its content. */
  String writeFile(Path directory) throws IOException {
    String json = OracleJson.MAPPER.valueToTree(this).toPrettyString();
    Files.writeString(directory.resolve("summary.json"), json + "\n");
    return json;
  }

  String formatHeadline() {
    return "%d trials, %d with counts, %d with equal bounds, %d with violations"
        .formatted(
            trials, trialsWithCounts, figures.getOrDefault("equal_bounds", 0L), violations.size());
  }

  private void addResult(CheckBatch.JobResult result) {
    CheckReport report = result.report();
    byDatabase
        .computeIfAbsent(result.database(), unused -> new TreeMap<>())
        .merge(report.verdict(), 1L, Long::sum);
    byVerdict.merge(report.verdict(), 1L, Long::sum);
    report.reasons().forEach(reason -> byReason.merge(reason, 1L, Long::sum));
    report.accumulateFigures(figures);
    if (!report.violations().isEmpty()) {
      violations.put(result.directory().toString(), report.listMessages());
    }
  }
}

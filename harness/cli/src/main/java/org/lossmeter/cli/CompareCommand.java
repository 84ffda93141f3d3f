package org.lossmeter.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Json;
import org.lossmeter.coordinator.campaign.CampaignSnapshot;
import org.lossmeter.report.comparison.CampaignComparison;
import org.lossmeter.report.comparison.ComparisonView;
import org.lossmeter.report.html.HtmlRenderer;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "compare",
    description = {
      "Compares two campaigns or profiles.",
      "Names each changed setting and version, and gives loss, downtime, latency and throughput with confidence intervals."
    })
final class CompareCommand implements Callable<Integer> {
  private enum Format {
    TEXT,
    JSON,
    HTML
  }

  /** A campaign's directory, and one of its profiles or null for all. */
  private record Operand(Path directory, @Nullable String profile) {
    /**
     * A directory's or a profile's name may contain colons, so the longest existing path is taken.
     */
    static Operand parse(String text) {
      if (!Files.isDirectory(Path.of(text))) {
        for (int index = text.lastIndexOf(':');
            index > 0;
            index = text.lastIndexOf(':', index - 1)) {
          Path directory = Path.of(text.substring(0, index));
          if (Files.isDirectory(directory)) {
            return new Operand(directory, text.substring(index + 1));
          }
        }
      }
      return new Operand(Path.of(text), null);
    }
  }

  @Parameters(
      index = "0",
      paramLabel = "A",
      description = "The baseline: a campaign's directory, or DIR:PROFILE.")
  String baseline;

  @Parameters(
      index = "1",
      paramLabel = "B",
      description = "What is compared with A, in the same form.")
  String candidate;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      defaultValue = "text",
      description = "The format on stdout: text, json or html.")
  Format format;

  @Override
  public Integer call() throws IOException {
    List<CampaignComparison.Selection> selections = new ArrayList<>();
    for (Operand operand : List.of(Operand.parse(baseline), Operand.parse(candidate))) {
      Path directory = operand.directory();
      CampaignSnapshot snapshot = CampaignSnapshot.read(directory);
      List<String> problems = new ArrayList<>(snapshot.verifyResults(directory));
      problems.addAll(snapshot.listMissingEvidence(directory));
      if (!problems.isEmpty()) {
        return VerifyCommand.reportProblems(directory, problems);
      }
      selections.add(
          new CampaignComparison.Selection(
              directory, operand.profile(), snapshot.reviseAnswers(directory).result()));
    }
    CampaignComparison comparison = CampaignComparison.of(selections.get(0), selections.get(1));
    StandardOutput.printText(
        switch (format) {
          case TEXT -> new ComparisonView(comparison).formatText();
          case JSON -> new String(Json.toIndentedBytes(comparison), UTF_8);
          case HTML -> HtmlRenderer.renderComparison(comparison);
        });
    return ExitCode.OK;
  }
}

package org.lossmeter.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MainTest {
  private final StringWriter output = new StringWriter();

  @TempDir Path directory;

  @Test
  void listsExitCodesInEveryHelpPage() {
    assertThat(Main.createCommandLine().getSubcommands().values())
        .isNotEmpty()
        .allMatch(command -> command.getUsageMessage().contains("Exit codes:"));
  }

  @Test
  void inspectsOnlyTheNamedSubcommand() {
    assertThat(Main.selectSubcommands("status", "trial")).containsExactly(StatusCommand.class);
    assertThat(executeCommand("statu")).isEqualTo(2);
    assertThat(output.toString()).contains("Did you mean: lossmeter status");
  }

  @Test
  void completesSubcommandOptions() {
    assertThat(executeCommand("completion")).isZero();
    assertThat(output.toString()).contains("_picocli_lossmeter_campaign", "--resume");
  }

  @ParameterizedTest
  @ValueSource(strings = {"night", "short-trials", "semi-sync-profiles"})
  void estimatesExampleCampaign(String name) {
    assertThat(executeCommand("campaign ../../examples/" + name + ".yaml --dry-run --output OUT"))
        .isZero();
    assertThat(output.toString()).contains("cores", "disk", "hours");
    assertThat(directory).isEmptyDirectory();
  }

  /** A round that starts after 80% of 30 s prolongs the load by 3.5 s. */
  @ParameterizedTest
  @CsvSource({"30s, '3,350'", "60s, '6,000'"})
  void estimatesTrialWithoutRunningIt(String duration, String expectedWriteCount) {
    assertThat(
            executeCommand(
                "trial --dry-run --output OUT --set load.clients=7 --set load.rate=100 --set fault.type=pause --set load.duration="
                    + duration))
        .isZero();
    assertThat(output.toString())
        .contains(
            "1 round of pause on builtin, with 7 clients and up to "
                + expectedWriteCount
                + " writes",
            "of disk");
    assertThat(directory).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource({
    "trail, trial",
    "'report OUT --threshold ,', --threshold",
    "trial --dry-run --set load.rat=1, load.rate",
    "trial --dry-run --set load.rate=1000000 --set load.duration=168h, disk",
    "trial, --output",
    "trial --output OUT --set load.rat=1, load.rate",
    "trial missing.yaml --output OUT, missing.yaml",
    "trial --output OUT --data-budget -1, --data-budget",
    "trial --output OUT --credentials OUT, requires --inventory",
    "trial --output OUT --set load.rate=600000 --set load.duration=100h, not enough disk space",
    "campaign ../../examples/night.yaml, --output",
    "campaign ../../examples/night.yaml --output OUT --parallel 0, --parallel is 0",
    "campaign ../../examples/night.yaml --output OUT --deadline 8, invalid duration",
    "status OUT, campaign.json",
    "data OUT --older-than 1M --prune, minutes or months",
    "confirm OUT, running trial"
  })
  void refusesBadInputBeforeWritingAnything(String command, String expectedMessage) {
    assertThat(executeCommand(command)).isEqualTo(2);
    assertThat(output.toString()).contains(expectedMessage).doesNotContain("\tat ");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void refusesNonEmptyOutputDirectory() throws IOException {
    Path file = Files.createDirectory(directory.resolve("out")).resolve("result.json");
    Files.writeString(file, "earlier result");

    assertThat(executeCommand("trial ../../examples/trial.yaml --output OUT")).isEqualTo(2);
    assertThat(output.toString()).contains("is not empty");
    assertThat(file).hasContent("earlier result");
  }

  private int executeCommand(String command) {
    String[] arguments =
        Arrays.stream(command.split(" ", -1))
            .map(word -> word.equals("OUT") ? directory.resolve("out").toString() : word)
            .toArray(String[]::new);
    PrintWriter writer = new PrintWriter(output);
    return Main.createCommandLine(Main.selectSubcommands(arguments))
        .setOut(writer)
        .setErr(writer)
        .execute(arguments);
  }
}

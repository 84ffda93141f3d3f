package org.lossmeter.systemtests.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.lossmeter.coordinator.campaign.CampaignIdentity;
import org.lossmeter.coordinator.campaign.CampaignProgress;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.Verification;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Verdict;
import org.lossmeter.systemtests.LossmeterProcess;

/** Runs campaigns of small trials in one directory. Closing it kills those that still run. */
final class CampaignFixture implements AutoCloseable {
  private final Path directory;
  private List<String> fleetOptions;
  private final List<LossmeterProcess> processes = new ArrayList<>();

  CampaignFixture(Path directory, List<String> fleetOptions) {
    this.directory = directory;
    this.fleetOptions = fleetOptions;
  }

  /** Later campaigns use {@code file}. A running one keeps following its own inventory. */
  void selectInventory(Path file) {
    fleetOptions =
        fleetOptions.stream()
            .map(option -> option.startsWith("--inventory=") ? "--inventory=" + file : option)
            .toList();
  }

  void writeCampaign(int trialCount, int maxReruns, String load) throws IOException {
    Files.writeString(
        directory.resolve("campaign.yaml"),
        """
        repeats: %s
        max_reruns: %s
        faults: [kill-9]
        accept_unproven: [kill-9]
        settings:
          load: {%s}
        profiles:
          safe: {}
        """
            .formatted(trialCount, maxReruns, load));
  }

  LossmeterProcess startCampaign(String output, String... options) throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("campaign", "campaign.yaml", "--output", output));
    arguments.addAll(fleetOptions);
    arguments.addAll(List.of(options));
    LossmeterProcess process = new LossmeterProcess(directory, arguments);
    processes.add(process);
    return process;
  }

  /** Runs a command that ends by itself, and returns its stdout and stderr. */
  String runCommand(int expectedExitCode, String... arguments) throws IOException {
    LossmeterProcess process =
        new LossmeterProcess(directory, arguments).awaitExit(expectedExitCode);
    return process.readStdout() + process.readStderr();
  }

  String readCampaignId(String output) throws IOException {
    return CampaignIdentity.readFrom(directory.resolve(output)).orElseThrow().campaignId();
  }

  /** Returns the directory of the first attempt in {@code output}. */
  Path findFirstAttempt(String output) throws IOException {
    try (Stream<Path> attempts = Files.list(directory.resolve(output).resolve("trials"))) {
      return attempts.sorted().findFirst().orElseThrow();
    }
  }

  void awaitFinding(LossmeterProcess campaign, String output) throws Exception {
    campaign.waitUntil(
        () ->
            CampaignProgress.readFrom(directory.resolve(output))
                .filter(progress -> !progress.findings().isEmpty())
                .isPresent());
  }

  String readStatus(String output) throws IOException {
    return new LossmeterProcess(directory, "status", output).awaitExit(0).readStdout();
  }

  /** Returns the result after checking it against every recording in {@code output}. */
  CampaignResult readVerifiedResult(String output) throws IOException {
    CampaignResult result = CampaignFiles.read(directory.resolve(output));
    assertThat(Verification.verifyCampaign(directory.resolve(output), result).problems()).isEmpty();
    return result;
  }

  /** Returns the verdicts of each trial's attempts. */
  List<List<Verdict>> readVerdicts(String output) throws IOException {
    return readVerifiedResult(output).trials().stream()
        .map(trial -> trial.attempts().stream().map(AttemptSummary::verdict).toList())
        .toList();
  }

  @Override
  public void close() {
    processes.forEach(LossmeterProcess::close);
  }
}

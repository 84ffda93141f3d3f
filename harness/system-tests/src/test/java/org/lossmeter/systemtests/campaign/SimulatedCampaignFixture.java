package org.lossmeter.systemtests.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.Json;
import org.lossmeter.systemtests.LossmeterProcess;

/** A real coordinator that schedules simulated trials. */
abstract class SimulatedCampaignFixture {
  static final String LOAD = "clients: 8, rate: 500, duration: 5s, workers: 2";

  @TempDir Path directory;
  SimulatedFleet fleet;
  CampaignFixture fixture;
  private int controllerCount;

  @BeforeEach
  void startFleet() throws IOException {
    fleet = new SimulatedFleet(directory.resolve("fleet"), 12, 4);
    fixture = new CampaignFixture(directory, fleet.listOptions());
  }

  @AfterEach
  void stopFleet() throws IOException {
    fixture.close();
    fleet.close();
  }

  /** Runs the manual's nightly command. */
  LossmeterProcess startNight(String output) throws IOException {
    return fixture.startCampaign(output, "--deadline=8h", "--resume", "--parallel=1");
  }

  /** Runs the nightly command with an ID, which also rebuilds a lost directory. */
  LossmeterProcess startNamedCampaign(String output, String campaignId) throws IOException {
    return fixture.startCampaign(output, "--deadline=8h", "--id=" + campaignId, "--parallel=1");
  }

  /** Starts no trial, but collects the attempts of the campaign and seals it. */
  LossmeterProcess startCollection(String output, String campaignId) throws IOException {
    return fixture.startCampaign(output, "--deadline=1s", "--id=" + campaignId);
  }

  void runCleanCampaign(String output) throws IOException {
    runCleanCampaign(output, 0);
  }

  /** The night is inconclusive if its agents know of a loss with the same settings. */
  void runCleanCampaign(String output, int expectedExitCode) throws IOException {
    LossmeterProcess campaign =
        startNamedCampaign(output, Path.of(output).getFileName().toString());
    awaitNextController().finishAttempt(0);
    campaign.awaitExit(expectedExitCode);
  }

  /** Returns the JSON report on {@code arguments}, for a bound that one clean round meets. */
  JsonNode readReport(int expectedExitCode, String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of("report", "--bound=96%", "--format=json"));
    command.addAll(List.of(arguments));
    return Json.getMapper()
        .readTree(
            new LossmeterProcess(directory, command).awaitExit(expectedExitCode).readStdout());
  }

  static String getAnswer(JsonNode report) {
    return report.at("/profiles/0/answer").asText();
  }

  static List<String> listScope(JsonNode report, String name) {
    return report.requiredAt("/scope/" + name).valueStream().map(JsonNode::asText).toList();
  }

  SimulatedController awaitNextController() {
    SimulatedController controller =
        fleet.awaitControllers(++controllerCount).get(controllerCount - 1);
    controller.awaitStart();
    return controller;
  }

  void deleteDirectory(String name) throws IOException {
    FileUtils.deleteDirectory(directory.resolve(name).toFile());
  }

  void copyDirectory(String source, String target) throws IOException {
    FileUtils.copyDirectory(directory.resolve(source).toFile(), directory.resolve(target).toFile());
  }
}

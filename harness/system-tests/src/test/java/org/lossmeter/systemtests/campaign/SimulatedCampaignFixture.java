package org.lossmeter.systemtests.campaign;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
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

package org.lossmeter.systemtests.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.lossmeter.systemtests.LossmeterProcess;

/** Runs {@code examples/nightly-job}. */
@Tag("extended")
class NightlyJobTest extends SimulatedCampaignFixture {
  @Test
  void jobAlsoRequiresAYesFromThePoolOfAllNightsWithTheSamePlan() throws Exception {
    fixture.writeCampaign(2, 0, LOAD);
    startCollection("nights/other-plan", "other-plan").awaitExit(5);
    fixture.writeCampaign(1, 0, LOAD);
    LossmeterProcess monday = startNamedCampaign("nights/monday", "monday");
    awaitNextController();
    monday.killProcess();
    fleet.restartAgents(/* keepFiles= */ false);

    Process tuesday = startJob("");
    awaitNextController().finishAttempt(0);

    assertThat(awaitOutput(tuesday, 5)).contains("Profile safe: yes", "needs the seal of monday");
    assertThat(awaitOutput(startJob("monday"), 0)).contains("It excludes monday");
  }

  @Test
  void sigtermEndsTheCampaignBeforeTheJob() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    Process job = startJob("");
    awaitNextController();
    List<ProcessHandle> campaigns = job.children().toList();
    try {
      job.destroy();

      job.onExit().get(LossmeterProcess.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      assertThat(campaigns).singleElement().matches(campaign -> !campaign.isAlive(), "has exited");
      assertThat(job.exitValue()).isEqualTo(143);
    } finally {
      campaigns.forEach(ProcessHandle::destroyForcibly);
      job.destroyForcibly();
    }
  }

  private Process startJob(String excludedIds) throws IOException {
    Path launcher = Files.createDirectories(directory.resolve("bin")).resolve("lossmeter");
    // A simulated trial measures no latency, so the launcher drops the thresholds.
    Files.writeString(
        launcher,
        """
        #!/bin/sh
        for argument; do
          shift
          case $argument in --threshold | latency_p99=1h) ;; *) set -- "$@" "$argument" ;; esac
        done
        exec '%s' "$@"
        """
            .formatted(String.join("' '", LossmeterProcess.buildLauncher())));
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of("../../examples/nightly-job").toAbsolutePath().toString(),
                "campaign.yaml",
                "nights"));
    command.addAll(fleet.listOptions());
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "PATH",
                launcher.getParent() + ":" + System.getenv("PATH"),
                "XDG_STATE_HOME",
                directory.resolve("state").toString(),
                "NIGHT",
                "tuesday",
                "BOUND",
                "97%",
                "THRESHOLDS",
                "latency_p99=1h",
                "EXCLUDE",
                excludedIds));
    return builder
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("job.log").toFile())
        .start();
  }

  private String awaitOutput(Process job, int expectedExitCode) throws Exception {
    try {
      boolean exited = job.waitFor(LossmeterProcess.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      String output = Files.readString(directory.resolve("job.log"));
      assertThat(exited ? job.exitValue() : null).as("%s", output).isEqualTo(expectedExitCode);
      return output;
    } finally {
      job.descendants().forEach(ProcessHandle::destroyForcibly);
      job.destroyForcibly();
    }
  }
}

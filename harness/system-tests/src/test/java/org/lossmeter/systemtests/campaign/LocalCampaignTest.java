package org.lossmeter.systemtests.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.result.Verdict.INVALID;
import static org.lossmeter.result.Verdict.ZERO_LOSS;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.coordinator.attempt.JsonFiles;
import org.lossmeter.coordinator.campaign.CampaignIdentity;
import org.lossmeter.process.Commands;
import org.lossmeter.systemtests.LossmeterProcess;

/** Runs campaigns on real processes, and stops them in the ways that an operator would. */
class LocalCampaignTest {
  private static final String LOAD = "clients: 8, rate: 500, workers: 2, duration: ";

  @TempDir Path directory;
  private CampaignFixture fixture;

  @BeforeEach
  void createFixture() {
    fixture = new CampaignFixture(directory, List.of());
  }

  @AfterEach
  void stopCampaigns() {
    fixture.close();
  }

  @Tag("extended")
  @Test
  void resumesAfterSigkillWithEveryTrialCountedOnce() throws Exception {
    fixture.writeCampaign(2, 0, LOAD + "5s");
    LossmeterProcess campaign = fixture.startCampaign("out", "--parallel=1");
    campaign.waitUntil(() -> isLoadRunning("0002"));
    List<ProcessHandle> children = campaign.getHandle().descendants().toList();

    campaign.killProcess();
    assertThat(fixture.readStatus("out")).contains("Stopped");
    fixture.startCampaign("out", "--resume").awaitExit(0);

    assertThat(fixture.readVerdicts("out"))
        .containsExactly(List.of(ZERO_LOSS), List.of(INVALID, ZERO_LOSS));
    assertNothingLeft(children);

    byte[] expectedJson = Files.readAllBytes(directory.resolve("out/campaign.json"));
    fixture.startCampaign("out", "--resume").awaitExit(0);
    assertThat(directory.resolve("out/campaign.json")).hasBinaryContent(expectedJson);
  }

  @Test
  void resumesADefaultLoadWithAnotherNumberOfCores() throws IOException {
    fixture.writeCampaign(1, 0, "duration: 5s");

    for (int coreCount : List.of(2, 3)) {
      new LossmeterProcess(
              directory,
              List.of("campaign", "campaign.yaml", "--output=out", "--resume", "--deadline=1s"),
              List.of("JAVA_TOOL_OPTIONS=-XX:ActiveProcessorCount=" + coreCount))
          .awaitExit(5);
    }

    assertThat(fixture.readVerifiedResult("out").settings().values())
        .singleElement()
        .matches(settings -> settings.at("/load/clients").asInt() == 40);
  }

  @Tag("extended")
  @Test
  void locksOutputAndLeavesNothingAfterCtrlC() throws Exception {
    fixture.writeCampaign(2, 0, LOAD + "30m");
    LossmeterProcess campaign = fixture.startCampaign("out", "--parallel=1");
    campaign.waitUntil(() -> isLoadRunning("0001"));
    assertThat(fixture.startCampaign("out", "--resume").awaitExit(2).readStderr())
        .contains("is locked");
    assertThat(fixture.readStatus("out")).contains("Running: 0 of 2 trials finished, 1 running");
    List<ProcessHandle> children = campaign.getHandle().descendants().toList();
    long pausedPid = children.get(children.size() - 1).pid();
    Commands.runCommand(List.of("sh", "-c", "kill -s STOP " + pausedPid), Map.of());

    campaign.interruptGroup();

    campaign.awaitExit(5);
    assertThat(fixture.readVerdicts("out")).containsExactly(List.of(INVALID), List.of());
    assertNothingLeft(children);
  }

  @Tag("extended")
  @Test
  void backupFromBeforeALossIsNotResumed() throws Exception {
    Files.writeString(
        directory.resolve("campaign.yaml"),
        """
        faults:
          - steps:
              - {action: link-stall, target: primary, peers: replicas}
              - {action: wait, duration: 2s}
              - {name: fault, action: signal, signal: kill, target: primary}
        settings: {replication.mode: async, load: {%s5s}}
        """
            .formatted(LOAD));
    fixture.startCampaign("out", "--deadline=1s").awaitExit(5);
    FileUtils.copyDirectory(
        directory.resolve("out").toFile(), directory.resolve("backup").toFile());
    fixture.startCampaign("out", "--resume").awaitExit(3);

    assertThat(
            fixture.startCampaign("backup", "--resume", "--deadline=1s").awaitExit(2).readStderr())
        .containsPattern("lost [0-9,]+ acknowledged write");
    fixture.startCampaign("out", "--resume").awaitExit(3);
    for (String command : List.of("status", "report", "verify")) {
      assertThat(fixture.runCommand(4, command, "backup"))
          .containsPattern("lost [0-9,]+ acknowledged write");
    }
    fixture.runCommand(3, "report", "backup", "out");

    // Another machine or account has its own state directory.
    FileUtils.deleteDirectory(directory.resolve("state").toFile());
    assertThat(fixture.startCampaign("backup", "--resume").awaitExit(3).readStderr())
        .contains("may be a backup");
    assertThat(fixture.readVerifiedResult("backup").scope().unsealedIds()).hasSize(1);
  }

  @Tag("extended")
  @Test
  void backupGivesNoYesOnAnotherMachine() throws Exception {
    fixture.writeCampaign(1, 0, LOAD + "5s");
    fixture.startCampaign("backup", "--deadline=1s", "--id=night").awaitExit(5);
    FileUtils.deleteDirectory(directory.resolve("state").toFile());

    for (int runCount = 0; runCount < 2; runCount++) {
      assertThat(fixture.startCampaign("backup", "--resume").awaitExit(0).readStderr())
          .contains("may be a backup");
    }

    assertThat(fixture.runCommand(5, "report", "backup", "--bound=96%", "--require=yes"))
        .contains("Profile safe: not yet", "night/2");
  }

  @Test
  void idNamesOneCampaign() throws Exception {
    fixture.writeCampaign(1, 0, LOAD + "5s");
    fixture.startCampaign("out", "--deadline=1s", "--id=2027-01-09").awaitExit(5);

    assertThat(fixture.readCampaignId("out")).isEqualTo("2027-01-09");
    assertThat(fixture.startCampaign("out", "--id=other").awaitExit(2).readStderr())
        .contains("holds campaign 2027-01-09");
    assertThat(fixture.startCampaign("lost", "--id=2027-01-09").awaitExit(2).readStderr())
        .contains("cannot be rebuilt without agents");
    assertThat(fixture.startCampaign("new", "--id=../night").awaitExit(2).readStderr())
        .contains("--id is '../night'");
  }

  @Test
  void startsNoTrialThatCannotFinishBeforeDeadline() throws Exception {
    fixture.writeCampaign(1, 0, LOAD + "30m");

    LossmeterProcess campaign = fixture.startCampaign("out", "--deadline=20m").awaitExit(5);

    assertThat(campaign.readStderr()).contains("no further trial can finish before the deadline");
    assertThat(fixture.readVerdicts("out")).containsExactly(List.of());
  }

  @Test
  void estimatesButRefusesCampaignThatExceedsDisk() throws Exception {
    fixture.writeCampaign(1, 0, "clients: 400, rate: 600000, workers: 2, duration: 100h");

    assertThat(fixture.startCampaign("out", "--dry-run").awaitExit(0).readStdout())
        .contains("cores", "disk", "hours");
    assertThat(fixture.startCampaign("out").awaitExit(2).readStderr())
        .contains("not enough disk space");
    assertThat(directory.resolve("out")).doesNotExist();
  }

  @Test
  void estimatesLargestCampaign() throws Exception {
    Files.writeString(
        directory.resolve("campaign.yaml"),
        "{faults: [kill-9], repeats: 100000, settings: {fault.count: 120}}");

    assertThat(fixture.startCampaign("out", "--dry-run").awaitExit(0).readStdout())
        .contains("100,000 trials with 12,000,000 rounds");
  }

  @Test
  void resumesAfterAStartThatCouldNotWriteItsFirstFile() throws Exception {
    fixture.writeCampaign(1, 0, LOAD + "5s");
    Files.createFile(Files.createDirectory(directory.resolve("out")).resolve(".lock"));
    Files.createFile(directory.resolve("out/identity.json.tmp"));

    assertThat(fixture.startCampaign("out", "--resume", "--deadline=1s").awaitExit(5).readStderr())
        .contains("Starting campaign");
  }

  @Test
  void resumeKeepsTheDataOfAnAttemptWithoutItsStateFile() throws Exception {
    fixture.writeCampaign(1, 0, LOAD + "5s");
    fixture.startCampaign("out", "--deadline=1s").awaitExit(5);
    Path file =
        Files.createDirectories(
                directory.resolve("out/data/attempts/0123456789abcdef/data/database-1"))
            .resolve("log");
    Files.writeString(file, "lost writes");

    fixture.startCampaign("out", "--resume", "--deadline=1s").awaitExit(5);

    assertThat(file).hasContent("lost writes");
  }

  @Test
  void refusalNamesTheBuildThatCanResumeTheCampaign() throws Exception {
    fixture.writeCampaign(1, 0, LOAD + "5s");
    fixture.startCampaign("out", "--deadline=1s").awaitExit(5);
    Path file = directory.resolve("out/campaign.json");
    Files.writeString(file, Files.readString(file).replace(BuildInfo.getVersion(), "0.2.0+older"));
    CampaignIdentity.generate("older", 1).writeTo(directory.resolve("out"));

    assertThat(fixture.startCampaign("out", "--resume").awaitExit(2).readStderr())
        .contains("lossmeter 0.2.0+older");
  }

  @Test
  void refusesOutputDirectoryWithForeignFiles() throws Exception {
    fixture.writeCampaign(1, 0, LOAD + "5s");
    Path file = Files.createDirectories(directory.resolve("out/data")).resolve("notes.txt");
    Files.writeString(file, "unrelated");

    assertThat(fixture.startCampaign("out").awaitExit(2).readStderr()).contains("is not empty");
    assertThat(fixture.startCampaign("out", "--resume").awaitExit(2).readStderr())
        .contains("no campaign to resume");
    assertThat(file).hasContent("unrelated");
  }

  private boolean isLoadRunning(String trialNumber) throws IOException {
    Path trials = directory.resolve("out/trials");
    if (!Files.isDirectory(trials)) {
      return false;
    }
    try (DirectoryStream<Path> attempts = Files.newDirectoryStream(trials, trialNumber + "-*")) {
      for (Path attempt : attempts) {
        if (JsonFiles.readIfExists(attempt.resolve("processes.json"), JsonNode.class)
            .filter(processes -> processes.path("phase").asText().equals("load"))
            .isPresent()) {
          return true;
        }
      }
    }
    return false;
  }

  private void assertNothingLeft(List<ProcessHandle> children) {
    // A zombie that init has not yet reaped has no command.
    assertThat(children).hasSizeGreaterThan(10).allMatch(child -> child.info().command().isEmpty());
    assertThat(directory.resolve("out/data")).doesNotExist();
  }
}

package org.lossmeter.systemtests.campaign;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.Json;
import org.lossmeter.result.Verdict;
import org.lossmeter.systemtests.LossmeterProcess;

@Tag("extended")
class MonitoringTest extends SimulatedCampaignFixture {
  private static final Pattern URL = Pattern.compile("http://127\\.0\\.0\\.1:\\d+/(metrics)?");

  @Test
  void everyViewShowsALossWhileItsTrialRuns() throws Exception {
    fixture.writeCampaign(2, 0, LOAD);
    writeHook(
        "alert",
        "echo \"$LOSSMETER_EVENT|$LOSSMETER_LOST_WRITES$LOSSMETER_ANSWER|$LOSSMETER_MESSAGE\" >> alerts.txt");
    Files.writeString(directory.resolve("local.yaml"), "hooks: {page: [./alert]}");
    LossmeterProcess campaign =
        fixture.startCampaign(
            "night",
            "--id=night",
            "--parallel=1",
            "--metrics=127.0.0.1:0",
            "--local-config=local.yaml",
            "--on-finding=page",
            "--on-end=./alert");
    awaitNextController().finishAttempt(0);
    SimulatedController second = awaitNextController();
    try (LossmeterProcess watch =
            new LossmeterProcess(directory, "status", "night", "--watch", "--format=json");
        LossmeterProcess server =
            new LossmeterProcess(directory, "status", "--serve", "0", "night")) {
      assertThat(directory.resolve("alerts.txt")).doesNotExist();
      second.publishRound(1, 7, second.getPlan().getAgents());
      campaign.waitUntil(() -> Files.exists(directory.resolve("alerts.txt")));
      watch.waitUntil(() -> watch.readStdout().contains("\"lost_writes\":7"));
      fixture.awaitFinding(campaign, "night");

      JsonNode status =
          Json.getMapper().readTree(fixture.runCommand(0, "status", "night", "--format=json"));
      assertThat(
              Stream.of(
                      "/state",
                      "/trials/finished",
                      "/trials/running",
                      "/profiles/0/answer",
                      "/findings/0/kind",
                      "/findings/0/finished",
                      "/running_attempts/0/phase",
                      "/running_attempts/0/trial_id",
                      "/machines/11/state")
                  .map(pointer -> status.at(pointer).asText()))
          .containsExactly(
              "running", "1", "1", "no", "loss", "false", "load", "0002-safe-kill-9", "available");
      assertThat(fetchText(campaign.readStderr(), "").lines())
          .contains(
              "lossmeter_campaign_writes_lost{expectation=\"zero_loss\",fault=\"kill-9\",profile=\"safe\"} 7.0",
              "lossmeter_campaign_answer{answer=\"no\",expectation=\"zero_loss\",profile=\"safe\"} 1.0",
              "lossmeter_campaign_trials{state=\"running\"} 1.0");
      assertThat(fixture.readStatus("night")).as("the lock after a scrape").startsWith("Running:");
      server.waitUntil(() -> URL.matcher(server.readStdout()).find());
      assertThat(fetchText(server.readStdout(), "")).contains("safe: no", "7 writes lost so far");

      second.finishAttempt(7);
      campaign.awaitExit(3);
      assertThat(watch.awaitExit(0).readStdout().lines().toList())
          .last()
          .asString()
          .contains("\"state\":\"complete\"", "\"sealed\":true");
      server.waitUntil(
          () -> fetchText(server.readStdout(), "").contains("Campaign night is complete"));
      assertThat(fetchText(server.readStdout(), "report.html"))
          .isEqualTo(Files.readString(directory.resolve("night/report.html")));
    }
    assertThat(Files.readAllLines(directory.resolve("alerts.txt")))
        .containsExactly(
            "finding|7|Campaign night: profile safe lost 7 acknowledged writes under kill-9, in trial 0002-safe-kill-9.",
            "end|no|Campaign night ended with loss; safe: no (exit code 3).");
    assertThat(fixture.runCommand(0, "status", "night", "--watch"))
        .contains("Campaign night is complete", "7 writes lost");
    assertThat(fixture.runCommand(0, "compare", "night", "night:safe"))
        .contains("No setting or version changed.");
    fixture.readVerifiedResult("night");
  }

  @Test
  void blockedAndFailingHooksChangeNoResult() throws Exception {
    fixture.writeCampaign(2, 0, LOAD);
    writeHook("block", "touch blocked; while [ ! -e night/report.html ]; do sleep 0.1; done");
    writeHook("fail", "echo no pager; exit 9");
    LossmeterProcess campaign =
        fixture.startCampaign("night", "--parallel=1", "--on-finding=block", "--on-end=fail");
    awaitNextController().finishAttempt(7);
    campaign.waitUntil(() -> Files.exists(directory.resolve("blocked")));
    awaitNextController().finishAttempt(0);

    assertThat(campaign.awaitExit(3).readStderr())
        .contains("Warning: the hook of --on-end exited with code 9. no pager")
        .doesNotContain("--on-finding");
    assertThat(fixture.readVerdicts("night"))
        .containsExactly(List.of(Verdict.LOSS), List.of(Verdict.ZERO_LOSS));
  }

  @Test
  void endHookRunsAfterASignalAndARefusal() throws Exception {
    fixture.writeCampaign(2, 0, LOAD);
    writeHook("alert", "sleep 1; echo $LOSSMETER_EVENT $LOSSMETER_EXIT_CODE >> alerts.txt");
    assertThat(fixture.startCampaign("night", "--on-end=missing").awaitExit(2).readStderr())
        .contains("--on-end is 'missing'; expected the path of an executable file");
    LossmeterProcess campaign =
        fixture.startCampaign("night", "--parallel=1", "--on-finding=alert", "--on-end=alert");
    SimulatedController first = awaitNextController();
    first.finishAttempt(0);
    awaitNextController();
    campaign.getHandle().destroy();
    campaign.awaitExit(5);
    fixture.startCampaign("night", "--on-end=alert").awaitExit(2);
    fixture.selectInventory(directory.resolve("missing.yaml"));
    fixture.startCampaign("other", "--on-end=alert").awaitExit(2);

    assertThat(Files.readAllLines(directory.resolve("alerts.txt")))
        .containsExactly("end 5", "end 2", "end 2");
  }

  @Test
  void findingHookReportsALossAfterAFailedCalibration() throws Exception {
    fixture.writeCampaign(1, 0, LOAD);
    Path file = directory.resolve("campaign.yaml");
    Files.writeString(
        file,
        Files.readString(file)
            .replace(
                "safe: {}", "planted: {settings: {database.calibration_loss: 1%}}\n  safe: {}"));
    writeHook("alert", "echo $LOSSMETER_FINDING $LOSSMETER_LOST_WRITES >> alerts.txt");
    LossmeterProcess campaign =
        fixture.startCampaign("night", "--parallel=1", "--on-finding=alert");
    awaitNextController().finishAttempt(9);
    campaign.waitUntil(() -> Files.exists(directory.resolve("alerts.txt")));
    awaitNextController().finishAttempt(7);
    campaign.awaitExit(3);

    assertThat(Files.readAllLines(directory.resolve("alerts.txt")))
        .containsExactly("calibration_failed 9", "loss 7");
  }

  private void writeHook(String name, String script) throws IOException {
    Files.setPosixFilePermissions(
        Files.writeString(directory.resolve(name), "#!/bin/sh\n" + script + "\n"),
        PosixFilePermissions.fromString("rwx------"));
  }

  /** Requests {@code path} below the first URL in {@code output}. */
  private static String fetchText(String output, String path) throws IOException {
    return IOUtils.toString(
        URI.create(URL.matcher(output).results().findFirst().orElseThrow().group() + path), UTF_8);
  }
}

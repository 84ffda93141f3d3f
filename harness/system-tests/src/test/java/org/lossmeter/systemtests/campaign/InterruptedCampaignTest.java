package org.lossmeter.systemtests.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.coordinator.campaign.CampaignProgress;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.RoundTally;
import org.lossmeter.systemtests.LossmeterProcess;

/** Sends SIGTERM to a campaign once {@code status} shows that a round has lost writes. */
@Tag("extended")
class InterruptedCampaignTest {
  @TempDir Path directory;

  @Test
  void statusReportExitCodeAndWritesAgreeOnTheFinishedRounds() throws Exception {
    Files.writeString(
        directory.resolve("campaign.yaml"),
        """
        faults: [{type: replica-lag, varied: false, duration: 500ms, count: 50}]
        settings:
          load: {clients: 10, rate: 500, duration: 5s, timeout: 2s}
          failover: {detection_timeout: 1s}
          replication.mode: async
        """);
    try (CampaignFixture fixture = new CampaignFixture(directory, List.of())) {
      LossmeterProcess campaign = fixture.startCampaign("out");
      campaign.waitUntil(
          () ->
              CampaignProgress.readFrom(directory.resolve("out"))
                  .filter(progress -> !progress.findings().isEmpty())
                  .isPresent());
      // The count is exact, without "at least", only while no losing round is unfinished.
      Pattern exactLoss = Pattern.compile("attempt-1-\\w+: [1-9][\\d,]* lost in");
      campaign.waitUntil(() -> exactLoss.matcher(fixture.readStatus("out")).find());
      campaign.getHandle().destroy();

      assertThat(campaign.awaitExit(3).readStdout()).contains("Profile default: no");
      CampaignResult result = fixture.readVerifiedResult("out");
      AttemptSummary attempt = result.trials().get(0).attempts().get(0);
      assertThat(attempt.evidence().interrupted()).isTrue();
      assertThat(result.totals().failoversWithLoss()).isBetween(1, 49);
      assertThat(
              new LossmeterProcess(directory, "writes", "out/" + attempt.directory())
                  .awaitExit(0)
                  .readStdout()
                  .lines()
                  .skip(1)
                  .count())
          .isEqualTo(result.totals().counts().lost());
    }
  }

  /** systemd's default {@code KillMode} signals every process of a service. */
  @Test
  void signalToEveryProcessKeepsTheFinishedRounds() throws Exception {
    Files.writeString(
        directory.resolve("campaign.yaml"),
        """
        faults: [{type: kill-9, varied: false, at: 3s, count: 50}]
        accept_unproven: all
        settings:
          load: {clients: 10, rate: 200, duration: 5s, timeout: 2s}
          failover: {detection_timeout: 1s}
        """);
    try (CampaignFixture fixture = new CampaignFixture(directory, List.of())) {
      LossmeterProcess campaign = fixture.startCampaign("out");
      campaign.waitUntil(
          () ->
              CampaignProgress.readFrom(directory.resolve("out"))
                  .filter(progress -> progress.toString().contains("round 3 of"))
                  .isPresent());

      Stream.concat(Stream.of(campaign.getHandle()), campaign.getHandle().descendants())
          .toList()
          .forEach(ProcessHandle::destroy);

      campaign.awaitExit(5);
      CampaignResult result = fixture.readVerifiedResult("out");
      RoundTally rounds = result.trials().get(0).attempts().get(0).evidence().rounds();
      assertThat(rounds.conclusive()).isPositive();
      assertThat(result.totals().unresolvedRounds()).isZero();
    }
  }
}

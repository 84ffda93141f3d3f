package org.lossmeter.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.lossmeter.common.Json;
import org.lossmeter.coordinator.status.StatusSource;
import org.lossmeter.report.status.CampaignStatus;
import org.lossmeter.report.status.StatusView;

/** Prints a campaign's status again whenever it changes, until the campaign has no coordinator. */
record StatusMonitor(StatusSource source, boolean json) {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final String CLEAR_SCREEN = "\033[H\033[2J";

  void watchCampaign() throws IOException, InterruptedException {
    boolean terminal = StandardOutput.isTerminal();
    Object printed = null;
    while (true) {
      CampaignStatus status = source.getStatus();
      // In a log, the attempts' counters alone would repeat the text every few seconds.
      Object content =
          json || terminal
              ? status
              : List.of(
                  status.state(),
                  status.trials(),
                  status.profiles(),
                  status.findings(),
                  status.machines());
      if (!content.equals(printed)) {
        printed = content;
        StandardOutput.printText(
            json
                ? new String(Json.toBytes(status), UTF_8) + "\n"
                : (terminal ? CLEAR_SCREEN : "") + new StatusView(status).formatText() + "\n");
      }
      if (!status.state().hasCoordinator()) {
        return;
      }
      Thread.sleep(POLL_INTERVAL.toMillis());
    }
  }
}

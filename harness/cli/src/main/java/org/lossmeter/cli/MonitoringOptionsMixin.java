package org.lossmeter.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.coordinator.status.AlertHook;
import org.lossmeter.coordinator.status.CampaignAlerts;
import org.lossmeter.coordinator.status.CampaignMetrics;
import org.lossmeter.coordinator.status.StatusSource;
import org.lossmeter.process.ReadOnlyHttpServer;
import org.lossmeter.settings.LocalConfiguration;
import picocli.CommandLine.Option;

/** The options with which other systems follow a running campaign. None can change its result. */
final class MonitoringOptionsMixin {
  @Option(
      names = "--metrics",
      paramLabel = "HOST:PORT",
      converter = ListenAddressConverter.class,
      description =
          "Serve /metrics for Prometheus while the campaign runs, without authentication.")
  @Nullable Endpoint metricsAddress;

  @Option(
      names = "--on-finding",
      paramLabel = "HOOK",
      description = "Run this hook of --local-config, or this program, at the first finding.")
  @Nullable String findingHook;

  @Option(
      names = "--on-end",
      paramLabel = "HOOK",
      description = "Run this hook or program when the command ends, whatever its exit code.")
  @Nullable String endHook;

  boolean hasHook() {
    return findingHook != null || endHook != null;
  }

  /**
   * @throws UsageException if a hook is unknown
   */
  CampaignAlerts createAlerts(
      Path directory, LocalConfiguration configuration, Consumer<String> log) {
    return new CampaignAlerts(
        directory,
        findingHook == null ? null : AlertHook.resolve("--on-finding", findingHook, configuration),
        endHook == null ? null : AlertHook.resolve("--on-end", endHook, configuration),
        log);
  }

  /** The server ends with the process. */
  void startMetricsServer(Path directory, Consumer<String> log) throws IOException {
    if (metricsAddress != null) {
      StatusSource source = new StatusSource(directory, /* insideCoordinator= */ true);
      Endpoint endpoint =
          ReadOnlyHttpServer.serveMetrics(
                  metricsAddress, () -> CampaignMetrics.formatMetrics(source.getStatus()))
              .getEndpoint();
      log.accept("Metrics are at http://" + endpoint + "/metrics.");
    }
  }
}

package org.lossmeter.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Stack;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;
import org.lossmeter.common.Polling;
import org.lossmeter.coordinator.campaign.CampaignSnapshot;
import org.lossmeter.coordinator.status.StatusPages;
import org.lossmeter.coordinator.status.StatusReading;
import org.lossmeter.coordinator.status.StatusSource;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.status.CampaignStatus;
import org.lossmeter.report.status.StatusView;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "status", description = "Shows a campaign's progress and its results so far.")
final class StatusCommand implements Callable<Integer> {
  private static final String DEFAULT_ADDRESS = "127.0.0.1:7480";

  /** Lets a script start a campaign and its observer together. */
  private static final Duration START_TIMEOUT = Duration.ofSeconds(10);

  private enum Format {
    TEXT,
    JSON
  }

  /** Keeps {@code --serve DIR} from taking the directory as its address. */
  static final class DirectoryGuard implements IParameterPreprocessor {
    @Override
    public boolean preprocess(
        Stack<String> arguments, CommandSpec command, ArgSpec option, Map<String, Object> info) {
      if (" ".equals(info.get("separator"))
          && !arguments.isEmpty()
          && !arguments.peek().matches("(\\S*:)?\\d+")) {
        arguments.push(DEFAULT_ADDRESS);
      }
      return false;
    }
  }

  @Spec CommandSpec spec;

  @Parameters(paramLabel = "DIR", description = "The campaign's output directory.")
  Path directory;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      defaultValue = "text",
      description = "The format on stdout: text or json.")
  Format format;

  @Option(
      names = "--watch",
      description = "Print each change until the campaign ends; as JSON, one line each.")
  boolean watch;

  @Option(
      names = "--serve",
      paramLabel = "HOST:PORT",
      arity = "0..1",
      fallbackValue = DEFAULT_ADDRESS,
      converter = ListenAddressConverter.class,
      preprocessor = DirectoryGuard.class,
      description = "Serve a read-only page until stopped, by default on ${FALLBACK-VALUE}.")
  @Nullable Endpoint serveAddress;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (watch || serveAddress != null) {
      return followCampaign();
    }
    StatusReading reading =
        StatusReading.read(directory, CampaignSnapshot.hasCoordinator(directory)).orElse(null);
    if (reading != null && !reading.problems().isEmpty()) {
      return VerifyCommand.reportProblems(directory, reading.problems());
    }
    if (format == Format.JSON) {
      StandardOutput.printText(
          new String(
              Json.toIndentedBytes(
                  reading == null ? CampaignStatus.STARTING : reading.createStatus()),
              UTF_8));
    } else if (reading == null) {
      StandardOutput.printText(new StatusView(CampaignStatus.STARTING).formatText());
    } else {
      StatusText.printReading(reading, spec.commandLine().getOut());
    }
    return ExitCode.OK;
  }

  private int followCampaign() throws IOException, InterruptedException {
    Polling.waitUntil(
        START_TIMEOUT,
        () ->
            Files.exists(directory.resolve(CampaignFiles.CAMPAIGN_JSON))
                || CampaignSnapshot.hasCoordinator(directory));
    StatusSource source = new StatusSource(directory, /* insideCoordinator= */ false);
    try {
      source.getStatus();
      if (serveAddress != null) {
        Endpoint endpoint =
            StatusPages.startServer(serveAddress, directory, source::getStatus).getEndpoint();
        (watch ? spec.commandLine().getErr() : spec.commandLine().getOut())
            .println("The status is at http://" + endpoint + "/.");
      }
      if (watch) {
        new StatusMonitor(source, format == Format.JSON).watchCampaign();
      }
    } catch (StatusSource.MissingEvidenceException e) {
      return VerifyCommand.reportProblems(directory, e.getProblems());
    }
    if (serveAddress != null) {
      Thread.currentThread().join();
    }
    return ExitCode.OK;
  }
}

package org.lossmeter.cli;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Json;
import org.lossmeter.common.UsageException;
import org.lossmeter.coordinator.campaign.CampaignCopy;
import org.lossmeter.coordinator.campaign.CampaignIdentity;
import org.lossmeter.coordinator.campaign.CampaignSnapshot;
import org.lossmeter.coordinator.campaign.OutputLock;
import org.lossmeter.coordinator.campaign.RecordedCampaigns;
import org.lossmeter.coordinator.campaign.StaleCopyCheck;
import org.lossmeter.coordinator.campaign.UnpublishedCampaign;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.CampaignPool;
import org.lossmeter.report.CampaignReport;
import org.lossmeter.report.ReportFormat;
import org.lossmeter.report.view.RerunCommand;
import org.lossmeter.result.Answer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Verifies and pools campaigns, and exits with the pooled verdict's code. */
@Command(
    name = "report",
    description = {
      "Reports on one or more campaigns.",
      "Verifies each campaign, then pools attempts that have identical settings, servers and builds."
    })
final class ReportCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "DIR",
      arity = "1..*",
      description = "Campaign directories, in any order.")
  List<Path> campaignDirectories;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      defaultValue = "text",
      description = "The format on stdout: text, json, html, markdown, csv or junit.")
  ReportFormat format;

  @Option(
      names = "--output",
      paramLabel = "DIR",
      description = "Also writes every format into this directory, replacing an earlier report.")
  @Nullable Path outputDirectory;

  @Mixin AnswerOptionsMixin answerOptions;

  @Override
  public Integer call() throws IOException {
    Double requestedBound = answerOptions.parseBound();
    if (outputDirectory != null) {
      checkOutputDirectory(outputDirectory);
    }
    Path baseDirectory = outputDirectory == null ? Path.of("") : resolveLinks(outputDirectory);
    boolean linked =
        outputDirectory != null
            && !baseDirectory.equals(outputDirectory.toAbsolutePath().normalize());
    CampaignPool pool = new CampaignPool(baseDirectory);
    answerOptions.excludedIds.forEach(pool::excludeCampaign);
    List<CampaignCopy> copies = new ArrayList<>();
    List<Path> unpublishedDirectories = new ArrayList<>();
    List<Path> directories = listDirectories();
    for (Path directory : directories) {
      if (UnpublishedCampaign.matchesDirectory(directory)) {
        unpublishedDirectories.add(directory);
        continue;
      }
      CampaignSnapshot snapshot = CampaignSnapshot.read(directory);
      List<String> problems = new ArrayList<>(snapshot.verifyResults(directory));
      problems.addAll(snapshot.problems());
      if (!problems.isEmpty()) {
        return VerifyCommand.reportProblems(directory, problems);
      }
      copies.add(CampaignCopy.of(directory, snapshot.result(), snapshot.running()));
    }
    for (Path directory : unpublishedDirectories) {
      if (copies.isEmpty()) {
        throw CampaignFiles.createMissingFileException(directory);
      }
      Optional<String> campaignId =
          CampaignIdentity.readFrom(directory).map(CampaignIdentity::campaignId);
      if (campaignId.filter(answerOptions.excludedIds::contains).isPresent()) {
        continue;
      }
      System.err.println(
          directory
              + " has no campaign.json yet, so every trial is pending; wait for its campaign, or continue it with --resume.");
      pool.markAllTrialsPending();
    }
    for (CampaignCopy copy : copies) {
      List<String> problems = StaleCopyCheck.listProblems(directories, copy.result().trials());
      if (!problems.isEmpty()) {
        return VerifyCommand.reportProblems(copy.directory(), problems);
      }
      pool.addCampaign(
          linked ? copy.directory().toRealPath() : copy.directory(),
          copy.resolvePendingTrials(copies));
    }
    RecordedCampaigns.listCampaigns(directories, copies.stream().map(CampaignCopy::result).toList())
        .forEach(pool::addKnownCampaign);
    CampaignReport report =
        pool.buildReport(
            requestedBound == null ? findStrictestBound(pool, copies) : requestedBound);
    List<String> omittedFollowUps = StaleCopyCheck.listOmittedFollowUps(report.result());
    if (!omittedFollowUps.isEmpty()) {
      return VerifyCommand.reportProblems(directories.get(0), omittedFollowUps);
    }
    String text = format.renderReport(report);
    // With --output, stdout has the bytes of the stored file.
    StandardOutput.printText(
        format == ReportFormat.TEXT && outputDirectory == null
            ? RerunCommand.insertDirectory(text, Path.of(""))
            : text);
    if (outputDirectory != null) {
      Files.createDirectories(outputDirectory);
      // It comes first, because it identifies the other files as a report.
      ReportFormat.JSON.writeFile(report);
      for (ReportFormat fileFormat : EnumSet.complementOf(EnumSet.of(ReportFormat.JSON))) {
        fileFormat.writeFile(report);
      }
      System.err.println("Report: " + outputDirectory.resolve(ReportFormat.HTML.getFileName()));
    }
    return answerOptions.decideExitCode(report.result());
  }

  /** Returns the strictest of the latest bounds of the campaigns that are not excluded. */
  private static double findStrictestBound(CampaignPool pool, List<CampaignCopy> copies)
      throws IOException {
    List<Double> bounds = new ArrayList<>();
    for (CampaignCopy copy : copies) {
      if (!pool.isExcluded(copy.result().campaigns().get(0).campaignId())) {
        bounds.add(RecordedCampaigns.findLatestBound(copy.directory(), copy.result()));
      }
    }
    return bounds.stream().min(Comparator.naturalOrder()).orElse(Answer.DEFAULT_TARGET);
  }

  /** The report's paths start with "..", which leads to the parent of a symbolic link's target. */
  private static Path resolveLinks(Path path) throws IOException {
    Path absolute = path.toAbsolutePath();
    Path parent = absolute.getParent();
    return parent == null || Files.exists(absolute)
        ? absolute.toRealPath()
        : resolveLinks(parent).resolve(absolute.getFileName()).normalize();
  }

  /** Omits a file system's {@code lost+found}, which a glob over its root directory matches. */
  private List<Path> listDirectories() {
    List<Path> directories =
        campaignDirectories.stream()
            .filter(
                directory ->
                    !directory.endsWith(OutputLock.LOST_AND_FOUND_NAME)
                        || Files.exists(directory.resolve(OutputLock.FILE_NAME))
                        || Files.exists(directory.resolve(CampaignFiles.CAMPAIGN_JSON)))
            .toList();
    return directories.isEmpty() ? campaignDirectories : directories;
  }

  /** Accepts a new or empty directory, or one that holds only an earlier report. */
  private static void checkOutputDirectory(Path directory) throws IOException {
    if (!Files.exists(directory)) {
      return;
    }
    if (!Files.isDirectory(directory)) {
      throw new UsageException("--output " + directory + " is not a directory");
    }
    Set<String> reportNames =
        Arrays.stream(ReportFormat.values())
            .map(ReportFormat::getFileName)
            .flatMap(name -> Stream.of(name, name + DurableFiles.TEMPORARY_SUFFIX))
            .collect(Collectors.toSet());
    boolean hasReport = isReportJson(directory.resolve(ReportFormat.JSON.getFileName()));
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file :
          files.filter(entry -> !entry.endsWith(OutputLock.LOST_AND_FOUND_NAME)).toList()) {
        String name = file.getFileName().toString();
        if (!reportNames.contains(name)
            || !(hasReport
                || name.endsWith(DurableFiles.TEMPORARY_SUFFIX)
                || Files.size(file) == 0)) {
          throw new UsageException(
              "--output "
                  + directory
                  + " holds files other than an earlier report with its report.json, such as "
                  + name
                  + "; choose a new directory");
        }
      }
    }
  }

  private static boolean isReportJson(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      return false;
    }
    try {
      JsonNode document = Json.getMapper().readTree(file.toFile());
      return Stream.of("format_version", "campaigns", "trials").allMatch(document::has);
    } catch (JsonProcessingException notJson) {
      return false;
    }
  }
}

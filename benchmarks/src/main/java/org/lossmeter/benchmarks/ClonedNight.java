package org.lossmeter.benchmarks;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.commons.io.FileUtils;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Json;
import org.lossmeter.coordinator.attempt.AttemptInfo;
import org.lossmeter.coordinator.attempt.AttemptPlans;
import org.lossmeter.coordinator.attempt.JsonFiles;
import org.lossmeter.coordinator.campaign.CampaignIdentity;
import org.lossmeter.coordinator.campaign.CampaignPlan;
import org.lossmeter.coordinator.campaign.CampaignTrial;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.file.Manifest;
import org.lossmeter.report.CampaignBuilder;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.CampaignInfo;
import org.lossmeter.report.ParallelAnalysis;
import org.lossmeter.report.SummaryCache;
import org.lossmeter.report.TrialAnalyzer;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.result.TrialResult;
import org.lossmeter.settings.CampaignLoader;
import org.lossmeter.settings.CampaignSettings;

/** Writes campaign directories whose attempts are relabeled copies of one real trial. */
final class ClonedNight {
  /** The rules compare the recorded observations with these settings. */
  private static final List<String> COPIED_SETTINGS =
      List.of(
          "load.clients",
          "load.workers",
          "load.rate",
          "load.timeout",
          "fault.count",
          "failover.detection_timeout",
          "failover.settle_time");

  private final Path template;
  private final CampaignSettings settings;
  private final String planDigest;
  private final Map<String, TrialResult> resultsByFault = new ConcurrentHashMap<>();

  /**
   * Writes {@code campaignFile}: every fault 25 times, with the load and timing of {@code
   * template}.
   */
  ClonedNight(Path template, Path campaignFile) throws IOException {
    // The copy is on the file system of the nights, which link to its files.
    this.template = campaignFile.resolveSibling("template");
    FileUtils.copyDirectoryToDirectory(
        template.resolve(TrialFiles.RECORDING).toFile(), this.template.toFile());
    FileUtils.copyFileToDirectory(
        template.resolve(TrialFiles.METRICS).toFile(), this.template.toFile());
    JsonNode recorded = readTemplateRecord().required("settings");
    Map<String, JsonNode> trial =
        COPIED_SETTINGS.stream()
            .collect(
                Collectors.toMap(
                    key -> key, key -> recorded.requiredAt("/" + key.replace('.', '/'))));
    JsonFiles.writeDurably(campaignFile, Map.of("faults", "all", "repeats", 25, "settings", trial));
    settings = CampaignLoader.load(campaignFile, Runtime.getRuntime().availableProcessors());
    planDigest = CampaignPlan.of(settings).computeDigest();
  }

  /** Returns the directories of the attempts, in the order of their trials. */
  List<Path> writeNight(Path directory, long seed) throws IOException {
    CampaignIdentity identity = CampaignIdentity.generate(planDigest, seed);
    identity.writeTo(Files.createDirectories(directory));
    CampaignBuilder builder =
        new CampaignBuilder(new CampaignInfo(identity.campaignId(), identity.startedAt()));
    List<CampaignTrial> trials = CampaignPlan.of(settings.withSeed(seed)).trials();
    trials.forEach(
        trial ->
            builder.addTrial(trial.id(), trial.profile(), trial.expectation(), trial.settings()));
    List<Path> attempts =
        ParallelAnalysis.mapInputs(
            trials,
            trial -> {
              Path attempt = copyTemplate(directory, trial);
              TrialResult result = computeResult(attempt.resolve(TrialFiles.RECORDING));
              DurableFiles.replace(attempt.resolve(TrialFiles.RESULT), result::writeJson);
              builder.addAttempt(trial.id(), SummaryCache.addResult(directory, attempt, result));
              return attempt;
            });
    CampaignFiles.writeJson(directory, builder.build());
    return attempts;
  }

  /**
   * The results of one fault differ only in their labels, which the timed verification confirms.
   */
  private TrialResult computeResult(Path recording) throws IOException {
    TrialRecord trial =
        Json.fromBytes(Files.readAllBytes(recording.resolve(Manifest.TRIAL)), TrialRecord.class);
    TrialResult result = resultsByFault.get(trial.fault());
    if (result == null) {
      result = TrialAnalyzer.analyze(recording);
      resultsByFault.put(trial.fault(), result);
    }
    return result.withTrial(
        Objects.requireNonNull(result.trial())
            .withAttemptId(trial.attemptId())
            .withSeed(trial.seed())
            .withSettings(trial.settings()));
  }

  private Path copyTemplate(Path directory, CampaignTrial trial) throws IOException {
    String attemptId = AttemptPlans.generateId();
    Path attempt =
        directory.resolve("trials").resolve(trial.id() + "-attempt-1-" + attemptId.substring(0, 8));
    Path recording = attempt.resolve(TrialFiles.RECORDING);
    Path source = template.resolve(TrialFiles.RECORDING);
    String checksums = Manifest.readText(source);
    for (String fileName : Manifest.parse(checksums).listFiles()) {
      Files.createLink(
          Files.createDirectories(recording).resolve(fileName), source.resolve(fileName));
    }
    Files.createLink(attempt.resolve(TrialFiles.METRICS), template.resolve(TrialFiles.METRICS));
    JsonFiles.writeDurably(
        attempt.resolve("attempt.json"),
        new AttemptInfo(
            attemptId, Map.of("trial", trial.id(), "attempt", "1"), trial.settings(), Map.of()));

    Path recordFile = recording.resolve(Manifest.TRIAL);
    String oldLine = Manifest.formatLine(recordFile);
    DurableFiles.replaceWithoutSync(
        recordFile,
        Json.toBytes(
            readTemplateRecord()
                .put("attempt_id", attemptId)
                .put("build_version", BuildInfo.getVersion())
                .put("fault", trial.settings().fault().type())
                .put("seed", trial.settings().seed())
                .putPOJO("settings", trial.settings())));
    Files.writeString(
        recording.resolve(Manifest.FILE_NAME),
        checksums.replace(oldLine, Manifest.formatLine(recordFile)));
    return attempt;
  }

  private ObjectNode readTemplateRecord() throws IOException {
    return Json.fromBytes(
        Files.readAllBytes(template.resolve(TrialFiles.RECORDING).resolve(Manifest.TRIAL)),
        ObjectNode.class);
  }
}
